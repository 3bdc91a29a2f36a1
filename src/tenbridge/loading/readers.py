"""Turns files and directories into one stream of rows, in the same order on every run."""

import codecs
import gzip
import io
import sys
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from difflib import get_close_matches
from itertools import chain, pairwise, starmap
from pathlib import Path, PurePath
from tempfile import SpooledTemporaryFile
from typing import IO, Any

import msgspec

from tenbridge.errors import ConfigurationError, InvalidRequestError, LimitExceededError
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
from tenbridge.loading.file_order import is_order_certain
from tenbridge.loading.identifiers import get_case_value
from tenbridge.loading.options import InputFormat, LoadOptions, normalize_name
from tenbridge.loading.rows import InputFile, Row, UnreadableRow, read_nested_fields
from tenbridge.loading.values import BOOLEANS
from tenbridge.validation import check_unique_field

MAX_ROW_CHARACTERS = MAX_BODY_BYTES

# The little-endian mark of UTF-32 starts with that of UTF-16, so it comes first.
_ENCODINGS_BY_MARK = {
    codecs.BOM_UTF8: "utf-8-sig",
    codecs.BOM_UTF32_LE: "utf-32",
    codecs.BOM_UTF32_BE: "utf-32",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
}
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")

_MAX_COMPARED_NAMES = 10_000
_MIN_NAME_SIMILARITY = 0.82
_MAX_HELD_BYTES = 16 * 1024 * 1024

_decode_object = msgspec.json.Decoder(dict[str, Any]).decode


class InputReader:
    """Sizes count stored bytes, before decompression."""

    def __init__(self, paths: Sequence[Path], options: LoadOptions) -> None:
        self._paths = paths
        self._options = options
        self._finished_bytes = 0
        self._current_file: IO[bytes] | None = None
        # The `id=VALUE` directories that have given their id to a row.
        self._used_id_directories: set[Path] = set()

    def __iter__(self) -> Iterator[Row | UnreadableRow]:
        return self.read_rows()

    def measure_total_bytes(self) -> int | None:
        """Return None when an input is a pipe."""
        if not is_repeatable(self._paths):
            return None
        return sum(file.stat().st_size for path in self._paths for file in list_files(path) if file.is_file())

    def count_read_bytes(self) -> int:
        file = self._current_file
        return self._finished_bytes + (file.tell() if file and not file.closed and file.seekable() else 0)

    def read_rows(self) -> Iterator[Row | UnreadableRow]:
        """Raise InvalidRequestError, naming the file, when the rest of a table cannot be read."""
        self._finished_bytes = 0
        self._used_id_directories.clear()
        for root_index, root in enumerate(self._paths):
            if is_uncommitted(root, len(self._paths)):
                detail = "the path is named like the uncommitted output of a batch job; omit or rename it"
                yield UnreadableRow(_format_path(root), 1, detail)
                continue
            is_directory = root != STDIN_PATH and root.is_dir()
            is_ordered = all(starmap(is_order_certain, pairwise(map(_format_path, list_files(root)))))
            for path in list_files(root):
                name = remove_gzip_suffix(path.relative_to(root) if is_directory else PurePath(path.name))
                input_format = self._options.input_format or find_format(path)
                file = _format_path(path)
                if is_directory and not (input_format and path.is_file()):
                    detail = f"expected a regular file with a suffix of {', '.join(FORMATS_BY_SUFFIX)}"
                    yield UnreadableRow(file, 1, detail)
                    continue
                try:
                    for row in self._read_file(path, file, name, input_format or InputFormat.JSONL):
                        if is_directory and isinstance(row, Row):
                            row.directory_index = root_index
                            row.unordered_directory = None if is_ordered else root_index
                        yield row
                except InvalidRequestError as error:
                    if input_format != InputFormat.TEXT:
                        raise type(error)(f"{file}: {error}") from error
                    yield UnreadableRow(file, 1, error.detail)

    def _read_file(
        self, path: Path, file_name: str, name: PurePath, input_format: InputFormat
    ) -> Iterator[Row | UnreadableRow]:
        file = InputFile(file_name, read_partitions(path))
        with ExitStack() as stack:
            stream: Any = sys.stdin.buffer if path == STDIN_PATH else stack.enter_context(path.open("rb"))
            self._current_file = stream
            for row in self._read_content(file, name, stream, input_format, path.suffix.lower() == ".gz"):
                if file.partitions and isinstance(row, Row):
                    if file.partitions.get(self._options.id_name):
                        self._check_partition_id(row, path)
                    _add_partitions(row, file, self._options)
                yield row
        self._finished_bytes += path.stat().st_size if path.is_file() else 0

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

    def _read_content(
        self, file: InputFile, name: PurePath, stream: Any, input_format: InputFormat, is_gzip: bool
    ) -> Iterator[Row | UnreadableRow]:
        """An unreadable text file is a row with a defect, because its id and its case are known."""
        try:
            with _decompress_stream(stream) if is_gzip else nullcontext(stream) as content:
                yield from _read_stream(file, name, content, input_format, self._options)
        except InvalidRequestError as error:
            if input_format != InputFormat.TEXT or _selects_columns(self._options) or not name.name:
                raise
            yield Row(file.name, 1, {"id": _get_file_id(name)}, is_text_file=True, defect=error.detail)


