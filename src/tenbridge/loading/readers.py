"""Turns files and directories into one stream of rows, in the same order on every run."""

import gzip
import io
import os
import re
import sys
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, nullcontext
from functools import partial
from pathlib import Path, PurePath
from typing import IO, Any

from tenbridge.errors import ConfigurationError
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.loading.delimited import read_csv
from tenbridge.loading.directories import (
    FORMATS_BY_SUFFIX,
    STDIN_PATH,
    find_format,
    find_partition_directory,
    is_uncommitted,
    list_files,
    read_partitions,
    remove_gzip_suffix,
)
from tenbridge.loading.embedded_flags import check_embedded_flags
from tenbridge.loading.extraction.charsets import find_marked_encoding
from tenbridge.loading.extraction.process import Extractor
from tenbridge.loading.identifiers import get_case_value
from tenbridge.loading.json_lines import read_json_lines
from tenbridge.loading.options import EXTRACTED_FORMATS, InputFormat, LoadOptions
from tenbridge.loading.rows import InputFile, MalformedInputError, Row
from tenbridge.loading.sheets import read_tables
from tenbridge.loading.values import BOOLEANS

MAX_ROW_CHARACTERS = MAX_BODY_BYTES

_DESCRIPTOR_PATH = re.compile(r"/+(dev/stdin|(dev|proc/.+)/fd/\d+)")
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")


