"""Hashed words, word bigrams and character trigrams: the Python side of `_native.features`."""

import re
import unicodedata
from collections.abc import Iterator, Sequence
from enum import IntEnum
from functools import cache
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import features as native
from tenbridge.encoder.normalization import normalize_unicode

FASTEST_KERNEL = native.list_kernels()[0]


class CharacterClass(IntEnum):
    SEPARATOR = 0
    SPACED = 1  # A run of these is one token.
    UNSPACED = 2  # Each is one token, so word bigrams are character bigrams in scripts without spaces.
    MARK = 3  # Extends the current token.
    IGNORED = 4


# A token, in a text whose characters are replaced by their `CharacterClass`.
_TOKEN = re.compile("\1[\1\3\4]*|[\2\U00020000-\U0003ffff][\3\4]*")
# The same in an ASCII text itself.
_ASCII_TOKEN = re.compile("([0-9A-Za-z]+)")
# The first two planes; the C code classifies the rest by range.
_CLASSIFIED_CODE_POINTS = 0x20000
# Unassigned code points (Cn) count as letters, so a newer Unicode database rarely changes a class.
_CLASS_BY_CATEGORY = {
    **dict.fromkeys(["Lu", "Ll", "Lt", "Lm", "Lo", "Nd", "Nl", "No", "Cn"], CharacterClass.SPACED),
    **dict.fromkeys(["Mn", "Mc", "Me"], CharacterClass.MARK),
    "Cf": CharacterClass.IGNORED,
}
_UNSPACED_RANGES = (
    (0x0E00, 0x109F),  # Thai, Lao, Tibetan, Myanmar
    (0x1780, 0x17FF),  # Khmer
    (0x3000, 0x31FF),  # Kana, Bopomofo
    (0x3400, 0x9FFF),  # CJK ideographs
    (0xF900, 0xFAFF),  # CJK compatibility ideographs
)
_OVERRIDDEN_RANGES = (
    (0x200B, 0x200B, CharacterClass.SEPARATOR),  # Zero-width space
    (0xFE00, 0xFE0F, CharacterClass.IGNORED),  # Variation selectors
    (0x1F000, 0x1FBFF, CharacterClass.SEPARATOR),  # Emoji, including future ones
)


class SparseFeatures(NamedTuple):
    """A CSR matrix with one row per text. A bucket occurs at most once in a row."""

    offsets: NDArray[np.int64]
    buckets: NDArray[np.int32]
    weights: NDArray[np.float32]


@cache
def get_character_classes() -> bytes:
    """Return the `CharacterClass` of each code point."""
    categories = map(unicodedata.category, map(chr, range(_CLASSIFIED_CODE_POINTS)))
    separator = CharacterClass.SEPARATOR
    classes = np.frombuffer(
        bytearray(_CLASS_BY_CATEGORY.get(name, separator) for name in categories), np.uint8
    )
    for first, last in _UNSPACED_RANGES:
        block = classes[first : last + 1]
        block[block == CharacterClass.SPACED] = CharacterClass.UNSPACED
    for first, last, character_class in _OVERRIDDEN_RANGES:
        classes[first : last + 1] = character_class
    return classes.tobytes()


def normalize_text(text: str) -> str:
    if text.isascii():
        return text.lower()
    # Case folding can decompose a character, so the text is normalised again.
    return normalize_unicode(normalize_unicode(text).casefold())


def extract_features(texts: Sequence[str], bucket_count: int) -> SparseFeatures:
    """Return the term weights before IDF: the feature type's weight times (1 + ln frequency)."""
    offsets, buckets, weights = native.extract_features(
        _normalize_texts(texts), get_character_classes(), bucket_count
    )
    return SparseFeatures(
        np.frombuffer(offsets, np.int64), np.frombuffer(buckets, np.int32), np.frombuffer(weights, np.float32)
    )


def encode_texts(
    texts: Sequence[str], idf: NDArray[np.float32], table: NDArray[np.float16], kernel: str = FASTEST_KERNEL
) -> NDArray[np.float32]:
    """Return each text's normalised sum of `table` rows, weighted by term weight and `idf`."""
    vectors = np.empty((len(texts), table.shape[1]), np.float32)
    native.encode_texts(_normalize_texts(texts), get_character_classes(), idf, table, vectors, kernel)
    return vectors


def _normalize_texts(texts: Sequence[str]) -> tuple[str, ...]:
    if isinstance(texts, str):
        raise TypeError("texts is one str, expected a sequence of str")
    return tuple(map(normalize_text, texts))


def locate_tokens(text: str) -> Iterator[tuple[int, int]]:
    """Yield the start and stop of each of the hashed encoder's tokens."""
    return (match.span() for match in _TOKEN.finditer(text.translate(get_character_classes())))


def split_at_tokens(text: str) -> list[str]:
    """Return the parts of `text`: its tokens at the odd indexes, and what is around them at the even ones."""
    if text.isascii():
        return _ASCII_TOKEN.split(text)
    bounds = [0, *chain.from_iterable(locate_tokens(text)), len(text)]
    return [text[start:stop] for start, stop in pairwise(bounds)]