@contextmanager
def _decompress_stream(stream: io.BufferedReader) -> Iterator[Any]:
    try:
        if not stream.peek(1):
            raise EOFError("the file has 0 bytes")
        with gzip.open(stream) as content:
            yield content
    except (EOFError, gzip.BadGzipFile, zlib.error) as error:
        raise InvalidRequestError(f"invalid gzip data: {error}") from error


def _format_path(path: Path) -> str:
    """A file name need not be valid Unicode, but reports are."""
    return str(path).encode(errors="backslashreplace").decode()


def is_repeatable(paths: Sequence[Path]) -> bool:
    """Whether the input can be read a second time, which a pipe cannot."""
    return all(path != STDIN_PATH and (path.is_file() or path.is_dir()) for path in paths)


def _read_stream(
    file: InputFile,
    name: PurePath,
    stream: io.BufferedReader,
    input_format: InputFormat,
    options: LoadOptions,
) -> Iterator[Row | UnreadableRow]:
    if input_format == InputFormat.PARQUET:
        try:
            from tenbridge.loading.parquet import read_parquet
        except ImportError as error:
            raise ConfigurationError('Parquet needs the "parquet" extra: pip install ".[parquet]"') from error
        yield from read_parquet(file, stream, options)
        return
    encoding = _select_encoding(stream.peek(4), options)
    try:
        with io.TextIOWrapper(stream, encoding) as text:
            if input_format == InputFormat.TEXT:
                yield _read_text_file(file.name, name, text, options)
            elif input_format == InputFormat.CSV:
                yield from read_csv(file, _read_lines(text), options)
            else:
                yield from _read_json_lines(
                    file.name, _check_fields(file, _read_lines(text), options), options
                )
    except UnicodeError as error:
        raise InvalidRequestError(
            f"the file is not text in encoding={encoding}; save it as UTF-8, "
            "or pass --encoding, such as cp1252 or UTF-16LE"
        ) from error


def _select_encoding(prefix: bytes, options: LoadOptions) -> str:
    """A byte order mark in the file's `prefix` overrides `options.encoding`."""
    if prefix.startswith(_WORKBOOK_SIGNATURES):
        raise InvalidRequestError("the file is an Excel workbook or a ZIP archive; save each sheet as CSV")
    return next(
        (name for mark, name in _ENCODINGS_BY_MARK.items() if prefix.startswith(mark)), options.encoding
    )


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
            row.defect = f"{name} differs from {name}={value!r} in the path"


def _check_text(text: str) -> str:
    """UTF-16 without a byte order mark is valid in other encodings, where it has NUL characters."""
    if "\0" in text:
        raise UnicodeError("the text has NUL characters")
    return text


