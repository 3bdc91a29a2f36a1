"""The readings of a name that give only the notice `possible_match` (docs/how-to/screening.md).

They are derived from the table of `terms/names.py`, so a request needs no further hashes.
"""

import re
from collections.abc import Iterable, Iterator
from functools import cache, lru_cache
from itertools import islice, permutations
from string import ascii_lowercase

import numpy as np
from numpy.typing import NDArray

from tenbridge.errors import LimitExceededError
from tenbridge.terms.conditions import encode_identifier_ranges
from tenbridge.terms.name_readings import ReadingFlag
from tenbridge.terms.names import match_names
from tenbridge.terms.text import hash_term, join_terms

# As in `_native/terms_source/names.h`.
_NAME_MASKS = ("words", "part_starts", "middle_words", "family_words", "other_words", "touching_words")
_NAME = np.dtype([("hash", "<u8"), *((each, "<u4") for each in (*_NAME_MASKS, "flags", "owner_distance"))])
_KEY = np.dtype([("hash", "<u8"), ("bits", "<u4")])
_MAX_NAME_COUNT = 1 << 12
_FIRST_SHIFT, _LAST_SHIFT, _KIND_SHIFT, _LENGTH_SHIFT = 12, 17, 22, 25
_WORD_KEY, _PREFIX_KEY, _INITIAL_KEY = 0, 2, 4
_COUNT_BYTES = 8
_READINGS_PER_NAME = 6
_MAX_WORD_PAIRS = 256
_MAX_HASH = 2**64 - 1

# "Ilona and Peter Varga" names two people, and a payment message numbers the lines of a name.
_CONJUNCTION = re.compile(r" (?:and|und|et|AND|UND|ET)(?=\s)")
_LINE_NUMBER = re.compile(r"\n1/")
_JOINING_DOT = re.compile(r"\.(?<=\b[A-Z]\.)(?=[A-Z]\b)")
# A given and a family name may be in two fields.
_SHORT_VALUE = re.compile(r"(?:^|(?<= ; ))[^\d;]{1,40}(?= ; |$)")
# These letters are no initials: "a small fee", "I will", "the shop's cash".
_ONE_LETTER_WORD = re.compile(r"\b[aAiI](?= [a-z])|['\u2019][a-z]\b")
_INNER_DOT = re.compile(r"\.(?<= [A-Z]\.)(?= [A-Z][a-z])")
_WORD_WITH_SMALL_LETTER = re.compile(r"(?<!\S)[^\sa-z]*+[a-z]\S*")


