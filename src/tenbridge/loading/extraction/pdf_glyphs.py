"""The characters of a PDF page with their positions, and which of them a rendering of the page shows."""

import ctypes
import math
import unicodedata
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pypdfium2 import raw

# Of 255 grey levels. An area with no more contrast than this shows no glyph.
_MAX_UNIFORM_CONTRAST = 8
_MAX_PIXELS = 4_000_000
_SAMPLE_OFFSETS = np.linspace(0.15, 0.85, 4)
# The standard fonts, which PDFium includes, have no glyphs for other scripts.
_LAST_LATIN_CODE = 0x17F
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
        text_object = raw.FPDFText_GetTextObject(self._text_page, index)
        return bool(raw.FPDFTextObj_GetTextRenderMode(text_object) == raw.FPDF_TEXTRENDERMODE_INVISIBLE)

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

    def select_hidden(self, *, has_layers: bool) -> NDArray[np.bool_]:
        """Return the mask of the characters that are cropped, covered, colourless or in a disabled layer."""
        is_within_page = self.select_within(*self._page.get_bbox())
        is_hidden = self.is_printed & ~is_within_page
        if len(indexes := np.flatnonzero(is_within_page)):
            rendering = _Rendering(self._page)
            for run in self._list_uniform_runs(rendering, indexes):
                is_hidden[run] = any(self._is_missing(rendering, index) for index in run.tolist())
            if has_layers:
                is_hidden[self._list_disabled_indexes(rendering, indexes[~is_hidden[indexes]].tolist())] = (
                    True
                )
        return is_hidden

    def _list_uniform_runs(
        self, rendering: "_Rendering", indexes: NDArray[np.intp]
    ) -> list[NDArray[np.intp]]:
        """Return the runs of characters whose boxes have one colour, which that of a visible `l` has too."""
        positions = np.flatnonzero(rendering.sample_contrasts(self.boxes[indexes]) <= _MAX_UNIFORM_CONTRAST)
        return np.split(indexes[positions], np.flatnonzero(np.diff(positions) > 1) + 1)

    def _is_missing(self, rendering: "_Rendering", index: int) -> bool:
        left, right, bottom, top = self.boxes[index].tolist()
        if not self.characters[index].isalnum() or left >= right or bottom >= top:
            return False
        # A visible bar has an edge beside its long sides, and a thin one may be drawn in the next pixel.
        dx, dy = (1, 0) if right - left < top - bottom else (0, 1)
        pixels = rendering.get_pixels(left - dx, right + dx, bottom - dy, top + dy)
        return int(np.ptp(pixels)) <= _MAX_UNIFORM_CONTRAST and self._is_renderable(index)

    def _is_renderable(self, index: int) -> bool:
        if ord(self.characters[index][0]) <= _LAST_LATIN_CODE:
            return True
        font = raw.FPDFTextObj_GetFont(raw.FPDFText_GetTextObject(self._text_page, index))
        return bool(raw.FPDFFont_GetIsEmbedded(font) == 1)

    def _list_disabled_indexes(self, rendering: "_Rendering", indexes: list[int]) -> list[int]:
        """A disabled layer may overlap other content. PDFium tells the state of a layer only by rendering."""
        indexes_by_address: dict[int | None, list[int]] = {}
        for index in indexes:
            text_object = raw.FPDFText_GetTextObject(self._text_page, index)
            indexes_by_address.setdefault(_get_address(text_object), []).append(index)
        disabled_indexes = []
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


class _Rendering:
    """The page in grey levels, at one pixel per point unless it is very large."""

    def __init__(self, page: Any) -> None:
        page.set_rotation(0)
        self._page = page
        self._left, bottom, right, self._top = page.get_bbox()
        width, height = right - self._left, self._top - bottom
        scale = min(1, math.sqrt(_MAX_PIXELS / max(width * height, 1)))
        self._shape = max(math.ceil(height * scale), 1), max(math.ceil(width * scale), 1)
        self._x_scale, self._y_scale = self._shape[1] / max(width, 1), self._shape[0] / max(height, 1)
        self._pixels = self._render_slices(slice(0, self._shape[0]), slice(0, self._shape[1]))

    def sample_contrasts(self, boxes: NDArray[np.float64]) -> NDArray[np.uint8]:
        left, right, bottom, top = (each[:, None] for each in boxes.T)
        columns = self._to_columns(left + (right - left) * _SAMPLE_OFFSETS)
        rows = self._to_rows(bottom + (top - bottom) * _SAMPLE_OFFSETS)
        return np.asarray(np.ptp(self._pixels[rows[:, :, None], columns[:, None, :]], axis=(1, 2)))

    def get_pixels(self, *box: float) -> NDArray[np.uint8]:
        return self._pixels[self._to_slices(*box)]

    def render_area(self, *box: float) -> NDArray[np.uint8]:
        return self._render_slices(*self._to_slices(*box))

    def _render_slices(self, rows: slice, columns: slice) -> NDArray[np.uint8]:
        pixels = np.full((rows.stop - rows.start, columns.stop - columns.start), 255, np.uint8)
        height, width = pixels.shape
        bitmap = raw.FPDFBitmap_CreateEx(width, height, raw.FPDFBitmap_Gray, pixels.ctypes.data, width)
        page_height, page_width = self._shape
        raw.FPDF_RenderPageBitmap(
            bitmap, self._page, -columns.start, -rows.start, page_width, page_height, 0, raw.FPDF_ANNOT
        )
        raw.FPDFBitmap_Destroy(bitmap)
        return pixels

    def _to_slices(self, left: float, right: float, bottom: float, top: float) -> tuple[slice, slice]:
        first_row, last_row = self._to_rows(np.array([top, bottom])).tolist()
        first_column, last_column = self._to_columns(np.array([left, right])).tolist()
        return slice(first_row, last_row + 1), slice(first_column, last_column + 1)

    def _to_columns(self, x: NDArray[np.float64]) -> NDArray[np.intp]:
        return np.asarray(np.clip((x - self._left) * self._x_scale, 0, self._shape[1] - 1), np.intp)

    def _to_rows(self, y: NDArray[np.float64]) -> NDArray[np.intp]:
        return np.asarray(np.clip((self._top - y) * self._y_scale, 0, self._shape[0] - 1), np.intp)


def _list_optional_texts(page: Any) -> Iterator[Any]:
    """A layer applies to marked content, or to a whole form XObject."""
    for each in page.get_objects([raw.FPDF_PAGEOBJ_TEXT]):
        if each.level or raw.FPDFPageObj_CountMarks(each) > 0:
            yield each


def _get_address(handle: Any) -> int | None:
    return ctypes.cast(handle, ctypes.c_void_p).value
