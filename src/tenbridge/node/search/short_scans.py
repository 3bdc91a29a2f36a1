"""Short scans that are one native call, in the event loop or in threads that never take the GIL."""

import asyncio
import math
from collections.abc import Callable

from tenbridge._native import scan as native
from tenbridge.index.hybrid import LexicalArguments
from tenbridge.protocol.search import QueryBatch, ShardRequest
from tenbridge.terms.hybrid import choose_dense_limit
from tenbridge.terms.scan import ShardScan
from tenbridge.transport.flushing import Flusher

# The share of a site in the threads is charged at least this much per scan, also for an unknown kind.
MIN_CHARGED_SCAN_S = 0.0001
# A hedge repeats a scan that is probably queued too. So in a backlog, the hedges of 40 sites together get
# a smaller share than one site's first attempts (journal/bugs/hedges-starve-busiest-bank.md).
HEDGE_WEIGHT = 1 / 64


class ShortScan:
    """What the searches of one plan share. `scan` has nothing left to prepare, and no selection."""

    __slots__ = ("_dense_limits", "_postings", "index_scan")

    def __init__(self, scan: ShardScan) -> None:
        """Raises ValueError if the postings do not fit the rows."""
        self.index_scan = scan.unfiltered_scan
        self._postings = native.PostingsView(self.index_scan.shards, scan.postings) if scan.postings else ()
        self._dense_limits = (choose_dense_limit(scan.snapshots.values()),)

    def create_lexical_search(self, batch: QueryBatch) -> LexicalArguments | None:
        terms = batch.scored_terms
        return (self._postings, terms, self._dense_limits * len(terms)) if terms else None


class ShortScanPool:
    """Calling sites get equal shares of the threads. The hedges of each have a separate, small share."""

    def __init__(self, thread_count: int, flusher: Flusher) -> None:
        self._pool = pool = native.ScanPool(thread_count)
        self._finish_tags: dict[tuple[str, bool], float] = {}
        self._flusher = flusher
        asyncio.get_running_loop().add_reader(pool.fileno(), self.collect_scans)

    def collect_scans(self) -> None:
        """Call the callbacks of the finished scans."""
        with self._flusher:
            self._pool.run_callbacks()

    @property
    def idle_thread_count(self) -> int:
        return self._pool.idle_thread_count

    def submit_scan(
        self,
        scan: ShortScan,
        request: ShardRequest,
        expected_s: float,
        max_wait_s: float,
        time_limit_s: float,
        callback: Callable[[], None],
    ) -> native.ScanTask | None:
        """Return None if the scan would wait too long. Raises TimeoutError, or ValueError for bad queries."""
        batch, flow = request.batch, (request.calling_site, request.is_hedge)
        arguments = scan.index_scan.list_arguments(
            batch.vectors, batch.limits, scan.create_lexical_search(batch), time_limit_s
        )
        previous_tag, charged_s = self._finish_tags.get(flow, -math.inf), max(expected_s, MIN_CHARGED_SCAN_S)
        weight = HEDGE_WEIGHT if request.is_hedge else 1.0
        task = self._pool.submit_search(arguments, callback, previous_tag, charged_s, max_wait_s, weight)
        if task is not None:
            self._finish_tags[flow] = task.finish_tag
        return task
