"""What commands read from files."""

import io
import re
import sys
from pathlib import Path

import typer

from tenbridge.cli.output import escape_controls
from tenbridge.errors import InvalidRequestError

# The code points that `format_id_line` can escape. A Windows path such as `C:\u2024` has no such escape.
_ID_ESCAPE = r"u(00[0189][0-9a-f]|005c|007f|202[a-e]|206[6-9]|feff)"
_ESCAPED_ID_CHARACTER = re.compile(rf"\\{_ID_ESCAPE}")
_UNSAFE_ID_CHARACTER = re.compile(rf"[\x00-\x08\x0a-\x1f]|^\ufeff|\\(?={_ID_ESCAPE})")


def check_encoding(encoding: str) -> None:
    try:
        io.TextIOWrapper(io.BytesIO(), encoding)
    except LookupError as error:
        raise typer.BadParameter(f"{encoding!r} is not a text encoding", param_hint="--encoding") from error


def read_lines(path: Path) -> list[str]:
    """Return the lines that are not empty. The path `-` is stdin."""
    content = sys.stdin.buffer.read() if str(path) == "-" else path.read_bytes()
    if b"\0" in content:
        raise InvalidRequestError(f"file={path} is not UTF-8: it has NUL characters, as UTF-16 has")
    try:
        return [line.decode("utf-8-sig") for line in content.splitlines() if line]
    except UnicodeDecodeError as error:
        raise InvalidRequestError(f"file={path} is not UTF-8: {error}") from error


def format_id_line(document_id: str, *, is_terminal: bool) -> str:
    """Return the line that `read_id_lines` reads as `document_id`."""
    line = _UNSAFE_ID_CHARACTER.sub(lambda match: f"\\u{ord(match[0]):04x}", document_id)
    return escape_controls(line) if is_terminal else line


def unescape_id(line: str) -> str:
    return _ESCAPED_ID_CHARACTER.sub(lambda match: chr(int(match[1], 16)), line)


def read_id_lines(path: Path) -> list[str]:
    return list(map(unescape_id, read_lines(path)))
