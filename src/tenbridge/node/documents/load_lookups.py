"""A shard's answers to the lookups of `protocol.load_lookups`.

A load shares a row if it finds no private predecessor, so a shard that awaits its recovery does not answer.
"""

import asyncio

import msgspec

from tenbridge.errors import OverloadedError
from tenbridge.node.documents.legacy_flags import apply_legacy_flags
from tenbridge.node.documents.listing import list_records
from tenbridge.node.documents.lookups import register_lookup
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.legacy_flags import APPLY_LEGACY_FLAGS
from tenbridge.protocol.listing import LIST_RECORDS
from tenbridge.protocol.load_lookups import (
    COUNT_PRIVATE_DOCUMENTS,
    LIST_FILE_DOCUMENTS,
    PATH_FIELD,
    FileDocument,
    FileListReply,
    FileListRequest,
)
from tenbridge.protocol.method import Identity
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_value_ranges, select_rows
from tenbridge.terms.shard_terms import TermView
from tenbridge.transport.network import Network

MAX_PAGE_ROWS = 1_024


class LoadLookupService:
    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._shards = shards
        register_lookup(network, shards, COUNT_PRIVATE_DOCUMENTS, self._count_private_documents)
        register_lookup(network, shards, LIST_RECORDS, lambda _, request: list_records(shards, request))
        network.register(APPLY_LEGACY_FLAGS, lambda _, request: apply_legacy_flags(shards, request))
        register_lookup(network, shards, LIST_FILE_DOCUMENTS, self._list_file_documents)

    async def _count_private_documents(self, caller: Identity, shard: int) -> int:
        replica = self._shards.get_replica(shard)
        await replica.log.confirm_read()
        replica.require_writable()
        return replica.rows.live_count - replica.shared_rows.live_count

    async def _list_file_documents(self, caller: Identity, request: FileListRequest) -> FileListReply:
        replica = self._shards.get_replica(request.shard)
        await replica.log.confirm_read()
        replica.require_writable()
        view = replica.terms.get_view()
        if not view.is_searchable:
            raise OverloadedError(f"shard={request.shard} is indexing {view.pending_row_count} rows")
        return await asyncio.to_thread(_list_page, view, replica.rows, replica.open_reader(), request)


def _list_page(
    view: TermView, snapshot: RowSnapshot, reader: DocumentReader, request: FileListRequest
) -> FileListReply:
    """The term index also matches hash collisions, so each document's path is compared."""
    selection = select_rows(view, snapshot, encode_value_ranges(PATH_FIELD, request.paths))
    if selection is None:
        return FileListReply([], None)
    rows = selection.find_live_rows()
    rows = rows[rows >= request.start_row]
    paths, documents = set(request.paths), []
    for row in rows[:MAX_PAGE_ROWS].tolist():
        (document,) = reader.read_documents([row])
        path = msgspec.json.decode(document.metadata).get(PATH_FIELD)
        if isinstance(path, str) and path in paths and not document.is_chunk:
            documents.append(FileDocument(document.id, path, document.source))
    return FileListReply(documents, int(rows[MAX_PAGE_ROWS]) if len(rows) > MAX_PAGE_ROWS else None)
