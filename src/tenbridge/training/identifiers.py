"""Removes identifiers from text before it can influence a published model."""

import re
import unicodedata
from collections.abc import Iterable

# Lookbehinds and possessive quantifiers keep both patterns linear in the length of the text.
_EMAIL_ADDRESS = re.compile(r"(?<![\w.%+'-])[\w.%+'-]++@[\w.-]++")
_NUMBER = re.compile(
    r"""
    (?<![a-z\d])
    (?:
        # An IBAN. After the bank code, a group of lower-case letters is the next word.
        [a-z]{2}\d{2} [\s-]?[a-z\d]{4} (?:[\s-]?(?:(?-i:[A-Z\d]{4})|(?=[a-z]{0,3}\d)[a-z\d]{4})){2,7}
        # Six or more digits, in any grouping.
      | [a-z]*+ \d (?:[\W_]{0,3}\d){5,}+
        # A code that mixes six or more digits with letters and dashes.
      | (?<!-) (?:[a-z-]*+\d){6} [a-z\d-]*+
    )
    # The rest of the word, and any further groups that start with a digit.
    [a-z\d]*+ (?:[\W_]{1,3}\d[a-z\d]*+)*+
    """,
    re.IGNORECASE | re.VERBOSE,
)
_DIGIT = re.compile(r"\d")

# Thai, Japanese and Chinese are written without spaces, so each of their characters is a token.
_UNSPACED = "\u0e00-\u0e7f\u3040-\u30ff\u3400-\u9fff"
_TOKEN = re.compile(rf"[{_UNSPACED}]|[^\W_{_UNSPACED}]+")


def _remove_numbers(text: str) -> str:
    """`_NUMBER` is slow, and no match starts before the last space in front of the first digit."""
    if (digit := _DIGIT.search(text)) is None:
        return text
    start = text.rfind(" ", 0, digit.start()) + 1
    return text[:start] + _NUMBER.sub(" ", text[start:])


class IdentifierFilter:
    """Removes account, card and phone numbers, IBANs, e-mail addresses and `excluded_terms`.

    A term matches whole tokens, regardless of letter case and of the punctuation between them.
    """

    def __init__(self, excluded_terms: Iterable[str] = ()) -> None:
        self._terms = {
            tuple(token.casefold() for token in _TOKEN.findall(unicodedata.normalize("NFKC", term)))
            for term in excluded_terms
        } - {()}
        self._term_lengths = sorted({len(term) for term in self._terms}, reverse=True)

    def remove_identifiers(self, text: str) -> str:
        text = unicodedata.normalize("NFKC", text)
        # Addresses go first: removing a number or a term from one would hide the rest from its pattern.
        text = _remove_numbers(_EMAIL_ADDRESS.sub(" ", text) if "@" in text else text)
        return (self._remove_terms(text) if self._terms else text).strip()

    def _remove_terms(self, text: str) -> str:
        matches = list(_TOKEN.finditer(text))
        tokens = tuple(match[0].casefold() for match in matches)
        kept_parts = []
        kept_start = 0
        for index, match in enumerate(matches):
            for length in self._term_lengths:
                candidate = tokens[index : index + length]
                if candidate in self._terms:
                    kept_parts.append(text[kept_start : match.start()])
                    kept_start = max(kept_start, matches[index + len(candidate) - 1].end())
                    break
        return " ".join([*kept_parts, text[kept_start:]])
