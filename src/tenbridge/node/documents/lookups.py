"""Lookups of many ids at once. Each sees every write that was acknowledged before it.

A client plans its writes by the absence of chunk ids and padded ids, so a shard that awaits its recovery
refuses those lookups. It still returns documents by id, which an operator may need to save before a discard.
"""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import cast
from weakref import WeakKeyDictionary

from tenbridge.limits import MAX_ENTRY_BYTES
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.documents import (
    FIND_CHUNK_IDS,
    FIND_PADDED_IDS,
    READ_DOCUMENTS,
    Document,
    LookupRequest,
    ReadReply,
    decode_document,
)
from tenbridge.protocol.method import Identity, Method, ReplyT, RequestT
from tenbridge.storage.chunk_index import ChunkIndex, PaddingIndex
from tenbridge.storage.document_store import DocumentReader, DocumentStore
from tenbridge.transport.network import Network

_ROWS_PER_READ = 64


def register_lookup(
    network: Network,
    shards: LocalShards,
    method: Method[RequestT, ReplyT],
    handler: Callable[[Identity, RequestT], Awaitable[ReplyT]],
) -> None:
    """Serve a gateway only after its position report, which a node refuses under another shard count.

    The request is a shard, or has one.
    """

    async def handle_lookup(caller: Identity, request: RequestT) -> ReplyT:
        shard = cast(int, getattr(request, "shard", request))
        shards.get_replica(shard).require_witnessed_entries(caller.name)
        return await handler(caller, request)

    network.register(method, handle_lookup)


class DocumentLookupService:
    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._shards = shards
        # With one thread, an index sees the snapshots of its store in order.
        self._executor = ThreadPoolExecutor(1, "lookup")
        self._indexes: WeakKeyDictionary[DocumentStore, ChunkIndex] = WeakKeyDictionary()
        self._padding_indexes: WeakKeyDictionary[DocumentStore, PaddingIndex] = WeakKeyDictionary()
        register_lookup(network, shards, FIND_PADDED_IDS, self._find_padded_ids)
        register_lookup(network, shards, FIND_CHUNK_IDS, self._find_chunk_ids)
        register_lookup(network, shards, READ_DOCUMENTS, self._read_documents)

    async def find_chunk_ids(self, shard: int, parent_ids: list[str]) -> list[str]:
        """Return the shard's live ids that consist of one of `parent_ids`, `#` and digits."""
        store = await self._get_complete_store(shard)
        index = self._indexes.setdefault(store, ChunkIndex())
        return await asyncio.wrap_future(self._executor.submit(index.find_ids, store.rows, parent_ids))

    async def _find_chunk_ids(self, caller: Identity, request: LookupRequest) -> list[str]:
        return await self.find_chunk_ids(request.shard, request.ids)

    async def _find_padded_ids(self, caller: Identity, request: LookupRequest) -> list[str]:
        store = await self._get_complete_store(request.shard)
        index = self._padding_indexes.setdefault(store, PaddingIndex())
        return await asyncio.wrap_future(self._executor.submit(index.find_ids, store.rows, request.ids))

    async def _read_documents(self, caller: Identity, request: LookupRequest) -> ReadReply:
        store = await self._get_current_store(request.shard)
        rows = store.find_rows(sorted(request.ids, key=get_record_id))
        revisions = list(map(store.get_revision, rows.values()))
        documents = await asyncio.wrap_future(
            self._executor.submit(_read_first_documents, store.open_reader(), list(rows.values()))
        )
        return ReadReply(documents, list(rows)[len(documents) :], revisions[: len(documents)])

    async def _get_current_store(self, shard: int) -> DocumentStore:
        replica = self._shards.get_replica(shard)
        await replica.log.confirm_read()
        return replica.state.store

    async def _get_complete_store(self, shard: int) -> DocumentStore:
        store = await self._get_current_store(shard)
        self._shards.get_replica(shard).require_writable()
        return store


def _read_first_documents(reader: DocumentReader, rows: list[int]) -> list[Document]:
    """Stop only between two records, because the rest is read from a later state of the shard."""
    documents: list[Document] = []
    byte_count = 0
    for start in range(0, len(rows), _ROWS_PER_READ):
        for record in reader.read_records(rows[start : start + _ROWS_PER_READ]):
            document = decode_document(record)
            if byte_count >= MAX_ENTRY_BYTES and get_record_id(document.id) != get_record_id(
                documents[-1].id
            ):
                return documents
            documents.append(document)
            byte_count += len(record)
    return documents
