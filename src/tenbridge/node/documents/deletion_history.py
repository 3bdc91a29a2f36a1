"""Tells the gateways of a shard's deletes, and takes back those that it has lost."""

from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.documents.digests import DigestLookup
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.backup import (
    READ_DELETIONS,
    REPEAT_DELETIONS,
    DeletionPage,
    DeletionQuery,
    RepeatDeletionsRequest,
)
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.method import Empty, Identity
from tenbridge.storage.commands import RepeatDeletionsCommand
from tenbridge.storage.origins import is_current_write, read_tombstone_origin
from tenbridge.transport.network import Network

PAGE_DIGESTS = 4 * MAX_ENTRY_ITEMS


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
        if query.generation != get_generation(store.applied_term):
            next_index = store.ended_generations[-1].last_index + 1 if store.ended_generations else 0
        digests: list[bytes] = []
        for index, entry_digests in store.scan_deletions(next_index):
            digests, next_index = digests + entry_digests, index + 1
            if len(digests) >= PAGE_DIGESTS:
                break
        # A delete that a restore has repeated must not override a newer backup.
        hex_digests = [
            each.hex()
            for each in set(digests)
            if not store.is_recreated(each) and is_current_write(store, read_tombstone_origin(store, each))
        ]
        position = replica.state.term_history.last_entry
        return DeletionPage(hex_digests, position, next_index, len(digests) < PAGE_DIGESTS)

    async def _repeat_deletions(self, caller: Identity, request: RepeatDeletionsRequest) -> Empty:
        replica = self._shards.get_replica(request.shard)
        ids, row_count = await self._digests.find_live_ids(replica.state.store, list(request.positions))
        command = RepeatDeletionsCommand(request.positions, ids, row_count)
        await replica.commit_command(command, barrier=bool(ids))
        return Empty()