def _read_lines(text: IO[str]) -> Iterator[str]:
    for line_number, line in enumerate(iter(lambda: text.readline(MAX_ROW_CHARACTERS + 1), ""), 1):
        if len(line) > MAX_ROW_CHARACTERS:
            raise LimitExceededError(
                f"line={line_number} exceeds the limit of {MAX_ROW_CHARACTERS} characters"
            )
        # Concatenated files repeat their byte order mark.
        yield (_check_text(line) if line_number == 1 else line).removeprefix("\ufeff")


def _selects_columns(options: LoadOptions) -> bool:
    return bool(options.training_pairs or options.id_column or options.text_columns or options.case_column)


def _get_file_id(name: PurePath) -> str:
    return name.with_suffix("").as_posix()


def _read_text_file(file: str, name: PurePath, text: IO[str], options: LoadOptions) -> Row:
    if _selects_columns(options):
        raise InvalidRequestError("a text file has no columns; pass --format csv if it is a table")
    if not name.name or name.name == STDIN_PATH.name:
        raise InvalidRequestError("a text file is identified by its name, so it cannot be stdin")
    content = _check_text(text.read(MAX_ROW_CHARACTERS + 1))
    if len(content) > MAX_ROW_CHARACTERS:
        raise LimitExceededError(f"the file exceeds the limit of {MAX_ROW_CHARACTERS} characters")
    return Row(file, 1, {"id": _get_file_id(name), "text": content.strip()}, is_text_file=True)


def _check_fields(file: InputFile, lines: Iterator[str], options: LoadOptions) -> Iterator[str]:
    """Hold `lines` back until each field that an option names has appeared, since a line may omit a null."""
    missing_names = set(options.list_optional_columns()) - file.partitions.keys()
    present_names: set[str] = set()
    with SpooledTemporaryFile(_MAX_HELD_BYTES, "w+", encoding="utf-8", newline="\n") as held_lines:
        while missing_names and (line := next(lines, None)) is not None:
            held_lines.write(line)
            with suppress(ValueError, RecursionError):
                values = _decode_fields(line, options.private_name)
                nested_names = set(map(normalize_name, read_nested_fields(values.get("metadata"))))
                missing_names -= {*values, *(nested_names - {*options.text_names, *options.metadata_columns})}
                if f"metadata.{options.case_name}" in values:
                    missing_names.discard(options.case_name)
                if len(present_names) < _MAX_COMPARED_NAMES:
                    present_names |= {*values, *nested_names}
        # Without its conversion a field is still stored, so only a misspelled name is an error.
        other_names = present_names - {*options.list_optional_columns(), options.id_name, options.case_name}
        missing_names -= {
            name
            for name in {*options.number_columns, *options.date_columns} - set(options.metadata_columns)
            if not get_close_matches(name, other_names, cutoff=_MIN_NAME_SIMILARITY)
        }
        if missing_names and present_names:
            raise InvalidRequestError(
                f"no valid line has a field named {' or '.join(map(repr, sorted(missing_names)))}; "
                "correct the option, or write the field as null"
            )
        held_lines.seek(0)
        yield from chain(held_lines, lines)


def _read_json_lines(file: str, lines: Iterator[str], options: LoadOptions) -> Iterator[Row | UnreadableRow]:
    for line_number, line in enumerate(lines, 1):
        if line.isspace():
            continue
        try:
            values = _decode_fields(line, options.private_name)
        except (ValueError, RecursionError) as error:
            if line_number == 1 and line.lstrip().startswith("["):
                raise InvalidRequestError("the file is a JSON array; expected one object per line") from error
            yield UnreadableRow(file, line_number, f"expected one JSON object per line: {error}")
        else:
            yield Row(file, line_number, values, has_explicit_nulls=True)


def _decode_fields(line: str, private_name: str) -> dict[str, Any]:
    record = _decode_object(line)
    values = {normalize_name(name): value for name, value in record.items()}
    if len(values) < len(record):
        raise ValueError("two field names differ only in case or punctuation")
    if private_name in values:
        check_unique_field(line.encode(), list(record)[list(values).index(private_name)])
    return values
