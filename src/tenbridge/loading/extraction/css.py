"""Decides from an HTML element's styles whether a mail program shows its text."""

import re
from collections import defaultdict
from contextlib import suppress
from typing import Any, NamedTuple

from selectolax.lexbor import SelectolaxError

_COMMENT = re.compile(r"/\*.*?(?:\*/|\Z)|<!--|-->", re.DOTALL)
_TOKEN = re.compile(r"([^{}]*)([{}]|\Z)")
# Media queries are evaluated for a light desktop screen.
_SCREEN_WIDTH_PX = 1_024
_WIDTH_CONDITION = re.compile(r"\((min|max)-(?:device-)?width:(\d{1,6})px\)")
_TRUE_CONDITIONS = ("", "only", "and", "screen", "all", "(prefers-color-scheme:light)")
_SELECTOR_PART = re.compile(r"(#)[\w-]+|([.:][\w-]+|\[[^]\[]*\])|[\w-]+")
_ZERO = re.compile(r"(?=\.?0)0*+\.?0*+([a-z]*|%)")
_OFF_SCREEN = re.compile(r"-\d{3,}.*")
_NEGATIVE_OFFSET = re.compile(r"-(?:\d\d|[1-9][\d.]*r?em)")
_THIN_LENGTH = re.compile(r"[0-7](?:\.\d+)?px|0")
_RELATIVE_SIZE = re.compile(r"[\d.]+(em|%)|inherit|smaller|larger")
_FONT_SIZE = re.compile(r"(?<![\w./-])([\d.]++[a-z%]++|0|[a-z-]*?(?:small|medium|large))(?![\w.])")
_BACKGROUND_TOKEN = re.compile(r"(?<![\w#-])(?:[\w-]++\([^()]*+\)?|#?[\w.%-]++)")
_BACKGROUND_KEYWORD = re.compile(
    r"none|transparent|inherit|initial|(no-)?repeat.*|scroll|fixed|top|bottom|left|right|center|auto|-?[\d.].*"
)
_RGB = re.compile(r"rgba?\((\d{1,3}),(\d{1,3}),(\d{1,3})(?:,([\d.]+))?\)")
_WHITE, _BLACK, _TRANSPARENT = "#ffffff", "#000000", "transparent"
_NAMED_COLORS = {"white": _WHITE, "window": _WHITE, "black": _BLACK, "windowtext": _BLACK}

# By name: whether the declaration is important, the specificity of its rule, and its value.
Declarations = dict[str, tuple[bool, tuple[int, ...], str]]
_INLINE_SPECIFICITY = (1, 0, 0, 0)


class Style(NamedTuple):
    """What an element passes on to its children."""

    is_removed: bool = False
    is_invisible: bool = False
    has_zero_size: bool = False
    color: str = _BLACK
    background: str = _WHITE

    def is_hidden(self) -> bool:
        is_colorless = self.color in (self.background, _TRANSPARENT)
        return self.is_removed or self.is_invisible or self.has_zero_size or is_colorless


def match_style_sheets(document: Any) -> dict[int, Declarations]:
    """Return the winning declarations of each element by its `mem_id`."""
    rules: defaultdict[int, Declarations] = defaultdict(dict)
    for sheet in document.css("style"):
        if not _matches_screen(f"@media {sheet.attributes.get('media') or ''}"):
            continue
        preludes: list[str] = []
        for text, brace in _TOKEN.findall(_COMMENT.sub("", sheet.text())):
            if brace == "{":
                preludes.append(text.rpartition(";")[2].strip())
            elif preludes and (prelude := preludes.pop()) and all(map(_matches_screen, preludes)):
                for selector in prelude.split(","):
                    with suppress(SelectolaxError):
                        declarations = _parse_declarations(text, _compute_specificity(selector))
                        for node in document.css(selector) if declarations else ():
                            _merge_declarations(rules[node.mem_id], declarations)
    return rules


def resolve_properties(declarations: Declarations, inline_style: str) -> dict[str, str]:
    _merge_declarations(declarations, _parse_declarations(inline_style, _INLINE_SPECIFICITY))
    return {name: value for name, (_, _, value) in declarations.items()}


