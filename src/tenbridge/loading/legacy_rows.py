"""Migrates the rows that earlier releases stored under several ids, or under another id.

The gateway deletes the marked chunks `ID#N` when `ID` is written, unless `ID` was never stored. An earlier
release saved `ID` last, so its interrupted load left that state. A load therefore deletes them itself too.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from tenbridge.loading.documents import Content, IdSource, InputRow, Stage, encode_json
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import CASE_FIELD, LegacyChunks
from tenbridge.loading.stored_rows import StoredRows, has_content, is_marked_chunk, may_be_unmarked_chunk
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE, get_parent_id
from tenbridge.protocol.load_lookups import PATH_FIELD


class LegacyMigration:
    """The table `legacy_documents` lists the documents that a mark, `decision` or a former id makes obsolete.

    With no `decision`, it also lists those that need one.
    """

    def __init__(self, inventory: Inventory, decision: LegacyChunks | None) -> None:
        self._inventory = inventory
        self._decision = decision
        inventory.database.executescript(
            """CREATE TABLE legacy_documents (
                   position INTEGER, id TEXT, is_ambiguous INTEGER, is_deleted_first INTEGER,
                   PRIMARY KEY (position, id)
               ) WITHOUT ROWID"""
        )

    def check_row(self, row: InputRow, stored: StoredRows) -> None:
        """Update `row`. Without a flag, it is private if any document that it replaces is."""
        row_id, content = row.get_id(), self._inventory.read_content(row)
        self._check_overwrite(row, content, stored)
        if row.former_id and (
            not _has_former_copy(row, stored)
            or self._inventory.select_value("SELECT 1 FROM rows WHERE id = ?", row.former_id)
        ):
            row.former_id = None
        stored_ids = [row_id, *filter(None, [row.former_id])]
        candidates = [each for stored_id in stored_ids for each in stored.list_suffixed_documents(stored_id)]
        if row.error or not (candidates or row.former_id):
            return
        input_ids = self._inventory.select_input_ids(each.id for each in candidates)
        if not (row.former_id or input_ids) and _is_unchanged(row, content, stored):
            row.stage = Stage.UNCHANGED
            return
        replaced = [each for stored_id in stored_ids for each in stored.list_chunks(stored_id)]
        is_private = any(each.private for each in replaced) if row.private is None else row.private
        was_private = any(each.private for each in replaced if each.id in stored_ids)
        for each in candidates if self._decision != LegacyChunks.KEEP else ():
            if each.id not in input_ids and (
                may_be_unmarked_chunk(each)
                or _may_be_edited_chunk(each, row, content, is_private, was_private)
            ):
                replaced.append(each)
                # After the write, the row no longer becomes private, so a repeated load would miss this one.
                is_deleted_first = each.is_chunk is False and not each.private
                self._add_document(row, each.id, is_ambiguous=True, is_deleted_first=is_deleted_first)
        for each in stored.list_suffixed_documents(row_id):
            if is_marked_chunk(each) and each.id not in input_ids:
                self._add_document(row, each.id, is_ambiguous=False, is_deleted_first=False)
        if row.former_id:
            self._add_document(row, row.former_id, is_ambiguous=False, is_deleted_first=False)
        if row.private is None and any(each.private for each in replaced):
            row.private = True

    def reject_orphaning_rows(self) -> None:
        """A row may take the id of a legacy chunk only if the load also replaces the row of that chunk."""
        inventory = self._inventory
        for rows in inventory.list_batches(f"stage = {Stage.REPLACES_CHUNK} AND error IS NULL"):
            for row in rows:
                parent_id = get_parent_id(row.get_id())
                if not inventory.select_rows("id = ? AND error IS NULL", parent_id):
                    row.reject(
                        f"id={row.id!r} may hold a chunk of id={parent_id!r}, which an earlier release "
                        "split; load both rows with one command, or delete that row"
                    )
            inventory.update_rows(rows)

    def list_undecided_documents(self) -> Iterator[tuple[InputRow, str]]:
        """Yield each row, and the id of a document that is either its chunk or a row of its own."""
        if self._decision is None:
            statement = "SELECT position, id FROM legacy_documents WHERE is_ambiguous"
            for position, document_id in self._inventory.database.execute(statement):
                for row in self._inventory.select_rows("position = ? AND error IS NULL", position):
                    yield row, document_id

    def list_obsolete_ids(self, rows: list[InputRow]) -> list[tuple[int, str, bool]]:
        """Return tuples of a row's position, an id, and whether that is deleted before the row's write."""
        statement = (
            "SELECT position, id, is_deleted_first FROM legacy_documents WHERE position BETWEEN ? AND ?"
        )
        positions = {row.position for row in rows}
        results = self._inventory.database.execute(statement, [rows[0].position, rows[-1].position])
        return [each for each in results if each[0] in positions]

    def _add_document(
        self, row: InputRow, document_id: str, *, is_ambiguous: bool, is_deleted_first: bool
    ) -> None:
        values = [row.position, document_id, is_ambiguous, is_deleted_first]
        self._inventory.database.execute("INSERT INTO legacy_documents VALUES (?, ?, ?, ?)", values)

    def _check_overwrite(self, row: InputRow, content: Content, stored: StoredRows) -> None:
        """A chunk of release 0.1.0 has the metadata of its row. One with this row's text is this row."""
        if (document := stored.documents.get(row.get_id())) is None:
            return
        first = stored.documents.get(get_parent_id(document.id) or "")
        if is_marked_chunk(document) or (
            self._decision != LegacyChunks.KEEP
            and may_be_unmarked_chunk(document)
            and first is not None
            and first.metadata == document.metadata
            and not content.text.startswith(document.text)
        ):
            row.stage = Stage.REPLACES_CHUNK


def _may_be_edited_chunk(
    document: StoredDocument, row: InputRow, content: Content, is_private: bool, was_private: bool
) -> bool:
    """A put to a legacy chunk removes its marker. That matters only if the row's flag differs from its own.

    A document with a `source` was loaded as a row.
    """
    if document.is_chunk is not False or document.source is not None or document.private == is_private:
        return False
    if document.private and row.private is not None:
        return False
    return (is_private and not was_private) or document.text.strip() in content.text


def _has_former_copy(row: InputRow, stored: StoredRows) -> bool:
    """Release 0.1.0 stored an id column after a BOM as metadata, with the BOM in its name."""
    if (document := stored.documents.get(row.former_id or "")) is None:
        return False
    return row.id_source == IdSource.POSITION or (
        document.is_chunk is None
        and any(
            name.encode("ascii", "ignore").strip(b'"') == b"id" and not name.isascii() and value == row.id
            for name, value in document.metadata.items()
        )
    )


def _is_unchanged(row: InputRow, content: Content, stored: StoredRows) -> bool:
    """A write would give the chunks other ids, and so remove their training pairs."""
    documents = stored.list_chunks(row.get_id(), include_unmarked=True)
    if len(documents) < 2 or documents[0].id != row.id or get_parent_id(documents[-1].id) != row.id:
        return False
    first, metadata = documents[0], content.decode_metadata()
    if row.id_source == IdSource.FILE:
        if first.source != content.source:
            return False
        del metadata[PATH_FIELD]
    if row.case_id is None and (row.id_source == IdSource.FILE or first.source == OWN_CASE_SOURCE):
        # Such a row was stored with a case that names only itself.
        documents = [
            replace(
                each, metadata={name: value for name, value in each.metadata.items() if name != CASE_FIELD}
            )
            for each in documents
        ]
    return has_content(documents, row, replace(content, metadata=encode_json(metadata)))
