"""scikit-learn and ONNX models behind one interface."""

import contextlib
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas
from numpy.typing import NDArray

from nearcube.models.protocol import ModelContractError

_ONNX_INPUT_DTYPES = {"tensor(float)": np.float32, "tensor(double)": np.float64}


@dataclass(frozen=True)
class Estimator:
    """A function from a (pixel, feature) matrix to a (pixel,) or (pixel, layer) array."""

    predict: Callable[[NDArray[np.float32]], NDArray[Any]]
    feature_count: int | None
    feature_names: tuple[str, ...]  # Recorded in training; empty if unknown.
    classes: tuple[Any, ...]  # Empty for a regressor, or if unknown.
    accepts_nan: bool


def load_sklearn_estimator(path: Path, method_name: str) -> Estimator:
    """Load the joblib file `path` for single-threaded calls of `method_name`."""
    import joblib
    from sklearn.exceptions import InconsistentVersionWarning

    with warnings.catch_warnings(record=True) as caught_warnings:
        warnings.simplefilter("always", InconsistentVersionWarning)
        estimator = joblib.load(path)
    for caught in caught_warnings:
        if isinstance(caught.message, InconsistentVersionWarning):
            saved, installed = caught.message.original_sklearn_version, caught.message.current_sklearn_version
            if saved.split(".")[:2] != installed.split(".")[:2]:
                raise ModelContractError(
                    f"{path.name} was saved by scikit-learn {saved}, but the node has {installed}, "
                    "which may give wrong results; train with the node's version, or convert it to ONNX"
                )
    method = getattr(estimator, method_name, None)
    if not callable(method):
        raise ModelContractError(
            f"entry_point: the {type(estimator).__name__} in {path.name} has no method {method_name!r}"
        )
    feature_names = tuple(map(str, getattr(estimator, "feature_names_in_", ())))
    feature_count = getattr(estimator, "n_features_in_", None)

    def predict(matrix: NDArray[np.float32]) -> NDArray[Any]:
        table = pandas.DataFrame(matrix, columns=feature_names, copy=False) if feature_names else matrix
        with joblib.parallel_config(backend="sequential"):  # Overrides the estimator's n_jobs.
            return np.asarray(method(table))

    # Tags are not reliable for pipelines, so NaN support is tested. Other faults surface on the first row.
    accepts_nan = False
    if feature_count:
        predict(np.ones((1, feature_count), dtype=np.float32))
        with contextlib.suppress(ValueError):
            predict(np.full((1, feature_count), np.nan, dtype=np.float32))
            accepts_nan = True
    classes = getattr(estimator, "classes_", None)  # A list for a multi-output classifier.
    return Estimator(
        predict,
        feature_count,
        feature_names,
        tuple(classes.tolist()) if isinstance(classes, np.ndarray) else (),
        accepts_nan,
    )


def _read_onnx_graph(path: Path) -> tuple[bytes, tuple[Any, ...]]:
    """Return the ONNX model in `path` with its probabilities as a tensor, and its classes if it has any.

    A converted classifier ends with a ZipMap node, which builds a map by class for each row even when that
    output is not requested, and can cost several times as much as the classifier.
    """
    import onnx

    model = onnx.load_model_from_string(path.read_bytes())
    outputs = {output.name: output for output in model.graph.output}
    classes: tuple[Any, ...] = ()
    for node in model.graph.node:
        if node.op_type == "ZipMap" and node.output[0] in outputs:
            for labels in node.attribute:
                classes = classes or (*labels.ints, *(label.decode() for label in labels.strings))
            node.CopyFrom(onnx.helper.make_node("Identity", list(node.input), list(node.output)))
            outputs[node.output[0]].type.CopyFrom(
                onnx.helper.make_tensor_type_proto(onnx.TensorProto.FLOAT, None)
            )
    return model.SerializeToString(), classes


def load_onnx_estimator(path: Path, output_name: str) -> Estimator:
    """Load the ONNX file `path` for single-threaded inference. The output "predict" means the first."""
    import onnxruntime

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    graph_data, classes = _read_onnx_graph(path)
    session = onnxruntime.InferenceSession(graph_data, options, providers=["CPUExecutionProvider"])
    inputs = session.get_inputs()
    if (
        len(inputs) != 1
        or len(inputs[0].shape) != 2
        or isinstance(inputs[0].shape[0], int)
        or inputs[0].type not in _ONNX_INPUT_DTYPES
    ):
        found = ", ".join(f"{item.type} {item.shape}" for item in inputs)
        raise ModelContractError(
            f"{path.name} has the inputs {found}; expected one float input of shape [any, features]. "
            "Call other networks from a Python model"
        )
    output_types = {output.name: output.type for output in session.get_outputs()}
    if output_name not in output_types:
        if output_name != "predict":
            raise ModelContractError(
                f"entry_point {output_name!r} is not one of the outputs {list(output_types)}"
            )
        output_name = next(iter(output_types))
    feature_count = inputs[0].shape[1] if isinstance(inputs[0].shape[1], int) else None

    def predict(matrix: NDArray[np.float32]) -> NDArray[Any]:
        tensor = np.ascontiguousarray(matrix, dtype=_ONNX_INPUT_DTYPES[inputs[0].type])
        return np.asarray(session.run([output_name], {inputs[0].name: tensor})[0])

    # ONNX operators do not reject NaN: a linear classifier would silently return its first class.
    return Estimator(predict, feature_count, (), classes, accepts_nan=False)