def derive_style(style: Style, attributes: dict[str, str | None], properties: dict[str, str]) -> Style:
    if not (properties or attributes):
        return style

    def is_zero(name: str) -> bool:
        return bool(_ZERO.fullmatch(properties.get(name, "")))

    offsets = ("left", "top", "text-indent", "margin-left", "margin-top")
    is_removed = (
        properties.get("display", "none" if "hidden" in attributes else "") == "none"
        or properties.get("mso-hide") == "all"
        or is_zero("opacity")
        or (properties.get("overflow") == "hidden" and any(map(is_zero, ("height", "max-height", "width"))))
        or any(_OFF_SCREEN.fullmatch(properties.get(each, "")) for each in offsets)
    )
    visibility = properties.get("visibility")
    size = properties.get("font-size", "medium" if "size" in attributes else "inherit")
    color = properties.get("color") or attributes.get("color") or attributes.get("text") or "inherit"
    backgrounds = (
        properties.get("background-image"),
        attributes.get("background"),
        properties.get("background-color") or attributes.get("bgcolor"),
    )
    background = next((each for each in backgrounds if each and each != "none"), _TRANSPARENT)
    return Style(
        style.is_removed or is_removed,
        style.is_invisible if visibility is None else visibility in ("hidden", "collapse"),
        is_zero("font-size") or (style.has_zero_size and bool(_RELATIVE_SIZE.fullmatch(size))),
        style.color if color in ("inherit", "auto") else _normalize_color(color),
        style.background if (fill := _normalize_color(background)) in (_TRANSPARENT, "inherit") else fill,
    )


def may_cover_text(style: Style, properties: dict[str, str], node: Any) -> bool:
    """Return whether `node`, which has `style`, is filled, and may be moved over other elements.

    A rule covers nothing, and a layer with a text of its own belongs to the layout, unless it is black.
    """
    color = _normalize_color(properties.get("background-color", _TRANSPARENT))
    is_moved = properties.get("position") in ("absolute", "fixed") or any(
        _NEGATIVE_OFFSET.match(properties.get(each, ""))
        for each in ("top", "left", "margin-top", "margin-left")
    )
    is_rule = any(_THIN_LENGTH.fullmatch(properties.get(each, "")) for each in ("height", "width"))
    is_shown = not (style.is_removed or style.is_invisible or properties.get("z-index", "").startswith("-"))
    if color in (_TRANSPARENT, "inherit") or is_rule or not (is_moved and is_shown):
        return False
    return color == _BLACK or not node.text(strip=True)


def _matches_screen(prelude: str) -> bool:
    def is_true(condition: str) -> bool:
        if match := _WIDTH_CONDITION.fullmatch(condition := condition.replace(" ", "")):
            return (int(match[2]) <= _SCREEN_WIDTH_PX) == (match[1] == "min")
        return condition in _TRUE_CONDITIONS

    queries = prelude.lower().removeprefix("@media")
    return prelude.lower().startswith("@media") and any(
        all(map(is_true, re.findall(r"\([^()]*\)|[^\s(]+", each))) for each in queries.split(",")
    )


def _normalize_color(color: str) -> str:
    color = color.lower().replace(" ", "")
    if match := _RGB.fullmatch(color):
        is_transparent = _ZERO.fullmatch(match[4] or "")
        return (
            _TRANSPARENT
            if is_transparent
            else "#" + bytes(min(int(each), 255) for each in match.groups()[:3]).hex()
        )
    if len(color) == len("#fff") and color[0] == "#":
        return "#" + "".join(2 * each for each in color[1:])
    return _NAMED_COLORS.get(color, color)


def _compute_specificity(selector: str) -> tuple[int, ...]:
    parts = _SELECTOR_PART.findall(selector)
    return 0, sum(bool(each[0]) for each in parts), sum(bool(each[1]) for each in parts), len(parts)


def _parse_declarations(text: str, specificity: tuple[int, ...]) -> Declarations:
    """The shorthands `font` and `background` are expanded."""
    declarations: Declarations = {}
    for name, _, value in (each.partition(":") for each in text.lower().split(";")):
        name, (value, mark, _) = name.strip(), value.partition("!")
        values = {name: value.strip()}
        if name == "font" and (size := _FONT_SIZE.search(value)):
            values = {"font-size": size[0]}
        elif name == "background":
            tokens = [
                each for each in _BACKGROUND_TOKEN.findall(value) if not _BACKGROUND_KEYWORD.fullmatch(each)
            ]
            image = next((each for each in tokens if "(" in each and not each.startswith("rgb")), "none")
            values = {"background-image": image, "background-color": next(iter(tokens), _TRANSPARENT)}
        _merge_declarations(
            declarations, {key: (bool(mark), specificity, each) for key, each in values.items() if each}
        )
    return declarations


def _merge_declarations(declarations: Declarations, later: Declarations) -> None:
    for name, declaration in later.items():
        if name not in declarations or declarations[name][:2] <= declaration[:2]:
            declarations[name] = declaration
