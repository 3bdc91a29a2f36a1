"""Applies the true flag of a rejected row to its stored copy, whose text and metadata stay."""

from msgspec.structs import replace

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.loading.documents import IdSource, InputRow, encode_json
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import CASE_FIELD
from tenbridge.loading.stored_rows import StoredRows
from tenbridge.protocol.api import DocumentLine, StoredDocument
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE


def hide_stored_copies(client: Client, inventory: Inventory, *, dry_run: bool) -> int:
    """Return the number of shared records that become private."""
    record_count = 0
    for rows in inventory.list_batches("error IS NOT NULL AND private AND id IS NOT NULL"):
        ids = {each for row in rows for each in (row.id, row.former_id, row.other_id) if each}
        stored = StoredRows(client, ids, ids)
        records = {
            stored_id: chunks
            for row in rows
            for stored_id in filter(None, (row.id, row.former_id, row.other_id))
            if (chunks := stored.list_chunks(stored_id))
            and not all(each.private for each in chunks)
            and _is_stored_copy(row, stored_id, inventory, stored)
        }
        record_count += len(records)
        if records and not dry_run:
            lines = [_encode_private_record(*each) for each in records.items()]
            for error in client.put_documents(lines).errors:
                raise ConflictError(
                    f"id={list(records)[error.line - 1]!r} is private in the input, but its row is rejected, "
                    f"and its stored copy stays shared: {error.detail}; fix the row, or delete that id"
                )
    return record_count


def _is_stored_copy(row: InputRow, stored_id: str, inventory: Inventory, stored: StoredRows) -> bool:
    """A numbered id, or another spelling of the id, may hold another row, so the text must be equal."""
    if row.id_source != IdSource.POSITION and stored_id == row.id:
        return True
    return bool(row.content_size) and stored.has_text(stored_id, inventory.read_content(row).text)


def _encode_private_record(record_id: str, chunks: list[StoredDocument]) -> bytes:
    first = chunks[0]
    if first.source == OWN_CASE_SOURCE:
        # An earlier release gave this row a case that names only itself.
        metadata = {name: value for name, value in first.metadata.items() if name != CASE_FIELD}
        first = replace(first, metadata=metadata, source=None)
    line = DocumentLine(
        record_id,
        metadata=first.metadata,
        private=True,
        source=first.source,
        if_revision=first.revision if first.id == record_id else None,
        chunks=[each.text for each in chunks],
    )
    return encode_json(line)
