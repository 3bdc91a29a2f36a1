"""Checks the rows above the header of a table, which are otherwise skipped as its title."""

from collections.abc import Callable

from tenbridge.loading.flag_columns import MisplacedFlagFinder
from tenbridge.loading.headers import Header
from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.rows import MalformedInputError

MAX_TITLE_LINES = 3


class TitleFlagDetector:
    """A header of two rows may name the flag column in its upper one."""

    def __init__(self, header: Header, options: LoadOptions) -> None:
        self._header = header
        self._finder = MisplacedFlagFinder(options)
        named_columns = {*header.known_columns, *options.list_named_columns()}
        other_indexes = {index for index, name in enumerate(header.columns) if name not in named_columns}
        # The finder ignores the selected flag column, so a title with that name gets a qualifier.
        names = {
            (index, "title.private" if normalize_name(cell) == options.private_name else cell, cell)
            for cells in header.title_rows
            for index, cell in enumerate(cells)
            if index in other_indexes
        }
        self.suspect_columns = sorted(each for each in names if self._finder.find_flag({each[1]: "true"}))

    def check_row(self, line: int, cells: list[str]) -> None:
        """Raise MalformedInputError if the row has no flag, and such a column may say that it is private."""
        if self._header.get_flag_cell(cells):
            return
        for index, name, title in self.suspect_columns:
            if index < len(cells) and self._finder.find_flag({name: cells[index]}):
                raise MalformedInputError(
                    self._header.file_name,
                    line,
                    f"{title!r} above the header names column {index + 1}, and the row would be shared; "
                    "name the flag column in the header's own row, and select it with --private",
                )


def report_skipped_table(header: Header, on_warning: Callable[[str], None]) -> None:
    """A title has a few lines of one cell, and lines of `Label:` and value. Anything else may be data."""
    rows = [[cell for cell in cells if cell] for cells in header.title_rows]
    rows = [cells for cells in rows if cells and not any(cell.endswith(":") for cell in cells)]
    if len(rows) > MAX_TITLE_LINES or any(len(set(cells)) > 1 for cells in rows):
        on_warning(
            f"{header.file_name}: the rows above the header in line {header.last_line} look like another "
            "table, and are skipped; save each table in its own file"
        )
