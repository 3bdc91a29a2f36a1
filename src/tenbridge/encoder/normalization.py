"""Unicode normalisation whose time is not quadratic in the number of consecutive combining marks."""

import re
import unicodedata
from itertools import groupby

_BLOCK_LENGTH = 32
# Includes every character whose decomposition starts with a mark. Two half-width kana marks are letters.
_MARK = r"(?:[^\x00-\u02ff\w]|[\uff9e\uff9f])"
# A run shows in every 16th character, which are much quicker to search than all of them.
_SAMPLE_STRIDE, _MIN_SAMPLE_COUNT = 16, 4
_SAMPLED_MARK_RUN = re.compile(_MARK * _MIN_SAMPLE_COUNT)
_MARK_RUN = re.compile(rf"{_MARK}{{{_SAMPLE_STRIDE * _MIN_SAMPLE_COUNT},}}")


def normalize_unicode(text: str) -> str:
    """Return exactly `unicodedata.normalize("NFKC", text)`, which orders marks with an insertion sort."""
    # Unlike the check for NFKC, that for NFKD never normalises the text.
    if _SAMPLED_MARK_RUN.search(text[::_SAMPLE_STRIDE]) and not unicodedata.is_normalized("NFKD", text):
        text = _MARK_RUN.sub(_sort_marks, text)
    return unicodedata.normalize("NFKC", text)


def _sort_marks(match: re.Match[str]) -> str:
    run = match[0]
    decomposed = "".join(
        unicodedata.normalize("NFKD", run[start : start + _BLOCK_LENGTH])
        for start in range(0, len(run), _BLOCK_LENGTH)
    )
    marks = frozenset(filter(unicodedata.combining, set(decomposed)))
    groups = groupby(decomposed, marks.__contains__)
    return "".join("".join(sorted(group, key=unicodedata.combining)) for _, group in groups)
