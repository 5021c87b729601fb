"""YAML decoding with JSON's scalar types.

PyYAML's constructors follow YAML 1.1, in which `1e-3` is text, `010` is 8 and `no` is false, and they keep
the last of duplicate keys. Building values from the parser's events avoids that, and bounds alias expansion.
"""

import re
from collections.abc import Iterator
from typing import Any

import yaml

from nearcube.errors import InvalidRequestError
from nearcube.spec import limits
from nearcube.spec.request import create_unique_mapping

_CONSTANTS = {"": None, "~": None, "null": None, "true": True, "false": False}
_INTEGER = re.compile(r"[-+]?(0|[1-9]\d{0,300})", re.ASCII)
_FLOAT = re.compile(r"[-+]?((\d+\.\d*|\.\d+)([eE][-+]?\d+)?|\d+[eE][-+]?\d+)", re.ASCII)
# Key paths below which scalars are labels: version 1.10 is not version 1.1.
_TEXT_PATHS = {
    ("source",),
    ("cells",),
    ("model", "name"),
    ("model", "version"),
    ("pin", "plan"),
    ("pin", "scenes"),
}


def _convert_scalar(event: yaml.ScalarEvent, path: tuple[str, ...]) -> Any:
    text: str = event.value
    if not event.implicit[0]:
        return text
    if text.lower() in _CONSTANTS:
        return _CONSTANTS[text.lower()]
    if path[:2] in _TEXT_PATHS:
        return text
    if path[:2] == ("model", "params") and re.fullmatch(r"yes|no|on|off|[-+]?\.(inf|nan)", text.lower()):
        raise InvalidRequestError(
            f"{'.'.join(path)}: {text} is ambiguous; write true, false or a finite number, or quote the text"
        )
    if _INTEGER.fullmatch(text):
        return int(text)
    return float(text) if _FLOAT.fullmatch(text) else text


class _DocumentBuilder:
    """Builds one document from parser events."""

    def __init__(self, events: Iterator[Any]) -> None:
        self._events = events
        self._anchors: dict[str | None, tuple[Any, int]] = {}  # The value and its expanded size.
        self._expanded_size = 0
        self._aliased_size = 0

    def build_value(self, event: Any, path: tuple[str, ...] = (), depth: int = 0) -> Any:
        """Consume the value that starts with `event`, at the key path `path`."""
        if isinstance(event, yaml.AliasEvent):
            return self._resolve_alias(event.anchor)
        if depth > limits.MAX_NESTING_DEPTH:
            raise InvalidRequestError(
                f"values are nested deeper than the limit of {limits.MAX_NESTING_DEPTH}"
            )
        if event.tag not in (None, "tag:yaml.org,2002:str"):
            raise InvalidRequestError(f"line {event.start_mark.line + 1}: tag {event.tag!r} is not supported")
        initial_size = self._expanded_size
        self._expanded_size += 1
        if isinstance(event, yaml.ScalarEvent):
            value = _convert_scalar(event, path)
            self._expanded_size += len(event.value)
        elif isinstance(event, yaml.SequenceStartEvent):
            value = [self.build_value(child, path, depth + 1) for child in self._iterate_children()]
        else:
            value = self._build_mapping(path, depth)
        if event.anchor:
            self._anchors[event.anchor] = value, self._expanded_size - initial_size
        return value

    def _iterate_children(self) -> Iterator[Any]:
        while not isinstance(event := next(self._events), yaml.CollectionEndEvent):
            yield event

    def _build_mapping(self, path: tuple[str, ...], depth: int) -> dict[str, Any]:
        pairs = []
        for key in self._iterate_children():
            if not isinstance(key, yaml.ScalarEvent):
                raise InvalidRequestError(f"line {key.start_mark.line + 1}: a key must be text")
            pairs.append((key.value, self.build_value(next(self._events), (*path, key.value), depth + 1)))
        mapping = create_unique_mapping(pairs)
        merged = mapping.pop("<<", {})
        if not isinstance(merged, dict):
            raise InvalidRequestError("the merge key '<<' takes one mapping")
        return merged | mapping

    def _resolve_alias(self, anchor: str | None) -> Any:
        if anchor not in self._anchors:
            raise InvalidRequestError(f"alias *{anchor} is undefined or refers to itself")
        value, size = self._anchors[anchor]
        self._expanded_size += size
        self._aliased_size += size
        if self._aliased_size > limits.MAX_ALIAS_EXPANSION:
            raise InvalidRequestError(
                f"aliases expand past the limit of {limits.MAX_ALIAS_EXPANSION:,} characters"
            )
        return value


def decode_yaml(data: bytes) -> Any:
    """Decode the single YAML document in `data`."""
    try:
        events = yaml.parse(data, Loader=yaml.CSafeLoader)  # type: ignore[no-untyped-call,unused-ignore]
        documents = [
            document
            for event in events
            if isinstance(event, yaml.NodeEvent) and (document := _DocumentBuilder(events).build_value(event))
        ]
    except yaml.YAMLError as error:
        cause = " ".join(str(error).replace('in "<byte string>",', "at").split())
        raise InvalidRequestError(f"invalid YAML (use UTF-8, and indent with spaces): {cause}") from None
    if len(documents) != 1:
        raise InvalidRequestError(f"expected one YAML document, found {len(documents)}")
    return documents[0]
