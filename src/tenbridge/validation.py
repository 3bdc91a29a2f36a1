"""Validation errors that name the field and the offending value."""

import re
import reprlib
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")

_LOCATION = re.compile(r" - at `\$(.*)`$")
_PATH_STEP = re.compile(r"\.([^.\[]+)|\[(\d+)\]")


def describe_validation_error(error: msgspec.ValidationError, document: Any) -> str:
    """Rewrite msgspec's message as `field=value: reason`, reading the value from `document`."""
    location = _LOCATION.search(str(error))
    if location is None:
        return str(error)
    value = document
    for key, index in _PATH_STEP.findall(location[1].split("[...]")[0]):
        value = value[key or int(index)]
    return f"{location[1].lstrip('.')}={reprlib.repr(value)}: {str(error)[: location.start()]}"


def convert_value(
    document: Any, target_type: type[T], dec_hook: Callable[[type, Any], Any] | None = None
) -> T:
    """Convert builtin values to `target_type`, or raise ValueError naming the field and value."""
    try:
        return msgspec.convert(document, target_type, dec_hook=dec_hook)
    except msgspec.ValidationError as error:
        raise ValueError(describe_validation_error(error, document)) from error
