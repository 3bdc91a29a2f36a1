"""Discards the damaged vectors of an open index. The backfill then replaces them."""

import asyncio

from tenbridge.node.state.shards import LocalShards

ROWS_PER_STEP = 8_192


async def verify_vector_range(shards: LocalShards, sha256: str, shard: int, start: int, stop: int) -> None:
    # The thread takes any page faults. It can see a write in progress, so its finding is checked again.
    index = shards.get_index(sha256)
    if index is not None and len(await asyncio.to_thread(index.find_corrupt_rows, shard, start, stop)):
        shards.discard_corrupt_vectors(sha256, shard, start, stop)


async def verify_vectors(shards: LocalShards, sha256: str) -> None:
    """Verify all rows without a pause: damage that a read has found is rarely limited to that row."""
    for shard, replica in shards.replicas.items():
        for start in range(0, replica.rows.row_count, ROWS_PER_STEP):
            await verify_vector_range(shards, sha256, shard, start, start + ROWS_PER_STEP)
