"""Reads CSV and TSV. A row whose cells may be in the wrong columns is a structural error."""

import csv
import re
from collections import deque
from collections.abc import Callable, Iterator
from itertools import chain, islice, zip_longest

from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.loading.fragments import FragmentDetector, has_shifted_flag
from tenbridge.loading.headers import Header, RepeatedHeaderDetector, find_header
from tenbridge.loading.options import LoadOptions, Quoting
from tenbridge.loading.records import DUMP_DELIMITERS, read_records
from tenbridge.loading.rows import InputFile, MalformedInputError, Row, check_columns
from tenbridge.loading.title_rows import TitleFlagDetector, report_skipped_table
from tenbridge.loading.values import BOOLEANS, convert_line_ends

MAX_HEADER_LINE = 50
# Bounds the lines that are buffered for `skip_footer`.
_MAX_EMPTY_FOOTER_LINES = 1_100_000
# It joins the next name or number. In a Windows path, a small letter follows.
_LINE_BREAK_ESCAPE = re.compile(r"(?<!\\)\\n[A-Z\d]")
# Exports write ="00123" to keep a spreadsheet from removing the leading zeros.
_TEXT_FORMULA = re.compile(r'="([^"]*)"')
# SQL clients underline the column names.
_HEADER_UNDERLINE = re.compile(r"--[-+,;|\s]*")


def read_csv(
    file: InputFile, lines: Iterator[str], options: LoadOptions, on_warning: Callable[[str], None]
) -> Iterator[Row]:
    """Every value is a string, so an account number keeps its leading zeros."""
    first_lines = list(islice(lines, MAX_HEADER_LINE))
    if not any(map(str.strip, first_lines)):
        if any(map(str.strip, lines)):
            cause = f"the header is not within the first {MAX_HEADER_LINE} lines"
            raise MalformedInputError(file.name, 0, cause)
        return
    csv.field_size_limit(MAX_BODY_BYTES)
    header = find_header(file, first_lines, options)
    check_columns(file, header.last_line, header.columns, options)
    report_skipped_table(header, on_warning)
    body = first_lines[header.last_line :]
    if body and _HEADER_UNDERLINE.fullmatch(body[0]):
        body[0] = "\n"
    lines = chain(body, lines)
    if options.skip_footer:
        lines = _skip_footer(lines, options.skip_footer, header)
    yield from _read_rows(lines, header, options, on_warning)


def _read_rows(
    lines: Iterator[str], header: Header, options: LoadOptions, on_warning: Callable[[str], None]
) -> Iterator[Row]:
    columns, id_index = header.columns, header.id_index
    headers = RepeatedHeaderDetector(header, options.private_name)
    titles = TitleFlagDetector(header, options)
    widths = _WidthValidator(header, options.allow_ragged_rows)
    fragments = None
    if header.private_index is not None and options.quoting != Quoting.STANDARD:
        fragments = FragmentDetector(header, header.private_index)
    may_have_escapes = options.quoting is None and header.delimiter in DUMP_DELIMITERS
    for number, raw_cells, record_lines in read_records(lines, header, options.quoting):
        line, cells = record_lines[0], list(map(str.strip, raw_cells))
        if '"' in line and '="' in "".join(record_lines):
            cells = [match[1] if (match := _TEXT_FORMULA.fullmatch(cell)) else cell for cell in cells]
        if not any(cells) or headers.is_repeated_header(number, cells):
            continue
        if record_lines[-1][-1] not in "\r\n":
            _check_last_row(number, cells, record_lines[-1], header)
        if len(cells) != widths.confirmed_width:
            widths.check_row(number, cells)
        if titles.suspect_columns:
            titles.check_row(number, cells)
        if fragments:
            fragments.check_row(number, line, cells)
        values = {name: cell or None for name, cell in zip_longest(columns, cells, fillvalue="")}
        values.pop("", None)
        if may_have_escapes and "\\" in line and _has_line_break_escape(values, options):
            may_have_escapes = False
            on_warning(
                f"{header.file_name}:{number}: the text has an escape such as \\n, which is loaded as "
                "written; export the table as CSV to keep its line breaks"
            )
        row = Row(header.file_name, number, values)
        if len(record_lines) > 1:
            row.has_quoted_carriage_return = any("\r" in each for each in cells)
            # A file's line ends must not change which document or case a row names.
            for name in {options.id_name, options.case_name} & values.keys():
                values[name] = convert_line_ends(values[name] or "") or None
        if id_index is not None and raw_cells[id_index] != cells[id_index]:
            row.padded_id = _get_padded_cell(raw_cells, cells, id_index, record_lines[-1])
        yield row
    widths.check_end()


