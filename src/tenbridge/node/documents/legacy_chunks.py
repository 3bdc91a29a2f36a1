"""One shard's part in deleting the legacy chunks `ID#N` of replaced and deleted records."""

import asyncio
import math
import secrets

from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.documents.chunk_maintenance import ChunkMaintenance
from tenbridge.node.documents.lookups import DocumentLookupService
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.write_keys import (
    derive_cancellation_key,
    require_no_cancellation,
    require_own_shard,
)
from tenbridge.protocol.chunk_ids import CHUNK_SEPARATOR
from tenbridge.protocol.documents import (
    DELETE_INHERITED_CHUNKS,
    DELETE_LEGACY_CHUNKS,
    LINK_CHUNKS,
    LegacyDeletionRequest,
    LinkRequest,
)
from tenbridge.protocol.method import Empty, Identity
from tenbridge.service import TaskSet
from tenbridge.storage.chunk_links import count_legacy_rows
from tenbridge.storage.commands import DeleteRecordRowsCommand, LinkChunksCommand, UnlinkChunksCommand
from tenbridge.transport.network import Network


class LegacyChunkService:
    def __init__(
        self, network: Network, shards: LocalShards, lookups: DocumentLookupService, tasks: TaskSet
    ) -> None:
        self._shards = shards
        self._lookups = lookups
        network.register(LINK_CHUNKS, self._link_chunks)
        network.register(DELETE_LEGACY_CHUNKS, self._delete_chunks)
        network.register(DELETE_INHERITED_CHUNKS, self._delete_inherited_chunks)
        ChunkMaintenance(network.get_site(network.identity.site), shards, tasks)

    async def _link_chunks(self, caller: Identity, request: LinkRequest) -> Empty:
        command_type = LinkChunksCommand if request.is_linked else UnlinkChunksCommand
        await self._get_leader(caller, request.shard).commit_command(command_type(request.digests))
        return Empty()

    async def _delete_chunks(self, caller: Identity, request: LegacyDeletionRequest) -> Empty:
        """The barrier also covers the chunks that an earlier attempt has deleted before it failed."""
        require_own_shard(self._shards, request.shard, request.origin)
        replica = self._get_leader(caller, request.shard)
        await self._delete_surplus_chunks(replica, request, math.inf)
        await replica.commit_command(DeleteRecordRowsCommand(request.key, []), barrier=True)
        require_no_cancellation(replica, derive_cancellation_key(request.shard, request.origin))
        return Empty()

    async def _delete_inherited_chunks(self, caller: Identity, request: LegacyDeletionRequest) -> Empty:
        replica = self._shards.get_replica(request.shard)
        replica.require_writable()
        await self._delete_surplus_chunks(replica, request, count_legacy_rows(replica.state.store))
        return Empty()

    async def _delete_surplus_chunks(
        self, replica: ShardReplica, request: LegacyDeletionRequest, stop_row: float
    ) -> None:
        candidate_ids = await self._lookups.find_chunk_ids(request.shard, list(request.chunk_counts))
        ids = await asyncio.to_thread(_list_surplus_ids, candidate_ids, request)
        for start in range(0, len(ids), MAX_ENTRY_ITEMS):
            rows = replica.state.store.find_rows(ids[start : start + MAX_ENTRY_ITEMS]).values()
            await _delete_marked_chunks(replica, request, [row for row in rows if row < stop_row])

    def _get_leader(self, caller: Identity, shard: int) -> ShardReplica:
        replica = self._shards.get_replica(shard)
        replica.require_writable()
        replica.require_witnessed_entries(caller.name)
        return replica


def _list_surplus_ids(candidate_ids: list[str], request: LegacyDeletionRequest) -> list[str]:
    return [each for each in set(candidate_ids).difference(request.except_ids) if _is_surplus(each, request)]


def _is_surplus(chunk_id: str, request: LegacyDeletionRequest) -> bool:
    parent_id, _, digits = chunk_id.rpartition(CHUNK_SEPARATOR)
    return not 1 < int(digits) <= request.chunk_counts[parent_id]


async def _delete_marked_chunks(
    replica: ShardReplica, request: LegacyDeletionRequest, rows: list[int]
) -> None:
    """The log names rows, so a document that another request puts meanwhile stays.

    A command checks one key. The leader checks the other, so that a late duplicate selects no later chunk.
    """
    documents = await asyncio.to_thread(replica.open_reader().read_documents, rows)
    marked_rows = [row for row, document in zip(rows, documents, strict=True) if document.is_chunk]
    if marked_rows and not replica.state.is_key_applied(request.key):
        stop_key = derive_cancellation_key(request.shard, request.origin) or request.key
        await replica.commit_command(
            DeleteRecordRowsCommand(secrets.token_bytes(16), marked_rows, [], stop_key)
        )
