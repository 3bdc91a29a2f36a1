"""Recognises the opaque shapes that an Office file draws in front of its text. Lengths are in points."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

from tenbridge.loading.extraction.office import POINT_EMU, is_true

# A narrower or lower shape is a rule or a check box.
MIN_COVER_WIDTH, MIN_COVER_HEIGHT = 15, 6
_MAX_INDEX = 1 << 20
_OPAQUE_ALPHA = 90_000
_FILLS = ("{*}noFill", "{*}solidFill", "{*}gradFill", "{*}blipFill", "{*}pattFill", "{*}grpFill")
_BLACK_COLORS = ("000000", "#000000", "#000", "black", "windowtext", "tx1", "dk1")
_LINE_GEOMETRY = re.compile(r"line|\w+Connector\d")
_VML_SHAPES = ("{*}rect", "{*}roundrect", "{*}oval", "{*}shape")
_VML_LENGTH = re.compile(r"(\d+(?:\.\d+)?)(pt|in|cm|mm|px)")
_POINTS_BY_UNIT = {"pt": 1, "in": 72, "cm": 72 / 2.54, "mm": 72 / 25.4, "px": 0.75}


@dataclass
class Axis:
    """The sizes of a sheet's rows or columns, by their index from 0."""

    default_size: float
    sizes: dict[int, float] = field(default_factory=dict)

    def list_covered_indexes(self, start: tuple[int, float], stop: tuple[int, float], length: float) -> range:
        """A shape extends from `start` to `stop`, each an index and an offset, but at most for `length`."""
        indexes, (index, offset) = [], start
        while length > 0 and index <= stop[0]:
            size = self.sizes.get(index, self.default_size)
            covered_length = min((stop[1] if index == stop[0] else size) - offset, length)
            indexes += [index] * (covered_length >= MIN_COVER_HEIGHT)
            index, offset, length = index + 1, 0, length - max(covered_length, 0)
        return range(indexes[0], indexes[-1] + 1) if indexes else range(0)

    def measure_span(self, start: int, stop: int) -> float:
        return sum(self.sizes.get(index, self.default_size) for index in range(start, stop))


def list_covered_cells(drawing: Any, rows: Axis, columns: Axis) -> Iterator[tuple[range, range]]:
    """Yield the row and column indexes under each filled shape and picture of a sheet's drawing."""
    for anchor in drawing.iter("{*}twoCellAnchor", "{*}oneCellAnchor", "{*}absoluteAnchor"):
        # The first properties are those of the whole group.
        if any(is_true(each.get("hidden")) for each in islice(anchor.iter("{*}cNvPr"), 1)):
            continue
        if anchor.find(".//{*}pic") is not None or any(map(_find_fill_color, anchor.iter("{*}sp"))):
            yield _locate_anchor(anchor, rows, "row", "y"), _locate_anchor(anchor, columns, "col", "x")


def _locate_anchor(anchor: Any, axis: Axis, name: str, coordinate: str) -> range:
    def read_marker(marker: str, default_index: int) -> tuple[int, float]:
        index = min(int(anchor.findtext(f"{{*}}{marker}/{{*}}{name}", default_index)), _MAX_INDEX)
        return index, float(anchor.findtext(f"{{*}}{marker}/{{*}}{name}Off", 0)) / POINT_EMU

    def read_length(tag: str, attribute: str, default: float) -> float:
        element = anchor.find(f"{{*}}{tag}")
        return default if element is None else float(element.get(attribute)) / POINT_EMU

    index, offset = read_marker("from", 0)
    offset += read_length("pos", coordinate, 0)
    while index < _MAX_INDEX and offset >= (size := axis.sizes.get(index, axis.default_size)) > 0:
        index, offset = index + 1, offset - size
    length = read_length("ext", f"c{coordinate}", float("inf"))
    return axis.list_covered_indexes((index, offset), read_marker("to", _MAX_INDEX), length)


