"""Parses numbers and dates as people write them. An ambiguous value raises ValueError naming the option."""

import re
import unicodedata
from contextlib import suppress
from datetime import date, datetime

from tenbridge.loading.options import DateOrder, DecimalSeparator

_NUMBER_DECORATION = re.compile(r"[\s'\u2019$\u20ac\u00a3\u00a5]")
_NUMBER_PATTERNS = {
    DecimalSeparator.POINT: re.compile(r"(\d+|[1-9]\d{0,2}(,\d{3})+|(?=\.))(\.\d+)?", re.ASCII),
    DecimalSeparator.COMMA: re.compile(r"(\d+|[1-9]\d{0,2}(\.\d{3})+|(?=,))(,\d+)?", re.ASCII),
}
_NEGATIVE_NUMBER = re.compile(r"[-\u2212](.+)|(.+)-|\((.+)\)")
_SCIENTIFIC_NUMBER = re.compile(r"\d([.,]\d+)?[eE][+-]?\d{1,2}", re.ASCII)
_MAX_NUMBER_LENGTH = 40
_DATE_FORMATS = ("%Y %m %d", "%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y")
_ORDERED_DATE_FORMATS = {DateOrder.DAY_FIRST: "%d %m %Y", DateOrder.MONTH_FIRST: "%m %d %Y"}
_BOOLEANS = dict.fromkeys(("true", "t", "yes", "y", "1"), True) | dict.fromkeys(
    ("false", "f", "no", "n", "0"), False
)


def parse_boolean(text: str) -> bool:
    if (value := _BOOLEANS.get(text.strip().lower())) is None:
        raise ValueError(f"is not one of {', '.join(_BOOLEANS)}")
    return value


def parse_number(text: str, separator: DecimalSeparator | None) -> int | float:
    digits = _NUMBER_DECORATION.sub("", unicodedata.normalize("NFKC", text)).removeprefix("+")
    sign = 1
    if match := _NEGATIVE_NUMBER.fullmatch(digits):
        sign, digits = -1, "".join(match.groups(""))
    if _SCIENTIFIC_NUMBER.fullmatch(digits):
        return sign * float(digits.replace(",", "."))
    readings: set[int | float] = set()
    for candidate in [separator] if separator else DecimalSeparator:
        if len(digits) <= _MAX_NUMBER_LENGTH and _NUMBER_PATTERNS[candidate].fullmatch(digits):
            group_mark = "," if candidate == DecimalSeparator.POINT else "."
            plain = digits.replace(group_mark, "").replace(",", ".")
            readings.add(float(plain) if "." in plain else int(plain))
    if len(readings) > 1:
        raise ValueError("is ambiguous; pass --decimal-separator point or comma")
    if not readings:
        raise ValueError("is not a number")
    return sign * readings.pop()


def parse_date(text: str, order: DateOrder | None) -> date:
    """Return a `datetime` for an ISO 8601 timestamp, and a `date` otherwise."""
    for parse_iso in (date.fromisoformat, datetime.fromisoformat):
        with suppress(ValueError):
            return parse_iso(text.strip())
    words = re.sub(r"[\s,./-]+", " ", text).strip()
    readings = set()
    ordered_formats = [_ORDERED_DATE_FORMATS[each] for each in ([order] if order else DateOrder)]
    for date_format in (*_DATE_FORMATS, *ordered_formats):
        with suppress(ValueError):
            readings.add(datetime.strptime(words, date_format).date())
    if len(readings) > 1:
        raise ValueError("is ambiguous; pass --date-order dmy or mdy")
    if not readings:
        raise ValueError("is neither a date with a four-digit year nor an ISO 8601 timestamp")
    return readings.pop()
