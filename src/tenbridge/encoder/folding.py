"""The one normalisation of documents, queries, terms and training redaction.

It maps each character by itself, so `_native/terms_source/words.c` applies it in linear time. The rules are
part of the term segment format. The encoder's features have their own rules, which stored models fix.
"""

import unicodedata
from array import array
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from tenbridge._native import terms as native
from tenbridge.encoder.features import CharacterClass, get_character_classes

_ZERO_WIDTH_SPACE, _ZERO_WIDTH_NON_JOINER = "\u200b", "\u200c"
# No later code point has a decomposition or a letter case.
_TABLE_SIZE = 0x30000
_BLOCK_SIZE = 64
_CLASS_OVERRIDES = {
    CharacterClass.UNSPACED: (
        (0x1100, 0x115E),  # Hangul initial consonants. A syllable is a word, so a particle hides no name.
        (0x20000, _TABLE_SIZE - 1),  # CJK ideographs
    ),
    CharacterClass.MARK: ((0x1161, 0x11FF),),  # Hangul vowels and final consonants
    CharacterClass.IGNORED: (
        (0x0300, 0x036F),  # Accents
        (0x1AB0, 0x1AFF),
        (0x1DC0, 0x1DFF),
        (0x20D0, 0x20FF),
        (0xFE20, 0xFE2F),
        (0x0591, 0x05C7),  # Hebrew points
        (0x0610, 0x061A),  # Arabic vowel marks
        (0x064B, 0x065F),
        (0x0670, 0x0670),
        (0x06D6, 0x06ED),
        (0x0640, 0x0640),  # Arabic tatweel
        (0x115F, 0x1160),  # Hangul fillers
        (0x17B4, 0x17B5),  # Khmer inherent vowels, which are invisible
        (0x180B, 0x180F),  # Mongolian variation selectors
        (0x200B, 0x200B),  # Zero-width space
    ),
}
# Equivalences that Unicode's decompositions and case folding lack. They apply after both.
_EQUIVALENT_CHARACTERS = {
    "ae": "æ",
    "d": "ðđ",
    "h": "ħ",
    "i": "\u0131",
    "l": "ł",
    "o": "ø",
    "oe": "œ",
    "t": "ŧ",
    "th": "þ",
    "\u0627": "\u0671",  # Arabic alef
    "\u0643": "\u06a9",  # Arabic kaf
    "\u064a": "\u0649\u06cc",  # Arabic yeh
    "-": "\u05be\u2010\u2012\u2013\u2014\u2015\u2043\u2212",
    "/": "\u2044\u2215",
    ".": "\u00b7\u066b",
    ",": "\u066c",
    "'": "\u02b9\u02bb\u02bc\u2018\u2019",
    " ": "\u0085\u1680\u2028\u2029",
}
_TRANSLATION = {ord(each): target for target, sources in _EQUIVALENT_CHARACTERS.items() for each in sources}
# They belong to the previous kana, although their decompositions start with a space.
_SPACING_SOUND_MARKS = "\u309b\u309c"
# German and Spanish keyboards offer it for an apostrophe. Its decomposition starts with a space too.
_ACUTE_ACCENT = "\u00b4"


class FoldingTable(NamedTuple):
    """Code point i becomes `replacements[offsets[i]:offsets[i + 1]]`, or stays if that is empty.

    Both hold uint32 values. Characters whose entry of `classes` is IGNORED are then dropped.
    """

    classes: bytes
    offsets: bytes
    replacements: bytes


class FoldedText(NamedTuple):
    """`source_indexes` has each character's index in the source text, and then that text's length."""

    text: str
    source_indexes: Sequence[int]


@cache
def get_folding_table() -> FoldingTable:
    classes = np.frombuffer(get_character_classes().ljust(_TABLE_SIZE), np.uint8).copy()
    for character_class, ranges in _CLASS_OVERRIDES.items():
        for first, last in ranges:
            classes[first : last + 1] = character_class
    replacements = {ord(character): _fold_character(character) for character in _list_foldable_characters()}
    lengths = np.zeros(_TABLE_SIZE + 1, np.uint32)
    lengths[1:][list(replacements)] = list(map(len, replacements.values()))
    offsets = lengths.cumsum(dtype=np.uint32)
    return FoldingTable(
        classes.tobytes(), offsets.tobytes(), "".join(replacements.values()).encode("utf-32-le")
    )


def fold_text(text: str) -> FoldedText:
    values = array("I", native.fold_text(text, get_folding_table()))
    index_count = len(values) // 2 + 1
    folded = values[index_count:].tobytes().decode("utf-32-le", "surrogatepass")
    return FoldedText(folded, values[:index_count])


def list_variants(text: str) -> tuple[str, ...]:
    """A zero-width space or non-joiner may be inside a word or between two, so it is read in both ways."""
    spaced = text.replace(_ZERO_WIDTH_SPACE, " ").replace(_ZERO_WIDTH_NON_JOINER, " ")
    return (text,) if spaced == text else (text, spaced)


def _list_foldable_characters() -> list[str]:
    """Most code points are unassigned, or in blocks of letters without case, decomposition or equivalent."""
    characters = np.arange(_TABLE_SIZE, dtype="<u4").tobytes().decode("utf-32-le", "surrogatepass")
    blocks = (characters[start : start + _BLOCK_SIZE] for start in range(0, _TABLE_SIZE, _BLOCK_SIZE))
    translated_blocks = {code_point // _BLOCK_SIZE for code_point in _TRANSLATION}
    return [
        character
        for index, block in enumerate(blocks)
        if index in translated_blocks
        or not (block.isalpha() and block == block.casefold() and unicodedata.is_normalized("NFKD", block))
        for character in block
        if character.isprintable() or character.isspace()
    ]


def _fold_character(character: str) -> str:
    category = unicodedata.category(character)
    if category == "Nd":
        return str(unicodedata.decimal(character))
    if category == "Sc":
        return "$"
    if character == _ACUTE_ACCENT:
        return "'"
    if character in _SPACING_SOUND_MARKS:
        return unicodedata.normalize("NFKD", character).lstrip()
    folded = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", character).casefold())
    # "™" and a footnote's "¹" are no part of the adjacent word. The "₂" of a formula is.
    is_abbreviation = category == "So" and len(folded) > 1 and folded[0].isascii() and folded[-2].isascii()
    if is_abbreviation or (category == "No" and "<sub>" not in unicodedata.decomposition(character)):
        return "*"
    # An ordinal indicator ends its word, as in "Nº12345678".
    return f"{folded}*" if character in "ªº" else folded.translate(_TRANSLATION)
