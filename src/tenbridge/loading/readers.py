"""Turns files and directories into one stream of rows, in the same order on every run."""

import gzip
import io
import sys
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path, PurePath
from typing import IO, Any

import msgspec

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.loading.options import InputFormat, LoadOptions, normalize_name
from tenbridge.loading.rows import Row, UnreadableRow
from tenbridge.loading.tables import read_csv, read_parquet

STDIN_PATH = Path("-")
MAX_ROW_CHARACTERS = MAX_BODY_BYTES
FORMATS_BY_SUFFIX = {
    ".jsonl": InputFormat.JSONL,
    ".ndjson": InputFormat.JSONL,
    ".json": InputFormat.JSONL,
    ".csv": InputFormat.CSV,
    ".tsv": InputFormat.CSV,
    ".parquet": InputFormat.PARQUET,
    ".txt": InputFormat.TEXT,
    ".md": InputFormat.TEXT,
}

_decode_object = msgspec.json.Decoder(dict[str, Any]).decode


class InputReader:
    """Sizes count stored bytes, before decompression."""

    def __init__(self, paths: Sequence[Path], options: LoadOptions) -> None:
        self._paths = paths
        self._options = options
        self._finished_bytes = 0
        self._current_file: IO[bytes] | None = None

    def measure_total_bytes(self) -> int | None:
        """Return None when an input is a pipe."""
        if not is_repeatable(self._paths):
            return None
        return sum(
            file.stat().st_size for path in self._paths for file in _list_files(path) if file.is_file()
        )

    def count_read_bytes(self) -> int:
        file = self._current_file
        return self._finished_bytes + (file.tell() if file and not file.closed and file.seekable() else 0)

    def read_rows(self) -> Iterator[Row | UnreadableRow]:
        """Raise InvalidRequestError, naming the file, when the rest of a table cannot be read."""
        for root in self._paths:
            is_directory = root != STDIN_PATH and root.is_dir()
            for path in _list_files(root):
                name = _remove_gzip_suffix(path.relative_to(root) if is_directory else PurePath(path.name))
                input_format = self._options.input_format or FORMATS_BY_SUFFIX.get(name.suffix.lower())
                # A file name need not be valid Unicode, but reports are.
                file = str(path).encode(errors="backslashreplace").decode()
                if is_directory and not (input_format and path.is_file()):
                    detail = f"expected a regular file with a suffix of {', '.join(FORMATS_BY_SUFFIX)}"
                    yield UnreadableRow(file, 1, detail, is_own_case=True)
                    continue
                try:
                    yield from self._read_file(path, file, name, input_format or InputFormat.JSONL)
                except InvalidRequestError as error:
                    if input_format != InputFormat.TEXT:
                        raise type(error)(f"{file}: {error}") from error
                    yield UnreadableRow(file, 1, error.detail, is_own_case=True)

    def _read_file(
        self, path: Path, file: str, name: PurePath, input_format: InputFormat
    ) -> Iterator[Row | UnreadableRow]:
        options = self._options
        with ExitStack() as stack:
            stream: Any = sys.stdin.buffer if path == STDIN_PATH else stack.enter_context(path.open("rb"))
            self._current_file = stream
            if path.suffix.lower() == ".gz":
                stream = stack.enter_context(gzip.open(stream))
            try:
                if input_format == InputFormat.PARQUET:
                    yield from read_parquet(file, stream, options)
                else:
                    text = stack.enter_context(io.TextIOWrapper(stream, options.encoding))
                    if input_format == InputFormat.TEXT:
                        yield _read_text_file(file, name, text, options)
                    elif input_format == InputFormat.CSV:
                        yield from read_csv(file, _read_lines(text), options)
                    else:
                        yield from _read_json_lines(file, _read_lines(text))
            except (EOFError, gzip.BadGzipFile, zlib.error) as error:
                raise InvalidRequestError(f"invalid gzip data: {error}") from error
            except UnicodeError as error:
                raise InvalidRequestError(
                    f"the file is not text in encoding={options.encoding}; save it as UTF-8, "
                    "or pass --encoding, such as cp1252 or UTF-16"
                ) from error
        self._finished_bytes += path.stat().st_size if path.is_file() else 0


def is_repeatable(paths: Sequence[Path]) -> bool:
    """Whether the input can be read a second time, which a pipe cannot."""
    return all(path != STDIN_PATH and (path.is_file() or path.is_dir()) for path in paths)


def _list_files(path: Path) -> Iterator[Path]:
    """Hidden entries and the `_SUCCESS` marker of batch jobs are skipped. No directory link is followed."""
    if path == STDIN_PATH or not path.is_dir():
        yield path
        return
    for child in sorted(path.iterdir()):
        if child.name.startswith(".") or child.name == "_SUCCESS":
            continue
        yield from [child] if child.is_symlink() else _list_files(child)


def _remove_gzip_suffix(name: PurePath) -> PurePath:
    return name.with_suffix("") if name.suffix.lower() == ".gz" else name


def _read_lines(text: IO[str]) -> Iterator[str]:
    for line_number, line in enumerate(iter(lambda: text.readline(MAX_ROW_CHARACTERS + 1), ""), 1):
        if len(line) > MAX_ROW_CHARACTERS:
            raise LimitExceededError(
                f"line={line_number} exceeds the limit of {MAX_ROW_CHARACTERS} characters"
            )
        yield line


def _read_text_file(file: str, name: PurePath, text: IO[str], options: LoadOptions) -> Row:
    if options.training_pairs or options.id_column or options.text_columns or options.case_column:
        raise InvalidRequestError("a text file has no columns; pass --format csv if it is a table")
    if not name.name or name.name == STDIN_PATH.name:
        raise InvalidRequestError("a text file is identified by its name, so it cannot be stdin")
    content = text.read(MAX_ROW_CHARACTERS + 1)
    if len(content) > MAX_ROW_CHARACTERS:
        raise LimitExceededError(f"the file exceeds the limit of {MAX_ROW_CHARACTERS} characters")
    return Row(file, 1, {"id": name.with_suffix("").as_posix(), "text": content.strip()}, is_text_file=True)


def _read_json_lines(file: str, lines: Iterator[str]) -> Iterator[Row | UnreadableRow]:
    for line_number, line in enumerate(lines, 1):
        if line.isspace():
            continue
        try:
            record = _decode_object(line)
        except (msgspec.DecodeError, RecursionError) as error:
            if line_number == 1 and line.lstrip().startswith("["):
                raise InvalidRequestError("the file is a JSON array; expected one object per line") from error
            yield UnreadableRow(file, line_number, f"expected one JSON object per line: {error}")
            continue
        values = {normalize_name(name): value for name, value in record.items()}
        if len(values) < len(record):
            yield UnreadableRow(file, line_number, "two field names differ only in case or punctuation")
        else:
            yield Row(file, line_number, values)
