"""Conversion of decimal literals without rounding."""

import math
import reprlib
import sys
from contextlib import suppress
from decimal import Decimal, InvalidOperation


def parse_exact_number(text: str) -> int | float:
    """Return the number that is encoded with the value of the literal `text`, or raise ValueError.

    A float is encoded as its shortest round-trip literal, so 0.1 is exact and 99999999999999.99 is not.
    """
    value = float(text)
    # A normal double preserves every literal of up to `dig` significant digits.
    if len(text) <= sys.float_info.dig and sys.float_info.min <= abs(value) <= sys.float_info.max:
        return value
    if math.isfinite(value):
        with suppress(InvalidOperation):
            if (exact_value := Decimal(text)) == Decimal(repr(value)):
                return value
            if exact_value == exact_value.to_integral_value():
                return int(exact_value)
    raise ValueError(
        f"number={reprlib.repr(text)} would be stored as {value!r}; round it, or write it as a string"
    )
