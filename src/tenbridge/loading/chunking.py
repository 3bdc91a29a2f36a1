"""Splits long text at natural boundaries, so that every identifier and name is whole in some chunk."""

import re
from collections.abc import Sequence

from tenbridge.terms.text import locate_identifiers

_MAX_OVERLAP = 100
# Stands for each character of an identifier, and is in no boundary.
_MASK = "\0"
# An identifier that starts in a chunk must be recognised by this many further characters.
_LOOKAHEAD = 128
# The last word boundary is nearly always this close to the end, so the rest is searched only without one.
_TAIL_LENGTH = 32
_PARAGRAPH_BREAK = re.compile(r"\n\s*\n")
_SENTENCE_BOUNDARIES = (re.compile(r"\n"), re.compile(r"[.!?]\s|[\u3002\uff01\uff1f]"))
# Punctuation, or a character of a script without spaces.
_ANY_WORD_BOUNDARY = re.compile(r"[^\w\0]|[\u0e00-\u109f\u3000-\u9fff]")
# Whitespace between digits and the punctuation of an amount or an e-mail address come last.
_WORD_BOUNDARIES = (
    *map(re.compile, (r"(?<!\d)\s|\s(?!\d)", r"\s", r"[^\w\0.,'@+-]|,(?!\d)")),
    _ANY_WORD_BOUNDARY,
)
_UNMASKED_CHARACTER = re.compile(r"[^\0]")


def split_text(text: str, chunk_size: int) -> list[str]:
    """Return chunks of at most `chunk_size` characters. Only whitespace at their ends is dropped.

    A chunk ends at the last paragraph break in its second half. Otherwise it ends at a line break, sentence
    end or space, and the next chunk repeats its last words.
    """
    if len(text) <= chunk_size:
        return [text]
    chunks = []
    start = stop = 0
    while len(text) - start > chunk_size:
        window = _mask_identifiers(text[start : start + chunk_size + _LOOKAHEAD])
        length, step = _plan_chunk(window, chunk_size)
        # Before a long identifier, the chunk may hold nothing but the overlap.
        if text[stop : start + length].strip():
            chunks.append(text[start : start + length].strip())
        start, stop = start + step, max(stop, start + length)
    return [*chunks, text[start:].strip()] if text[stop:].strip() else chunks


def _mask_identifiers(text: str) -> str:
    parts = []
    position = 0
    for start, stop in sorted(key[1:] for key in locate_identifiers(text)):
        parts += [text[position:start], _MASK * (stop - max(position, start))]
        position = max(position, stop)
    return "".join([*parts, text[position:]])


def _plan_chunk(window: str, chunk_size: int) -> tuple[int, int]:
    """Return the end of the chunk that starts `window`, and the start of the next one."""
    if stop := _find_boundary(window, [_PARAGRAPH_BREAK], chunk_size // 2, chunk_size):
        return stop, stop
    overlap = min(_MAX_OVERLAP, 2 * chunk_size // 5)
    stop = (
        _find_boundary(
            window, _SENTENCE_BOUNDARIES + _WORD_BOUNDARIES, (chunk_size + overlap) // 2, chunk_size
        )
        or _find_boundary(window, [_ANY_WORD_BOUNDARY, _UNMASKED_CHARACTER], 0, chunk_size)
        or chunk_size
    )
    latest_start = max(stop - overlap, 0)
    return stop, (
        _find_boundary(window, _WORD_BOUNDARIES, max(latest_start - overlap, 0), latest_start)
        or _find_first_boundary(window, latest_start, stop)
    )


def _find_boundary(window: str, patterns: Sequence[re.Pattern[str]], start: int, stop: int) -> int | None:
    """Return the last boundary in (start, stop] of the first of `patterns` that has one."""
    for pattern in patterns:
        for search_start in sorted({start, max(start, stop - _TAIL_LENGTH)}, reverse=True):
            # One more character is searched, so that a lookahead sees what follows the last position.
            matches = pattern.finditer(window, search_start, stop + 1)
            if ends := [match.end() for match in matches if match.end() <= stop]:
                return ends[-1]
    return None


def _find_first_boundary(window: str, start: int, stop: int) -> int:
    for pattern in (_ANY_WORD_BOUNDARY, _UNMASKED_CHARACTER):
        if match := pattern.search(window, start, stop):
            return match.end()
    return stop
