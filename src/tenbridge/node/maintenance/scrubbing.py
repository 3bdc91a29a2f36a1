"""Finds damaged vectors before a search or a build reads them. The backfill then replaces them."""

from tenbridge.node.state.shards import LocalShards
from tenbridge.node.state.verification import ROWS_PER_STEP, verify_vector_range
from tenbridge.service import TaskSet

# 10 million rows per node take about 20 minutes (journal/corruption-repair.md).
STEP_INTERVAL_S = 1.0
# A smaller node takes this long for all its rows, unless it would then be slower than this rate.
CYCLE_S = 600.0
MIN_ROWS_PER_S = 1_024


class VectorScrubber:
    """Cycles through the rows of the active version."""

    def __init__(self, shards: LocalShards, tasks: TaskSet) -> None:
        self._shards = shards
        self._remaining_ranges: list[tuple[int, int]] = []
        self._step_row_count = 0
        tasks.run_periodically(self._verify_next_range, self._get_interval, "scrub vectors")

    def _get_interval(self) -> float:
        row_count = sum(replica.rows.row_count for replica in self._shards.replicas.values())
        return max(self._step_row_count / max(row_count / CYCLE_S, MIN_ROWS_PER_S), STEP_INTERVAL_S)

    async def _verify_next_range(self) -> None:
        shards = self._shards
        self._remaining_ranges = self._remaining_ranges or [
            (shard, start)
            for shard, replica in shards.replicas.items()
            for start in range(0, replica.rows.row_count, ROWS_PER_STEP)
        ]
        if shards.record is None or not self._remaining_ranges:
            return
        sha256 = shards.record.active.sha256
        shard, start = self._remaining_ranges.pop()
        stop = min(start + ROWS_PER_STEP, shards.replicas[shard].rows.row_count)
        self._step_row_count = stop - start
        await verify_vector_range(shards, sha256, shard, start, stop)
