"""Tells the gateways of a shard's deletes, and takes back those that it has lost."""

from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.documents.digests import DigestLookup
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.backup import (
    READ_DELETIONS,
    REPEAT_DELETIONS,
    BackupPosition,
    DeletionPage,
    DeletionQuery,
    RepeatDeletionsRequest,
)
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.method import Empty, Identity
from tenbridge.storage.commands import RepeatDeletionsCommand
from tenbridge.storage.origins import is_current_write, read_origin
from tenbridge.transport.network import Network

PAGE_ROWS = 4 * MAX_ENTRY_ITEMS


class DeletionHistoryService:
    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._shards = shards
        self._digests = DigestLookup()
        network.register(READ_DELETIONS, self._read_deletions)
        network.register(REPEAT_DELETIONS, self._repeat_deletions)

    async def _read_deletions(self, caller: Identity, query: DeletionQuery) -> DeletionPage:
        replica = self._shards.get_replica(query.shard)
        replica.require_leadership()
        await replica.log.confirm_read()
        replica.require_witnessed_entries(caller.name)
        store, next_index = replica.state.store, query.start_index
        position = BackupPosition(get_generation(store.applied_term), store.applied_index)
        if query.generation != position.generation:
            next_index = store.ended_generations[-1].last_index + 1 if store.ended_generations else 0
        rows: list[int] = []
        for index, dead_rows in store.scan_dead_rows(next_index):
            rows, next_index = rows + dead_rows, index + 1
            if len(rows) >= PAGE_ROWS:
                break
        # An erasure empties the ids of dead rows.
        ids = [each.decode() for each in map(store.rows.get_id, rows) if each]
        # A delete that a restore has repeated must not override a newer backup.
        digests = [
            hash_document_id(each.encode()).hex()
            for each in set(ids) - store.find_rows(ids).keys()
            if is_current_write(store, read_origin(store, each.encode()))
        ]
        return DeletionPage(digests, position, next_index, len(rows) < PAGE_ROWS)

    async def _repeat_deletions(self, caller: Identity, request: RepeatDeletionsRequest) -> Empty:
        replica = self._shards.get_replica(request.shard)
        ids, row_count = await self._digests.find_live_ids(replica.state.store, list(request.positions))
        command = RepeatDeletionsCommand(request.positions, ids, row_count)
        await replica.commit_command(command, barrier=bool(ids))
        return Empty()
