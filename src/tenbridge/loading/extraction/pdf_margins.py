"""Finds the two lines of a sentence that a footer or a header divides between two pages."""

import re
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# Within this share of the page's height from an edge, a line that the other page has too is a running one.
_REPETITION_SHARE = 0.25
# Within this share, so is one that a gap of this many line heights separates from the rest.
_MARGIN_SHARE = 0.15
_MIN_GAP_HEIGHTS = 1.5
_NUMBER = re.compile(r"\d+")
_SENTENCE_END = re.compile(r"\w{3}[.!?]$")


class Line(NamedTuple):
    """`bottom` and `top` are shares of the page's height."""

    text: str
    bottom: float
    top: float


def locate_lines(
    text: str, characters: list[str], heights: NDArray[np.float64], is_shown: NDArray[np.bool_]
) -> list[Line]:
    """`text` has the line breaks of `characters`. `heights` has the bottom and top of each of them."""
    breaks = [index for index, each in enumerate(characters) if each == "\n"]
    lines = []
    for line, start, stop in zip(text.split("\n"), [0, *breaks], [*breaks, len(characters)], strict=False):
        if len(shown := heights[start:stop][is_shown[start:stop]]):
            lines.append(Line(line.strip(), shown[:, 0].min(), shown[:, 1].max()))
    return lines


def join_divided_lines(first_page: list[Line], second_page: list[Line]) -> str:
    """Return the last line of one page's body and the first of the next, if other lines lie between them."""
    first_body, second_body = _select_body(first_page, second_page), _select_body(second_page, first_page)
    if not (first_body and second_body) or _SENTENCE_END.search(first_body[-1].text):
        return ""
    is_adjacent = (first_body[-1], second_body[0]) == (first_page[-1], second_page[0])
    return "" if is_adjacent else f"{first_body[-1].text}\n{second_body[0].text}"


def _select_body(lines: list[Line], other_lines: list[Line]) -> list[Line]:
    repeated_texts = {_NUMBER.sub("0", each.text): each for each in other_lines if _is_near_edge(each)}
    lines = [
        each
        for each in lines
        if not (_is_near_edge(each) and _is_repetition(each, repeated_texts.get(_NUMBER.sub("0", each.text))))
    ]
    min_bottom, max_top = 0.0, 1.0
    ordered_lines = sorted(lines, key=lambda each: each.bottom)
    for lower, upper in pairwise(ordered_lines):
        height = min(lower.top - lower.bottom, upper.top - upper.bottom)
        if upper.bottom - lower.top > _MIN_GAP_HEIGHTS * height:
            if lower.top < _MARGIN_SHARE and not min_bottom:
                min_bottom = upper.bottom
            elif upper.bottom > 1 - _MARGIN_SHARE:
                max_top = lower.bottom
    return [each for each in lines if min_bottom <= each.bottom <= max_top]


def _is_near_edge(line: Line) -> bool:
    return line.top < _REPETITION_SHARE or line.bottom > 1 - _REPETITION_SHARE


def _is_repetition(line: Line, other: Line | None) -> bool:
    """The lines have the same words. Unlike two rows of a table, they differ only in a page number."""
    pairs = zip(_NUMBER.findall(line.text), _NUMBER.findall(other.text) if other else (), strict=False)
    return other is not None and sum(first != second for first, second in pairs) <= 1
