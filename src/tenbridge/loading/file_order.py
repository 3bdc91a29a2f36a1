"""The order of a directory's files, which decides between rows with one id only where it is certain."""

import re
from pathlib import Path

_NUMBER = re.compile(r"([0-9]+)")
_NUMBER_EXCEPT_TIME = re.compile(r"(?<![0-9])(?<![0-9]T)[0-9]+")
_YEAR_AND_MONTH = re.compile(r"(19|20)[0-9]{2}(0[1-9]|1[0-2])")


def get_sort_key(path: Path) -> tuple[str, str]:
    """Numbers compare by value. Timestamps compare as text, because their precision may vary."""
    return _NUMBER_EXCEPT_TIME.sub(lambda match: match[0].zfill(len("YYYYMM")), path.name), path.name


def is_order_certain(path: str, later_path: str) -> bool:
    """Return False if the first numbers that differ have one order as counters, and another as times."""
    parts, later_parts = _NUMBER.split(path), _NUMBER.split(later_path)
    for index, (part, later_part) in enumerate(zip(parts, later_parts, strict=False)):
        if part == later_part:
            continue
        if index % 2:
            return _is_certainly_lower(part, later_part, parts[index - 1] if index > 1 else "")
        # `00.5.csv` sorts before `00.csv`.
        return not (index and part == "." and later_part.startswith("."))
    return True


def _is_certainly_lower(number: str, other: str, separator: str) -> bool:
    """`separator` is the text since the previous number."""
    if number < other:
        are_dates = bool(_YEAR_AND_MONTH.match(number) and _YEAR_AND_MONTH.match(other))
        are_times = separator == "T" and len(number) % 2 == len(other) % 2 == 0
        return int(number) <= int(other) or are_dates or are_times
    # A time of another precision has at least two digits, and differs by at least two.
    may_be_times = 2 <= len(number) <= len(other) - 2 or other.startswith("0")
    return int(number) < int(other) and not may_be_times and separator not in (".", ",")
