"""Analysis-ready cubes and per-cell predictions, built on the machines that store the imagery."""

import importlib
from typing import Any

# Resolved on first use, because every daemon and command imports this module. __init__.pyi has the types.
_EXPORT_MODULES = {
    "Client": "nearcube.client.api",
    "Job": "nearcube.client.job",
    "NearcubeError": "nearcube.errors",
    "Request": "nearcube.spec.request",
}
__all__ = list(_EXPORT_MODULES)


def __getattr__(name: str) -> Any:
    if name not in _EXPORT_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(_EXPORT_MODULES[name]), name)


def __dir__() -> list[str]:
    return __all__
