"""The installed versions of the libraries that a model declares."""

import importlib.metadata
import re
import sys
from pathlib import Path

from nearcube.models.protocol import ModelContractError
from nearcube.spec.stamps import ModelSpec

_LIBRARIES_BY_KIND = {"sklearn": ("scikit-learn",), "onnx": ("onnxruntime",)}


def list_distributions() -> dict[str, str]:
    """Return the metadata directory of each installed distribution, whose name includes the version."""
    return {
        re.sub(r"[_.]+", "-", path.name.split("-")[0]).lower(): path.name
        for directory in reversed(sys.path)
        for path in Path(directory).glob("*.dist-info")
    }


def get_library_versions(model: ModelSpec, initial_distributions: dict[str, str]) -> dict[str, str]:
    """Return the versions to stamp for `model`.

    `initial_distributions` were installed when the fork server started. A library that has changed since may
    be in memory at its earlier version, so it is refused.
    """
    distributions = list_distributions()
    versions = {}
    for name in sorted({*model.libraries, *_LIBRARIES_BY_KIND.get(model.kind, ())}):
        try:
            versions[name] = importlib.metadata.version(name)
        except importlib.metadata.PackageNotFoundError:
            providers = importlib.metadata.packages_distributions().get(name)
            hint = f"declare its distribution, {providers[0]!r}" if providers else "install it on every node"
            raise ModelContractError(f"library {name!r} is not installed on the node; {hint}") from None
        if name in initial_distributions and initial_distributions[name] != distributions.get(name):
            raise ModelContractError(f"library {name!r} has changed since the node started; restart the node")
    return versions


def check_library_versions(installed: dict[str, str], stamped: dict[str, str]) -> None:
    """Raise ModelContractError unless this node has exactly the `stamped` versions."""
    for name in sorted({*installed, *stamped}):
        if installed.get(name) != stamped.get(name):
            raise ModelContractError(
                f"the stamp has {name} {stamped.get(name)}, but this node has {installed.get(name)}; "
                "install one version on every node, then retry the job"
            )
