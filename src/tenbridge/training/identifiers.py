"""Removes identifiers from text before it can influence a published model."""

import re
from collections.abc import Iterable, Iterator

from tenbridge.encoder.folding import fold_text, list_variants
from tenbridge.encoder.normalization import normalize_unicode
from tenbridge.terms.text import SourceKey, locate_identifiers, locate_words

_Span = tuple[int, int]

# The patterns apply to folded text. Lookbehinds and atomic groups keep them linear in its length. Python
# before 3.11.5 matches a possessive quantifier on a group wrongly, so those are on single characters only.
_ADDRESS_CHARACTER = r"[^\s@<>()\[\],;:\u3001\u3002]"
_EMAIL_ADDRESS = re.compile(f"(?<!{_ADDRESS_CHARACTER}){_ADDRESS_CHARACTER}++(?:@{_ADDRESS_CHARACTER}++)+")
_NUMBER_STARTS = (
    # An IBAN of any length. After the bank code, a group of letters must precede another with a digit.
    r"[a-z]{2}\d{2}[\W_]*+[a-z\d]{4}(?:(?:[\W_]*+[a-z]{4})?[\W_]*+(?=[a-z]{0,3}\d)[a-z\d]{4}){2,7}",
    # Six or more digits, in adjacent words that each have a digit.
    r"[a-z]*+\d(?>(?:[a-z]*+[\W_]*+[a-z]*+\d){5,})",
    # A code that mixes six or more digits with letters and dashes.
    r"(?<!-)(?:[a-z-]*+\d){6}[a-z\d-]*+",
)
# Each continues with the rest of its word, and any further groups that start with a digit. They are
# separate patterns, because their matches can overlap.
_NUMBERS = [
    re.compile(rf"(?<![a-z\d]){start}[a-z\d]*+(?>(?:[\W_]++\d[a-z\d]*+)*)") for start in _NUMBER_STARTS
]
# Of the identifiers that a search recognises: IBANs, and codes with six or more digits and no space.
_CODE = re.compile(r"[a-z]{2}\d{2}.{11,}|(?:[^\s\d]*+\d){6}\S*+", re.DOTALL)
_DIGIT = re.compile(r"\d")


class IdentifierFilter:
    """Removes account, card and phone numbers, IBANs, e-mail addresses and `excluded_terms`.

    All are found in the folded text, as in a search. A term matches whole words, whatever is between them,
    and also with or without the punctuation of a name such as "O'Dwyer".
    """

    def __init__(self, excluded_terms: Iterable[str] = ()) -> None:
        self._terms = {
            tuple(value for value, _, _ in words)
            for term in excluded_terms
            for variant in {*list_variants(term), normalize_unicode(term)}
            for words in _list_word_sequences(variant)
        } - {()}
        self._term_lengths = sorted({len(term) for term in self._terms}, reverse=True)

    def remove_identifiers(self, text: str) -> str:
        """The remaining text is not folded, because the encoder must see the features that it will serve."""
        text = self._remove_spans(text)
        # The encoder reads "①" as the digit 1, which a search does not.
        normalized = normalize_unicode(text)
        return (text if normalized == text else self._remove_spans(normalized)).strip()

    def _remove_spans(self, text: str) -> str:
        spans: list[_Span] = []
        for variant in list_variants(text):
            folded, indexes = fold_text(variant)
            spans += [(indexes[start], indexes[stop - 1] + 1) for start, stop in _find_identifiers(folded)]
            for words in _list_word_sequences(variant) if self._terms else ():
                spans += self._find_terms(words)
        kept_parts = []
        kept_start = 0
        for start, stop in sorted(spans):
            if start > kept_start:
                kept_parts.append(text[kept_start:start])
            kept_start = max(kept_start, stop)
        return " ".join([*kept_parts, text[kept_start:]])

    def _find_terms(self, words: list[SourceKey]) -> Iterator[_Span]:
        hashes = tuple(value for value, _, _ in words)
        for index, (_, start, _) in enumerate(words):
            for length in self._term_lengths:
                if (candidate := hashes[index : index + length]) in self._terms:
                    _, _, stop = words[index + len(candidate) - 1]
                    yield start, stop
                    break


def _list_word_sequences(text: str) -> list[list[SourceKey]]:
    words, joined_words = list(locate_words(text)), list(locate_words(text, joins_punctuation=True))
    return [words] if len(words) == len(joined_words) else [words, joined_words]


def _find_identifiers(folded: str) -> Iterator[_Span]:
    if "@" in folded:
        yield from (match.span() for match in _EMAIL_ADDRESS.finditer(folded))
    yield from _find_numbers(folded)
    for _, start, stop in locate_identifiers(folded):
        if _CODE.fullmatch(folded, start, stop):
            yield start, stop


def _find_numbers(folded: str) -> Iterator[_Span]:
    """`_NUMBERS` are slow, and no match starts before the last space in front of the first digit."""
    if digit := _DIGIT.search(folded):
        start = folded.rfind(" ", 0, digit.start()) + 1
        yield from (match.span() for pattern in _NUMBERS for match in pattern.finditer(folded, start))
