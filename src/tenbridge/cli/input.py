"""What commands read from files."""

import io
import sys
from pathlib import Path

import typer

from tenbridge.errors import InvalidRequestError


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
