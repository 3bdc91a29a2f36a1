"""A leader's further entries for the training pairs that a write has left (`storage/pair_updates.py`)."""

import asyncio
from collections.abc import Iterable

from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.state.shards import ShardReplica
from tenbridge.storage.commands import UpdatePairsCommand

POLL_INTERVAL_S = 0.1


async def finish_pair_updates(replica: ShardReplica, document_ids: Iterable[bytes]) -> None:
    await _finish_updates(replica, replica.state.store.list_unfinished_ids(document_ids))


async def finish_all_pair_updates(replica: ShardReplica) -> None:
    """Those of later entries stay."""
    await _finish_updates(replica, list(replica.state.store.pairs.unfinished_updates))


async def wait_for_pair_updates(replica: ShardReplica) -> None:
    """Return once any replica has applied the remaining pages of the writes that it has applied so far."""
    log_index = replica.state.applied_index
    while replica.state.store.pairs.list_updated_ids(log_index):
        await asyncio.sleep(POLL_INTERVAL_S)


async def commit_pair_page(replica: ShardReplica, id_hashes: list[bytes]) -> None:
    async with replica.pair_update_lock:
        await replica.commit_command(UpdatePairsCommand(id_hashes[:MAX_ENTRY_ITEMS]))


async def _finish_updates(replica: ShardReplica, id_hashes: list[bytes]) -> None:
    while id_hashes := [each for each in id_hashes if each in replica.state.store.pairs.unfinished_updates]:
        await commit_pair_page(replica, id_hashes)
