"""Terminal output. Every string is data: none is parsed as markup or reaches the terminal as an escape."""

import io
import re
import sys
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

import msgspec

if TYPE_CHECKING:
    from rich.console import Console

# C0 and C1 controls except tab and newline, and the bidirectional overrides that reorder a line.
_CONTROL_CHARACTERS = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\ud800-\udfff]")
_PIPE_WIDTH = 10_000


def escape_controls(text: str) -> str:
    r"""Replace control characters with `\uXXXX`, which is also their escape within a JSON string."""
    return _CONTROL_CHARACTERS.sub(lambda match: f"\\u{ord(match[0]):04x}", text)


def print_text(text: str = "") -> None:
    print(escape_controls(text), flush=True)


def print_diagnostic(text: str) -> None:
    print(escape_controls(text), file=sys.stderr, flush=True)


def configure_stdout(encoding: str | None = None) -> None:
    """Escape the characters that the encoding lacks. `encoding=None` keeps the locale's."""
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding=encoding, errors="backslashreplace")


def print_json(value: object) -> None:
    configure_stdout("utf-8")
    print_text(msgspec.json.format(msgspec.json.encode(value)).decode())


def create_console(*, stderr: bool = False) -> "Console":
    from rich.console import Console

    width = None if (sys.stderr if stderr else sys.stdout).isatty() else _PIPE_WIDTH
    return Console(stderr=stderr, width=width, markup=False, emoji=False, highlight=False)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print one line per row, unless the terminal is too narrow. None appears as "-"."""
    from rich.table import Table
    from rich.text import Text

    table = Table(box=None, pad_edge=False)
    for header in headers:
        table.add_column(header.upper(), overflow="fold")
    for row in rows:
        cells = ("-" if cell is None else str(cell).replace("\n", "\\n") for cell in row)
        table.add_row(*(Text(escape_controls(cell)) for cell in cells))
    console = create_console()
    with console.capture() as capture:
        console.print(table)
    print("\n".join(line.rstrip() for line in capture.get().splitlines()), flush=True)