def may_cover_text(element: Any, *, is_in_body: bool) -> bool:
    """`element` holds a floating shape of a DOCX file, whose text has no position.

    A text box, a shape behind the text and one in a header belong to the layout, unless they are black.
    """
    for anchor in element.iterfind("{*}anchor[{*}wrapNone]"):
        is_in_front = is_in_body and not is_true(anchor.get("behindDoc"))
        for shape in anchor.iter("{*}wsp"):
            extent = next(iter(shape.findall("{*}spPr/{*}xfrm/{*}ext") + anchor.findall("{*}extent")))
            width, height = (float(extent.get(each)) / POINT_EMU for each in ("cx", "cy"))
            if _is_cover(shape, _find_fill_color(shape), width, height, is_in_front=is_in_front):
                return True
            if (outline := shape.find("{*}spPr/{*}ln[@w]")) is not None:
                color, thickness = (
                    _find_color(outline, shape.find("{*}style/{*}lnRef")),
                    float(outline.get("w")) / POINT_EMU,
                )
                if _is_cover(shape, color, width, thickness, is_in_front=is_in_front):
                    return True
    return any(
        _is_vml_cover(shape, frame, is_in_body=is_in_body)
        for frame in element.iterchildren("{*}group", *_VML_SHAPES)
        for shape in (frame.iter(*_VML_SHAPES) if frame.tag.endswith("}group") else [frame])
    )


def _is_cover(shape: Any, color: str | None, width: float, height: float, *, is_in_front: bool) -> bool:
    if color is None or width < MIN_COVER_WIDTH or height < MIN_COVER_HEIGHT:
        return False
    has_text = any((each.text or "").strip() for each in shape.iter("{*}t"))
    return color in _BLACK_COLORS or (is_in_front and not has_text)


def _read_vml_style(shape: Any) -> dict[str, str]:
    return dict(each.partition(":")[::2] for each in shape.get("style", "").replace(" ", "").split(";"))


def _measure_vml_shape(shape: Any, frame: Any) -> list[float]:
    """Return the width and height in points. A group's members have its coordinates, which have no unit."""
    lengths = [_read_vml_style(shape).get(each, "") for each in ("width", "height")]
    if shape is frame:
        matches = map(_VML_LENGTH.fullmatch, lengths)
        return [float(each[1]) * _POINTS_BY_UNIT[each[2]] if each else 0 for each in matches]
    group = shape.getparent()
    unit_counts = group.get("coordsize", "1000,1000").replace(" ", "").split(",")
    return [
        size * int(length) / int(count) if length.isdecimal() and count.isdecimal() and int(count) else size
        for size, length, count in zip(
            _measure_vml_shape(group, frame), lengths, [*unit_counts, ""], strict=False
        )
    ]


def _is_vml_cover(shape: Any, frame: Any, *, is_in_body: bool) -> bool:
    """`frame` is the outermost group of `shape`, or `shape` itself."""
    style = _read_vml_style(frame)
    wraps_text = any(each.get("type", "none") != "none" for each in frame.iterchildren("{*}wrap"))
    is_opaque = shape.get("filled") not in ("f", "false") and shape.find("{*}fill[@opacity]") is None
    is_picture = next(shape.iterchildren("{*}imagedata", "{*}textpath"), None) is not None
    is_shown = style.get("position") == "absolute" and style.get("visibility") != "hidden"
    if not (is_shown and is_opaque) or wraps_text or is_picture:
        return False
    width, height = _measure_vml_shape(shape, frame)
    # Word appends the theme's index, as in `black [3213]`.
    color = shape.get("fillcolor", "white").partition(" ")[0].lower()
    is_in_front = is_in_body and not style.get("z-index", "").startswith("-")
    return _is_cover(shape, color, width, height, is_in_front=is_in_front)


def _find_fill_color(shape: Any) -> str | None:
    """Return None unless the DrawingML shape is opaque."""
    geometry = shape.find("{*}spPr/{*}prstGeom")
    if geometry is not None and _LINE_GEOMETRY.fullmatch(geometry.get("prst", "")):
        return None
    return _find_color(shape.find("{*}spPr"), shape.find("{*}style/{*}fillRef"))


def _find_color(properties: Any, style_reference: Any) -> str | None:
    """Without a fill of its own, a shape or an outline has that of its style."""
    fill = None if properties is None else next(properties.iterchildren(*_FILLS), None)
    if fill is None and style_reference is not None and style_reference.get("idx") != "0":
        fill = style_reference
    if fill is None or fill.tag.endswith("noFill"):
        return None
    if any(
        int(each.get("val")) < _OPAQUE_ALPHA for each in fill.iter("{*}alpha") if each.get("val").isdigit()
    ):
        return None
    # `lumOff` makes a colour lighter.
    return str(
        next(
            (each.get("val") for each in fill if each.get("val") and each.find("{*}lumOff") is None), "other"
        )
    ).lower()