class InputReader:
    """Sizes count stored bytes, before decompression."""

    def __init__(
        self, paths: Sequence[Path], options: LoadOptions, on_warning: Callable[[str], None] = lambda _: None
    ) -> None:
        self._paths = paths
        self._options = options
        self._on_warning = on_warning
        self._extractor = Extractor(options)
        self._finished_bytes = 0
        self._current_file: IO[bytes] | None = None
        # The `id=VALUE` directories that have given their id to a row.
        self._used_id_directories: set[Path] = set()

    def measure_total_bytes(self) -> int | None:
        """Return None when an input is a pipe."""
        if not all(path != STDIN_PATH and (path.is_file() or path.is_dir()) for path in self._paths):
            return None
        return sum(file.stat().st_size for path in self._paths for file in list_files(path) if file.is_file())

    def count_read_bytes(self) -> int:
        file = self._current_file
        return self._finished_bytes + (file.tell() if file and not file.closed and file.seekable() else 0)

    def read_rows(self) -> Iterator[Row]:
        """Read the input once. MalformedInputError invalidates the rows that were yielded before it."""
        with closing(self._extractor):
            yield from self._read_paths()

    def _read_paths(self) -> Iterator[Row]:
        for root_index, root in enumerate(self._paths):
            if is_uncommitted(root, len(self._paths)):
                cause = "the path is named like the uncommitted output of a batch job; omit or rename it"
                raise MalformedInputError(_format_path(root), 0, cause)
            is_directory = root != STDIN_PATH and root.is_dir()
            for path in list_files(root):
                name = remove_gzip_suffix(path.relative_to(root) if is_directory else PurePath(path.name))
                input_format = self._options.input_format or find_format(path)
                file = InputFile(_format_path(path), read_partitions(path))
                if is_directory and not (input_format and path.is_file()):
                    suffixes = ", ".join(FORMATS_BY_SUFFIX)
                    cause = (
                        f"expected a regular file with a suffix of {suffixes}; move it, or list the others"
                    )
                    raise MalformedInputError(file.name, 0, cause)
                for row in self._read_file(path, file, name, input_format or InputFormat.JSONL):
                    # The sheets of a workbook have no order either.
                    if is_directory or row.file != file.name:
                        row.directory_index = root_index
                    if file.partitions:
                        if file.partitions.get(self._options.id_name):
                            self._check_partition_id(row, path)
                        _add_partitions(row, file, self._options)
                    if row.is_text_file and row.defect is None:
                        check_embedded_flags(row, self._options, self._on_warning)
                    yield row
                self._finished_bytes += path.stat().st_size if path.is_file() else 0

    def _read_file(
        self, path: Path, file: InputFile, name: PurePath, input_format: InputFormat
    ) -> Iterator[Row]:
        if is_text_file := self._options.is_text_format(input_format):
            _check_text_file(path, file, self._options)
        try:
            with ExitStack() as stack:
                stream: Any = sys.stdin.buffer if path == STDIN_PATH else stack.enter_context(path.open("rb"))
                self._current_file = stream
                is_gzip = path.suffix.lower() == ".gz"
                with _decompress_stream(file, stream) if is_gzip else nullcontext(stream) as content:
                    yield from self._read_stream(file, name, content, input_format)
        except MalformedInputError as error:
            if not is_text_file:
                raise
            # The path gives the id and the flag of a text file, so its content affects no other row.
            yield Row(file.name, 1, {"id": _get_file_id(name)}, is_text_file=True, defect=error.cause)
        except OSError as error:
            raise MalformedInputError(file.name, 0, f"reading failed: {error.strerror or error}") from error

    def _read_stream(
        self, file: InputFile, name: PurePath, stream: io.BufferedReader, input_format: InputFormat
    ) -> Iterator[Row]:
        options = self._options
        if input_format == InputFormat.PARQUET:
            try:
                from tenbridge.loading.parquet import read_parquet
            except ImportError as error:
                detail = 'Parquet needs the "parquet" extra: pip install ".[parquet]"'
                raise ConfigurationError(detail) from error
            yield from read_parquet(file, stream, options)
            return
        if input_format in EXTRACTED_FORMATS and options.is_text_format(input_format):
            result = self._extractor.read_text(file, stream, input_format)
            for warning in result.warnings:
                self._on_warning(f"{file.name}: {warning}")
            row = _create_file_row(file, name, result.text)
            row.covered_part = result.covered_part
            yield row
            return
        if input_format == InputFormat.XLSX:
            yield from read_tables(file, self._extractor.read_sheets(file, stream), options, self._on_warning)
            return
        # A quoted CSV value keeps its line ends.
        newline = "" if input_format == InputFormat.CSV else None
        with io.TextIOWrapper(
            stream, _select_encoding(file, stream.peek(4), options), newline=newline
        ) as text:
            if input_format == InputFormat.TEXT:
                yield _read_text_file(file, name, text)
            elif input_format == InputFormat.CSV:
                yield from read_csv(file, _read_lines(file, text), options, self._on_warning)
            else:
                yield from read_json_lines(file, _read_lines(file, text), options)

    def _check_partition_id(self, row: Row, path: Path) -> None:
        """A directory such as `id=7` may name a batch or a customer, whose rows would replace each other."""
        name = self._options.id_name
        if self._options.training_pairs or row.values.get(name) not in (None, ""):
            return
        if (directory := find_partition_directory(path, name)) in self._used_id_directories:
            row.defect = (
                f"the directory {directory.name!r} has given its {name} to an earlier row; "
                f"rename the directory, or give each row its own {name}"
            )
        self._used_id_directories.add(directory)


@contextmanager
def _decompress_stream(file: InputFile, stream: io.BufferedReader) -> Iterator[Any]:
    try:
        if not stream.peek(1):
            raise EOFError("the file has 0 bytes")
        with gzip.open(stream) as content:
            yield content
    except (EOFError, gzip.BadGzipFile, zlib.error) as error:
        raise MalformedInputError(file.name, 0, f"invalid gzip data: {error}") from error


def _format_path(path: Path) -> str:
    """A file name need not be valid Unicode, but reports are."""
    return str(path).encode(errors="backslashreplace").decode()


def _select_encoding(file: InputFile, prefix: bytes, options: LoadOptions) -> str:
    """A byte order mark in the file's `prefix` overrides `options.encoding`."""
    if prefix.startswith(_WORKBOOK_SIGNATURES):
        cause = "the file is an Office document or a ZIP archive; save it as XLSX or DOCX, with that suffix"
        raise MalformedInputError(file.name, 0, cause)
    return find_marked_encoding(prefix) or options.encoding


