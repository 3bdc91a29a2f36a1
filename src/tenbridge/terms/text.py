"""Identifiers in a query, and terms, as the hashes under which `_native/terms_source` indexes text."""

import re
from array import array
from collections.abc import Sequence
from typing import NamedTuple

from tenbridge._native import terms as native
from tenbridge.encoder.features import get_character_classes, normalize_text

# Equal to the bounds in text_keys.c.
MIN_DIGITS = 4
MIN_LENGTH = 6
# Among other numbers, a part with this many digits is an identifier by itself too.
MIN_STANDALONE_DIGITS = 8

_DASHES = dict.fromkeys([*range(0x2010, 0x2016), 0x2212], "-")
_DIGIT = re.compile(r"\d")
_DATE = re.compile(r"(?<![\w-])(?:(?:19|20)\d\d-[01]\d-[0-3]\d|[0-3]\d-[0-3]\d-(?:19|20)\d\d)(?![\w-])")
_GROUP = r"[a-z]*+[0-9][a-z0-9]*+"
_LETTERS = r"[a-z]{1,4}(?![a-z0-9])"
_PART = rf"(?:{_LETTERS}-){{0,3}}{_GROUP}(?:-(?:{_GROUP}|{_LETTERS}))*+"
_GAP = r"[\s-]{1,3}"
_IBAN_START = re.compile(r"[a-z]{2}[0-9]{2}\s")
# Letters count only where a dash attaches them, or as the bank code of an IBAN.
_RUN = rf"(?:[a-z]{{2}}[0-9]{{2}}{_GAP}{_LETTERS}{_GAP})?{_PART}(?:{_GAP}{_PART})*+"
_IDENTIFIER = re.compile(rf"(?<![a-z0-9]){_RUN}")
_IDENTIFIER_TERM = re.compile(rf"(?:(?P<prefix>[a-z]++){_GAP})?{_RUN}")
_SEPARATORS = re.compile(r"[\s-]")


class Identifiers(NamedTuple):
    """The identifiers of a query. A document matches if it has any of `hashes` as a word key."""

    spellings: tuple[str, ...]
    hashes: tuple[int, ...]


def hash_identifiers(query: str) -> tuple[int, ...]:
    return find_identifiers(query).hashes


def find_identifiers(query: str) -> Identifiers:
    """Return the distinct identifiers of `query`, regardless of letter case, spaces and dashes."""
    if not _DIGIT.search(query):
        return Identifiers((), ())
    candidates = []
    for run in _IDENTIFIER.findall(_DATE.sub(",", _normalize_query(query))):
        candidates.append(run)
        if not _IBAN_START.match(run):
            candidates += [part for part in run.split() if _count_digits(part) >= MIN_STANDALONE_DIGITS]
    spellings = {_hash_identifier(each): each for each in candidates if _is_identifier(each)}
    return Identifiers(tuple(spellings.values()), tuple(spellings))


def hash_term(term: str) -> tuple[int, ...]:
    """Return the words of a phrase, in order. An identifier is one word, however it is grouped."""
    text = _normalize_query(term).strip()
    match = _IDENTIFIER_TERM.fullmatch(text)
    # "March 2024" is a phrase, and so also matches "March, 2024".
    if match and _is_identifier(text) and not (match["prefix"] and _count_digits(text) < MIN_LENGTH):
        return (_hash_identifier(text),)
    return tuple(native.hash_words(text, get_character_classes()))


def count_term_words(term: Sequence[int]) -> int:
    """Return the number of words in a result of `hash_term`."""
    return len(term)


def list_required_keys(terms: Sequence[Sequence[int]]) -> list[tuple[int, ...]]:
    """Return sets of word keys. A document that contains all `terms` has a key of each set."""
    return list(dict.fromkeys((word,) for term in terms for word in term))


def contains_phrases(text: str, phrases: Sequence[Sequence[int]]) -> bool:
    words = array("Q", native.hash_words(normalize_text(text), get_character_classes())).tobytes()
    return all(array("Q", phrase).tobytes() in words for phrase in phrases)


def _normalize_query(text: str) -> str:
    return normalize_text(text).translate(_DASHES)


def _count_digits(text: str) -> int:
    return len(_DIGIT.findall(text))


def _is_identifier(text: str) -> bool:
    return _count_digits(text) >= MIN_DIGITS and len(_SEPARATORS.sub("", text)) >= MIN_LENGTH


def _hash_identifier(text: str) -> int:
    return native.hash_words(_SEPARATORS.sub("", text), get_character_classes())[0]
