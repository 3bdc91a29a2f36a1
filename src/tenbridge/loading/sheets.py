"""Reads each sheet of a workbook as a table."""

from collections.abc import Callable, Iterable, Iterator
from itertools import chain, groupby, islice
from operator import attrgetter

from tenbridge.loading.delimited import MAX_HEADER_LINE
from tenbridge.loading.extraction.messages import Cell, SheetRows
from tenbridge.loading.headers import Header, RepeatedHeaderDetector
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import InputFile, MalformedInputError, Row, check_columns

# A spreadsheet replaces the further digits of a number with zeros.
_KEPT_DIGITS = 15

_SheetRow = tuple[int, list[Cell]]


def read_tables(
    file: InputFile, replies: Iterable[SheetRows], options: LoadOptions, on_warning: Callable[[str], None]
) -> Iterator[Row]:
    """A short sheet with one cell per line, such as a cover, holds no row. Beside a table it is skipped."""
    has_table, errors = False, []
    for sheet, batches in groupby(replies, attrgetter("sheet")):
        sheet_file = InputFile(f"{file.name}[{sheet}]", file.partitions)
        rows = chain.from_iterable(batch.rows for batch in batches)
        first_rows = list(islice(rows, MAX_HEADER_LINE))
        try:
            header = _find_header(sheet_file, first_rows, options)
        except MalformedInputError as error:
            if len(first_rows) == MAX_HEADER_LINE or any(
                len(set(cells) - {None}) > 1 for _, cells in first_rows
            ):
                raise
            errors.append(error)
        else:
            has_table = True
            yield from _read_table(sheet_file, header, chain(first_rows, rows), options)
    for skipped in errors:
        if not has_table:
            raise skipped
        on_warning(f"{skipped.file}: the sheet holds no table, and is skipped")


def _read_table(
    file: InputFile, header: Header, rows: Iterator[_SheetRow], options: LoadOptions
) -> Iterator[Row]:
    headers = RepeatedHeaderDetector(header, options.private_name)
    for number, cells in rows:
        if number <= header.last_line or headers.is_repeated_header(number, _format_cells(cells)):
            continue
        if not header.has_row_width(_format_cells(cells) + [""] * header.min_width):
            cause = "the row has a value after the last named column; name that column"
            raise MalformedInputError(file.name, number, cause)
        values = dict.fromkeys(header.columns) | dict(zip(header.columns, cells, strict=False))
        values.pop("", None)
        for name in (options.id_name, options.case_name, *options.identifier_columns):
            if _may_be_rounded(value := values.get(name)):
                # The notation in which a CSV file shows such a number, and which `read_row_id` refuses.
                values[name] = f"{value:.{_KEPT_DIGITS - 1}E}"
        yield Row(file.name, number, values)


def _find_header(file: InputFile, rows: list[_SheetRow], options: LoadOptions) -> Header:
    """Return the first row with all expected columns."""
    header = min(
        (Header(file.name, _format_cells(cells), "", number, options) for number, cells in rows),
        key=lambda each: (
            len(options.find_missing_columns([*each.columns, *file.partitions])),
            len(set(each.columns) - {""}) < 2,
        ),
    )
    try:
        check_columns(file, header.last_line, header.columns, options)
    except MalformedInputError as error:
        cause = f"{error.cause}. --sheet selects sheets, and --workbooks-as-text loads a workbook as one text"
        raise MalformedInputError(error.file, error.line, cause) from error
    return header


def _may_be_rounded(value: object) -> bool:
    return type(value) is int and set(str(abs(value))[_KEPT_DIGITS:]) == {"0"}


def _format_cells(cells: list[Cell]) -> list[str]:
    return ["" if cell is None else str(cell) for cell in cells]