class _WidthValidator:
    """Rows may omit unnamed last columns. Empty cells beyond the header are valid if every row has them."""

    def __init__(self, header: Header, allow_ragged_rows: bool) -> None:
        # A row with this width needs no further check.
        self.confirmed_width = 0
        self._header = header
        self._allow_ragged_rows = allow_ragged_rows
        self._first_line = self._first_surplus_count = 0
        self._min_row_width = len(header.columns)
        # The error of a first row with surplus cells, unless a second one confirms its width.
        self._pending_error: MalformedInputError | None = None

    def check_row(self, line: int, cells: list[str]) -> None:
        header, width = self._header, len(cells)
        if not header.has_row_width(cells):
            raise self._create_error(line, cells)
        surplus_count = max(width - len(header.columns), 0)
        self._min_row_width = max(min(self._min_row_width, width), header.min_width)
        if width != self._min_row_width and has_shifted_flag(cells, width - self._min_row_width, header):
            raise self._create_error(line, cells, is_flag_shifted=True)
        self._pending_error = None
        if not self._first_line:
            self._first_line, self._first_surplus_count = line, surplus_count
            self.confirmed_width = width if width == header.min_width == len(header.columns) else 0
            may_be_shifted = any(cells[header.text_index + 1 :]) and not header.get_flag_cell(cells)
            if surplus_count and may_be_shifted and not self._allow_ragged_rows:
                self._pending_error = self._create_error(line, cells)
        elif surplus_count != self._first_surplus_count and not self._allow_ragged_rows:
            raise MalformedInputError(
                header.file_name,
                line,
                f"the row has {width} fields, unlike line={self._first_line}, and the header "
                f"{len(header.columns)}; quote values that contain {header.delimiter!r}, or pass "
                "--allow-ragged-rows if the surplus fields are padding",
            )

    def check_end(self) -> None:
        if self._pending_error:
            raise self._pending_error

    def _create_error(
        self, line: int, cells: list[str], is_flag_shifted: bool = False
    ) -> MalformedInputError:
        header = self._header
        cause = f"the row has {len(cells)} fields and the header {header.min_width}"
        if is_flag_shifted:
            cause += f", so its true value may belong to column={header.columns[header.private_index or 0]!r}"
        character = "a line break" if len(cells) < header.min_width else repr(header.delimiter)
        cause += f"; quote values that contain {character}"
        if not (self._allow_ragged_rows or is_flag_shifted or any(cells[header.min_width :])):
            cause += ", or pass --allow-ragged-rows if rows differ only in empty last fields"
        return MalformedInputError(header.file_name, line, f"{cause}. --skip-footer N skips a trailer")


def _check_last_row(line_number: int, cells: list[str], line: str, header: Header) -> None:
    """`line` has no line break, so a delimiter at its end may have been followed by a true flag."""
    if len(cells) - 1 == header.private_index and line.rstrip(" ").endswith(header.delimiter):
        raise MalformedInputError(
            header.file_name,
            line_number,
            f"the file ends where the value of column={header.columns[len(cells) - 1]!r} starts, so it may "
            "be truncated; end it with a line break if it is complete",
        )
    if len(cells) <= len(header.columns) and (column := header.columns[len(cells) - 1]) in (
        header.deletion_columns
    ):
        raise MalformedInputError(
            header.file_name,
            line_number,
            f"the file ends with a value of column={column!r}, which may be truncated and decides what is "
            "deleted; end it with a line break if it is complete",
        )


def _skip_footer(lines: Iterator[str], footer_line_count: int, header: Header) -> Iterator[str]:
    """Omit the last `footer_line_count` lines that are not empty, and refuse a private row among them."""
    padding = f" \t\r\n{header.delimiter}"
    buffer: deque[str] = deque()
    filled_count, first_line = 0, header.last_line + 1
    for line in lines:
        buffer.append(line)
        filled_count += bool(line.strip(padding))
        while filled_count > footer_line_count or len(buffer) > filled_count + _MAX_EMPTY_FOOTER_LINES:
            filled_count -= bool(buffer[0].strip(padding))
            first_line += 1
            yield buffer.popleft()
    for number, line in enumerate(buffer, first_line):
        cells = next(csv.reader([line], delimiter=header.delimiter, skipinitialspace=True), [])
        if header.has_row_width(cells) and BOOLEANS.get(header.get_flag_cell(cells)):
            cause = f"--skip-footer {footer_line_count} would skip this line, which is a valid private row"
            raise MalformedInputError(header.file_name, number, cause)


def _has_line_break_escape(values: dict[str, str | None], options: LoadOptions) -> bool:
    return any(_LINE_BREAK_ESCAPE.search(values.get(name) or "") for name in options.text_names)


def _get_padded_cell(raw_cells: list[str], cells: list[str], index: int, last_line: str) -> str | None:
    """Spaces after a delimiter and the line break are no padding, unless quotes enclose them."""
    cell = raw_cells[index]
    if f'"{cell}"' not in last_line:
        cell = cell.lstrip(" ").rstrip("\r\n")
    return cell if cell != cells[index] == cell.strip() else None
