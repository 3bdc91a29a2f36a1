"""Splits long text at natural boundaries."""

import re

# Within a sentence, whitespace beside a digit is the last resort: it may be inside an account number.
_BOUNDARIES = tuple(
    map(re.compile, (r"\n\s*\n", r"\n", r"[.!?]\s|[\u3002\uff01\uff1f]", r"(?<!\d)\s(?!\d)", r"\s"))
)


def split_text(text: str, chunk_size: int) -> list[str]:
    """Return chunks of at most `chunk_size` characters. Only whitespace at their ends is dropped.

    A chunk ends at the last paragraph break in its second half, else line break, sentence end or space.
    """
    if len(text) <= chunk_size:
        return [text]
    chunks = []
    start = 0
    while start < len(text):
        stop = start + chunk_size
        if stop < len(text):
            stop = _find_boundary(text, start + chunk_size // 2, stop)
        if chunk := text[start:stop].strip():
            chunks.append(chunk)
        start = stop
    return chunks


def _find_boundary(text: str, start: int, stop: int) -> int:
    for pattern in _BOUNDARIES:
        # The window is one character longer, so that a lookahead sees what follows the last position.
        if ends := [match.end() for match in pattern.finditer(text, start, stop + 1) if match.end() <= stop]:
            return ends[-1]
    return stop
