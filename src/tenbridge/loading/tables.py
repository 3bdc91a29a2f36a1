"""Readers of CSV and Parquet."""

import csv
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, islice, zip_longest
from typing import IO

from tenbridge.errors import ConfigurationError, InvalidRequestError
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.rows import Row, UnreadableRow, check_columns

DELIMITERS = ",;\t|"
MAX_HEADER_LINE = 50
PARQUET_BATCH_ROWS = 256
PARQUET_BUFFER_BYTES = 1024 * 1024

# Exports write ="00123" to keep a spreadsheet from removing the leading zeros.
_TEXT_FORMULA = re.compile(r'="([^"]*)"')

_create_reader = partial(csv.reader, skipinitialspace=True, strict=True)


def read_csv(file: str, lines: Iterator[str], options: LoadOptions) -> Iterator[Row | UnreadableRow]:
    """Every value is a string, so an account number keeps its leading zeros."""
    first_lines = list(islice(lines, MAX_HEADER_LINE))
    if not any(map(str.strip, first_lines)):
        if any(map(str.strip, lines)):
            raise InvalidRequestError(f"the header is not within the first {MAX_HEADER_LINE} lines")
        return
    csv.field_size_limit(MAX_BODY_BYTES)
    header_index, delimiter = _find_header(first_lines, options)
    reader = _create_reader(chain(first_lines[header_index:], lines), delimiter=delimiter)
    next_line = header_index + 1
    try:
        header = [cell.strip() for cell in next(reader)]
        columns = [normalize_name(cell) for cell in header]
        check_columns(columns, options)
        next_line = header_index + reader.line_num + 1
        for raw_cells in reader:
            line, next_line = next_line, header_index + reader.line_num + 1
            cells = [_clean_cell(cell) for cell in raw_cells]
            # Concatenated exports repeat their header.
            if not any(cells) or cells == header:
                continue
            if any(cells[len(columns) :]):
                detail = f"the row has {len(cells)} fields and the header {len(columns)}"
                yield UnreadableRow(file, line, f"{detail}; quote values that contain {delimiter!r}")
            else:
                yield Row(
                    file, line, {name: cell or None for name, cell in zip_longest(columns, cells) if name}
                )
    except csv.Error as error:
        raise InvalidRequestError(
            f"line={next_line}: {error}; a quote within a quoted value must be doubled"
        ) from error


def read_parquet(file: str, stream: IO[bytes], options: LoadOptions) -> Iterator[Row]:
    try:
        import pyarrow
        import pyarrow.parquet
    except ImportError as error:
        raise ConfigurationError('Parquet needs the "parquet" extra: pip install ".[parquet]"') from error
    try:
        table = pyarrow.parquet.ParquetFile(stream, buffer_size=PARQUET_BUFFER_BYTES, pre_buffer=False)
        columns = [normalize_name(name) for name in table.schema_arrow.names]
        check_columns(columns, options)
        batches = table.iter_batches(PARQUET_BATCH_ROWS, use_threads=False)
        records = chain.from_iterable(batch.to_pylist(maps_as_pydicts="strict") for batch in batches)
        for line, record in enumerate(records, 1):
            # NaN, which differs from itself, is how data frames write a missing value.
            pairs = zip(columns, record.values(), strict=True)
            values = {name: value if value == value else None for name, value in pairs}
            if any(value is not None for value in values.values()):
                yield Row(file, line, values)
    except (pyarrow.ArrowException, ValueError, KeyError) as error:
        raise InvalidRequestError(f"invalid Parquet data: {error}") from error


def _find_header(lines: list[str], options: LoadOptions) -> tuple[int, str]:
    """Return the index and the delimiter of the first line with the most expected columns."""
    candidates = []
    for index, line in enumerate(lines):
        for delimiter in DELIMITERS:
            with suppress(csv.Error):
                cells = next(_create_reader([line], delimiter=delimiter), [])
                columns = [normalize_name(cell[:1_000]) for cell in cells if cell.strip()]
                missing_count = len(options.find_missing_columns(columns))
                if missing_count == 0:
                    return index, delimiter
                candidates.append((missing_count, len(columns) < 2, index, delimiter))
    return min(candidates)[2:] if candidates else (0, DELIMITERS[0])


def _clean_cell(cell: str) -> str:
    cell = cell.strip()
    return match[1] if cell[:1] == "=" and (match := _TEXT_FORMULA.fullmatch(cell)) else cell
