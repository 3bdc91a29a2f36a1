"""Reads ids and case ids as databases, spreadsheets and data frames write them."""

import re
import reprlib
from collections.abc import Iterable
from decimal import Decimal

from tenbridge.limits import MAX_ID_BYTES
from tenbridge.loading.options import DecimalSeparator, normalize_name
from tenbridge.loading.rows import Row, read_nested_fields

# What a spreadsheet makes of a long number, after dropping its last digits.
_ROUNDED_NUMBER = re.compile(r"-?\d([.,]\d+)?[Ee]\+\d+|-?\d[.,]\d+[Ee]\d+")
# The result of a failed formula in any language, such as `#REF!`, or a number that is wider than its column.
_ERROR_VALUE = re.compile(r"#\W?[^\W\d_][\w/]{1,20}[!?]|#N/?[ABDV]|#GETTING_DATA|#{3,}|Err:5\d\d")
# Either a zero fraction, or a group of thousands.
WHOLE_THOUSANDS = re.compile(r"([1-9]\d{0,2})\.000")
_ZERO_FRACTION = re.compile(r"(?![1-9]\d{0,2}\.000$)(-?\d+)\.0+")
_NULL_IDS = frozenset(("", "null", "(null)", "<null>", "[null]", "\\n", "n/a", "#n/a", "<na>", "nan"))
# These may be real ids, but as a case id they would join unrelated rows.
_NULL_CASE_IDS = _NULL_IDS | {"-", "na", "none", "nil"}
_UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}", re.IGNORECASE)
_GROUPED_NUMBER = re.compile(r"[1-9]\d{0,2}((,\d{3})+|(\.\d{3}){2,})")
# The widths to which a system may pad its numeric ids with zeros.
ALL_ID_WIDTHS = range(2, 21)
_MAX_EXACT_FLOAT = 2**53
# Most ids match. A null spelling has no digit, and a number that needs conversion has a `.` or a `+`.
_is_plain_id = re.compile(rf"(?=.{{1,{MAX_ID_BYTES}}}\Z)[A-Za-z_/-]*+[0-9][\w/-]*", re.ASCII).fullmatch


def read_row_id(row: Row, name: str) -> str | None:
    if type(value := row.values.get(name)) is str and _is_plain_id(value):
        return value
    if row.is_text_file:
        return _check_size(name, row.values[name])
    row_id = _format_identifier(name, value)
    return None if row_id.strip().lower() in _NULL_IDS else row_id


def normalize_row_id(text: str) -> str:
    """A database pads the values of a CHAR column."""
    return text.strip()


def respell_number(row_id: str) -> str | None:
    """Return `81.0` for `81`, and `81` for `81.0`."""
    if match := _ZERO_FRACTION.fullmatch(row_id):
        return match[1]
    return f"{row_id}.0" if row_id.removeprefix("-").isdecimal() else None


def list_equivalent_ids(row_id: str, widths: Iterable[int] = ALL_ID_WIDTHS) -> set[str]:
    """Return the ids that a spreadsheet or a database may have turned into `row_id`.

    A number may have lost leading zeros, and is padded to each of `widths`. It may have gained separators or,
    like any id, an apostrophe. A UUID may have another letter case, or braces.
    """
    ids = {text := row_id.removeprefix("'")}
    digits = re.sub(r"\D", "", text) if _GROUPED_NUMBER.fullmatch(text) else normalize_case_id(text)
    if digits.isdecimal():
        digits = digits.lstrip("0") or "0"
        ids |= {digits, *(digits.zfill(width) for width in widths if width > len(digits))}
    elif _UUID.fullmatch(uuid := text.strip("{}")):
        ids |= {pattern % each for each in (uuid.lower(), uuid.upper()) for pattern in ("%s", "{%s}")}
    return ids - {row_id, ""}


def is_damaged_id(text: str) -> bool:
    """Return whether a spreadsheet has replaced the id with a rounded number or an error value."""
    return bool(_ROUNDED_NUMBER.fullmatch(text) or _ERROR_VALUE.fullmatch(text))


def normalize_case_id(text: str) -> str:
    """A data frame writes the case 81 as `81.0` if another row has no case."""
    return match[1] if (match := _ZERO_FRACTION.fullmatch(text)) else text


def respell_case_id(case_id: str) -> str:
    """Return the case as earlier releases stored it, which read `12.000` as 12."""
    return match[1] if (match := WHOLE_THOUSANDS.fullmatch(case_id)) else case_id


def read_case_id(row: Row, name: str, separator: DecimalSeparator | None) -> str | None:
    if type(value := row.values.get(name)) is str and _is_plain_id(value):
        return value
    if (value := get_case_value(row, name)) is None:
        return None
    case_id = normalize_case_id(_format_identifier(name, value))
    if match := WHOLE_THOUSANDS.fullmatch(case_id):
        if separator is None:
            raise ValueError(f"{name}={case_id!r} is ambiguous; pass --decimal-separator point or comma")
        return match[1] if separator == DecimalSeparator.POINT else case_id
    return None if case_id.strip().lower() in _NULL_CASE_IDS else case_id


def get_case_value(row: Row, name: str) -> object:
    for column in (name, f"metadata.{name}"):
        if (value := row.values.get(column)) not in (None, ""):
            return value
    if "metadata" not in row.values:
        return None
    fields = read_nested_fields(row.values["metadata"])
    return fields.get(
        name, next((fields[each] for each in fields if normalize_name(str(each)) == name), None)
    )


def check_cell(name: str, value: str) -> str:
    """Raise ValueError for a spreadsheet's error value, which would replace a stored text or join rows."""
    if value.startswith(("#", "Err:")) and value != "#N/A" and _ERROR_VALUE.fullmatch(value.rstrip()):
        raise ValueError(f"{name}={value!r} is the error value of a spreadsheet; correct its formula")
    return value


def is_within_id_limit(document_id: str) -> bool:
    return len(document_id.encode(errors="replace")) <= MAX_ID_BYTES


def _format_identifier(name: str, value: object) -> str:
    if value is None:
        return ""
    if isinstance(value, Decimal):
        whole, _, fraction = format(value, "f").partition(".")
        return f"{whole}.{fraction.rstrip('0')}".removesuffix(".")
    if type(value) is int or (type(value) is float and value.is_integer() and abs(value) < _MAX_EXACT_FLOAT):
        return str(int(value))
    if not isinstance(value, str):
        raise ValueError(f"{name}={reprlib.repr(value)} must be a string or an integer")
    if _ROUNDED_NUMBER.fullmatch(value.strip()):
        raise ValueError(
            f"{name}={reprlib.repr(value)} was rounded by a spreadsheet; export that column as text"
        )
    return _check_size(name, check_cell(name, value))


def _check_size(name: str, value: str) -> str:
    # A file name may hold surrogates, for which `encode` raises a ValueError.
    if (size := len(value.encode())) > MAX_ID_BYTES:
        raise ValueError(f"{name} has {size} bytes, above the limit of {MAX_ID_BYTES} bytes")
    return value
