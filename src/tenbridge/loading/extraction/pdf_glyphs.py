"""The characters of a PDF page with their positions, and which of them a rendering of the page shows."""

import ctypes
import math
import re
import unicodedata
from collections.abc import Iterator
from itertools import compress
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pypdfium2 import raw

from tenbridge.loading.extraction.pdf_rendering import Rectangle, Rendering, get_area, get_page_bounds

# Of 255 levels per colour. An area with no more contrast than this shows no glyph.
_MAX_UNIFORM_CONTRAST = 8
# A lower or narrower shape, such as a table's rule, covers no glyph.
_MIN_COVER_POINTS = 3
# Images above this share of the page are a scan, and the text under them is that of an OCR program.
_MAX_COVERING_IMAGE_SHARE = 0.9
# A path with no more segments is a rule or a frame, and not the outline of a text.
_MAX_FRAME_SEGMENTS = 6
# By render mode: fill, stroke, both and neither. The next four modes also clip.
_FILL, _STROKE = raw.FPDFPageObj_GetFillColor, raw.FPDFPageObj_GetStrokeColor
_COLOR_READERS = ((_FILL,), (_STROKE,), (_FILL, _STROKE), ())
# Text is invisible if this share of its background has its colour. A rule or an underline crosses the rest.
_MIN_BACKGROUND_SHARE = 0.7
_BLACK, _UNPAINTED = (0, 0, 0), ()
_MIN_UPRIGHT_COSINE = 0.9
# The standard fonts, which PDFium includes, have no glyphs for other scripts.
_LAST_LATIN_CODE = 0x17F
_RIGHT_TO_LEFT_WORD = re.compile("[\u05d0-\u05ea\u0621-\u065f\u066e-\u06d3\ufb1d-\ufdf9\ufe70-\ufefc]{2,}")
_COMBINING_ACCENTS = dict(
    zip(
        "`\xb4\u02c6\u02dc\xaf\u02d8\u02d9\xa8\u02da\u02dd\u02c7\xb8\u02db",
        "\u0300\u0301\u0302\u0303\u0304\u0306\u0307\u0308\u030a\u030b\u030c\u0327\u0328",
        strict=True,
    )
)


