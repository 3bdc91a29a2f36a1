"""Paces puts by the background budget, and by the unindexed rows that a search must index first."""

import asyncio
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

from tenbridge.background_budget import BackgroundBudget
from tenbridge.clock import read_clock
from tenbridge.files import measure_write_seconds
from tenbridge.limits import MAX_ENTRY_BYTES
from tenbridge.node.state.shards import LocalShards, ShardReplica

# The backlog is measured by `estimate_indexing_cost`, in bytes of prose.
MAX_NODE_BACKLOG_BYTES = 3 * 1024 * 1024
# A hybrid search first indexes the backlog, at about 25 ms per MiB, and so does its hedge at each replica.
MAX_BUSY_BACKLOG_BYTES = 256 * 1024
MIN_BUSY_SEARCH_RATE = 5.0
# A leader has the gateway split a put of several records above this cost. An entry of prose stays whole.
MAX_ENTRY_COST = 2 * MAX_ENTRY_BYTES
# Half of a bulk write's timeout, so that one shard's stuck build fails no write to another shard.
MAX_BACKLOG_WAIT_S = 15.0
POLL_INTERVAL_S = 0.005
# A leader receives a put and sends it to two followers, and the node follows two other leaders' puts.
BUDGET_BYTES_PER_PUT_BYTE = 5
# While searches arrive, their exact scans of the vectors in no segment may take this share of a core,
MAX_TAIL_CORE_SHARE = 0.1
# and this long each.
MAX_TAIL_SCAN_S = 0.02
MIN_SEARCH_RATE = 0.1
# A build of fewer rows consists mostly of its fixed cost.
MIN_PACED_TAIL_ROWS = 32_768
# Each may remove thousands of chunks, and the shard's other writes wait for those before them.
MAX_UNAPPLIED_DELETIONS = 4
# Seconds in writes per second, summed over threads. One hung write gives 1.
MIN_DISK_BOUND_RATIO = 0.9


def count_backlog_bytes(shards: LocalShards) -> int:
    """Followers count too, so a node that cannot keep up with other leaders adds no rows of its own."""
    return sum(replica.terms.count_backlog_bytes() for replica in shards.replicas.values())


class BacklogMonitor:
    """Detects that the disk keeps the backlog near its limit, so that another node should lead."""

    def __init__(self, shards: LocalShards) -> None:
        self._shards = shards
        self._sample_time, self._write_seconds = read_clock(), measure_write_seconds()
        self.is_disk_bound = False

    def take_sample(self) -> None:
        now, write_seconds = read_clock(), measure_write_seconds()
        is_disk_busy = write_seconds - self._write_seconds > MIN_DISK_BOUND_RATIO * (now - self._sample_time)
        self._sample_time, self._write_seconds = now, write_seconds
        has_backlog = count_backlog_bytes(self._shards) >= MAX_NODE_BACKLOG_BYTES / 2
        # Each finished build empties the backlog, so only the disk shows that the node has recovered.
        self.is_disk_bound = is_disk_busy and (has_backlog or self.is_disk_bound)


class BacklogLimiter:
    """Admitted puts count until they are applied, so that concurrent ones do not pass together.

    A put queues only behind those whose cost has the same order of magnitude.
    """

    def __init__(self, shards: LocalShards, budget: BackgroundBudget) -> None:
        self._shards = shards
        self._budget = budget
        self._turn_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._reserved_cost = 0
        # When the backlog last had room for a put.
        self._progress_time = -math.inf

    @asynccontextmanager
    async def reserve_bytes(
        self, byte_count: int, require_leadership: Callable[[], None], cost: int = 0
    ) -> AsyncIterator[None]:
        """`cost` defaults to that of prose."""
        cost, arrival_time = cost or byte_count, read_clock()
        async with self._turn_locks[int(math.log10(cost + 1))]:
            with suppress(TimeoutError):
                async with asyncio.timeout(arrival_time + MAX_BACKLOG_WAIT_S - read_clock()):
                    await self._budget.acquire_bytes(BUDGET_BYTES_PER_PUT_BYTE * byte_count, math.inf)
            while self._must_wait(arrival_time):
                require_leadership()
                await asyncio.sleep(POLL_INTERVAL_S)
        self._reserved_cost += cost
        try:
            yield
        finally:
            self._reserved_cost -= cost

    def _must_wait(self, arrival_time: float) -> bool:
        """While searches arrive, an overdue put passes a full backlog only if the builds are stuck."""
        now = read_clock()
        is_overdue = now - arrival_time >= MAX_BACKLOG_WAIT_S
        if self._reserved_cost + count_backlog_bytes(self._shards) < self._select_backlog_limit():
            self._progress_time = now
            return not is_overdue and self._is_tail_too_long()
        is_stuck = now - self._progress_time >= MAX_BACKLOG_WAIT_S
        return not is_overdue or (not is_stuck and self._budget.estimate_search_rate() >= MIN_SEARCH_RATE)

    def _select_backlog_limit(self) -> int:
        is_busy = self._budget.estimate_search_rate() >= MIN_BUSY_SEARCH_RATE
        return MAX_BUSY_BACKLOG_BYTES if is_busy else MAX_NODE_BACKLOG_BYTES

    def _is_tail_too_long(self) -> bool:
        record, search_rate = self._shards.record, self._budget.estimate_search_rate()
        if search_rate < MIN_SEARCH_RATE or record is None:
            return False
        if (index := self._shards.get_index(record.active.sha256)) is None:
            return False
        snapshots = {shard: replica.rows for shard, replica in self._shards.replicas.items()}
        row_count, scan_s = index.measure_tail(snapshots)
        return row_count >= MIN_PACED_TAIL_ROWS and scan_s > min(
            MAX_TAIL_CORE_SHARE / search_rate, MAX_TAIL_SCAN_S
        )


class DeletionLimiter:
    """Many deletions of one shard may wait for their barriers together, but only a few for their turn."""

    def __init__(self) -> None:
        self._turn_lock = asyncio.Lock()
        self._admitted_keys: list[bytes] = []

    @asynccontextmanager
    async def admit_deletion(self, replica: ShardReplica, key: bytes) -> AsyncIterator[None]:
        async with self._turn_lock:
            while self._count_unapplied_keys(replica) >= MAX_UNAPPLIED_DELETIONS:
                await asyncio.sleep(POLL_INTERVAL_S)
        self._admitted_keys.append(key)
        try:
            yield
        finally:
            with suppress(ValueError):
                self._admitted_keys.remove(key)

    def _count_unapplied_keys(self, replica: ShardReplica) -> int:
        self._admitted_keys = [each for each in self._admitted_keys if not replica.state.is_key_applied(each)]
        return len(self._admitted_keys)
