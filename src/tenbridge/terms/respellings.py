"""Spellings of a term or identifier that share no key with it. They give only possible matches."""

import re
from collections.abc import Callable

# Each rule copies its text, so a longer one has no respellings.
MAX_RESPELLED_LENGTH = 128

_Rule = tuple[re.Pattern[str], str | Callable[[re.Match[str]], str]]

_IP_ADDRESS = re.compile(r"(?<![\d.])\d{1,3}(?:\.\d{1,3}){3}(?!\.?\d)")
_IDENTIFIER_RULES: list[_Rule] = [
    (_IP_ADDRESS, lambda match: ".".join(each.zfill(3) for each in match[0].split("."))),
    (_IP_ADDRESS, lambda match: ".".join(str(int(each)) for each in match[0].split("."))),
    # Belarus has the trunk prefix 80.
    (re.compile(r"\+375[ (-]*"), "80"),
    (re.compile(r"^8[ (-]*0(?=(?:[ )-]*\d){9}$)"), "+375"),
    # An Argentine mobile number has 9 before its area code from abroad, and 15 after it at home.
    (re.compile(r"\+54[ -]?9[ (-]*(11|\d{3,4}(?=\D))[ )-]*"), r"0\1 15 "),
    (re.compile(r"^\(?0(11|\d{3,4})[ )-]+15[ -]+"), r"+54 9 \1 "),
    # The numbers of Denmark, Norway and Singapore have ten digits with their calling code.
    (re.compile(r"^(?:45|47|65)(?=\d{8}$)"), ""),
    # An attached extension.
    (re.compile(r"(?<=\d\d)(?:x|ext\.?)\d{1,6}\b", re.IGNORECASE), ""),
    # A Hungarian IBAN pads an account of two groups with a third.
    (re.compile(r"(?<![\d-])\d{8}-\d{8}(?![\d-])"), r"\g<0>-00000000"),
]
_WORD_RULES: list[_Rule] = [
    (re.compile(r"(?<=[^\W\d_])-(?=[^\W\d_])"), ""),
    (re.compile(r"(?<=[A-Z][a-z]{2})(?=[A-Z][a-z]{2})|(?<=[a-z]{3})(?=[A-Z][a-z]{2})"), " "),
    (re.compile(r"(?<=[a-z] )[A-Z]{2,3}$"), lambda match: " ".join(match[0])),
    (re.compile(r"(?<=\b[^\W\d_]\.) (?=[^\W\d_]\b)"), ""),
    (re.compile(r"(?<![\w.,'])(\d{1,3})[,.' ]?000(?:[.,]00)?(?![.,' ]?\d)"), r"\1k"),
    (re.compile(r"(?<![\w.,'])(\d{1,3})(?:[,.' ]?000){2}(?:[.,]00)?(?![.,' ]?\d)"), r"\1m"),
    (re.compile(r"(?<![\w.,])(\d{1,3})[kK]\b"), r"\1,000"),
    (re.compile(r"(?<![\w.,])(\d{1,3})[mM]\b"), r"\1,000,000"),
]


def respell_identifier(identifier: str) -> list[str]:
    return _apply_rules(identifier, _IDENTIFIER_RULES)


def respell_term(term: str) -> list[str]:
    return _apply_rules(term, _IDENTIFIER_RULES + _WORD_RULES)


def _apply_rules(text: str, rules: list[_Rule]) -> list[str]:
    if len(text) > MAX_RESPELLED_LENGTH:
        return []
    return [each for pattern, replacement in rules if (each := pattern.sub(replacement, text)) != text]
