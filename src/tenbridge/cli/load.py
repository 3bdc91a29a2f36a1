"""`tenbridge load`: streams JSON Lines files to a gateway."""

import codecs
import gzip
import sys
import zlib
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import create_console, escape_controls, print_diagnostic, print_json, print_text
from tenbridge.errors import InvalidRequestError, LimitExceededError, TenbridgeError
from tenbridge.limits import MAX_BODY_BYTES

if TYPE_CHECKING:
    from tenbridge.protocol.api import BulkResponse

app = typer.Typer()

_MAX_PRINTED_ERRORS = 20


@app.command("load")
@add_connection_options
def load_files(
    connection: Connection,
    files: Annotated[
        list[Path],
        typer.Argument(exists=True, dir_okay=False, allow_dash=True, help="JSON Lines, or .gz; - is stdin."),
    ],
    training_pairs: Annotated[
        bool, typer.Option("--training-pairs", help='Lines are {"query", "document_id"}.')
    ] = False,
    batch_size: Annotated[int, typer.Option(min=1, help="Lines per request.")] = 10_000,
    as_json: JsonFlag = False,
) -> None:
    """Load documents or training pairs.

    A document is one {"id", "text", "metadata"} object per line. Valid lines are saved even when
    others are rejected; the exit code is then 1.
    """
    acknowledged = 0
    errors: list[dict[str, Any]] = []
    with connection.open_gateway("loader") as client:
        put_lines = client.put_training_pairs if training_pairs else client.put_documents
        for path in files:
            response = _load_file(path, partial(put_lines, batch_size=batch_size))
            acknowledged += response.acknowledged
            errors += ({"file": str(path), **msgspec.structs.asdict(error)} for error in response.errors)
    if as_json:
        print_json({"acknowledged": acknowledged, "errors": errors})
    else:
        for error in errors[:_MAX_PRINTED_ERRORS]:
            print_diagnostic(f"{error['file']}:{error['line']}: {error['detail']}")
        if len(errors) > _MAX_PRINTED_ERRORS:
            print_diagnostic(f"{len(errors) - _MAX_PRINTED_ERRORS:,} more errors; --json lists them all.")
        noun = "training pairs" if training_pairs else "documents"
        print_text(f"Saved {noun}: {acknowledged:,}. Rejected lines: {len(errors):,}.")
    if errors:
        raise typer.Exit(1)


def _load_file(path: Path, put_lines: Callable[..., "BulkResponse"]) -> "BulkResponse":
    from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeRemainingColumn

    progress = Progress(
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        TaskProgressColumn(),
        TextColumn("{task.fields[saved_count]:,} saved"),
        TimeRemainingColumn(),
        console=create_console(stderr=True),
        disable=not sys.stderr.isatty(),
    )
    with ExitStack() as stack:
        file = sys.stdin.buffer if str(path) == "-" else stack.enter_context(path.open("rb"))
        size = path.stat().st_size if path.is_file() and file.seekable() else None
        stream = stack.enter_context(gzip.open(file)) if path.suffix.lower() == ".gz" else file
        stack.enter_context(progress)
        task = progress.add_task(escape_controls(path.name), total=size, saved_count=0)

        def update_progress(batch: "BulkResponse") -> None:
            saved_count = progress.tasks[0].fields["saved_count"] + batch.acknowledged
            progress.update(task, completed=file.tell() if size else None, saved_count=saved_count)

        try:
            return put_lines(_read_lines(stream.readline), on_batch=update_progress)
        except (EOFError, gzip.BadGzipFile, zlib.error) as error:
            raise InvalidRequestError(f"{path}: invalid gzip data: {error}") from error
        except TenbridgeError as error:
            line_count = error.fields.get("completed_count")
            location = f"{path}: stopped after line {line_count}" if line_count else str(path)
            raise type(error)(f"{location}: {error}", **error.fields) from error


def _read_lines(read_line: Callable[[int], bytes]) -> Iterator[bytes]:
    """Yield the lines unparsed: the gateway validates them and names the field of each error."""
    for line_number, line in enumerate(iter(lambda: read_line(MAX_BODY_BYTES + 1), b""), start=1):
        if len(line) > MAX_BODY_BYTES:
            raise LimitExceededError(f"line={line_number} exceeds the limit of {MAX_BODY_BYTES} bytes")
        line = line.removeprefix(codecs.BOM_UTF8)
        if line_number == 1 and line.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            raise InvalidRequestError("the file is UTF-16; save it as UTF-8")
        if line_number == 1 and line.lstrip().startswith(b"["):
            raise InvalidRequestError("the file is a JSON array; expected JSON Lines, one object per line")
        yield line
