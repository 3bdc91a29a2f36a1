"""Renders a PDF page. A box is its left, right, bottom and top in the page's coordinates."""

import math
from copy import copy
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pypdfium2 import raw

_MAX_PIXELS = 4_000_000
_SAMPLE_OFFSETS = np.linspace(0.15, 0.85, 4)

# Left, bottom, right and top, as PDFium gives them.
Rectangle = tuple[float, float, float, float]


class Rendering:
    """The page in colour, at one pixel per point unless it is very large."""

    def __init__(self, page: Any) -> None:
        page.set_rotation(0)
        self._page = page
        self._left, bottom, right, self._top = page.get_bbox()
        width, height = right - self._left, self._top - bottom
        scale = min(1, math.sqrt(_MAX_PIXELS / max(width * height, 1)))
        self._shape = max(math.ceil(height * scale), 1), max(math.ceil(width * scale), 1)
        self._x_scale, self._y_scale = self._shape[1] / max(width, 1), self._shape[0] / max(height, 1)
        self._pixels = self._render_slices(slice(0, self._shape[0]), slice(0, self._shape[1]))

    def remove_objects(self, page_objects: list[Any]) -> "Rendering":
        """Return a rendering without `page_objects`."""
        for each in page_objects:
            raw.FPDFPageObj_SetIsActive(each, False)
        remainder = copy(self)
        remainder._pixels = self._render_slices(slice(0, self._shape[0]), slice(0, self._shape[1]))
        for each in page_objects:
            raw.FPDFPageObj_SetIsActive(each, True)
        return remainder

    def isolate_objects(self, page_objects: list[Any]) -> "Rendering":
        """Return the difference that `page_objects` make to the page."""
        difference = self.remove_objects(page_objects)
        pixels = difference._pixels
        difference._pixels = np.maximum(pixels, self._pixels) - np.minimum(pixels, self._pixels)
        return difference

    def sample_colors(self, boxes: NDArray[np.float64]) -> NDArray[np.uint8]:
        """Return red, green and blue at a grid of points within each box."""
        left, right, bottom, top = (each[:, None] for each in boxes.T)
        columns = self._to_columns(left + (right - left) * _SAMPLE_OFFSETS)
        rows = self._to_rows(bottom + (top - bottom) * _SAMPLE_OFFSETS)
        return self._pixels[rows[:, :, None], columns[:, None, :], ::-1]

    def sample_contrasts(self, boxes: NDArray[np.float64]) -> NDArray[np.uint8]:
        return np.asarray(np.ptp(self.sample_colors(boxes), axis=(1, 2)).max(axis=1))

    def measure_contrast(self, *box: float) -> int:
        return int(np.ptp(self._pixels[self._to_slices(*box)], axis=(0, 1)).max())

    def render_area(self, *box: float) -> NDArray[np.uint8]:
        return self._render_slices(*self._to_slices(*box))

    def _render_slices(self, rows: slice, columns: slice) -> NDArray[np.uint8]:
        pixels = np.full((rows.stop - rows.start, columns.stop - columns.start, 4), 255, np.uint8)
        height, width, _ = pixels.shape
        bitmap = raw.FPDFBitmap_CreateEx(width, height, raw.FPDFBitmap_BGRx, pixels.ctypes.data, 4 * width)
        page_height, page_width = self._shape
        raw.FPDF_RenderPageBitmap(
            bitmap, self._page, -columns.start, -rows.start, page_width, page_height, 0, raw.FPDF_ANNOT
        )
        raw.FPDFBitmap_Destroy(bitmap)
        return pixels[:, :, :3]

    def _to_slices(self, left: float, right: float, bottom: float, top: float) -> tuple[slice, slice]:
        first_row, last_row = self._to_rows(np.array([top, bottom])).tolist()
        first_column, last_column = self._to_columns(np.array([left, right])).tolist()
        return slice(first_row, last_row + 1), slice(first_column, last_column + 1)

    def _to_columns(self, x: NDArray[np.float64]) -> NDArray[np.intp]:
        return np.asarray(np.clip((x - self._left) * self._x_scale, 0, self._shape[1] - 1), np.intp)

    def _to_rows(self, y: NDArray[np.float64]) -> NDArray[np.intp]:
        return np.asarray(np.clip((self._top - y) * self._y_scale, 0, self._shape[0] - 1), np.intp)


def get_page_bounds(page_object: Any) -> Rectangle:
    """The bounds of an object within a form XObject are in the coordinates of that form."""
    bounds: Rectangle = page_object.get_bounds()
    while (page_object := page_object.container) is not None:
        bounds = page_object.get_matrix().on_rect(*bounds)
    return bounds


def get_area(bounds: Rectangle) -> float:
    left, bottom, right, top = bounds
    return (right - left) * (top - bottom)


def overlaps(first: Rectangle, second: Rectangle) -> bool:
    return all(first[axis] < second[axis + 2] and second[axis] < first[axis + 2] for axis in (0, 1))
