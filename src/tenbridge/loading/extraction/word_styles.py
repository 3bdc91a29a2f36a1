"""Decides whether Word shows a run of text."""

import zipfile
from collections.abc import Iterator
from functools import cached_property
from typing import Any

from tenbridge.loading.extraction.office import is_true, parse_part

WORD_NAMESPACE = "{http://schemas.openxmlformats.org/wordprocessingml/2006/main}"
VALUE = f"{WORD_NAMESPACE}val"

_WHITE, _BLACK = "ffffff", "000000"
_NAMED_COLORS = {"white": _WHITE, "black": _BLACK}


def find_child(element: Any, *names: str) -> Any:
    """Return the descendant of `element` along `names`, or None."""
    for name in names:
        if element is not None:
            element = next(element.iterchildren(WORD_NAMESPACE + name), None)
    return element


def get_value(element: Any, *names: str) -> str | None:
    child = find_child(element, *names)
    return None if child is None else str(child.get(VALUE, "true"))


class RunStyles:
    """`may_have_backdrop` says that a shape or a page colour can lie behind any text."""

    def __init__(self, archive: zipfile.ZipFile, styles_part: str | None, *, may_have_backdrop: bool) -> None:
        self._archive = archive
        self._part = styles_part
        self._may_have_backdrop = may_have_backdrop
        # Parsing the styles takes longer than the text of a short document.
        self._has_hidden_style = styles_part is not None and b"vanish" in archive.read(styles_part)

    def is_hidden(self, run: Any) -> bool:
        properties = find_child(run, "rPr")
        vanish = get_value(properties, "vanish")
        if vanish is None and self._has_hidden_style:
            vanish = next(
                filter(None, (get_value(each, "rPr", "vanish") for each in self._list_styles(run))), None
            )
        return is_true(vanish) or (properties is not None and self._has_background_color(run, properties))

    def _has_background_color(self, run: Any, properties: Any) -> bool:
        """Recognise white text on the page, and text that is blacked out with a highlight or shading."""
        color = (get_value(properties, "color") or "auto").lower()
        if (highlight := get_value(properties, "highlight")) not in (None, "none"):
            return _NAMED_COLORS.get(highlight) == (_BLACK if color == "auto" else color)
        if color == "auto":
            return False
        paragraph = next(run.iterancestors(f"{WORD_NAMESPACE}p"), None)
        cell = next(run.iterancestors(f"{WORD_NAMESPACE}tc"), None)
        for each in (properties, find_child(paragraph, "pPr"), find_child(cell, "tcPr")):
            if (fill := _get_fill(each)) is not None:
                return fill == color
        if color != _WHITE or self._may_have_backdrop:
            return False
        containers = [*self._list_styles(run), *run.iterancestors(f"{WORD_NAMESPACE}tbl")]
        is_shaded = any(True for each in containers for _ in each.iter(f"{WORD_NAMESPACE}shd"))
        return not is_shaded and next(run.iterancestors(f"{WORD_NAMESPACE}txbxContent"), None) is None

    def _list_styles(self, run: Any) -> Iterator[Any]:
        """Yield the styles of the run, its paragraph and its table, each before its base."""
        paragraph = next(run.iterancestors(f"{WORD_NAMESPACE}p"), None)
        table = next(run.iterancestors(f"{WORD_NAMESPACE}tbl"), None)
        seen_ids = set()
        for style_id in (
            get_value(run, "rPr", "rStyle"),
            get_value(paragraph, "pPr", "pStyle") or "",
            get_value(table, "tblPr", "tblStyle"),
        ):
            while style_id not in seen_ids and (style := self._styles.get(style_id)) is not None:
                seen_ids.add(style_id)
                yield style
                style_id = get_value(style, "basedOn")

    @cached_property
    def _styles(self) -> dict[str | None, Any]:
        """The default paragraph style also has the empty id."""
        styles: dict[str | None, Any] = {}
        if self._part is not None:
            for style in parse_part(self._archive, self._part).iterchildren(f"{WORD_NAMESPACE}style"):
                styles[style.get(f"{WORD_NAMESPACE}styleId", "")] = style
                is_default = is_true(style.get(f"{WORD_NAMESPACE}default"))
                if is_default and style.get(f"{WORD_NAMESPACE}type") == "paragraph":
                    styles[""] = style
        return styles


def _get_fill(properties: Any) -> str | None:
    if (shading := find_child(properties, "shd")) is None:
        return None
    is_solid = shading.get(VALUE) == "solid"
    fill = str(shading.get(WORD_NAMESPACE + ("color" if is_solid else "fill"), "auto")).lower()
    return fill if fill != "auto" else _BLACK if is_solid else None
