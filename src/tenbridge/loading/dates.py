"""Parses dates and times as spreadsheets and databases write them. An ambiguous value raises ValueError."""

import re
from contextlib import suppress
from datetime import date, datetime, time
from functools import lru_cache

from tenbridge.loading.options import DateOrder

# Two-digit years are those from 1950 to 2049.
_FIRST_SHORT_YEAR = 1950
_MAX_DATE_LENGTH = 80
_NOT_A_DATE = (
    "is not a date such as 2024-03-15, 15.03.2024 or 15-Mar-24, with an optional time and UTC offset"
)
_MONTH_NAMES = "january february march april may june july august september october november december"
_MONTHS = {
    name[:length]: number for number, name in enumerate(_MONTH_NAMES.split(), 1) for length in (3, 4, None)
}
# `datetime.fromisoformat` also accepts other text: it reads 14.30 as 14:00:00.3, and can ignore PM.
_ISO_TIMESTAMP = re.compile(r"[\dW-]{8,10}[T ]\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)?(Z|[+-][\d:]+)?")
_TIME = re.compile(
    r"""(?P<date>(?:[\s,./-]*(?:\d+(?!\d)|[a-z]+(?![a-z]))){3}) [\s,.:t-]+
        (?P<hour>\d\d?) [:.] (?P<minute>\d\d) (?:[:.] (?P<second>\d\d (?:[.,]\d+)?))?
        \s* (?P<meridiem>[ap]m)?
        \s* (?P<zone>(?:z|utc|gmt)? (?P<offset>[+-]\d\d (?::?\d\d)?)?)""",
    re.ASCII | re.VERBOSE,
)
# XML Schema writes an ISO date with its zone. Those west of UTC are at whole and half hours.
_DATE_WITH_OFFSET = re.compile(r"\d{4}-\d\d-\d\d ?-(0\d|1[0-2]):[03]0")
_WEEKDAY_OR_ORDINAL = re.compile(r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]*|(?<=\d)(st|nd|rd|th)\b")
_DATE_FIELD = re.compile(r"[0-9]+|[^0-9\s,./-]+")


@lru_cache(maxsize=4_096)
def parse_date(text: str, order: DateOrder | None) -> date:
    """Return a `datetime` if `text` has a time, and a `date` otherwise."""
    text = text.strip()
    with suppress(ValueError):
        if _ISO_TIMESTAMP.fullmatch(text):
            return datetime.fromisoformat(text)
        return date.fromisoformat(text)
    if len(text) > _MAX_DATE_LENGTH:
        raise ValueError(_NOT_A_DATE)
    text = _WEEKDAY_OR_ORDINAL.sub("", " ".join(text.lower().split()))
    if match := _TIME.fullmatch(text):
        if _DATE_WITH_OFFSET.fullmatch(text):
            raise ValueError(
                "ends with either a time or a UTC offset; put a space before a time, or omit the offset"
            )
        return datetime.combine(_parse_day(match["date"], order), _parse_time(match))
    return _parse_day(text, order)


@lru_cache(maxsize=4_096)
def _parse_day(text: str, order: DateOrder | None) -> date:
    fields = _DATE_FIELD.findall(text)
    if len(fields) != 3:
        raise ValueError(_NOT_A_DATE)
    if fields[0] in _MONTHS:
        field_orders = ["mdy"]
    elif len(fields[0]) == 4:
        field_orders = ["ymd"]
    elif fields[1] in _MONTHS:
        field_orders = ["dmy"]
    else:
        field_orders = [order] if order else ["dmy", "mdy", "ymd"]
    readings = set()
    for field_order in field_orders:
        with suppress(ValueError, OverflowError):
            readings.add(_create_date(*(fields[field_order.index(letter)] for letter in "ymd")))
    if len(readings) > 1:
        raise ValueError("is ambiguous; pass --date-order dmy or mdy")
    if not readings:
        raise ValueError(_NOT_A_DATE)
    return readings.pop()


def _create_date(year: str, month: str, day: str) -> date:
    if len(year) not in (2, 4):
        raise ValueError(f"year={year} must have two or four digits")
    full_year = int(year) if len(year) == 4 else _FIRST_SHORT_YEAR + (int(year) - _FIRST_SHORT_YEAR) % 100
    return date(full_year, _MONTHS.get(month) or int(month), int(day))


def _parse_time(match: re.Match[str]) -> time:
    hour = int(match["hour"])
    if meridiem := match["meridiem"]:
        if hour > 12:
            raise ValueError(f"has hour={hour} with {meridiem.upper()}")
        hour = hour % 12 + (12 if meridiem == "pm" else 0)
    offset = match["offset"] or ("Z" if match["zone"] else "")
    try:
        return time.fromisoformat(f"{hour:02}:{match['minute']}:{match['second'] or '00'}{offset}")
    except ValueError as error:
        raise ValueError(f"has an invalid time: {error}") from error
