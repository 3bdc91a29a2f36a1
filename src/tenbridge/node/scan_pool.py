"""The threads that run scans too long for the event loop."""

import contextlib
import math
import threading
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError, ThreadPoolExecutor
from itertools import chain, pairwise

from msgspec.structs import replace

from tenbridge.errors import OverloadedError
from tenbridge.index.hits import join_hit_blocks
from tenbridge.node.hit_documents import limit_documents
from tenbridge.protocol.search import QueryBatch, ShardRequest, ShardResult

# A longer scan is divided among the threads, so that a large batch takes no longer than a small one.
PART_S = 0.004
# Each part waits for the GIL once per shard, so parts are longer while others run (journal/site-profile.md).
BUSY_PART_FACTOR = 3


class ScanPool:
    """Threads behind a queue that is bounded by its estimated delay."""

    def __init__(self, thread_count: int, max_queue_delay_s: float) -> None:
        self._executor = ThreadPoolExecutor(thread_count, "scan")
        self._thread_count = thread_count
        self._max_queued_s = thread_count * max_queue_delay_s
        self._queued_s = 0.0
        self._lock = threading.Lock()

    def submit_scan(
        self, scan: Callable[[QueryBatch], ShardResult], request: ShardRequest, estimated_s: float
    ) -> Future[ShardResult]:
        """`scan` must not raise. Cancellation skips the parts that have not started."""
        if self._queued_s > self._max_queued_s:
            raise OverloadedError(f"queued_s={self._queued_s:.3g} exceeds {self._max_queued_s:.3g}")
        part_s = PART_S * (BUSY_PART_FACTOR if self._queued_s > PART_S else 1)
        parts = _divide_batch(request.batch, min(math.ceil(estimated_s / part_s), self._thread_count))
        future: Future[ShardResult] = Future()
        results: dict[int, ShardResult | None] = {}

        def scan_part(index: int) -> None:
            result = None if future.cancelled() else scan(parts[index])
            with self._lock:
                self._queued_s -= estimated_s / len(parts)
                results[index] = result
                is_last = len(results) == len(parts)
            if is_last and not future.cancelled():
                ordered_results = [each for _, each in sorted(results.items()) if each]
                with contextlib.suppress(InvalidStateError):
                    future.set_result(_join_results(ordered_results, request.is_own_site))

        with self._lock:
            self._queued_s += estimated_s
        for index in range(len(parts)):
            self._executor.submit(scan_part, index)
        return future


def _divide_batch(batch: QueryBatch, part_count: int) -> list[QueryBatch]:
    """The last part gets the identifier rows, and at least as many queries. A selection is evaluated once."""
    row_count = len(batch.limits)
    part_count = min(part_count, batch.query_count)
    if part_count < 2 or batch.options.selection is not None or len(batch.vectors) % row_count:
        return [batch]
    row_size, last_start = len(batch.vectors) // row_count, max(batch.query_count - len(batch.identifiers), 0)
    starts = {min(batch.query_count * index // part_count, last_start) for index in range(part_count)}
    return [
        replace(
            batch,
            vectors=batch.vectors[start * row_size : stop * row_size],
            limits=batch.limits[start:stop],
            identifiers=batch.identifiers if stop == row_count else (),
            floors=batch.slice_floors(start, stop),
        )
        for start, stop in pairwise([*sorted(starts), row_count])
    ]


def _join_results(results: list[ShardResult], is_own_site: bool) -> ShardResult:
    """Only the own site's gateways can fetch a document that the reply omits."""
    if len(results) == 1:
        return results[0]
    if failed_result := next((result for result in results if result.failure is not None), None):
        return failed_result
    parts = [result.documents for result in results]
    documents = limit_documents(parts) if is_own_site else list(chain(*parts))
    return replace(
        results[0], block=join_hit_blocks([result.block for result in results]), documents=documents
    )
