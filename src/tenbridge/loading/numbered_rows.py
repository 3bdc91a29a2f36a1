"""Checks the rows whose ids are their positions, which may hold other rows in the next export."""

from tenbridge.loading.documents import Content, InputRow
from tenbridge.loading.options import CASE_FIELD, LoadOptions
from tenbridge.loading.stored_rows import StoredRows, get_stored_case_id


class NumberedRowChecker:
    """`unflagged_row` is the first row that needs a flag if the site holds a private document.

    `overwriting_row` is the first that replaces other content.
    """

    def __init__(self, options: LoadOptions) -> None:
        self.unflagged_row: InputRow | None = None
        self.overwriting_row: InputRow | None = None
        self._options = options

    def check_row(self, row: InputRow, content: Content, stored: StoredRows) -> None:
        """Update `row`. Only a row that is stored with its content keeps the stored flag."""
        stored_ids = [each for each in (row.get_id(), row.former_id) if each and stored.list_chunks(each)]
        documents = [document for each in stored_ids for document in stored.list_chunks(each)]
        overwrites = not all(_keeps_content(each, content, stored) for each in stored_ids)
        if any(get_stored_case_id(each) != row.case_id for each in documents):
            row.reject(
                f"id={row.id!r}, derived from the row's position, holds a row outside its case; "
                "add an id column"
            )
            return
        if overwrites and not self._options.replace_cases:
            row.reject(
                f"id={row.id!r}, derived from the row's position, holds another row; "
                "add an id column, or pass --replace-cases if the input holds whole cases"
            )
            return
        row.checked_revision = first.revision if (first := stored.documents.get(row.get_id())) else 0
        if overwrites:
            self.overwriting_row = self.overwriting_row or row
        if row.private is None and (overwrites or not stored_ids):
            if self._options.default_flag is None:
                self.unflagged_row = self.unflagged_row or row
            elif not any(stored.has_text(each, content.text) for each in stored_ids):
                row.private = self._options.default_flag


def _keeps_content(stored_id: str, content: Content, stored: StoredRows) -> bool:
    """Return whether the row has the stored text, and at least the stored metadata."""
    first = stored.list_chunks(stored_id)[0]
    if first.source == content.source:
        return True
    # The case may be spelled in another way.
    metadata = content.decode_metadata() | {CASE_FIELD: first.metadata.get(CASE_FIELD)}
    return stored.has_text(stored_id, content.text) and first.metadata.items() <= metadata.items()
