"""A shard's answer to `protocol.legacy_flags`."""

import asyncio

import msgspec

from tenbridge.errors import OverloadedError
from tenbridge.limits import MAX_ENTRY_BYTES
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.chunk_ids import get_record_chunk_id, is_chunk_id
from tenbridge.protocol.document_limits import TRUE_SPELLINGS, find_misplaced_flag, measure_document_bytes
from tenbridge.protocol.documents import Document
from tenbridge.protocol.legacy_flags import LegacyFlagReply, LegacyFlagRequest
from tenbridge.storage.chunk_links import count_legacy_rows
from tenbridge.storage.commands import HideRowsCommand
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import Scalar, encode_spelling_ranges, select_rows
from tenbridge.terms.shard_terms import TermView

MAX_PAGE_ROWS = 256
# The term index keeps the letter case of a field's name.
_FIELD_NAMES = ("private", "Private", "PRIVATE")


async def apply_legacy_flags(shards: LocalShards, request: LegacyFlagRequest) -> LegacyFlagReply:
    """Release 0.2.0 saves such a document only with an explicit flag, so its own rows are left out."""
    replica = await shards.get_replica(request.shard).confirm_leadership()
    store = replica.state.store
    if not (stop_row := count_legacy_rows(store)):
        return LegacyFlagReply(0, None)
    replica.require_writable()
    if not (view := replica.terms.get_view()).is_searchable:
        raise OverloadedError(f"shard={request.shard} is indexing {view.pending_row_count} rows")
    span = range(request.start_row, stop_row)
    documents, next_row = await asyncio.to_thread(
        _read_page, view, replica.shared_rows, replica.open_reader(), span
    )
    # A restored record of several chunks was saved by 0.2.0 or later too.
    rows = [
        row
        for row, each in documents.items()
        if not is_chunk_id(each.id) and store.find_row(get_record_chunk_id(each.id, 1)) is None
    ]
    # An empty barrier covers the rows that an unanswered attempt has hidden.
    command = HideRowsCommand(rows, [documents[row].id.encode() for row in rows])
    return LegacyFlagReply(await replica.commit_command(command, barrier=True), next_row)


def _read_page(
    view: TermView, shared_rows: RowSnapshot, reader: DocumentReader, span: range
) -> tuple[dict[int, Document], int | None]:
    """Return the documents by row, and the first row of the next page."""
    values: list[Scalar] = [True, 1, *TRUE_SPELLINGS]
    clause = b"".join(encode_spelling_ranges(name, values) for name in _FIELD_NAMES)
    documents: dict[int, Document] = {}
    byte_count = 0
    if (selection := select_rows(view, shared_rows, clause)) is None:
        return documents, None
    rows = selection.find_live_rows(span.start, span.stop)[: MAX_PAGE_ROWS + 1].tolist()
    for index, row in enumerate(rows):
        (document,) = reader.read_documents([row])
        byte_count += measure_document_bytes(document)
        if index == MAX_PAGE_ROWS or (index and byte_count > MAX_ENTRY_BYTES):
            return documents, row
        if find_misplaced_flag(msgspec.json.decode(document.metadata)):
            documents[row] = document
    return documents, None
