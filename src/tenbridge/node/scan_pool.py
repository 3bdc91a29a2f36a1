"""The threads that run scans too long for the event loop."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from tenbridge.errors import OverloadedError
from tenbridge.protocol.search import ShardResult


class ScanPool:
    """Threads behind a queue that is bounded by its estimated delay."""

    def __init__(self, thread_count: int, max_queue_delay_s: float) -> None:
        self._executor = ThreadPoolExecutor(thread_count, "scan")
        self._max_queued_s = thread_count * max_queue_delay_s
        self._queued_s = 0.0
        self._lock = threading.Lock()

    def submit_scan(self, scan: Callable[[], ShardResult], estimated_s: float) -> Future[ShardResult]:
        """Cancellation removes a scan that has not started."""
        if self._queued_s > self._max_queued_s:
            raise OverloadedError(f"queued_s={self._queued_s:.3g} exceeds {self._max_queued_s:.3g}")
        self._add_queued_time(estimated_s)
        future = self._executor.submit(scan)
        future.add_done_callback(lambda _: self._add_queued_time(-estimated_s))
        return future

    def _add_queued_time(self, seconds: float) -> None:
        with self._lock:
            self._queued_s += seconds
