"""Per-pixel prediction with a scikit-learn or ONNX model."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
import xarray
from numpy.typing import NDArray

from nearcube.models.estimators import load_onnx_estimator, load_sklearn_estimator
from nearcube.models.features import read_features
from nearcube.models.outputs import encode_prediction
from nearcube.models.protocol import ModelContractError
from nearcube.spec.stamps import CubeStamp, ModelSpec

_BATCH_BYTES = 4 << 20


class _Params(msgspec.Struct, forbid_unknown_fields=True):
    """`model.params` of a tabular model."""

    missing: Literal["auto", "pass", "nodata"] | float = "auto"  # A number replaces NaN.
    class_names: list[str] | dict[str, str] = []
    class_colors: list[str] | dict[str, str] = []


class TabularModel:
    """Applies the estimator in the only file of `directory` to each pixel."""

    def __init__(self, model: ModelSpec, directory: Path) -> None:
        try:
            self._params = msgspec.convert(model.params, _Params)
        except msgspec.ValidationError as error:
            raise ModelContractError(
                f"model.params: {error}; the keys are {', '.join(_Params.__struct_fields__)}"
            ) from None
        load_estimator = load_sklearn_estimator if model.kind == "sklearn" else load_onnx_estimator
        self._estimator = load_estimator(next(directory.iterdir()), model.entry_point)
        trained_names = self._estimator.feature_names
        self._feature_names = model.features or trained_names
        if not self._feature_names:
            raise ModelContractError("model.features is required: the model file records no feature names")
        self._check_order(self._feature_names)
        self._missing = self._params.missing
        if self._missing == "auto":
            self._missing = "pass" if self._estimator.accepts_nan else "nodata"

    def _check_order(self, names: tuple[str, ...]) -> None:
        trained_names = self._estimator.feature_names
        # The features of another year differ in their dates only.
        bands = ([name.rpartition("_")[0].lower() for name in items] for items in (names, trained_names))
        if _is_reordered(names, trained_names) or _is_reordered(*bands):
            raise ModelContractError(
                f"model.features is not in the order of training, which starts with {trained_names[0]}; "
                "list them in that order, or remove model.features"
            )

    def predict_cube(self, cube: xarray.Dataset, stamp: CubeStamp) -> dict[str, bytes]:
        """Return the prediction's files. A pixel that has no feature at all is always nodata."""
        names, matrix = read_features(cube, stamp.recipe, self._feature_names)
        if self._estimator.feature_count not in (None, len(names)):
            raise ModelContractError(
                f"the model takes {self._estimator.feature_count} features, not the requested {len(names)}"
            )
        self._check_order(tuple(names))
        # The type and the layers of the result must not depend on whether the cell has a valid pixel.
        template = self._estimator.predict(np.ones((1, len(names)), dtype=np.float32))
        text_classes = self._get_text_classes(template)
        dtype, nodata = self._choose_dtype(template, text_classes)
        result = np.full((template.size, matrix.shape[1]), nodata, dtype=dtype)

        batch_size = max(1024, _BATCH_BYTES // matrix[:, 0].nbytes)
        for start in range(0, matrix.shape[1], batch_size):
            batch = matrix[:, start : start + batch_size]
            is_missing = np.isnan(batch)
            is_valid = ~(is_missing.any(axis=0) if self._missing == "nodata" else is_missing.all(axis=0))
            if not isinstance(self._missing, str):
                batch[is_missing] = self._missing
            if is_valid.any():
                values = _encode_outputs(self._estimator.predict(batch.T[is_valid]), text_classes, dtype)
                result[:, start : start + batch_size][:, is_valid] = values.reshape(-1, template.size).T

        array = xarray.DataArray(
            result.reshape(-1, cube.sizes["y"], cube.sizes["x"]), dims=("layer", "y", "x")
        )
        array.attrs = {
            "nodata": nodata,
            "class_names": text_classes or self._index_styles(self._params.class_names, text_classes),
            "class_colors": self._index_styles(self._params.class_colors, text_classes),
        }
        if template.size == len(self._estimator.classes) > 1:
            array = array.assign_coords(layer=list(self._estimator.classes))
        return encode_prediction(array, stamp.geobox)

    def _index_styles(self, styles: list[str] | dict[str, str], text_classes: list[str]) -> dict[Any, str]:
        """Return names or colours by pixel value. A list with an element for each class is in their order."""
        if isinstance(styles, dict):
            values = {label: value for value, label in enumerate(text_classes)}
            return {values.get(key, key): style for key, style in styles.items()}
        classes = self._estimator.classes
        if len(styles) == len(classes) and not any(isinstance(label, str) for label in classes):
            return dict(zip(classes, styles, strict=True))
        return dict(enumerate(styles))

    def _get_text_classes(self, template: NDArray[Any]) -> list[str]:
        """Return the labels in the order of their pixel values if the model predicts text, and else []."""
        if template.dtype.kind not in "OUS":
            return []
        declared = self._params.class_names if isinstance(self._params.class_names, list) else []
        if labels := declared or list(map(str, self._estimator.classes)):
            return labels
        raise ModelContractError("the model predicts text labels; list them in model.params.class_names")

    def _choose_dtype(
        self, template: NDArray[Any], text_classes: list[str]
    ) -> tuple[type[np.generic], float]:
        """Return the result's dtype and nodata value."""
        if template.dtype.kind == "f":
            return np.float32, np.nan
        values = range(len(text_classes)) or self._estimator.classes
        if values and min(values) >= 0 and max(values) < 255:
            return np.uint8, 255
        return np.int32, np.iinfo(np.int32).min


def _is_reordered(names: Sequence[str], expected_names: Sequence[str]) -> bool:
    return names != expected_names and sorted(names) == sorted(expected_names)


def _encode_outputs(outputs: NDArray[Any], text_classes: list[str], dtype: type[np.generic]) -> NDArray[Any]:
    """Convert an estimator's `outputs` to pixel values."""
    if text_classes:
        indices = {label: index for index, label in enumerate(text_classes)}
        try:
            return np.array([indices[str(label)] for label in outputs.ravel().tolist()], dtype=dtype)
        except KeyError as error:
            raise ModelContractError(
                f"the predicted label {error} is not in model.params.class_names"
            ) from None
    values = outputs.astype(dtype)
    if outputs.dtype.kind != "f" and (values != outputs).any():
        raise ModelContractError(f"the model returned integers that do not fit in {values.dtype}")
    return values
