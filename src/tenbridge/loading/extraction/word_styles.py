"""Decides whether Word shows a run of text."""

import zipfile
from functools import cached_property
from typing import Any

from tenbridge.loading.extraction.office import is_true, parse_part
from tenbridge.loading.extraction.omissions import Omissions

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
    def __init__(
        self, archive: zipfile.ZipFile, styles_part: str | None, root: Any, omissions: Omissions
    ) -> None:
        self._archive = archive
        self._part = styles_part
        self._root = root
        self._omissions = omissions
        # Parsing the styles takes longer than the text of a short document that uses none.
        self._has_hidden_style = styles_part is not None and b"vanish" in archive.read(styles_part)

    def is_hidden(self, run: Any) -> bool:
        """Recognise hidden text, and text in the colour of its highlight, its shading or the page."""
        paragraph = next(run.iterancestors(f"{WORD_NAMESPACE}p"), None)
        character_styles = self._list_styles(get_value(run, "rPr", "rStyle"))
        default_id = "" if self._has_hidden_style else None
        paragraph_styles = self._list_styles(get_value(paragraph, "pPr", "pStyle") or default_id)
        sources = (run, *character_styles, *paragraph_styles)
        if not (
            properties := [each for source in sources if (each := find_child(source, "rPr")) is not None]
        ):
            return False
        if is_true(_get_first_value(properties, "vanish")):
            return True
        color = (_get_first_value(properties, "color") or "auto").lower()
        if (highlight := _get_first_value(properties, "highlight")) not in (None, "none"):
            return _NAMED_COLORS.get(highlight) == (_BLACK if color == "auto" else color)
        if color == "auto":
            return False
        properties += [find_child(each, "pPr") for each in (paragraph, *paragraph_styles)]
        return self._has_color_of_fill(run, color, properties)

    def _has_color_of_fill(self, run: Any, color: str, properties: list[Any]) -> bool:
        is_uncertain = False
        for container in run.iterancestors("{*}tc", "{*}tbl", "{*}txbxContent"):
            if container.tag.endswith("txbxContent"):
                is_uncertain = True
                break
            properties += [find_child(container, "tcPr"), find_child(container, "tblPr")]
            styles = self._list_styles(get_value(container, "tblPr", "tblStyle")) if color == _WHITE else []
            is_uncertain |= any(next(each.iter("{*}shd"), None) is not None for each in styles)
        if (fill := next(filter(None, map(_get_fill, properties)), None)) is not None:
            return fill == color
        if color == _WHITE and (is_uncertain or self._has_backdrop):
            self._omissions.add_warning(
                "white text is loaded, because a shape or a style may colour its background"
            )
            return False
        return color == _WHITE

    def _list_styles(self, style_id: str | None) -> list[Any]:
        """Return the style, and then its bases."""
        styles: dict[str, Any] = {}
        while style_id is not None and style_id not in styles and style_id in self._styles:
            styles[style_id] = self._styles[style_id]
            style_id = get_value(styles[style_id], "basedOn")
        return list(styles.values())

    @cached_property
    def _has_backdrop(self) -> bool:
        """Return whether the page has a colour, or a shape lies behind the text."""
        background = find_child(self._root, "background")
        return (
            (background is not None and background.get(f"{WORD_NAMESPACE}color", "").lower() != _WHITE)
            or any(is_true(each.get("behindDoc")) for each in self._root.iter("{*}anchor"))
            or any("z-index:-" in each.get("style", "") for each in self._root.iterfind(".//{*}pict/*"))
        )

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


def _get_first_value(properties: list[Any], name: str) -> str | None:
    return next(filter(None, (get_value(each, name) for each in properties)), None)


def _get_fill(properties: Any) -> str | None:
    if (shading := find_child(properties, "shd")) is None:
        return None
    is_solid = shading.get(VALUE) == "solid"
    fill = str(shading.get(WORD_NAMESPACE + ("color" if is_solid else "fill"), "auto")).lower()
    return fill if fill != "auto" else _BLACK if is_solid else None
