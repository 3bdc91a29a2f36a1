"""Terminal output. Every string is data: none is parsed as markup or reaches the terminal as an escape."""

import io
import re
import shutil
import sys
from collections.abc import Iterable, Sequence
from itertools import zip_longest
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
    from rich.cells import cell_len

    lines = [[header.upper() for header in headers], *[list(map(_format_cell, row)) for row in rows]]
    widths = [max(map(cell_len, column)) for column in zip_longest(*lines, fillvalue="")]
    if sys.stdout.isatty() and sum(widths) + 2 * (len(widths) - 1) > shutil.get_terminal_size().columns:
        texts = _fold_table(lines)
    else:
        # Rich's table takes almost a millisecond per row.
        texts = [
            "  ".join(
                [cell + " " * (width - cell_len(cell)) for cell, width in zip(line, widths, strict=False)]
            )
            for line in lines
        ]
    print("\n".join(map(str.rstrip, texts)), flush=True)


def _format_cell(value: object) -> str:
    return "-" if value is None else escape_controls(str(value).replace("\n", "\\n")).expandtabs()


def _fold_table(lines: list[list[str]]) -> list[str]:
    from rich.table import Table
    from rich.text import Text

    table = Table(box=None, pad_edge=False)
    for header in lines[0]:
        table.add_column(header, overflow="fold")
    for line in lines[1:]:
        table.add_row(*map(Text, line))
    console = create_console()
    with console.capture() as capture:
        console.print(table)
    return capture.get().splitlines()
