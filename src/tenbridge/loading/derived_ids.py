"""Checks ids against the site: a position, a file name or a spelling may also be that of another row."""

import os
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.documents import (
    IdSource,
    Item,
    decode_items,
    decode_line,
    defer_row,
    reject_row,
)
from tenbridge.loading.identifiers import is_within_id_limit, normalize_case_id
from tenbridge.loading.inventory import Deferral, Inventory
from tenbridge.loading.options import CASE_FIELD
from tenbridge.loading.own_cases import find_colliding_ids, prefix_own_case
from tenbridge.loading.private_texts import PrivateTexts
from tenbridge.loading.row_writer import update_documents
from tenbridge.loading.rows import Rejection
from tenbridge.loading.spellings import IdSpellings
from tenbridge.loading.stored_rows import StoredRows, get_stored_case_id, list_row_ids
from tenbridge.loading.values import OPPOSITE_FLAGS
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE, get_chunk_id

MappedRow = list[Item] | Rejection


class DerivedIdResolver:
    """Must see the rows of one load in their order. Records each row in `inventory`."""

    def __init__(self, client: Client, inventory: Inventory, *, replace_cases: bool, dry_run: bool) -> None:
        self._dry_run = dry_run
        self._client = client
        self._inventory = inventory
        self._replace_cases = replace_cases
        self._private_texts = PrivateTexts(client, inventory)
        self._deferred_ids: set[str] = set()
        # The cases of the previous batch whose private rows are all in the input.
        self._cleared_case_ids: set[str] = set()

    def resolve_ids(self, rows: list[MappedRow]) -> list[MappedRow]:
        """The result lacks the rows that are left to `resolve_deferred_rows`."""
        first_items = [row[0] for row in rows if isinstance(row, list)]
        ids = [stored_id for item in first_items for stored_id in _list_ids_to_check(item)]
        ids += [
            item.id
            for item in first_items
            if item.id_source is IdSource.COLUMN
            and item.private is None
            and self._private_texts.find_row(item)
        ]
        stored, spellings = StoredRows(self._client), IdSpellings(self._client, self._inventory, first_items)
        for item in first_items:
            ids += spellings.list_spellings(item) if item.id_source is IdSource.POSITION else ()
        stored.fetch_rows(ids, ids)
        sources = self._inventory.select_id_sources(
            {*ids, *spellings.other_spellings, *(item.id for item in first_items)}
        )
        caseless_ids = {item.id for item in first_items if item.source == OWN_CASE_SOURCE}
        colliding_ids = find_colliding_ids(self._client, self._inventory, caseless_ids)
        resolved_rows: list[MappedRow] = []
        new_rows = []
        for row in rows:
            if isinstance(row, Rejection):
                resolved_rows.append(row)
                continue
            try:
                items, reasons = self._resolve_row(row, stored, spellings, sources)
            except ConflictError as error:
                resolved_rows.append(reject_row(self._inventory, row[0], error.detail))
                continue
            if items[0].source == OWN_CASE_SOURCE and row[0].id in colliding_ids:
                items = prefix_own_case(items)
            if reasons == Deferral.MAY_BE_PRIVATE:
                new_rows.append(items)
            elif reasons:
                defer_row(self._inventory, items, reasons)
            else:
                resolved_rows.append(self._accept_row(items))
        return [*resolved_rows, *self._resolve_new_rows(new_rows)]

    def resolve_deferred_rows(self) -> Iterator[MappedRow]:
        """No numbered row of a case with a rejected row is overwritten: it may be that row's only copy."""
        inventory = self._inventory
        case_ids = inventory.list_deferred_cases(Deferral.MAY_BE_PRIVATE)
        while batch := list(islice(case_ids, MAX_LOOKUP_IDS)):
            for case_id in self._find_cases_with_moved_private_rows(batch):
                inventory.exclude_case(case_id, needs_flags=True)
        for _, content in inventory.list_deferred_rows(Deferral.HAS_PRIVATE_TEXT):
            first = decode_items(content)[0]
            if private_row := self._private_texts.find_row(first):
                for case_id in filter(None, (first.case_id, private_row[1])):
                    inventory.exclude_case(case_id)
        for reasons, content in inventory.list_deferred_rows(~Deferral.UNMARKED_CHUNK):
            items = decode_items(content)
            case_id = str(items[0].case_id)
            if Deferral.MAY_BE_PRIVATE in reasons and inventory.needs_flags(case_id):
                detail = (
                    f"case_id={case_id!r} has private rows, and this row may be one of them at another "
                    "position; give it a private value"
                )
                yield reject_row(inventory, items[0], detail)
            elif Deferral.HAS_PRIVATE_TEXT in reasons and (
                private_row := self._private_texts.find_row(items[0])
            ):
                detail = (
                    f"the text starts like that of the private id={private_row[0]!r}, which may have moved "
                    "here; give it a private value"
                )
                yield reject_row(inventory, items[0], detail)
            elif Deferral.OVERWRITES_ROW in reasons and not inventory.is_case_complete(case_id):
                detail = (
                    f"id={items[0].id!r}, derived from the row's position, may hold the only copy of a "
                    "rejected row; fix the other rejected rows"
                )
                if items[0].private and not self._dry_run:
                    self._hide_stored_row(items[0])
                yield reject_row(inventory, items[0], detail)
            else:
                yield self._accept_row(items)

    def _hide_stored_row(self, item: Item) -> None:
        """The content at the position of a rejected private row may be its earlier version."""
        stored, row_ids = StoredRows(self._client), _list_ids_to_check(item)
        stored.fetch_rows(row_ids, row_ids)
        for row_id in row_ids:
            stored.identify_chunks(row_id, item)
            documents = [each for each in stored.list_documents(row_id) if not each.private]
            update_documents(
                self._client, [replace(each, private=True, is_chunk=each.id != row_id) for each in documents]
            )

    def _accept_row(self, items: list[Item]) -> list[Item]:
        self._inventory.add_row(items[0].id, items[0].case_id, items[0].id_source.value)
        return items

    def _resolve_row(
        self, items: list[Item], stored: StoredRows, spellings: IdSpellings, sources: dict[str, int]
    ) -> tuple[list[Item], Deferral]:
        first, reasons = items[0], Deferral(0)
        if first.id_source is IdSource.FILE_NAME:
            first.former_id = _find_shared_copy(first, stored)
            items = self._name_text_file(items, stored)
        elif first.id_source is IdSource.POSITION:
            reasons = self._check_position(first, stored)
            for other_id in spellings.list_spellings(first):
                if other_id not in sources:
                    _check_respelled_copy(first, other_id, stored)
        else:
            if first.former_id and not _has_former_copy(first, stored):
                first.former_id = None
            if (row_id := spellings.select_id(first, sources)) != first.id:
                items = _rename_row(items, row_id, first.private)
        if sources.setdefault(items[0].id, first.id_source.value) != first.id_source.value:
            raise ConflictError(
                f"id={items[0].id!r} is also that of an earlier row, and one of the two is derived from a "
                "position or a file name; add an id column, or rename the file"
            )
        items[0].is_new = first.id_source is not IdSource.COLUMN and not stored.list_documents(items[0].id)
        if self._may_share_private_text(items[0], reasons, stored):
            reasons |= Deferral.HAS_PRIVATE_TEXT
            self._deferred_ids.add(items[0].id)
        elif items[0].id in self._deferred_ids:
            reasons |= Deferral.FOLLOWS_DEFERRED_ROW
        return items, reasons

    def _may_share_private_text(self, item: Item, reasons: Deferral, stored: StoredRows) -> bool:
        if item.id_source is IdSource.POSITION:
            would_be_shared = Deferral.MAY_BE_PRIVATE in reasons
        else:
            would_be_shared = item.private is None and item.id not in stored.documents
        return would_be_shared and self._private_texts.find_row(item) is not None

    def _check_position(self, item: Item, stored: StoredRows) -> Deferral:
        reasons, documents = Deferral(0), []
        for row_id in _list_ids_to_check(item):
            stored.identify_chunks(row_id, item)
            documents += (row_documents := stored.list_documents(row_id))
            if _would_lose_content(item, row_documents):
                reasons = Deferral.OVERWRITES_ROW
        if any(get_stored_case_id(document) != item.case_id for document in documents):
            raise ConflictError(
                f"id={item.id!r}, derived from the row's position, holds a row outside its case; "
                "add an id column"
            )
        if not self._replace_cases and (reasons or _has_other_first_chunk(item, stored)):
            raise ConflictError(
                f"id={item.id!r}, derived from the row's position, holds another row; "
                "add an id column, or pass --replace-cases if the input holds whole cases"
            )
        keeps_flag = documents and (not reasons or any(document.private for document in documents))
        return reasons | Deferral.MAY_BE_PRIVATE if item.private is None and not keeps_flag else reasons

    def _resolve_new_rows(self, rows: list[list[Item]]) -> Iterator[list[Item]]:
        """`rows` have no flag, and nothing is stored at their positions."""
        case_ids = {str(items[0].case_id) for items in rows}
        uncertain_case_ids = self._find_cases_with_moved_private_rows(case_ids - self._cleared_case_ids)
        self._cleared_case_ids = case_ids - uncertain_case_ids
        for items in rows:
            if items[0].case_id in uncertain_case_ids:
                defer_row(self._inventory, items, Deferral.MAY_BE_PRIVATE)
            else:
                yield self._accept_row(items)

    def _find_cases_with_moved_private_rows(self, case_ids: Iterable[str]) -> set[str]:
        """Return the cases with a stored private row that the input so far does not have under its id.

        A row with an id of its own counts only if the input holds whole cases.
        """
        spellings = self._inventory.select_case_spellings(case_ids)
        documents = [
            document
            for document in self._client.list_case_documents(
                list(spellings), private_only=True, ignore_padding=True
            )
            if self._replace_cases or document.id.startswith(f"{document.case_id}/")
        ]
        saved_ids = self._inventory.select_saved_ids(
            {row_id for each in documents for row_id in list_row_ids(each)}
        )
        stripped_ids = {
            each.case_id.strip() for each in documents if saved_ids.isdisjoint(list_row_ids(each))
        }
        return {case_id for spelling, case_id in spellings.items() if spelling.strip() in stripped_ids}

    def _name_text_file(self, items: list[Item], stored: StoredRows) -> list[Item]:
        """A file whose id an earlier file has takes its qualified id, and keeps that in later loads."""
        first = items[0]
        path, qualified_id = os.path.abspath(first.file), _get_qualified_id(first)
        if (other_path := self._inventory.claim_file_id(qualified_id, path)) != path:
            raise ConflictError(f"id={first.id!r} is also that of {other_path}; load their common directory")
        is_stored = bool(stored.list_documents(qualified_id)) and not _has_same_source(
            first, stored.list_documents(first.id)
        )
        if not is_stored and self._inventory.claim_file_id(first.id, path) == path:
            self._check_source(first, stored)
            return items
        self._check_source(replace(first, id=qualified_id), stored)
        private = first.private
        # Until the qualified id is stored, the file's previous version may be under the other one.
        if (
            private is None
            and not is_stored
            and any(each.private for each in stored.list_documents(first.id))
        ):
            private = True
        metadata = {**(decode_line(first.content).metadata or {}), CASE_FIELD: first.case_id or qualified_id}
        return _rename_row(items, qualified_id, private, metadata=metadata)

    def _check_source(self, item: Item, stored: StoredRows) -> None:
        """A file at another path is either a new version of the stored one, or unrelated to it."""
        stored.identify_chunks(item.id, item)
        documents = stored.list_documents(item.id)
        is_replaceable = self._replace_cases or not _has_other_first_chunk(item, stored)
        if not documents or (is_replaceable and _has_same_source(item, documents)):
            return
        advice = "rename this file"
        if get_stored_case_id(documents[0]) == normalize_case_id(item.case_id or item.id):
            if _has_same_text(item, documents) or (
                self._replace_cases and not self._inventory.select_rejected_ids([item.id])
            ):
                return
            advice += ", or pass --replace-cases if it is a new version of that one"
        elif get_stored_case_id(documents[0]) in (None, item.id) and _has_same_text(item, documents):
            return
        self._inventory.release_file_id(item.id)
        raise ConflictError(
            f"id={item.id!r} holds other text or another case, not known to be from this path; {advice}"
        )


