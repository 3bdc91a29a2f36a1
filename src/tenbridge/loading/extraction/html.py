"""Reads the text that an HTML document shows. Only the known inline elements join their neighbours."""

import re
from collections import defaultdict
from contextlib import suppress
from typing import Any, NamedTuple

from selectolax.lexbor import LexborHTMLParser, SelectolaxError

from tenbridge.loading.extraction.omissions import Omissions

_INLINE_TAG = re.compile(
    r"a|abbr|acronym|b|bdi|bdo|big|cite|code|data|del|dfn|em|font|i|ins|kbd|mark|nobr|rb|ruby|s|samp|small"
    r"|span|strike|strong|time|tt|u|var|wbr"
)
# These are shown within the line, but apart from their neighbours.
_SPACED_TAGS = frozenset(("button", "img", "input", "label", "q", "sub", "sup"))
_SKIPPED_TAGS = frozenset(("-comment", "head", "rp", "script", "style", "template", "title"))
_CSS_COMMENT = re.compile(r"/\*.*?(?:\*/|\Z)|<!--|-->", re.DOTALL)
_CSS_TOKEN = re.compile(r"([^{}]*)([{}]|\Z)")
_ZERO = re.compile(r"(?=\.?0)0*+\.?0*+([a-z]*|%)")
_COLORS = {"#fff": "white", "#ffffff": "white", "rgb(255,255,255)": "white"}
_COLORS |= {"#000": "black", "#000000": "black", "rgb(0,0,0)": "black", "windowtext": "black"}
# Ends a line, because a line break of the source is a space. The parser leaves no NUL in a text.
_LINE_END = "\0"


class _Style(NamedTuple):
    """What an element passes on to its children."""

    is_removed: bool = False
    is_invisible: bool = False
    has_zero_size: bool = False
    color: str = "black"
    background: str = "white"

    def is_hidden(self) -> bool:
        return (
            self.is_removed
            or self.is_invisible
            or self.has_zero_size
            or self.color in (self.background, "transparent")
        )


def read_html(source: str, omissions: Omissions) -> str:
    document = LexborHTMLParser(source)
    rules = _match_style_sheets(document)
    texts: list[str] = []
    readings: list[str] = []
    # A text in `pending` follows the content of an element. No depth exhausts this stack.
    pending: list[str | tuple[Any, _Style]] = [(document.root, _Style())]
    while pending:
        if isinstance(item := pending.pop(), str):
            texts.append(item)
            continue
        node, style = item
        if (tag := node.tag) == "-text":
            texts.append(_filter_text(node.text_content, style, omissions))
        elif tag == "rt":
            readings.append(_filter_text(node.text(), style, omissions))
        elif tag and tag not in _SKIPPED_TAGS:
            attributes = node.attributes
            properties = rules.get(node.mem_id, {}) | _parse_declarations(attributes.get("style") or "")
            style = _apply_properties(style, attributes, properties)
            separator = _select_separator(tag, properties.get("display"))
            texts.append(" | " if tag in ("td", "th") else separator)
            if tag == "input" and attributes.get("type") not in ("hidden", "password", "checkbox", "radio"):
                texts.append(_filter_text(attributes.get("value") or "", style, omissions))
            pending.append(separator)
            pending += [(child, style) for child in reversed(list(node.iter(include_text=True)))]
    lines = [*"".join(texts).split(_LINE_END), *readings]
    return "\n".join(filter(None, (" ".join(line.split()).strip("| ") for line in lines)))


def _filter_text(text: str, style: _Style, omissions: Omissions) -> str:
    if not style.is_hidden() or text.isspace():
        return text
    return omissions.filter_hidden_text(text, "invisible HTML text") or " " * (not style.is_removed)


def _select_separator(tag: str, display: str | None) -> str:
    if tag in _SPACED_TAGS or tag in ("td", "th") or display in ("inline-block", "table-cell"):
        return " "
    return "" if _INLINE_TAG.fullmatch(tag) and display in (None, "inline", "none") else _LINE_END


def _apply_properties(style: _Style, attributes: dict[str, str | None], properties: dict[str, str]) -> _Style:
    if not (properties or attributes):
        return style

    def is_zero(name: str) -> bool:
        return bool(_ZERO.fullmatch(properties.get(name, "")))

    is_clipped = properties.get("overflow") == "hidden" and (is_zero("max-height") or is_zero("height"))
    is_removed = properties.get("display", "none" if "hidden" in attributes else "") == "none"
    visibility = properties.get("visibility")
    color = properties.get("color") or attributes.get("color") or attributes.get("text") or style.color
    backgrounds = [properties.get(f"background{suffix}") for suffix in ("-image", "-color", "")]
    backgrounds += [attributes.get("background"), attributes.get("bgcolor")]
    background = next((each for each in backgrounds if each and each not in ("none", "transparent")), None)
    return _Style(
        style.is_removed or is_removed or is_clipped or is_zero("opacity"),
        style.is_invisible if visibility is None else visibility in ("hidden", "collapse"),
        is_zero("font-size") if "font-size" in properties else style.has_zero_size,
        _normalize_color(color) if color not in ("inherit", "auto") else style.color,
        _normalize_color(background) if background and background != "inherit" else style.background,
    )


def _normalize_color(color: str) -> str:
    color = color.lower().replace(" ", "")
    return _COLORS.get(color, color)


def _parse_declarations(text: str) -> dict[str, str]:
    declarations = (each.partition(":") for each in text.lower().replace("!important", "").split(";"))
    return {name.strip(): value.strip() for name, _, value in declarations if value}


def _match_style_sheets(document: Any) -> dict[int, dict[str, str]]:
    """Return the properties by `mem_id`. Later rules win, and those within `@media` are ignored."""
    rules: defaultdict[int, dict[str, str]] = defaultdict(dict)
    for sheet in document.css("style"):
        selectors: list[str] = []
        for text, brace in _CSS_TOKEN.findall(_CSS_COMMENT.sub("", sheet.text())):
            if brace == "{":
                selectors.append(text.rpartition(";")[2].strip())
            elif selectors and (selector := selectors.pop()) and not selectors:
                with suppress(SelectolaxError):
                    properties = _parse_declarations(text)
                    for node in document.css(selector):
                        rules[node.mem_id] |= properties
    return rules
