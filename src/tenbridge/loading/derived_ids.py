"""Checks derived ids against the site: a position or a file name may also be that of another row."""

import os
from pathlib import Path

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.limits import MAX_ID_BYTES
from tenbridge.loading.documents import IdSource, Item, decode_line, get_positional_id
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import CASE_FIELD
from tenbridge.loading.rows import Rejection
from tenbridge.loading.stored_rows import StoredRows
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import get_chunk_id

MappedRow = list[Item] | Rejection

_FIRST_PROBE_ROWS = 32


class DerivedIdResolver:
    """Must see the rows of one load in their order."""

    def __init__(self, client: Client, inventory: Inventory, *, replace_cases: bool) -> None:
        self._client = client
        self._inventory = inventory
        self._replace_cases = replace_cases
        # For the cases in which rows may have changed their positions: whether a stored row is private.
        self._has_private_rows: dict[str | None, bool] = {}

    def resolve_ids(self, rows: list[MappedRow]) -> list[MappedRow]:
        first_items = [row[0] for row in rows if isinstance(row, list)]
        ids = [stored_id for item in first_items for stored_id in _list_ids_to_check(item)]
        if not ids:
            return rows
        stored = StoredRows(self._client)
        stored.fetch_rows(ids, ids)
        numbered_items = [item for item in first_items if item.id_source is IdSource.POSITION]
        changed_ids = {
            item.id
            for item in numbered_items
            if any(
                _would_lose_content(item, stored.list_documents(each)) for each in _list_ids_to_check(item)
            )
        }
        excluded_cases = self._inventory.select_excluded_cases({str(item.case_id) for item in numbered_items})
        self._probe_cases(
            [item for item in numbered_items if item.id in changed_ids or item.case_id in excluded_cases]
        )
        return [self._resolve_row(row, stored, changed_ids) if isinstance(row, list) else row for row in rows]

    def _resolve_row(self, items: list[Item], stored: StoredRows, changed_ids: set[str]) -> MappedRow:
        first = items[0]
        try:
            if first.id_source is IdSource.FILE_NAME:
                return self._name_text_file(items, stored)
            if first.id_source is IdSource.POSITION:
                self._check_position(first, stored, first.id in changed_ids)
            elif first.former_id_source is IdSource.POSITION and not _has_former_copy(first, stored):
                first.former_id = None
        except ConflictError as error:
            self._inventory.exclude_case(str(first.case_id))
            return Rejection(first.file, first.line, first.id, error.code, error.detail)
        return items

    def _check_position(self, item: Item, stored: StoredRows, is_changed: bool) -> None:
        if is_changed and not self._replace_cases:
            raise ConflictError(
                f"id={item.id!r}, derived from the row's position, holds another row; "
                "add an id column, or pass --replace-cases if the input holds whole cases"
            )
        documents = [each for row_id in _list_ids_to_check(item) for each in stored.list_documents(row_id)]
        keeps_flag = documents and (not is_changed or any(document.private for document in documents))
        if item.private is None and not keeps_flag and self._has_private_rows.get(item.case_id):
            raise ConflictError(
                f"case_id={item.case_id!r} has private rows, and this row may be one of them at another "
                "position; give it a private value"
            )

    def _probe_cases(self, items: list[Item]) -> None:
        """Read ranges of row numbers that double in size, until one is empty or has a private row."""
        case_ids_by_spelling = {
            row_id.rpartition("/")[0]: item.case_id
            for item in items
            if item.case_id not in self._has_private_rows
            for row_id in _list_ids_to_check(item)
        }
        case_ids = set(case_ids_by_spelling.values())
        self._has_private_rows.update(dict.fromkeys(case_ids, False))
        numbers = range(1, _FIRST_PROBE_ROWS)
        while case_ids:
            cases = {
                get_positional_id(spelling, number): case_id
                for spelling, case_id in case_ids_by_spelling.items()
                if case_id in case_ids
                for number in numbers
            }
            documents = self._client.read_documents(filter(_is_within_limit, cases))
            private_case_ids = {cases[document.id] for document in documents if document.private}
            self._has_private_rows.update(dict.fromkeys(private_case_ids, True))
            case_ids = {cases[document.id] for document in documents} - private_case_ids
            numbers = range(numbers.stop, 2 * numbers.stop)

    def _name_text_file(self, items: list[Item], stored: StoredRows) -> list[Item]:
        """A file whose id an earlier file has takes its qualified id, and keeps that in later loads."""
        first = items[0]
        path, qualified_id = os.path.abspath(first.file), _get_qualified_id(first)
        if (other_path := self._inventory.claim_file_id(qualified_id, path)) != path:
            raise ConflictError(f"id={first.id!r} is also that of {other_path}; load their common directory")
        is_stored = qualified_id in stored.documents
        if not is_stored and self._inventory.claim_file_id(first.id, path) == path:
            self._check_source(first, stored.list_documents(first.id))
            return items
        if not _is_within_limit(get_chunk_id(qualified_id, len(items) - 1)):
            raise ConflictError(f"id={first.id!r} is also that of another file; rename one of them")
        self._check_source(first, stored.list_documents(qualified_id))
        private = first.private
        # Until the qualified id is stored, the file's previous version may be under the other one.
        if (
            private is None
            and not is_stored
            and any(each.private for each in stored.list_documents(first.id))
        ):
            private = True
        metadata = {**(decode_line(first.content).metadata or {}), CASE_FIELD: qualified_id}
        return [
            item.change_document(get_chunk_id(qualified_id, index), private, metadata=metadata)
            for index, item in enumerate(items)
        ]

    def _check_source(self, item: Item, documents: list[StoredDocument]) -> None:
        """A file at another path is either a new version of the stored one, or unrelated to it."""
        if (
            documents
            and not self._replace_cases
            and documents[0].source not in (None, decode_line(item.content).source)
            and not _has_same_text(item, documents)
        ):
            raise ConflictError(
                f"id={documents[0].id!r} holds other text, from a file at another path; rename this file, "
                "or pass --replace-cases if it is a new version of that one"
            )


