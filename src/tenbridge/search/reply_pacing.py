"""Decides when a gateway reads the sites' replies to a batch.

Reading them in one wake-up, when most have arrived, is much cheaper than reading them as they come
(journal/exchange-cost.md). It hides their arrival times, so some batches are read promptly and timed.
"""

from tenbridge.transport.paced_reader import PacedReader

TIMED_BATCH_INTERVAL = 8
MAX_DELAY_S = 0.04
_SMOOTHING = 0.25


class ReplyPacer:
    """`typical_latency_s` is the time in which timed batches reach the minimum coverage."""

    def __init__(self, reader: PacedReader) -> None:
        self.reader = reader
        self.typical_latency_s = 0.0
        self._batch_count = 0
        self._open_count = 0
        self._is_delaying = False

    def open_batch(self, is_ordinary: bool) -> bool:
        """Return whether the batch is timed, as all are without load. `close_batch` must follow."""
        self._end_delay()
        self._open_count += 1
        self._batch_count += is_ordinary
        if not (is_ordinary and self.reader.interval_s and self._batch_count % TIMED_BATCH_INTERVAL):
            return True
        if self._open_count == 1 and self.typical_latency_s > self.reader.interval_s:
            self._is_delaying = True
            self.reader.pause_reading(self.typical_latency_s)
        return False

    def close_batch(self) -> None:
        self._open_count -= 1
        if not self._open_count:
            self._is_delaying = False
            self.reader.resume_reading()

    def record_latency(self, latency_s: float) -> None:
        self.typical_latency_s += _SMOOTHING * (min(latency_s, MAX_DELAY_S) - self.typical_latency_s)

    def _end_delay(self) -> None:
        if self._is_delaying:
            self._is_delaying = False
            self.reader.resume_reading()
