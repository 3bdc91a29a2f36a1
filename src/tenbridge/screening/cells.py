"""What the cells of a customer's row can mean, and why one cannot be searched."""

import re
import unicodedata
from collections.abc import Iterable, Sequence
from contextlib import suppress

from tenbridge.loading.values import KEPT_DIGITS
from tenbridge.terms.text import find_identifiers

# How databases, data frames and forms write a missing value.
_PLACEHOLDER = re.compile(
    r"[\W_]*(?:\\n|n[/.]?a|k\.a|null|nil|nan|nat|none|undefined|unknown|blank|missing|empty|nm[ni]|[fl]nu"
    r"|not (?:applicable|available|known|provided))?[\W_]*",
    re.IGNORECASE,
)
_NAMES_LIKE_PLACEHOLDERS = {"Na", "Nan", "Nat", "Nil", "Blank"}
# Such as #REF!, #N/A and their translations, and the marks of a column that is too narrow.
_ERROR_VALUE = re.compile(r"#[¡¿]?[^\W\d][\w/. ]*[!?]|#N/?[ADV]|#{3,}|Err:\d+")
_REPLACED_LETTER = re.compile(r"\ufffd|\?[^\W\d]|[^\W\d]\?")
# HTML, Office Open XML, JSON, URLs and quoted-printable.
_ESCAPED_LETTER = re.compile(r"&#?\w+;|_x[\dA-F]{4}_|\\[ux][\da-fA-F]{2}|[%=][\dA-F]{2}")
_NAME_SYMBOLS = "®™©°€£\N{ACUTE ACCENT}"
_OUTER_NUMBER = re.compile(r"^\d{4,}\s+|\s+\d{4,}$")
_ROUNDED_NUMBER = re.compile(r"\d[.,]\d+e\+?\d+|\de\+\d+", re.IGNORECASE)
_MASKED_DIGITS = re.compile(r"[*•…]|\.{3}|#{2}|xxx|\bxx\b", re.IGNORECASE)
_WHOLE_DECIMAL = re.compile(r"^(\d{6,})[.,]0+$")
_LIST_SEPARATOR = re.compile(r"[;|]|,\s")
_GROUP_SEPARATORS = (re.compile(r"\n|\s/\s"), re.compile(r"[\s/]+(?=\d{6})|(?<=\d{6})[\s/]+"))


def is_placeholder(text: str) -> bool:
    return text not in _NAMES_LIKE_PLACEHOLDERS and _PLACEHOLDER.fullmatch(text) is not None


def describe_error_value(cell: str) -> str | None:
    return "is a spreadsheet's error value" if _ERROR_VALUE.fullmatch(cell) else None


def list_name_readings(cells: Sequence[str]) -> list[str]:
    """A word such as `Null` may be a missing value or a family name, so the name is searched both ways."""
    words = [word for cell in cells if not is_placeholder(cell) for word in cell.split()]
    if all(map(is_placeholder, words)):
        return []
    typed_name = " ".join(cells)
    kept_words = [word for word in words if not (is_placeholder(word) and any(map(str.isalpha, word)))]
    has_dropped_letters = sum(map(str.isalpha, typed_name)) > sum(map(str.isalpha, "".join(kept_words)))
    readings = [" ".join(kept_words)] if has_dropped_letters else []
    # A customer number may share the cell.
    if (short_name := _OUTER_NUMBER.sub("", typed_name)) != typed_name and " " in short_name:
        readings.append(short_name)
    return [*readings, typed_name]


def describe_damaged_name(name: str) -> str | None:
    if not name.isascii() and (_is_misread_utf8(name) or any(map(_is_foreign_symbol, name))):
        return "was exported with a wrong encoding"
    if _ESCAPED_LETTER.search(name):
        return "has a letter that an export has escaped"
    return "has a letter that an export has replaced" if _REPLACED_LETTER.search(name) else None


def _is_misread_utf8(name: str) -> bool:
    for encoding in ("cp1252", "latin-1"):
        with suppress(UnicodeError):
            return bool(name.encode(encoding).decode())
    return False


def _is_foreign_symbol(character: str) -> bool:
    """Other code pages show a misread letter as a symbol or a control character."""
    category = unicodedata.category(character)
    is_symbol = category.startswith("S") or category in ("Cc", "Co", "No") or character == "ƒ"
    return is_symbol and not character.isascii() and character not in _NAME_SYMBOLS


def list_identifier_readings(cell: str) -> list[str]:
    """Spaces, slashes and line breaks may separate the groups of one number, or several numbers."""
    readings = [cell := _WHOLE_DECIMAL.sub(r"\1", cell)]
    hashes = set(find_identifiers(cell).hashes)
    for separator in _GROUP_SEPARATORS[: 1 if cell.startswith("+") else None]:
        for part in separator.split(cell):
            if not hashes.issuperset(part_hashes := find_identifiers(part).hashes):
                hashes.update(part_hashes)
                readings.append(part.strip())
    return readings


def is_rounded_number(value: str) -> bool:
    return _ROUNDED_NUMBER.fullmatch(value) is not None


def describe_invalid_identifier(cell: str, is_column_rounded: bool) -> str | None:
    """`is_column_rounded` is a result of `has_only_rounded_numbers`."""
    values = [each.strip() for each in _LIST_SEPARATOR.split(cell) if any(map(str.isdigit, each))]
    if any(map(is_rounded_number, values)):
        return "was rounded by a spreadsheet; export the column as text"
    if is_column_rounded and _is_long_number(cell) and not _has_check_digit(cell):
        return "seems rounded by a spreadsheet; export the column as text, or write the number in groups"
    if _MASKED_DIGITS.search(cell):
        return "is masked"
    if not (values and all(find_identifiers(each).hashes for each in values)):
        return "is a date, or has fewer than six characters or four digits"
    return None


def has_only_rounded_numbers(cells: Iterable[str]) -> bool:
    """Return whether no number has another digit than 0 beyond those that a spreadsheet keeps."""
    return not any(cell[KEPT_DIGITS:].strip("0") for cell in cells if _is_long_number(cell))


def _is_long_number(cell: str) -> bool:
    return len(cell) > KEPT_DIGITS and cell.isascii() and cell.isdigit() and not cell.startswith("0")


def _has_check_digit(number: str) -> bool:
    """Card numbers end with a Luhn digit."""
    digits = [int(each) for each in reversed(number)]
    return (sum(digits[::2]) + sum(sum(divmod(2 * each, 10)) for each in digits[1::2])) % 10 == 0
