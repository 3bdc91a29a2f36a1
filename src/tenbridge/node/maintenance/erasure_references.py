"""Removes what still refers to dead rows: outdated training pairs, expired events and ids in access requests.

Later commands and reads depend on them, so the removal is a log entry and all replicas agree.
"""

import asyncio
from collections.abc import Mapping

from tenbridge.node.state.pair_updates import commit_pair_page
from tenbridge.node.state.shards import LocalShards
from tenbridge.node.watches.expiry import expire_events
from tenbridge.protocol.erasure import ERASE_REFERENCES, EraseReferencesReply, EraseReferencesRequest
from tenbridge.protocol.method import Identity
from tenbridge.storage.commands import EraseReferencesCommand
from tenbridge.transport.network import Network

CALL_TIMEOUT_S = 5.0


class ReferenceEraser:
    """`log_indexes` has, by shard, the last entry that an erasure covers."""

    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        network.register(ERASE_REFERENCES, self._commit_removal)

    async def erase_references(self, log_indexes: Mapping[int, int]) -> None:
        """Return once this node has applied the removal. Raises TenbridgeError or TimeoutError."""
        for shard, log_index in log_indexes.items():
            replica = self._shards.replicas[shard]
            store = replica.state.store
            has_pairs = bool(store.pairs.list_updated_ids(log_index)) or await asyncio.to_thread(
                store.has_outdated_pairs, log_index
            )
            has_expired_events = (
                replica.state.watches.create_expiry_command(self._shards.clock.read_wall_time()) is not None
            )
            if has_pairs or has_expired_events or replica.state.access_requests.list_erasable_requests():
                start_key: bytes | None = b""
                while start_key is not None:
                    request = EraseReferencesRequest(shard, log_index, start_key)
                    reply = await self._site.call_leader(shard, ERASE_REFERENCES, request, CALL_TIMEOUT_S)
                    start_key = reply.next_key
                await asyncio.wait_for(replica.log.confirm_read(), CALL_TIMEOUT_S)

    async def _commit_removal(
        self, caller: Identity, request: EraseReferencesRequest
    ) -> EraseReferencesReply:
        replica = self._shards.get_replica(request.shard)
        await expire_events(replica, self._shards.clock)
        if id_hashes := replica.state.store.pairs.list_updated_ids(request.log_index):
            await commit_pair_page(replica, id_hashes)
            return EraseReferencesReply(b"")
        command = EraseReferencesCommand(request.log_index, request.start_key)
        return EraseReferencesReply(await replica.commit_command(command))