def _rename_row(items: list[Item], row_id: str, private: bool | None, **fields: object) -> list[Item]:
    if not is_within_id_limit(get_chunk_id(row_id, len(items) - 1)):
        raise ConflictError(f"id={items[0].id!r} must be stored as id={row_id!r}, which is too long")
    return [
        item.change_document(get_chunk_id(row_id, index), private, **fields)
        for index, item in enumerate(items)
    ]


def _check_respelled_copy(item: Item, other_id: str, stored: StoredRows) -> None:
    other = stored.documents.get(other_id)
    if other is None or item.id in stored.documents:
        return
    if other.text.strip() in item.row_text or (other.private and item.private is None):
        raise ConflictError(
            f"id={item.id!r} and the {'private' if other.private else 'shared'} id={other.id!r} may be one "
            "row in two spellings of its case; give it a private value, and delete the other if it is a copy"
        )


def _list_ids_to_check(item: Item) -> list[str]:
    ids = [] if item.id_source is IdSource.COLUMN else [item.id]
    if item.id_source is IdSource.FILE_NAME:
        ids += [_get_qualified_id(item), *_list_shared_paths(item)]
    elif item.former_id:
        ids.append(item.former_id)
    return ids and list(filter(is_within_id_limit, ids))


def _get_qualified_id(item: Item) -> str:
    """Return `jan/notes.txt` for the id `notes`: one directory more, and the suffix."""
    return "/".join(Path(os.path.abspath(item.file)).parts[-item.id.count("/") - 2 :])


