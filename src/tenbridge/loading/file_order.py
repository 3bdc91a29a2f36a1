"""The order of a directory's files. It may select a row's text, but never shares a private row."""

import re
from pathlib import Path
from string import hexdigits

_NUMBER = re.compile(r"([0-9]+)")
_TOKEN = re.compile(r"([0-9A-Za-z]+)")
# The unnamed alternatives are identifiers of fixed width: a UUID, a ULID, and long hexadecimal numbers.
_SORTED_PART = re.compile(
    r"[0-9A-Fa-f]{8}(-[0-9A-Fa-f]{4}){4}[0-9A-Fa-f]{8}|0[0-9A-Za-z]{25}|[0-9A-Fa-f]{24,}"
    r"|(?<=[0-9]T)(?P<time>[0-9]+)|(?P<number>[0-9]+)"
)
_YEAR_AND_MONTH = re.compile(r"(19|20)[0-9]{2}(0[1-9]|1[0-2])")


def get_sort_key(path: Path) -> tuple[str, str]:
    """Numbers compare by value. Identifiers compare as text, as do timestamps, whose precision may vary."""
    return _SORTED_PART.sub(_pad_number, path.name), path.name


def _pad_number(match: re.Match[str]) -> str:
    if match["time"]:
        return "0" * (len(match[0]) in (1, 3, 5)) + match[0]
    return match[0].zfill(len("YYYYMM")) if match["number"] else match[0]


def is_order_certain(path: str, later_path: str) -> bool:
    """Return False if the first differing parts have one order as counters, and another as times or text."""
    token_pairs = zip(_TOKEN.split(path), _TOKEN.split(later_path), strict=False)
    token, later_token = next((pair for pair in token_pairs if pair[0] != pair[1]), ("", ""))
    if len(token) == len(later_token) and token.isalnum():
        if token < later_token:
            return True
        if _may_be_identifiers(token, later_token):
            return False
    parts, later_parts = _NUMBER.split(path), _NUMBER.split(later_path)
    for index, (part, later_part) in enumerate(zip(parts, later_parts, strict=False)):
        if part == later_part:
            continue
        if index % 2:
            return _is_certainly_lower(part, later_part, parts[index - 1] if index > 1 else "")
        # `00.5.csv` sorts before `00.csv`.
        return not (index and part == "." and later_part.startswith("."))
    return True


def _may_be_identifiers(token: str, other: str) -> bool:
    """`day9part10` and `day10part1` differ only in their numbers, and are not hexadecimal."""
    return _NUMBER.sub("0", token) != _NUMBER.sub("0", other) or set(token + other) <= set(hexdigits)


def _is_certainly_lower(number: str, other: str, separator: str) -> bool:
    """`separator` is the text since the previous number."""
    if number < other:
        are_dates = bool(_YEAR_AND_MONTH.match(number) and _YEAR_AND_MONTH.match(other))
        are_times = separator == "T" and len(number) % 2 == len(other) % 2 == 0
        return int(number) <= int(other) or are_dates or are_times
    # A time of another precision has at least two digits, and differs by at least two.
    may_be_times = 2 <= len(number) <= len(other) - 2 or other.startswith("0")
    return int(number) < int(other) and not may_be_times and separator not in (".", ",")
