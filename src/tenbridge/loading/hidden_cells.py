"""Keeps the hidden sheets, rows and cells of a table from being shared without `--hidden-content load`."""

from collections.abc import Callable
from typing import Any

from tenbridge.loading.extraction.messages import SheetRow
from tenbridge.loading.flag_columns import MisplacedFlagFinder
from tenbridge.loading.headers import Header
from tenbridge.loading.options import HiddenContent, LoadOptions
from tenbridge.loading.rows import InputFile, MalformedInputError
from tenbridge.loading.values import BOOLEANS


class HiddenCellFilter:
    """A filtered table hides rows that belong to it, so only the user can say which are meant."""

    def __init__(
        self, file: InputFile, header: Header, options: LoadOptions, *, is_sheet_hidden: bool
    ) -> None:
        self._file = file
        self._header = header
        self._options = options
        self._is_sheet_hidden = is_sheet_hidden
        self._finder = MisplacedFlagFinder(options)
        key_columns = {options.id_name, options.case_name, options.private_name}
        # An option that names a column selects it, and `--metadata` leaves out all others.
        stored_columns = options.text_names if options.metadata_columns else header.columns
        self._shared_columns = {*stored_columns, *options.list_named_columns()} - {"", *key_columns}
        self._checked_columns = self._shared_columns - set(options.list_named_columns())
        self._skipped_row_count = 0
        self._skipped_columns: dict[str, None] = {}

    def filter_values(self, row: SheetRow, values: dict[str, Any]) -> bool:
        """Remove the hidden ones of `values`, and return whether the row is loaded."""
        is_hidden = row.is_hidden or self._is_sheet_hidden
        if (
            not (is_hidden or row.hidden_indexes or row.hidden_column_indexes)
            or self._options.hidden_content == HiddenContent.LOAD
        ):
            return True
        names = [
            name
            for index, name in enumerate(self._header.columns)
            if (index in row.hidden_indexes and name in self._shared_columns)
            or (index in row.hidden_column_indexes and name in self._checked_columns)
        ]
        if not (is_hidden or names) or self._may_be_private(values):
            return True
        if self._options.hidden_content is None:
            part = (
                "sheet" if self._is_sheet_hidden else "row" if is_hidden else f"cell of column={names[0]!r}"
            )
            cause = f"the {part} is hidden, and would be shared; pass --hidden-content skip or load"
            raise MalformedInputError(self._file.name, row.number, cause)
        if is_hidden and self._options.may_delete:
            cause = "the row is hidden, and skipping it would delete its stored copy; show or remove it"
            raise MalformedInputError(self._file.name, row.number, cause)
        if is_hidden:
            self._skipped_row_count += 1
            return False
        self._skipped_columns |= dict.fromkeys(names)
        values |= dict.fromkeys(names)
        return True

    def report_skipped_content(self, on_warning: Callable[[str], None]) -> None:
        if self._skipped_row_count:
            on_warning(f"{self._file.name}: hidden rows are skipped: {self._skipped_row_count:,}")
        if self._skipped_columns:
            on_warning(f"{self._file.name}: hidden cells are skipped in {list(self._skipped_columns)}")

    def _may_be_private(self, values: dict[str, Any]) -> bool:
        """Such a row is either saved as private, or refused for its unknown flag."""
        name = self._options.private_name
        if (flag := values.get(name)) is None and (flag := self._file.partitions.get(name)) is None:
            if self._options.default_flag:
                # Otherwise the row would inherit the flag of an earlier version in the input.
                values[name] = True
            return bool(self._options.default_flag or self._finder.find_flag(values))
        return BOOLEANS.get(str(flag).lower()) is not False