def _list_shared_paths(item: Item) -> dict[str, str]:
    """Map the ids that a file below `private=true/` had below `private=false/` to its paths there."""
    paths = {}
    for directory in item.id.split("/")[:-1] if item.private else ():
        name, _, value = directory.partition("=")
        if opposite := OPPOSITE_FLAGS.get(value.lower()):
            opposite = (
                opposite.title() if value.istitle() else opposite.upper() if value.isupper() else opposite
            )
            old, new = f"/{directory}/", f"/{name}={opposite}/"
            paths[f"/{item.id}".replace(old, new)[1:]] = os.path.abspath(item.file).replace(old, new)
    return paths


def _find_shared_copy(item: Item, stored: StoredRows) -> str | None:
    for row_id, path in _list_shared_paths(item).items():
        if (documents := stored.list_documents(row_id)) and not os.path.lexists(path):
            if not all(document.text in item.row_text for document in documents):
                raise ConflictError(
                    f"id={row_id!r} may be an earlier, shared version of this file; delete it"
                )
            return row_id
    return None


def _has_same_source(item: Item, documents: list[StoredDocument]) -> bool:
    """One document suffices, because an interrupted load may have written only that one."""
    return item.source is not None and any(document.source == item.source for document in documents)


def _has_other_first_chunk(item: Item, stored: StoredRows) -> bool:
    """Two concurrent loads may each have written a part of their row under one id."""
    first = stored.documents.get(item.id)
    return first is not None and first.source != item.source and first.text.strip() not in item.row_text


def _would_lose_content(item: Item, documents: list[StoredDocument]) -> bool:
    if not documents or _has_same_source(item, documents):
        return False
    old_metadata, metadata = documents[0].metadata, decode_line(item.content).metadata or {}
    # The case may be spelled in another way.
    metadata[CASE_FIELD] = old_metadata.get(CASE_FIELD)
    return not (_has_same_text(item, documents) and old_metadata.items() <= metadata.items())


def _has_former_copy(item: Item, stored: StoredRows) -> bool:
    """The first release stored an id column after a BOM as metadata, with the BOM in its name."""
    document = stored.documents.get(item.former_id or "")
    return (
        document is not None
        and document.is_chunk is None
        and any(
            name.encode("ascii", "ignore").strip(b'"') == b"id" and not name.isascii() and value == item.id
            for name, value in document.metadata.items()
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
