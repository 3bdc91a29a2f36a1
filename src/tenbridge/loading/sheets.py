"""Reads each sheet of a workbook as a table."""

from collections.abc import Callable, Iterable, Iterator
from itertools import chain, groupby, islice
from operator import attrgetter

from tenbridge.loading.delimited import MAX_HEADER_LINE
from tenbridge.loading.extraction.messages import Cell, SheetRow, SheetRows
from tenbridge.loading.headers import Header, RepeatedHeaderDetector
from tenbridge.loading.hidden_cells import HiddenCellFilter
from tenbridge.loading.options import HiddenContent, LoadOptions
from tenbridge.loading.rows import InputFile, MalformedInputError, Row, check_columns
from tenbridge.loading.title_rows import TitleFlagDetector, report_skipped_table
from tenbridge.loading.values import KEPT_DIGITS, may_be_rounded


def read_tables(
    file: InputFile, replies: Iterable[SheetRows], options: LoadOptions, on_warning: Callable[[str], None]
) -> Iterator[Row]:
    """A short sheet with one cell per line, such as a cover, holds no row. Beside a table it is skipped."""
    has_table, errors = False, []
    for (sheet, is_hidden), batches in groupby(replies, attrgetter("sheet", "is_hidden")):
        sheet_file = InputFile(f"{file.name}[{sheet}]", file.partitions)
        rows = chain.from_iterable(batch.rows for batch in batches)
        first_rows = list(islice(rows, MAX_HEADER_LINE))
        try:
            header = _find_header(sheet_file, first_rows, options)
        except MalformedInputError as error:
            may_hold_rows = len(first_rows) == MAX_HEADER_LINE or any(
                len(set(row.cells) - {None}) > 1 for row in first_rows
            )
            if may_hold_rows and not (is_hidden and options.hidden_content == HiddenContent.SKIP):
                raise
            errors.append(error)
        else:
            has_table = True
            report_skipped_table(header, on_warning)
            hidden_cells = HiddenCellFilter(sheet_file, header, options, is_sheet_hidden=is_hidden)
            yield from _read_table(header, chain(first_rows, rows), options, hidden_cells, on_warning)
            hidden_cells.report_skipped_content(on_warning)
    for skipped in errors:
        if not has_table:
            raise skipped
        on_warning(f"{skipped.file}: the sheet holds no table, and is skipped")


def _read_table(
    header: Header,
    rows: Iterator[SheetRow],
    options: LoadOptions,
    hidden_cells: HiddenCellFilter,
    on_warning: Callable[[str], None],
) -> Iterator[Row]:
    headers, titles = RepeatedHeaderDetector(header, options.private_name), TitleFlagDetector(header, options)
    exact_columns = {options.id_name, options.case_name, *options.identifier_columns}
    unreported_columns = set(header.columns) - {"", *exact_columns, *options.number_columns}
    # The columns over which a cell of the header extends.
    spanned_indexes: set[int] = set()
    for row in rows:
        number, cells = row.number, row.cells
        if number == header.last_line:
            spanned_indexes = set(row.left_copy_indexes)
        if number <= header.last_line:
            continue
        for index in row.left_copy_indexes:
            if index in spanned_indexes or index >= header.min_width:
                cells[index] = None
        if headers.is_repeated_header(number, texts := _format_cells(cells)):
            continue
        if any(texts[index] for index in spanned_indexes if index < len(texts)):
            cause = "the row has several values below one merged cell of the header; name each column"
            raise MalformedInputError(header.file_name, number, cause)
        if not header.has_row_width(texts + [""] * header.min_width):
            cause = "the row has a value after the last named column; name that column"
            raise MalformedInputError(header.file_name, number, cause)
        titles.check_row(number, texts)
        values = dict.fromkeys(header.columns) | dict(zip(header.columns, cells, strict=False))
        for index, value in row.unformatted_numbers.items():
            # Stored rows have the plain number as their id and case.
            if (name := header.columns[index]) in exact_columns and name not in options.text_names:
                values[name] = value
        values.pop("", None)
        for name in [name for name, value in values.items() if may_be_rounded(value)]:
            if name in exact_columns:
                # The notation in which a CSV file shows such a number, and which `read_row_id` refuses.
                values[name] = f"{values[name]:.{KEPT_DIGITS - 1}E}"
            elif name in unreported_columns:
                unreported_columns.remove(name)
                on_warning(
                    f"{header.file_name}:{number}: a number in column={name!r} has over {KEPT_DIGITS} "
                    "digits, and may have lost the last ones; export that column as text"
                )
        if hidden_cells.filter_values(row, values):
            yield Row(
                header.file_name, number, values, has_merged_id=header.id_index in row.upper_copy_indexes
            )


def _find_header(file: InputFile, rows: list[SheetRow], options: LoadOptions) -> Header:
    """Return the first row with all expected columns."""
    header = min(
        (Header(file.name, _list_names(row), "", row.number, options) for row in rows),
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
    header.title_rows = [_list_names(row) for row in rows if row.number < header.last_line]
    return header


def _list_names(row: SheetRow) -> list[str]:
    """A merged cell names its first column."""
    copy_indexes = set(row.left_copy_indexes)
    return ["" if index in copy_indexes else each for index, each in enumerate(_format_cells(row.cells))]


def _format_cells(cells: list[Cell]) -> list[str]:
    return ["" if cell is None else str(cell) for cell in cells]
