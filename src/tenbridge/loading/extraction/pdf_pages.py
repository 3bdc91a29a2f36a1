"""Reads the text that one PDF page shows, and decides whether that text is the page's content."""

import re
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from pypdfium2 import raw

from tenbridge.loading.extraction.omissions import MIN_PICTURE_AREA_SHARE, Omissions
from tenbridge.loading.extraction.pdf_glyphs import PageGlyphs
from tenbridge.loading.extraction.pdf_margins import Line, locate_lines
from tenbridge.loading.extraction.pdf_rendering import get_area, get_page_bounds, overlaps

# A page with no more text than this between its margins, and this much of it under images, is scanned.
MAX_STAMP_CHARACTERS = 40
MIN_SCANNED_AREA_SHARE = 0.25
# Fax servers and signing services stamp their lines within this share of the page from an edge.
_MARGIN_SHARE = 0.08
# An image under more text than a few lines is a background, such as a letterhead.
_MIN_FOREGROUND_CHARACTERS = 200
# The outlines of a few lines of text have this many segments.
_MIN_OUTLINE_SEGMENTS = 2_000
_MAX_UNMAPPED_SHARE = 0.1
# PDFium joins lines at a hyphen, and leaves one of these. The index reads a zero-width space in both ways.
_CHARACTERS = str.maketrans({"\ufffe": "\u200b", "\x02": "\u200b", "\r": None})
# Addresses and numbers are wrapped only at their own hyphens.
_WRAPPED_WORD = re.compile(r"(?<!\S)[^\s\u200b]*+\u200b\S*")
_ADDRESS_OR_NUMBER = re.compile(r"@|://|www\.|\d")


class PageText(NamedTuple):
    """`defect` says why `text` is not the page's content. With `is_full`, its last sentence may continue."""

    text: str
    defect: str | None
    is_full: bool
    lines: list[Line]


def read_page(
    page: Any, number: int, omissions: Omissions, typed_count: int, *, has_layers: bool
) -> PageText:
    """`typed_count` counts the characters of the page's form fields and annotations."""
    glyphs = PageGlyphs(page)
    is_hidden = glyphs.select_hidden(has_layers=has_layers)
    is_shown = glyphs.is_printed & ~is_hidden
    unmapped_indexes = [index for index in glyphs.unmapped_indexes if is_shown[index]]
    if len(unmapped_indexes) > _MAX_UNMAPPED_SHARE * is_shown.sum() and _has_word(unmapped_indexes):
        return PageText("", "in a font without a Unicode mapping", False, [])
    if _has_word(unmapped_indexes) or any(_is_within_word(glyphs, index) for index in unmapped_indexes):
        omissions.add_warning(f"some characters of page={number} have no Unicode mapping, and are lost")
    glyphs.compose_accents()
    characters = glyphs.characters
    for index in glyphs.unmapped_indexes:
        characters[index] = " "
    hidden_indexes = np.flatnonzero(is_hidden).tolist()
    hidden_text = "".join(characters[index] for index in hidden_indexes)
    if hidden_text and not omissions.filter_hidden_text(hidden_text, f"invisible text on page={number}"):
        for index in hidden_indexes:
            characters[index] = "\0"
    else:
        # Hidden text that is loaded may be the OCR text under a scan with margins.
        is_shown = glyphs.is_printed
    glyphs.order_right_to_left_words()
    text = re.sub(r"\0[\0 ]*", " ", "".join(characters)).translate(_CHARACTERS)
    # PDFium gives a character outside the BMP as two surrogates.
    text = text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")
    if "\u200b" in text:
        text = _WRAPPED_WORD.sub(_restore_hyphens, text)
    _, bottom, _, top = page.get_bbox()
    is_full = bool(is_shown.any() and glyphs.boxes[is_shown, 2].min() < (bottom + top) / 2)
    lines = locate_lines(text, characters, (glyphs.boxes[:, 2:] - bottom) / max(top - bottom, 1), is_shown)
    return PageText(text, _check_graphics(page, typed_count, glyphs, is_shown, omissions), is_full, lines)


def _has_word(indexes: list[int]) -> bool:
    """Bullets and check marks of a symbol font stand alone."""
    return bool((np.diff(indexes) == 1).any())


def _is_within_word(glyphs: PageGlyphs, index: int) -> bool:
    return any(map(str.isalpha, glyphs.characters[max(index - 1, 0) : index + 2 : 2]))


def _restore_hyphens(match: re.Match[str]) -> str:
    return match[0].replace("\u200b", "-") if _ADDRESS_OR_NUMBER.search(match[0]) else match[0]


def _check_graphics(
    page: Any, typed_count: int, glyphs: PageGlyphs, is_shown: NDArray[np.bool_], omissions: Omissions
) -> str | None:
    """Return the page's defect, or warn of a picture beside its text."""
    left, bottom, right, top = page.get_bbox()
    dx, dy, page_area = (
        _MARGIN_SHARE * (right - left),
        _MARGIN_SHARE * (top - bottom),
        get_area(page.get_bbox()),
    )
    body = left + dx, bottom + dy, right - dx, top - dy
    body_count = typed_count + (is_shown & glyphs.select_within(*body)).sum()
    unread_area = 0.0
    images = list(map(get_page_bounds, page.get_objects([raw.FPDF_PAGEOBJ_IMAGE])))
    if sum(map(get_area, images)) >= MIN_PICTURE_AREA_SHARE * page_area:
        for bounds in images:
            indexes = np.flatnonzero(is_shown & glyphs.select_within(*bounds))
            is_recognized = any(map(glyphs.is_recognized_text, indexes.tolist()))
            is_background = len(indexes) >= _MIN_FOREGROUND_CHARACTERS and body_count > MAX_STAMP_CHARACTERS
            if is_recognized and len(images) > 1:
                # A scanner may store one page as several strips or layers.
                return None
            unread_area += 0 if is_recognized or is_background else get_area(bounds)
    min_scanned_share = MIN_SCANNED_AREA_SHARE if is_shown.any() else MIN_PICTURE_AREA_SHARE
    if body_count <= MAX_STAMP_CHARACTERS:
        if unread_area >= min_scanned_share * page_area:
            return "scanned images"
        paths = (
            each
            for each in page.get_objects([raw.FPDF_PAGEOBJ_PATH])
            if overlaps(get_page_bounds(each), body)
        )
        if not body_count and sum(map(raw.FPDFPath_CountSegments, paths)) >= _MIN_OUTLINE_SEGMENTS:
            return "drawings without text"
    if unread_area >= MIN_PICTURE_AREA_SHARE * page_area:
        omissions.add_warning("the text of pictures is not loaded")
    return None
