"""Reads the text that an HTML document shows. Only the known inline elements join their neighbours."""

import re
from typing import Any

from selectolax.lexbor import LexborHTMLParser

from tenbridge.loading.extraction.css import (
    Style,
    derive_style,
    match_style_sheets,
    may_cover_text,
    resolve_properties,
)
from tenbridge.loading.extraction.omissions import Omissions

_INLINE_TAG = re.compile(
    r"a|abbr|acronym|b|bdi|bdo|big|cite|code|data|del|dfn|em|font|i|ins|kbd|mark|nobr|rb|ruby|s|samp|small"
    r"|span|strike|strong|time|tt|u|var|wbr"
)
# These are shown within the line, but apart from their neighbours.
_SPACED_TAGS = frozenset(("button", "img", "input", "label", "q", "sub", "sup"))
_SKIPPED_TAGS = frozenset(("-comment", "head", "rp", "script", "style", "template", "title"))
# Ends a line, because a line break of the source is a space. The parser leaves no NUL in a text.
_LINE_END = "\0"


def read_html(source: str, omissions: Omissions) -> str:
    document = LexborHTMLParser(source)
    rules = match_style_sheets(document)
    texts: list[str] = []
    readings: list[str] = []
    # A text in `pending` follows the content of an element. No depth exhausts this stack.
    pending: list[str | tuple[Any, Style]] = [(document.root, Style())]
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
            properties = resolve_properties(rules.pop(node.mem_id, {}), attributes.get("style") or "")
            style = derive_style(style, attributes, properties)
            if "background-color" in properties and may_cover_text(style, properties, node):
                omissions.add_cover("the HTML text")
            separator = _select_separator(tag, properties.get("display"))
            texts.append(" | " if tag in ("td", "th") else separator)
            if tag == "input" and attributes.get("type") not in ("hidden", "password", "checkbox", "radio"):
                texts.append(_filter_text(attributes.get("value") or "", style, omissions))
            pending.append(separator)
            if tag == "img" and (attributes.get("src") or "").startswith("data:"):
                omissions.add_warning("the text of pictures is not loaded")
            is_collapsed = tag == "details" and "open" not in attributes
            pending += [
                (child, style._replace(is_removed=True) if is_collapsed and child.tag != "summary" else style)
                for child in reversed(list(node.iter(include_text=True)))
            ]
    lines = [*"".join(texts).split(_LINE_END), *readings]
    return "\n".join(filter(None, (" ".join(line.split()).strip("| ") for line in lines)))


def _filter_text(text: str, style: Style, omissions: Omissions) -> str:
    if not style.is_hidden() or text.isspace():
        return text
    return omissions.filter_hidden_text(text, "invisible HTML text") or " " * (not style.is_removed)


def _select_separator(tag: str, display: str | None) -> str:
    if tag in _SPACED_TAGS or tag in ("td", "th") or display in ("inline-block", "table-cell"):
        return " "
    return "" if _INLINE_TAG.fullmatch(tag) and display in (None, "inline", "none") else _LINE_END