class PossibleNames:
    """A name's *index* is its position in the request. `table` must have passed `select_name_rows`."""

    def __init__(self, table: bytes) -> None:
        name_count = int.from_bytes(table[:_COUNT_BYTES], "little")
        names = np.frombuffer(table, _NAME, name_count, _COUNT_BYTES)[: _MAX_NAME_COUNT // _READINGS_PER_NAME]
        keys = np.frombuffer(table, _KEY, offset=_COUNT_BYTES + name_count * _NAME.itemsize)
        keys = keys[np.isin(keys["bits"] >> _KIND_SHIFT & 7, (_WORD_KEY, _PREFIX_KEY, _INITIAL_KEY))]
        keys = keys[(keys["bits"] % _MAX_NAME_COUNT < len(names)) & (keys["bits"] >> _LENGTH_SHIFT <= 1)]
        owners = np.maximum(np.arange(len(names)) - names["owner_distance"], 0)
        self.indexes: list[int] = np.unique(owners).tolist()
        self._table = table
        self._owners = np.repeat(owners, _READINGS_PER_NAME)
        self._names = np.zeros(len(self._owners), _NAME)
        self._needs_capitals = np.zeros(len(self._owners), np.bool_)
        initial_words = np.zeros(len(self._owners), np.uint32)
        for number, name in enumerate(names.tolist()):
            for index, (reading, initial, needs_capitals) in enumerate(
                _derive_readings(*name), number * _READINGS_PER_NAME
            ):
                self._names[index], initial_words[index], self._needs_capitals[index] = (
                    reading,
                    initial,
                    needs_capitals,
                )
        initial_keys = _create_joined_initials(
            keys, self._names["part_starts"][::_READINGS_PER_NAME].tolist()
        )
        self._keys = np.concatenate([_derive_keys(keys, self._names["words"], initial_words), initial_keys])
        self._keys = self._keys[np.lexsort((self._keys["bits"] % _MAX_NAME_COUNT, self._keys["hash"]))]
        self._readings = self.encode_table(self.indexes)
        self._metadata_keys = _group_metadata_keys(keys, names, owners)

    def encode_table(self, indexes: list[int]) -> bytes:
        """Return a table whose candidates include the texts with a possible match of one of those names."""
        keys = self._select_keys(indexes)
        return len(self._names).to_bytes(_COUNT_BYTES, "little") + self._names.tobytes() + keys.tobytes()

    def encode_adjacent_words(self, index: int) -> tuple[int, ...]:
        """Return a term that any two words of one reading match, in either order."""
        keys = self._select_keys([index])
        hashes_by_reading: dict[int, list[int]] = {}
        for value, bits in keys[keys["bits"] >> _KIND_SHIFT & 7 == _WORD_KEY].tolist():
            hashes_by_reading.setdefault(bits % _MAX_NAME_COUNT, []).append(value)
        pairs = (pair for each in hashes_by_reading.values() for pair in permutations(each, 2))
        return join_terms(islice(pairs, _MAX_WORD_PAIRS))

    def encode_metadata_ranges(self, indexes: Iterable[int]) -> list[bytes]:
        """Return three sets of ranges. A name in metadata has a key in the first two, and mostly in all."""
        groups = [self._metadata_keys[index] for index in indexes if index in self._metadata_keys]
        return [encode_identifier_ranges({key for each in groups for key in each[side]}) for side in range(3)]

    def find_matches(self, text: str, metadata_values: str) -> set[int]:
        """Return the indexes of the names that a document may hold. They may include its certain ones."""
        try:
            return self._match_readings(text, metadata_values)
        except LimitExceededError:
            return set(self.indexes)

    def _select_keys(self, indexes: list[int]) -> NDArray[np.void]:
        return self._keys[np.isin(self._owners[self._keys["bits"] % _MAX_NAME_COUNT], indexes)]

    def _match_readings(self, text: str, metadata_values: str) -> set[int]:
        text = _JOINING_DOT.sub(". ", text)
        # Without its dot, the initial of "Maria R. Smith" is no end of a name.
        is_matched = (
            np.frombuffer(
                match_names(_INNER_DOT.sub("", _ONE_LETTER_WORD.sub(";", text)), self._readings), np.uint8
            )
            > 0
        )
        if (is_matched & self._needs_capitals).any():
            capitals = _WORD_WITH_SMALL_LETTER.sub(";", text)
            is_matched &= ~self._needs_capitals | (
                np.frombuffer(match_names(capitals, self._readings), np.uint8) > 0
            )
        other_text = _LINE_NUMBER.sub("\n", _CONJUNCTION.sub(" &", text))
        texts = [
            other_text * (other_text != text),
            metadata_values,
            ", ".join(_SHORT_VALUE.findall(metadata_values)),
        ]
        matches = match_names(" ; ".join(texts), self._table)
        return {*self._owners[is_matched].tolist(), *(index for index in self.indexes if matches[index])}


@lru_cache(maxsize=8)
def derive_possible_names(table: bytes) -> PossibleNames:
    return PossibleNames(table)


def _derive_readings(
    _: int,
    words: int,
    part_starts: int,
    middle_words: int,
    family_words: int,
    other_words: int,
    touching_words: int,
    flags: int,
    __: int,
) -> Iterator[tuple[tuple[int, ...], int, bool]]:
    """Yield each reading's `Name`, the part that an initial replaces, and whether it needs capitals.

    A text in capitals does not show where a name ends. A company, or a script without spaces, has no reading.
    """

    def create_name(own_words: int, optional_words: int, *, needs_boundary: bool) -> tuple[int, ...]:
        return (
            0,
            own_words,
            part_starts,
            optional_words & own_words,
            0,
            0,
            0,
            ReadingFlag.NEEDS_BOUNDARY * needs_boundary,
            0,
        )

    starts = [index for index in range(words.bit_length()) if part_starts >> index & 1]
    parts = [
        (1 << stop) - (1 << start)
        for start, stop in zip(starts, [*starts[1:], words.bit_length()], strict=False)
    ]
    if len(parts) < 2 or touching_words or flags & ReadingFlag.NEEDS_ALL_WORDS:
        return
    first, second, last = parts[0], parts[1], parts[-1]
    yield create_name(words, middle_words, needs_boundary=False), first, False
    # The family name may come first, as in "ROSSI MARIA ANNA".
    yield create_name(words, words & ~(first | second), needs_boundary=True), second, False
    if len(parts) == 2:
        yield create_name(words, 0, needs_boundary=False), second, True
        return
    yield create_name(words, 0, needs_boundary=True), last, False
    # The first word may be a title, and the last a further given name or a number.
    if sum(bool(each & other_words) for each in parts[1:]) >= 2:
        yield create_name(words & ~first, middle_words & ~second, needs_boundary=True), 0, False
    if other_words & ~(first | last):
        yield create_name(words & ~last, 0, needs_boundary=not family_words), 0, bool(family_words)
        # The last word may also be a second family name, as in "M. Garcia" for "Maria Garcia Lopez".
        yield create_name(words & ~last, 0, needs_boundary=True), first, False


def _derive_keys(
    keys: NDArray[np.void], words: NDArray[np.uint32], initial_words: NDArray[np.uint32]
) -> NDArray[np.void]:
    """Give each reading the exact keys of its `words`, and one letter for its `initial_words`."""
    hashes, bits = (np.repeat(keys[each], _READINGS_PER_NAME) for each in ("hash", "bits"))
    readings = bits % _MAX_NAME_COUNT * _READINGS_PER_NAME + np.tile(np.arange(_READINGS_PER_NAME), len(keys))
    first, last = ((bits >> each & 31).astype(np.int64) for each in (_FIRST_SHIFT, _LAST_SHIFT))
    key_words, initial = (2 << last) - (1 << first), initial_words[readings].astype(np.int64)
    is_prefix = bits >> _KIND_SHIFT & 7 == _PREFIX_KEY
    is_initial = is_prefix & (1 << first == initial & -initial)
    is_kept = ~is_prefix & (key_words & ~(words[readings] & ~initial) == 0)
    initial_bits = first << _FIRST_SHIFT | np.log2(np.maximum(initial, 1)).astype(np.int64) << _LAST_SHIFT
    derived = np.empty(len(hashes), _KEY)
    derived["hash"] = hashes
    derived["bits"] = readings | np.where(is_initial, initial_bits, bits - bits % _MAX_NAME_COUNT)
    return np.asarray(derived[is_initial | is_kept])


def _group_metadata_keys(
    keys: NDArray[np.void], names: NDArray[np.void], owners: NDArray[np.int64]
) -> dict[int, tuple[set[int], ...]]:
    """By index, the keys of `emit_name_words` in metadata_keys.c for its first, other and last words."""
    main_words = (names["words"] & ~names["middle_words"] | names["other_words"]).tolist()
    groups: dict[int, tuple[set[int], ...]] = {}
    for value, bits in keys[keys["bits"] >> _KIND_SHIFT & 7 == _WORD_KEY].tolist():
        number, first, last = bits % _MAX_NAME_COUNT, bits >> _FIRST_SHIFT & 31, bits >> _LAST_SHIFT & 31
        first_keys, other_keys, last_keys = groups.setdefault(int(owners[number]), (set(), set(), set()))
        if not first:
            first_keys.add(value ^ _MAX_HASH)
        if main_words[number] >> last & 1 and (first or main_words[number] >> last == 1):
            other_keys.add(value ^ _MAX_HASH)
        if main_words[number] >> last == 1:
            last_keys.add(value ^ _MAX_HASH)
    return groups


def _create_joined_initials(keys: NDArray[np.void], part_starts: list[int]) -> NDArray[np.void]:
    """Return the first readings' keys for "JR SMITH", where one word has the initials of two parts."""
    letters: dict[tuple[int, int], str] = {
        (bits % _MAX_NAME_COUNT, bits >> _FIRST_SHIFT & 31): _index_letters_by_hash().get(value, "")
        for value, bits in keys[keys["bits"] >> _KIND_SHIFT & 7 == _PREFIX_KEY].tolist()
    }
    joined_keys = []
    for number, mask in enumerate(part_starts):
        starts = [index for index in range(mask.bit_length()) if mask >> index & 1]
        if (
            len(starts) > 2
            and len(text := "".join(letters.get((number, each), "") for each in starts[:2])) == 2
        ):
            joined_keys.append(
                (hash_term(text)[0], number * _READINGS_PER_NAME | starts[2] - 1 << _LAST_SHIFT)
            )
    return np.array(joined_keys, _KEY)


@cache
def _index_letters_by_hash() -> dict[int, str]:
    return {hash_term(each)[0]: each for each in ascii_lowercase}