def _list_ids_to_check(item: Item) -> list[str]:
    ids = [] if item.id_source is IdSource.COLUMN else [item.id]
    if item.id_source is IdSource.FILE_NAME:
        ids.append(_get_qualified_id(item))
    elif item.former_id and item.former_id_source is IdSource.POSITION:
        ids.append(item.former_id)
    return ids and list(filter(_is_within_limit, ids))


def _is_within_limit(document_id: str) -> bool:
    return len(document_id.encode()) <= MAX_ID_BYTES


def _get_qualified_id(item: Item) -> str:
    """Return `jan/notes.txt` for the id `notes`: one directory more, and the suffix."""
    return "/".join(Path(os.path.abspath(item.file)).parts[-item.id.count("/") - 2 :])


def _would_lose_content(item: Item, documents: list[StoredDocument]) -> bool:
    if not documents:
        return False
    old_metadata, metadata = documents[0].metadata, decode_line(item.content).metadata or {}
    # The id implies the case, however it was spelled.
    metadata[CASE_FIELD] = old_metadata.get(CASE_FIELD)
    return not (_has_same_text(item, documents) and old_metadata.items() <= metadata.items())


def _has_former_copy(item: Item, stored: StoredRows) -> bool:
    """An id column after a BOM was stored as metadata, with the BOM in its name."""
    documents = stored.list_documents(item.former_id) if item.former_id else []
    return bool(documents) and (
        _has_same_text(item, documents)
        or any(
            name.lower().endswith("id") and not name.isascii() and value == item.id
            for name, value in documents[0].metadata.items()
        )
    )


def _has_same_text(item: Item, documents: list[StoredDocument]) -> bool:
    """Return whether `documents` are chunks of the row's text from its start to its end, at any size."""
    text, chunks = item.row_text.strip(), [document.text.strip() for document in documents]
    position = 0
    for chunk in chunks:
        if (position := text.find(chunk, position)) < 0:
            return False
    return text.startswith(chunks[0]) and text.endswith(chunks[-1])
