"""Identifiers and terms, as the hashes under which `_native/terms_source` indexes text.

A hashed term holds alternative readings: "case 654 321" is three words, or a word and an identifier. A term
of one value needs only that word key. A longer one must be verified with `contains_phrases`.

An exact key gives a hit. A possible key stands for a reading that may be wrong, such as "00" for the "+" of a
phone number, so it gives only a notice.
"""

import re
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, groupby, pairwise
from typing import NamedTuple

from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table, list_variants
from tenbridge.terms.respellings import respell_identifier, respell_term

# (hash, start, stop), where `text[start:stop]` is the spelling.
SourceKey = tuple[int, int, int]

# Equal to the values in queries.h.
_NEXT_READING, _ALTERNATIVE, _MARKER_COUNT = 0, 4, 6
_DIGIT = re.compile(r"\d")


class Identifiers(NamedTuple):
    """The identifiers of a query. A document matches if it has any of `hashes` as a word key.

    It may match if it has any of `possible_hashes`, which are distinct from `hashes`.
    """

    spellings: tuple[str, ...]
    hashes: tuple[int, ...]
    possible_hashes: tuple[int, ...] = ()


_NO_IDENTIFIERS = Identifiers((), ())


def find_identifiers(query: str) -> Identifiers:
    """Return the distinct identifiers of `query`, as they are spelled there."""
    if not _DIGIT.search(query):
        return _NO_IDENTIFIERS
    spellings = {value: query[start:stop] for value, start, stop in locate_identifiers(query)}
    if not spellings:
        return _NO_IDENTIFIERS
    hashes = array("Q", native.find_identifiers(query, get_folding_table(), True))[::3]
    for spelling in dict.fromkeys(spellings.values()):
        for respelling in respell_identifier(spelling):
            hashes.extend([value for value, _, _ in locate_identifiers(respelling)][:1])
    possible_hashes = tuple([value for value in dict.fromkeys(hashes) if value not in spellings])
    return Identifiers(tuple(dict.fromkeys(spellings.values())), tuple(spellings), possible_hashes)


def locate_identifiers(text: str) -> Iterator[SourceKey]:
    """An identifier can have several keys, and can contain other identifiers."""
    return _unpack_keys(native.find_identifiers(text, get_folding_table(), False))


def locate_words(text: str, *, joins_punctuation: bool = False) -> Iterator[SourceKey]:
    """With `joins_punctuation`, "O'Dwyer" and "S.A." are the words "odwyer" and "sa"."""
    return _unpack_keys(native.list_words(text, get_folding_table(), joins_punctuation))


def hash_term(term: str) -> tuple[int, ...]:
    """Return the readings of a word, phrase or identifier, or nothing if it has no letter or digit."""
    return _hash_readings(term, is_possible=False)


def hash_possible_term(term: str) -> tuple[int, ...]:
    """Like `hash_term`, with the uncertain readings too. Return nothing if `term` has none."""
    values = join_terms([_hash_readings(term, is_possible=True), *map(hash_term, respell_term(term))])
    return () if values == hash_term(term) else values


def select_single_values(term: Sequence[int]) -> tuple[int, ...]:
    """Return a result of `hash_term` with only its readings of one key, such as an identifier."""
    pairs = zip(_split_readings(term), _list_reading_keys(term), strict=True)
    return tuple(value for reading, keys in pairs if len(keys) == 1 for value in (_NEXT_READING, *reading))[
        1:
    ]


def join_terms(terms: Iterable[Sequence[int]]) -> tuple[int, ...]:
    """Return a term with the distinct readings of all `terms`."""
    readings = dict.fromkeys(reading for term in terms for reading in _split_readings(term))
    return tuple(value for reading in readings for value in (_NEXT_READING, *reading))[1:]


def count_term_words(term: Sequence[int]) -> int:
    """Return the number of words in a result of `hash_term`."""
    return max(map(len, _list_reading_keys(term)), default=0)


def list_required_keys(terms: Sequence[Sequence[int]]) -> list[tuple[int, ...]]:
    """Return sets of word keys. A document that contains all `terms` has a key of each set."""
    key_sets = []
    for term in terms:
        readings = [dict.fromkeys(keys) for keys in _list_reading_keys(term) if keys]
        reading_counts = Counter(chain(*readings))
        # A set needs a key of every reading. A key that the other readings lack is probably rare.
        substitutes = [min(reading, key=reading_counts.__getitem__) for reading in readings]
        for key in reading_counts:
            others = (
                other for reading, other in zip(readings, substitutes, strict=True) if key not in reading
            )
            key_sets.append(tuple(sorted(set(chain(key, *others)))))
    return list(dict.fromkeys(key_sets))


def list_word_sequences(term: Sequence[int]) -> list[tuple[int, ...]]:
    """Return sequences of word keys, of which any proves `term`. A reading with an amount has none."""
    return [
        tuple(key[0] for key in keys)
        for reading, keys in zip(_split_readings(term), _list_reading_keys(term), strict=True)
        if all(value >= _MARKER_COUNT or value == _ALTERNATIVE for value in reading)
    ]


def contains_phrases(text: str, phrases: Sequence[Sequence[int]]) -> bool:
    """Return whether `text` contains every one of `phrases`, which are results of `hash_term`."""
    terms = b"".join([array("Q", (len(phrase), *phrase)) for phrase in phrases])
    matches = [native.match_terms(variant, get_folding_table(), terms) for variant in list_variants(text)]
    return all(map(any, zip(*matches, strict=True)))


def _hash_readings(term: str, *, is_possible: bool) -> tuple[int, ...]:
    table = get_folding_table()
    return join_terms(
        array("Q", native.hash_term(variant, table, is_possible)) for variant in list_variants(term)
    )


def _unpack_keys(content: bytes) -> Iterator[SourceKey]:
    values = iter(array("Q", content))
    return zip(values, values, values, strict=True)


def _split_readings(term: Sequence[int]) -> list[tuple[int, ...]]:
    return [tuple(values) for is_reading, values in groupby(term, _NEXT_READING.__ne__) if is_reading]


def _list_reading_keys(term: Sequence[int]) -> list[list[tuple[int, ...]]]:
    """Return the keys of each reading. A key is its alternative hashes."""
    readings = []
    for reading in _split_readings(term):
        keys: list[tuple[int, ...]] = []
        for previous, value in pairwise((_NEXT_READING, *reading)):
            if value >= _MARKER_COUNT:
                keys.append((*keys.pop(), value) if previous == _ALTERNATIVE and keys else (value,))
        readings.append(keys)
    return readings
