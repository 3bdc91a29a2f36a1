"""Validation errors that name the field and the offending value."""

import re
import reprlib
from collections.abc import Callable
from functools import lru_cache
from itertools import count
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")

_LOCATION = re.compile(r" - at `\$(.*)`$")
_PATH_STEP = re.compile(r"\.([^.\[]+)|\[(\d+)\]")

_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


def describe_validation_error(error: msgspec.ValidationError, document: Any) -> str:
    """Rewrite msgspec's message as `field=value: reason`, reading the value from `document`."""
    location = _LOCATION.search(str(error))
    if location is None:
        return str(error)
    value = document
    for key, index in _PATH_STEP.findall(location[1].split("[...]")[0]):
        try:
            value = value[key or int(index)]
        except (LookupError, TypeError, ValueError):
            # A repeated field has replaced the value, or the location is part of an unknown field's name.
            return str(error)
    return f"{location[1].lstrip('.')}={reprlib.repr(value)}: {str(error)[: location.start()]}"


def convert_value(
    document: Any, target_type: type[T], dec_hook: Callable[[type, Any], Any] | None = None
) -> T:
    """Convert builtin values to `target_type`, or raise ValueError naming the field and value."""
    try:
        return msgspec.convert(document, target_type, dec_hook=dec_hook)
    except msgspec.ValidationError as error:
        raise ValueError(describe_validation_error(error, document)) from error


def check_unique_field(content: bytes, name: str) -> None:
    """Raise ValueError if the valid JSON object `content` repeats `name`: decoders keep the last value."""
    pattern = _compile_key_pattern(name)
    if not (match := pattern.search(content)) or not pattern.search(content, match.end()):
        return
    # A match may be nested. Distinct suffixes increase the field count only if two are at the top level.
    suffixes = count()
    renamed = pattern.sub(lambda key: rb"%b\u0000%d" % (key[0], next(suffixes)), content)
    if len(_decode_fields(renamed)) > len(_decode_fields(content)):
        raise ValueError(f"field={name!r} appears twice")


@lru_cache
def _compile_key_pattern(name: str) -> re.Pattern[bytes]:
    """Match the JSON key `name` up to its closing quote, with any of its characters escaped."""
    pattern = b'"'
    for character in name:
        code_units = character.encode("utf-16-be").hex(" ", 2).encode().replace(b" ", rb"\\u")
        literal = re.escape(msgspec.json.encode(character)[1:-1]).replace(b"/", rb"\\?/")
        pattern += rb"(?:%b|\\u(?i:%b))" % (literal, code_units)
    return re.compile(pattern + rb'(?="\s*:)')
