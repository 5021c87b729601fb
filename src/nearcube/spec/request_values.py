"""The base class of request sections, and the normalization of scalar values as people type them."""

import datetime
import difflib
import os
import re
from collections.abc import Iterable, Mapping
from typing import Annotated, Any

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field, model_validator

_BYTE_UNITS = {"": 1, "b": 1, "mb": 10**6, "gb": 10**9, "mib": 1 << 20, "gib": 1 << 30}


def suggest_name(name: str, known_names: Iterable[str]) -> str:
    """Return a hint for the unknown `name`: the most similar of `known_names`, or else a list of them."""
    names = {known.lower(): known for known in known_names}
    if matches := difflib.get_close_matches(name.lower(), names, n=1):
        return f"did you mean {names[matches[0]]!r}?"
    listed = ", ".join(list(names.values())[:20]) + (", ..." if len(names) > 20 else "")
    return f"expected one of: {listed}" if names else "there are none"


class Section(BaseModel):
    """An immutable mapping in a request, which refuses unknown keys."""

    model_config = ConfigDict(
        frozen=True, extra="forbid", allow_inf_nan=False, defer_build=True, hide_input_in_errors=True
    )

    @model_validator(mode="before")
    @classmethod
    def _check_keys(cls, value: Any) -> Any:
        if isinstance(value, Mapping):
            for key in value:
                if key not in cls.model_fields:
                    raise ValueError(f"unknown key {key!r}; {suggest_name(str(key), cls.model_fields)}")
        return value


def normalize_keyword(value: Any) -> Any:
    """Return a string in lower case without surrounding spaces, and any other value unchanged."""
    return value.strip().lower() if isinstance(value, str) else value


def normalize_crs(value: Any) -> Any:
    """Return "EPSG:<code>" for each spelling of an EPSG code, and other definitions, such as WKT, as is."""
    text = str(value).strip()
    if re.fullmatch(r"(\S*[:/])?CRS:?84|WGS ?84", text, re.IGNORECASE):
        return "EPSG:4326"
    match = re.fullmatch(r"(?:\S*?EPSG[:/ ]*(?:[\d.]*[:/])?)?(\d+)", text, re.IGNORECASE)
    if match:
        return f"EPSG:{int(match[1])}"
    return value.to_wkt() if hasattr(value, "to_wkt") else value


def _parse_date(value: Any) -> datetime.date:
    text = str(value).strip()
    midnight = r"(?:[T ]00:00(?::00(?:\.0+)?)?(?:Z|\+00:00)?)?"
    match = re.fullmatch(rf"(\d{{4}})[-/.](\d\d?)[-/.](\d\d?){midnight}", text)
    match = match or re.fullmatch(r"((?:19|20)\d\d)(\d\d)(\d\d)", text)
    if match is None:
        is_ambiguous = re.fullmatch(r"\d\d?[-/.]\d\d?[-/.]\d{2,4}", text)
        cause = (
            "has an ambiguous order of day and month"
            if is_ambiguous
            else "is not a numeric year, month and day"
        )
        raise ValueError(f"date {text[:40]!r} {cause}; write it as YYYY-MM-DD")
    try:
        return datetime.date(*map(int, match.groups()))
    except ValueError as error:
        raise ValueError(f"date {text!r} is not a valid YYYY-MM-DD date: {error}") from None


def _parse_byte_count(value: Any) -> Any:
    if not isinstance(value, str):
        return value
    match = re.fullmatch(r"(\d+(?:\.\d+)?) *([a-z]*)", value.strip().lower())
    if match is None or match[2] not in _BYTE_UNITS:
        raise ValueError(f"{value!r} is not a size; write it as in 512MiB or 4GB")
    return round(float(match[1]) * _BYTE_UNITS[match[2]])


def _refuse_boolean(value: Any) -> Any:
    if isinstance(value, bool):
        raise ValueError(f"expected a number, not {str(value).lower()}")
    return value


def _convert_to_text(value: Any) -> Any:
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    return str(value).strip() if type(value) in (str, int, float) else value


def _convert_to_list(value: Any) -> Any:
    if isinstance(value, str):
        return [element.strip() for element in value.split(",")]
    return [value] if isinstance(value, int) else value


AS_KEYWORD = BeforeValidator(normalize_keyword)
AS_LIST = BeforeValidator(_convert_to_list)  # Also accepts a single value, or "a, b".
AS_NUMBER = BeforeValidator(_refuse_boolean)

Text = Annotated[
    str,
    Field(min_length=1, max_length=4096),
    BeforeValidator(_convert_to_text, json_schema_input_type=str | float),
]
Date = Annotated[datetime.date, BeforeValidator(_parse_date)]
Crs = Annotated[str, BeforeValidator(normalize_crs, json_schema_input_type=str | int)]
ByteCount = Annotated[
    int, Field(ge=1 << 24, lt=1 << 50), BeforeValidator(_parse_byte_count, json_schema_input_type=int | str)
]
