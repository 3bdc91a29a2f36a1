"""A leader's background work for legacy chunks `ID#N`. See `storage/chunk_links.py`."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from functools import partial

from tenbridge.node.state.data_loss import require_chunk_links
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.chunk_ids import get_record_chunk_id
from tenbridge.protocol.documents import DELETE_INHERITED_CHUNKS, LegacyDeletionRequest
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet, call_for_each
from tenbridge.storage.chunk_links import needs_complete_links, read_cleanups
from tenbridge.storage.commands import CompleteLinksCommand, FinishCleanupsCommand
from tenbridge.transport.network import SiteClient

CALL_TIMEOUT_S = 30.0
RETRY_INTERVAL_S = 0.25
# A gateway has at least this long to delete the chunks itself.
CLEANUP_INTERVAL_S = 1.0


class ChunkMaintenance:
    def __init__(self, site: SiteClient, shards: LocalShards, tasks: TaskSet) -> None:
        self._site = site
        self._shards = shards
        # Each shard's applied index at the previous cleanup.
        self._seen_indexes: dict[int, int] = {}
        tasks.run_periodically(
            partial(self._call_for_leaders, self._complete_links),
            FALLBACK_INTERVAL_S,
            "complete the links of legacy chunks",
            shards.create_change_event(),
            RETRY_INTERVAL_S,
        )
        tasks.run_periodically(
            partial(self._call_for_leaders, self._finish_cleanups), CLEANUP_INTERVAL_S, "delete legacy chunks"
        )

    async def _call_for_leaders(self, function: Callable[[ShardReplica], Awaitable[None]]) -> None:
        await call_for_each(function, [each for each in self._shards.replicas.values() if each.log.is_leader])

    async def _complete_links(self, replica: ShardReplica) -> None:
        if needs_complete_links(replica.state.store):
            loss_generation = (await replica.confirm_leadership()).state.store.loss_generation
            await require_chunk_links(self._site)
            await replica.commit_command(CompleteLinksCommand(loss_generation))

    async def _finish_cleanups(self, replica: ShardReplica) -> None:
        """The link stays, because only a gateway's write also reports unmarked chunks."""
        max_index = self._seen_indexes.get(replica.shard, 0)
        self._seen_indexes[replica.shard] = replica.state.applied_index
        while not replica.state.recovery.refuses_writes:
            last_index, ids = read_cleanups(replica.state.store, max_index)
            if not last_index:
                return
            if ids:
                await self._delete_chunks(await _read_chunk_counts(replica, ids))
            await replica.commit_command(FinishCleanupsCommand(last_index))

    async def _delete_chunks(self, chunk_counts: dict[str, int]) -> None:
        requests = (
            LegacyDeletionRequest(shard, secrets.token_bytes(16), chunk_counts, [])
            for shard in range(self._shards.shard_count)
        )
        await asyncio.gather(
            *(
                self._site.call_leader(each.shard, DELETE_INHERITED_CHUNKS, each, CALL_TIMEOUT_S)
                for each in requests
            )
        )


async def _read_chunk_counts(replica: ShardReplica, ids: list[str]) -> dict[str, int]:
    """Only a record of one text can announce legacy chunks."""
    store = (await replica.confirm_leadership()).state.store
    rows = [
        row
        for each, row in store.find_rows(ids).items()
        if store.find_row(get_record_chunk_id(each, 1)) is None
    ]
    documents = await asyncio.to_thread(replica.open_reader().read_documents, rows)
    return dict.fromkeys(ids, 1) | {each.id: each.chunk_count or 1 for each in documents}
