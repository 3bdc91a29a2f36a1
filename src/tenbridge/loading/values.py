"""Parses flags and numbers as people write them. An ambiguous value raises ValueError naming the option."""

import re

from tenbridge.encoder.normalization import normalize_unicode
from tenbridge.loading.options import DecimalSeparator
from tenbridge.protocol.numbers import parse_exact_number

# Other letters may change the value, as MIO and DR do.
_CURRENCY_CODES = (
    "AED|ARS|AUD|BDT|BGN|BHD|BRL|CAD|CHF|CLP|CNY|COP|CZK|DKK|DZD|EGP|EUR|GBP|GEL|GHS|HKD|HUF|IDR|ILS|INR|"
    "ISK|JOD|JPY|KES|KRW|KWD|KZT|LKR|MAD|MXN|MYR|NGN|NOK|NZD|OMR|PEN|PHP|PKR|PLN|QAR|RON|RSD|RUB|SAR|SEK|"
    "SGD|THB|TND|TRY|TWD|TZS|UAH|UGX|USD|UYU|VND|XAF|XOF|ZAR"
)
_CURRENCY = rf"(?:{_CURRENCY_CODES}|[A-Z]{{0,2}}\$|[\u00a3\u00a5\u20a0-\u20bf])"
_CURRENCY_AFFIX = re.compile(rf"(?<!\d){_CURRENCY}|{_CURRENCY}(?!\d)")
_GROUP_SPACING = re.compile(r"[\s'\u2019]")
_SPACED_DIGITS = re.compile(r"(?<!\d)\d++(?:[\s'\u2019]++\d++)+")
_SPACED_GROUPS = re.compile(r"\d{1,3}([ '\u2019]\d\d)*([ '\u2019]\d{3})+")
_NUMBER_PATTERNS = {
    DecimalSeparator.POINT: re.compile(
        r"(\d+|[1-9]\d{0,2}(,\d{3})+|[1-9]\d?(,\d\d)+,\d{3}|(?=\.\d))(\.\d+)?", re.ASCII
    ),
    DecimalSeparator.COMMA: re.compile(r"(\d+|[1-9]\d{0,2}(\.\d{3})+|(?=,\d))(,\d+)?", re.ASCII),
}
# The most common spelling has one reading, and at most the 15 digits that a double keeps.
_PLAIN_AMOUNT = re.compile(r"(-?\d{1,13})(?:\.(\d\d?))?", re.ASCII)
_NEGATIVE_NUMBER = re.compile(r"[-\u2212](.+)|(.+)-|\((.+)\)")
_SCIENTIFIC_NUMBER = re.compile(r"\d([.,]\d+)?[eE][+-]?\d{1,2}", re.ASCII)
_MAX_NUMBER_LENGTH = 40
INEXACT_NUMBER_ERROR = "has more digits than a double keeps; round it, or store it as a string"
OPPOSITE_FLAGS = {"true": "false", "t": "f", "yes": "no", "y": "n", "1": "0", "1.0": "0.0"}
# A spreadsheet replaces the further digits of a number with zeros.
KEPT_DIGITS = 15
BOOLEANS = dict.fromkeys(OPPOSITE_FLAGS, True) | dict.fromkeys(OPPOSITE_FLAGS.values(), False)


class InexactNumber(str):
    """The literal of a number that a double would round. It rejects its row only if it is stored."""


def decode_number(literal: str) -> int | float | InexactNumber:
    try:
        return parse_exact_number(literal)
    except ValueError:
        return InexactNumber(literal)


def parse_boolean(text: str) -> bool:
    if (value := BOOLEANS.get(text.strip().lower())) is None:
        raise ValueError(f"is not one of {', '.join(BOOLEANS)}")
    return value


def parse_number(text: str, separator: DecimalSeparator | None) -> int | float:
    if separator != DecimalSeparator.COMMA and (match := _PLAIN_AMOUNT.fullmatch(text)):
        return float(text) if match[2] and match[2].strip("0") else int(match[1])
    text = normalize_unicode(text)
    if not all(map(_SPACED_GROUPS.fullmatch, _SPACED_DIGITS.findall(text))):
        raise ValueError("is not a number: a space must be followed by a group of three digits")
    compact_text = _GROUP_SPACING.sub("", text)
    digits = _CURRENCY_AFFIX.sub("", compact_text, count=1).removeprefix("+")
    # The accounting format of spreadsheets writes zero as "$ -".
    if digits == "-" and _CURRENCY_AFFIX.search(compact_text):
        return 0
    sign = 1
    if match := _NEGATIVE_NUMBER.fullmatch(digits):
        sign, digits = -1, "".join(match.groups(""))
    if _SCIENTIFIC_NUMBER.fullmatch(digits):
        return sign * _parse_literal(digits.replace(",", "."))
    readings: set[int | float] = set()
    for candidate in [separator] if separator else DecimalSeparator:
        if len(digits) <= _MAX_NUMBER_LENGTH and _NUMBER_PATTERNS[candidate].fullmatch(digits):
            group_mark = "," if candidate == DecimalSeparator.POINT else "."
            plain = digits.replace(group_mark, "").replace(",", ".")
            integer, _, fraction = plain.partition(".")
            readings.add(_parse_literal(plain) if fraction.strip("0") else int(integer or 0))
    if len(readings) > 1:
        raise ValueError("is ambiguous; pass --decimal-separator point or comma")
    if not readings:
        raise ValueError("is not a number")
    return sign * readings.pop()


def _parse_literal(literal: str) -> int | float:
    if isinstance(number := decode_number(literal), InexactNumber):
        raise ValueError(INEXACT_NUMBER_ERROR)
    return number


def convert_line_ends(text: str) -> str:
    """Replace CRLF and CR with LF."""
    return text.replace("\r\n", "\n").replace("\r", "\n")


def may_be_rounded(cell: object) -> bool:
    return type(cell) is int and set(str(abs(cell))[KEPT_DIGITS:]) == {"0"}