class PageGlyphs:
    """`boxes` holds the left, right, bottom and top of each of `characters`, in the page's coordinates."""

    def __init__(self, page: Any) -> None:
        self._page = page
        self._text_page = page.get_textpage()
        handle, indexes = self._text_page.raw, range(self._text_page.count_chars())
        self.characters = [chr(min(raw.FPDFText_GetUnicode(handle, index), 0x10FFFF)) for index in indexes]
        self.is_printed = np.array([not each.isspace() for each in self.characters], np.bool_)
        self.boxes = np.zeros((len(indexes), 4))
        self.unmapped_indexes = []
        box = left, right, bottom, top = [ctypes.c_double() for _ in range(4)]
        printed_indexes, values = np.flatnonzero(self.is_printed).tolist(), []
        for index in printed_indexes:
            raw.FPDFText_GetCharBox(handle, index, *box)
            values += [left.value, right.value, bottom.value, top.value]
            if raw.FPDFText_HasUnicodeMapError(handle, index) == 1:
                self.unmapped_indexes.append(index)
        self.boxes[printed_indexes] = np.nan_to_num(values).reshape(-1, 4)

    def select_within(self, left: float, bottom: float, right: float, top: float) -> NDArray[np.bool_]:
        """Return the mask of the printed characters whose centres are in the rectangle."""
        x, y = self.boxes[:, :2].mean(axis=1), self.boxes[:, 2:].mean(axis=1)
        return np.asarray(self.is_printed & (left <= x) & (x <= right) & (bottom <= y) & (y <= top))

    def is_recognized_text(self, index: int) -> bool:
        """An OCR program adds its text without painting it."""
        return not _is_painted(raw.FPDFText_GetTextObject(self._text_page, index))

    def compose_accents(self) -> None:
        """TeX draws an accent as a separate glyph over its letter."""
        characters, boxes = self.characters, self.boxes
        for index in [index for index, each in enumerate(characters) if each in _COMBINING_ACCENTS]:
            center = boxes[index, :2].mean()
            for other in (index + 1, index - 1):
                is_letter = 0 <= other < len(characters) and characters[other].isalpha()
                if is_letter and boxes[other, 0] <= center <= boxes[other, 1]:
                    letter = characters[other].replace("\u0131", "i") + _COMBINING_ACCENTS[characters[index]]
                    characters[index], characters[other] = "", unicodedata.normalize("NFC", letter)
                    break

    def order_right_to_left_words(self) -> None:
        """PDFium reverses the words that Chromium has already marked as reversed, so positions decide."""
        for match in _RIGHT_TO_LEFT_WORD.finditer("".join([each[:1] or " " for each in self.characters])):
            start, stop = match.span()
            first, last = self.boxes[start], self.boxes[stop - 1]
            is_upright = math.cos(raw.FPDFText_GetCharAngle(self._text_page, start)) > _MIN_UPRIGHT_COSINE
            if is_upright and first[:2].mean() < last[0]:
                self.characters[start:stop] = self.characters[start:stop][::-1]

    def select_hidden(self, *, has_layers: bool) -> NDArray[np.bool_]:
        """Return the mask of the characters that are cropped, covered, colourless or in a disabled layer."""
        is_within_page = self.select_within(*self._page.get_bbox())
        is_hidden = self.is_printed & ~is_within_page
        if len(indexes := np.flatnonzero(is_within_page)):
            rendering = Rendering(self._page)
            is_hidden[self._list_missing_indexes(rendering, indexes)] = True
            page_objects = list(self._page.get_objects())
            images = [each for each in page_objects if each.type == raw.FPDF_PAGEOBJ_IMAGE]
            image_area = sum(get_area(get_page_bounds(each)) for each in images)
            is_scan = image_area > _MAX_COVERING_IMAGE_SHARE * get_area(self._page.get_bbox())
            if covered_texts := list(self._list_overpainted_texts(page_objects, is_scan=is_scan)):
                indexes_by_address = self._group_by_object(indexes.tolist())
                covered_indexes = [
                    index
                    for each in covered_texts
                    for index in indexes_by_address.get(_get_address(each), ())
                ]
                difference = rendering.isolate_objects(covered_texts)
                is_hidden[
                    self._list_missing_indexes(difference, np.unique(covered_indexes).astype(np.intp))
                ] = True
            is_hidden[self._list_colorless_indexes(rendering, indexes, page_objects, is_scan=is_scan)] = True
            if has_layers:
                is_hidden[self._list_disabled_indexes(rendering, indexes[~is_hidden[indexes]].tolist())] = (
                    True
                )
        return is_hidden

    def _list_missing_indexes(self, rendering: Rendering, indexes: NDArray[np.intp]) -> list[int]:
        """The box of a visible `l` has one colour too, so a run of such boxes needs one missing glyph."""
        positions = np.flatnonzero(rendering.sample_contrasts(self.boxes[indexes]) <= _MAX_UNIFORM_CONTRAST)
        runs = [
            each.tolist() for each in np.split(indexes[positions], np.flatnonzero(np.diff(positions) > 1) + 1)
        ]
        return [
            index for run in runs if any(self._is_missing(rendering, each) for each in run) for index in run
        ]

    def _list_colorless_indexes(
        self, rendering: Rendering, indexes: NDArray[np.intp], page_objects: list[Any], *, is_scan: bool
    ) -> list[int]:
        """Text without a colour of its own has the contrast of whatever other text or rule crosses it.

        Unpainted text is that of an OCR program only where an image or an outline may show its words.
        """
        texts = [each for each in page_objects if each.type == raw.FPDF_PAGEOBJ_TEXT]
        colors = list(map(_read_text_color, texts))
        if len(set(colors)) == 1 and colors[0] == _BLACK:
            return []
        painted_texts = [each.raw for each, color in zip(texts, colors, strict=True) if color != _UNPAINTED]
        background = rendering.remove_objects(painted_texts) if painted_texts else rendering
        samples = background.sample_colors(self.boxes).astype(np.int16)
        # By colour, the share of each character's background that has it.
        shares = {
            color: (abs(samples - np.array(color, np.int16)) <= _MAX_UNIFORM_CONTRAST)
            .all(axis=-1)
            .mean(axis=(1, 2))
            for color in filter(None, () if is_scan else set(colors))
        }
        if _UNPAINTED not in colors and all(
            each[indexes].max() < _MIN_BACKGROUND_SHARE for each in shares.values()
        ):
            return []
        backdrops = np.array([get_page_bounds(each) for each in page_objects if _may_show_words(each)])
        indexes_by_address = self._group_by_object(indexes.tolist())
        colorless_indexes: list[int] = []
        recognized_indexes: list[int] = []
        for each, color in zip(texts, colors, strict=True):
            if color is None or not (own_indexes := indexes_by_address.get(_get_address(each.raw))):
                continue
            if color == _UNPAINTED:
                is_recognized = _overlaps_any(get_page_bounds(each), backdrops.reshape(-1, 4))
                (recognized_indexes if is_recognized else colorless_indexes).extend(own_indexes)
            elif color in shares:
                colorless_indexes += _select_runs(
                    own_indexes, shares[color][own_indexes] >= _MIN_BACKGROUND_SHARE
                )
        if recognized_indexes and painted_texts:
            colorless_indexes += self._list_missing_indexes(background, np.unique(recognized_indexes))
        return colorless_indexes

    def _list_overpainted_texts(self, page_objects: list[Any], *, is_scan: bool) -> Iterator[Any]:
        """Yield the painted text objects that a later image or filled shape overlaps."""
        covers, cover_count = np.zeros((len(page_objects), 4)), 0
        for each in reversed(page_objects):
            if each.type != raw.FPDF_PAGEOBJ_TEXT:
                if _is_filled(each) or (each.type == raw.FPDF_PAGEOBJ_IMAGE and not is_scan):
                    covers[cover_count] = left, bottom, right, top = get_page_bounds(each)
                    cover_count += min(right - left, top - bottom) >= _MIN_COVER_POINTS
            elif (
                cover_count
                and _is_painted(each)
                and _overlaps_any(get_page_bounds(each), covers[:cover_count])
            ):
                yield each.raw

    def _group_by_object(self, indexes: list[int]) -> dict[int | None, list[int]]:
        indexes_by_address: dict[int | None, list[int]] = {}
        for index in indexes:
            text_object = raw.FPDFText_GetTextObject(self._text_page, index)
            indexes_by_address.setdefault(_get_address(text_object), []).append(index)
        return indexes_by_address

    def _is_missing(self, rendering: Rendering, index: int) -> bool:
        left, right, bottom, top = self.boxes[index].tolist()
        if not self.characters[index].isalnum() or left >= right or bottom >= top:
            return False
        # A visible bar has an edge beside its long sides, and a thin one may be drawn in the next pixel.
        dx, dy = (1, 0) if right - left < top - bottom else (0, 1)
        contrast = rendering.measure_contrast(left - dx, right + dx, bottom - dy, top + dy)
        return contrast <= _MAX_UNIFORM_CONTRAST and self._is_renderable(index)

    def _is_renderable(self, index: int) -> bool:
        if ord(self.characters[index][0]) <= _LAST_LATIN_CODE:
            return True
        font = raw.FPDFTextObj_GetFont(raw.FPDFText_GetTextObject(self._text_page, index))
        return bool(raw.FPDFFont_GetIsEmbedded(font) == 1)

    def _list_disabled_indexes(self, rendering: Rendering, indexes: list[int]) -> list[int]:
        """A disabled layer may overlap other content. PDFium tells the state of a layer only by rendering."""
        indexes_by_address, disabled_indexes = self._group_by_object(indexes), []
        for text_object in _list_optional_texts(self._page):
            object_indexes = indexes_by_address.get(_get_address(text_object.raw))
            if not object_indexes or self.is_recognized_text(object_indexes[0]):
                continue
            boxes = self.boxes[object_indexes]
            box = boxes[:, 0].min(), boxes[:, 1].max(), boxes[:, 2].min(), boxes[:, 3].max()
            pixels = rendering.render_area(*box)
            raw.FPDFPageObj_SetIsActive(text_object, False)
            if np.array_equal(pixels, rendering.render_area(*box)):
                disabled_indexes += list(filter(self._is_renderable, object_indexes))
            raw.FPDFPageObj_SetIsActive(text_object, True)
        return disabled_indexes


