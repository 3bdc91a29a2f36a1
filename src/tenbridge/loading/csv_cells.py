"""CSV rows that keep their texts, and that a spreadsheet shows without running them.

`gateway/console/export.js` has the same patterns. The reasons are in journal/bugs/export-alters-cell-text.md.
"""

import re
from collections.abc import Iterable

_FORMULA_START = re.compile(r"[\s=+\-@\uff1d\uff0b\uff0d\uff20]")
# A spreadsheet would drop the zeros, round the digits, or read a date. A short integer keeps its spelling.
_ALTERED_NUMBER = re.compile(r"(?!(?:0|[1-9]\d{0,10})$)\d[\d\s.,:/%eE+-]*")
# It may split at any of these, but the `csv` module quotes only for its own delimiter.
_QUOTED_CHARACTERS = re.compile(r'[,;"\t\r\n]')
# If it expects no commas, it ignores the quotes, and starts a cell after each of these separators.
_FRAGMENT_START = re.compile(r'[;\t\r\n](?=[ "]*(?:(==?(?!=) *\S)|[=+\-@]))')
# A function call, a reference to a file or program, or an operator that joins the row's next cell.
_FORMULA_SYNTAX = re.compile(
    r"""[^\W\d]\d{0,3}\((?!e?s\))|' *!|![\w']|[&+\-*/^<>=(] *"$"""
    # Prose has a space before a bracket, so that counts only after a function that leaves the spreadsheet.
    r"|\b(?:hyperlink|webservice|dde|rtd|image|import(?:data|feed|html|range|xml)) +\(",
    re.IGNORECASE,
)
_LINE = re.compile(r"[\r\n]?[^\r\n]*")


def format_csv_row(cells: Iterable[object]) -> str:
    """Return a line without its ending."""
    return ",".join(map(_format_cell, cells))


def escape_start(text: str) -> str:
    """Prepend an apostrophe if a spreadsheet would read a formula, or alter a number."""
    return f"'{text}" if _FORMULA_START.match(text) or _ALTERED_NUMBER.fullmatch(text) else text


def _format_cell(value: object) -> str:
    if not isinstance(value, str):
        return "" if value is None else str(value)
    text = escape_start(value)
    if not _QUOTED_CHARACTERS.search(text):
        return text
    text = '"' + text.replace('"', '""') + '"'
    return _LINE.sub(_escape_fragments, text) if _FRAGMENT_START.search(text) else text


def _escape_fragments(line: re.Match[str]) -> str:
    """A sign or bullet stays as it is, unless formula syntax follows in its line."""
    syntax_end = max((match.end() for match in _FORMULA_SYNTAX.finditer(line[0])), default=0)
    return _FRAGMENT_START.sub(
        lambda match: f"{match[0]}'" if match[1] or match.end() < syntax_end else match[0], line[0]
    )