def _add_partitions(row: Row, file: InputFile, options: LoadOptions) -> None:
    """Fill in the values that `row` lacks. Its own private flag must agree with that of the path."""
    for name, value in file.partitions.items():
        own_value = get_case_value(row, name) if name == options.case_name else row.values.get(name)
        if own_value in (None, ""):
            row.values[name] = value
        elif (
            name == options.private_name
            and value is not None
            and BOOLEANS.get(str(own_value).lower()) != BOOLEANS.get(value.lower())
        ):
            raise MalformedInputError(row.file, row.line, f"{name} differs from {name}={value!r} in the path")


def _check_text(text: str) -> str:
    """UTF-16 without a byte order mark is valid in other encodings, where it has NUL characters."""
    if "\0" in text:
        raise UnicodeError("the text has NUL characters")
    return text


def _create_encoding_error(file: InputFile, line: int, text: io.TextIOWrapper) -> MalformedInputError:
    return MalformedInputError(
        file.name,
        line,
        f"the file is not text in encoding={text.encoding}; save it as UTF-8, "
        "or pass --encoding, such as cp1252 or UTF-16LE",
    )


def _read_lines(file: InputFile, text: io.TextIOWrapper) -> Iterator[str]:
    line_count = 0
    try:
        for line in iter(partial(text.readline, MAX_ROW_CHARACTERS + 1), ""):
            if len(line) > MAX_ROW_CHARACTERS:
                cause = f"the line exceeds the limit of {MAX_ROW_CHARACTERS} characters"
                raise MalformedInputError(file.name, line_count + 1, cause)
            # Concatenated files repeat their byte order mark.
            yield (line if line_count else _check_text(line)).removeprefix("\ufeff") or "\n"
            line_count += 1
    except UnicodeError as error:
        # Bytes are decoded in blocks. That of the error starts within the line that was being read.
        if isinstance(error, UnicodeDecodeError):
            line_count += error.object.count(b"\n", 0, error.start)
        raise _create_encoding_error(file, line_count + 1, text) from error


def _get_file_id(name: PurePath) -> str:
    return name.with_suffix("").as_posix()


def _check_text_file(path: Path, file: InputFile, options: LoadOptions) -> None:
    """Options that name a column suggest a table, whose private rows would be shared as one text."""
    missing_columns = [each for each in options.list_named_columns() if each not in file.partitions]
    if missing_columns or options.training_pairs or options.id_column or options.text_columns:
        column = next(iter(missing_columns), options.id_column or options.text_names[0])
        cause = f"a text file has no columns, such as column={column!r}; pass --format csv if it is a table"
        raise MalformedInputError(file.name, 0, cause)
    # These name another file in each process, also when stdin is redirected from a regular one.
    is_descriptor = _DESCRIPTOR_PATH.fullmatch(os.path.abspath(path))
    if path == STDIN_PATH or is_descriptor or (path.exists() and not path.is_file()):
        cause = "a text file is identified by its name, so it cannot be stdin or a pipe; save it as a file"
        raise MalformedInputError(file.name, 0, cause)


def _read_text_file(file: InputFile, name: PurePath, text: io.TextIOWrapper) -> Row:
    try:
        content = _check_text(text.read(MAX_ROW_CHARACTERS + 1))
    except UnicodeError as error:
        raise _create_encoding_error(file, 0, text) from error
    if len(content) > MAX_ROW_CHARACTERS:
        cause = f"the file exceeds the limit of {MAX_ROW_CHARACTERS} characters"
        raise MalformedInputError(file.name, 0, cause)
    return _create_file_row(file, name, content)


def _create_file_row(file: InputFile, name: PurePath, text: str) -> Row:
    return Row(file.name, 1, {"id": _get_file_id(name), "text": text.strip()}, is_text_file=True)