def _list_optional_texts(page: Any) -> Iterator[Any]:
    """A layer applies to marked content, or to a whole form XObject."""
    for each in page.get_objects([raw.FPDF_PAGEOBJ_TEXT]):
        if each.level or raw.FPDFPageObj_CountMarks(each) > 0:
            yield each


def _overlaps_any(bounds: Rectangle, others: NDArray[np.float64]) -> bool:
    return bool(((others[:, :2] < bounds[2:]) & (others[:, 2:] > bounds[:2])).all(axis=1).any())


def _select_runs(indexes: list[int], is_colorless: NDArray[np.bool_]) -> list[int]:
    """One character of a longer text, such as a hyphen, may merely lie on a rule."""
    neighbors = np.pad(is_colorless, 1)
    is_in_run = is_colorless & (neighbors[:-2] | neighbors[2:])
    return indexes if is_colorless.mean() >= _MIN_BACKGROUND_SHARE else list(compress(indexes, is_in_run))


def _is_painted(text_object: Any) -> bool:
    return _read_text_color(text_object) != _UNPAINTED


def _read_text_color(text_object: Any) -> tuple[int, ...] | None:
    """Return red, green and blue, or `_UNPAINTED`, or None if the text has two colours or an unknown one."""
    mode, channels, colors = (
        raw.FPDFTextObj_GetTextRenderMode(text_object),
        [ctypes.c_uint() for _ in range(4)],
        set(),
    )
    for read_color in _COLOR_READERS[max(mode, 0) % len(_COLOR_READERS)]:
        if not read_color(text_object, *channels):
            return None
        *color, alpha = (each.value for each in channels)
        if alpha > _MAX_UNIFORM_CONTRAST:
            colors.add(tuple(color))
    return None if len(colors) > 1 else next(iter(colors), _UNPAINTED)


def _may_show_words(page_object: Any) -> bool:
    if page_object.type == raw.FPDF_PAGEOBJ_PATH:
        return bool(raw.FPDFPath_CountSegments(page_object) > _MAX_FRAME_SEGMENTS)
    return bool(page_object.type == raw.FPDF_PAGEOBJ_IMAGE)


def _is_filled(page_object: Any) -> bool:
    if page_object.type != raw.FPDF_PAGEOBJ_PATH:
        return bool(page_object.type == raw.FPDF_PAGEOBJ_SHADING)
    raw.FPDFPath_GetDrawMode(page_object, fill_mode := ctypes.c_int(), ctypes.c_int())
    return bool(fill_mode.value != raw.FPDF_FILLMODE_NONE)


def _get_address(handle: Any) -> int | None:
    return ctypes.cast(handle, ctypes.c_void_p).value
