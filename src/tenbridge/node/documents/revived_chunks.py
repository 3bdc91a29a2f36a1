"""Links the records whose legacy chunks `ID#N` a shard holds. See `storage/chunk_links.py`.

The shard may have returned to a state before the write of `ID` that deleted those chunks. That record's shard
may be intact, and would then not look for them when the operator repeats the write.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

from tenbridge.node.documents.shared_jobs import ShardTasks
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.chunk_ids import get_parent_id
from tenbridge.protocol.documents import compute_digest_shard, hash_document_id
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.restore import RELINK_CHUNKS, RelinkRequest
from tenbridge.service import TaskSet
from tenbridge.storage.chunk_index import scan_parent_ids
from tenbridge.storage.commands import RelinkChunksCommand
from tenbridge.transport.network import Network

CALL_TIMEOUT_S = 30.0
LINKS_PER_ENTRY = 2_048


class RevivedChunkService:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._tasks = ShardTasks(tasks, "link the records of legacy chunks")
        network.register(RELINK_CHUNKS, self._relink_chunks)

    async def link_parent_records(self, replica: ShardReplica) -> None:
        """Millions of chunks take longer than the caller's timeout, so a retry joins the earlier attempt."""
        # A further closure can mean that another shard has lost its links.
        state = replica.state.recovery.revision, self._shards.policy.closure_revision
        await self._tasks.run_task(
            replica.shard, state, lambda: self._send_links(scan_parent_ids(replica.rows))
        )

    async def link_imported_chunks(self, ids: Iterable[str]) -> None:
        """Call it before saving `ids`, so that an importing shard never holds a chunk without a link."""
        if parent_ids := set(filter(None, map(get_parent_id, ids))):
            await self._send_links(parent_ids)

    async def _send_links(self, parent_ids: Iterable[str]) -> None:
        digests = await asyncio.to_thread(_group_digests, parent_ids, self._shards.shard_count)
        await asyncio.gather(*map(self._send_shard_links, digests, digests.values()))

    async def _send_shard_links(self, shard: int, digests: list[bytes]) -> None:
        for start in range(0, len(digests), LINKS_PER_ENTRY):
            request = RelinkRequest(shard, digests[start : start + LINKS_PER_ENTRY])
            await self._site.call_leader(shard, RELINK_CHUNKS, request, CALL_TIMEOUT_S)

    async def _relink_chunks(self, caller: Identity, request: RelinkRequest) -> Empty:
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        replica.require_recorded_losses()
        await replica.commit_command(RelinkChunksCommand(request.digests))
        return Empty()


def _group_digests(parent_ids: Iterable[str], shard_count: int) -> dict[int, list[bytes]]:
    digests_by_shard = defaultdict(list)
    for parent_id in parent_ids:
        digest = hash_document_id(parent_id.encode())
        digests_by_shard[compute_digest_shard(digest, shard_count)].append(digest)
    return digests_by_shard
