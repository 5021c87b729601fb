"""Loading of the entry point of a Python model."""

import copy
import importlib.util
import inspect
import re
import sys
import types
from collections.abc import Callable
from functools import reduce
from pathlib import Path
from typing import Any

import xarray

from nearcube.models.protocol import ModelContractError
from nearcube.spec.stamps import ModelSpec

_PACKAGE_NAME = "nearcube_model"


def _list_modules(directory: Path) -> list[str]:
    return sorted(path.stem for path in directory.iterdir() if path.suffix.lower() == ".py")


def _find_module_name(directory: Path, function_name: str) -> str:
    """Return the top-level module that holds an entry point given without a module."""
    names = _list_modules(directory)
    if len(names) == 1:
        return names[0]
    definition = re.compile(rb"^(def +)?%b *[(=]" % re.escape(function_name.encode()), re.MULTILINE)
    matches = [name for name in names if definition.search((directory / f"{name}.py").read_bytes())]
    for name in ("model", "__init__"):
        if name in (matches or names):
            return name
    if len(matches) == 1:
        return matches[0]
    raise ModelContractError(
        f"entry_point {function_name!r} is defined in {len(matches)} of the modules ({', '.join(names)}); "
        "write it as module:function"
    )


def _split_entry_point(entry_point: str, directory: Path) -> tuple[str, str]:
    """Return the module and attribute of "function", "module:function" or "module.function"."""
    for separator in ":.":
        module_name, _, attribute = entry_point.rpartition(separator)
        if module_name:
            return module_name.removesuffix(".py").replace("/", "."), attribute
    return _find_module_name(directory, entry_point), entry_point


def _import_module(name: str, directory: Path) -> types.ModuleType:
    entries = list(directory.iterdir())
    if len(entries) == 1 and _list_modules(directory) == [name]:
        # A single file may have any name, including that of a library or one that is no identifier.
        if (
            not name.isidentifier()
            or name in sys.modules
            or entries[0].suffix != ".py"
            or importlib.util.find_spec(name)
        ):
            entries[0].rename(directory / f"{_PACKAGE_NAME}.py")
            name = _PACKAGE_NAME
    else:
        for path in entries:
            if (
                path.stem in sys.modules
                and path.stem != "__main__"
                and (path.suffix == ".py" or (path / "__init__.py").exists())
            ):
                raise ModelContractError(
                    f"{path.name} has the name of the library module {path.stem!r}; rename it"
                )
    sys.path.insert(0, str(directory))
    if not (directory / "__init__.py").exists():
        return importlib.import_module(name)
    # The directory is a package, whose modules may use relative imports.
    (directory / _PACKAGE_NAME).symlink_to(directory)
    return importlib.import_module(f"{_PACKAGE_NAME}.{name}".removesuffix(".__init__"))


def load_python_model(model: ModelSpec, directory: Path) -> Callable[[xarray.Dataset], Any]:
    """Import the model in the private `directory`, and return its entry point with `model.params` bound."""
    module_name, attribute = _split_entry_point(model.entry_point, directory)
    module = _import_module(module_name, directory)
    try:
        function: Any = reduce(getattr, attribute.split("."), module)
    except AttributeError:
        names = [name for name, value in vars(module).items() if inspect.isfunction(value)]
        raise ModelContractError(
            f"entry_point {attribute!r} is not defined in {module_name}; "
            f"its functions are: {', '.join(names) or 'none'}"
        ) from None
    try:
        inspect.signature(function, follow_wrapped=False).bind(None, **model.params)
    except TypeError as error:
        raise ModelContractError(
            f"entry_point {attribute!r} does not accept a cube and the params {list(model.params)}: {error}"
        ) from None
    except ValueError:
        pass  # A compiled function has no signature.
    return lambda cube: function(cube, **copy.deepcopy(model.params))
