"""Decides how long other sites' searches may wait in their sockets, so that more of them are merged."""

from tenbridge.clock import read_clock
from tenbridge.transport.paced_reader import PacedReader

READ_INTERVAL_S = 0.015
SAMPLE_INTERVAL_S = 0.25
# Below either of these, waiting would merge too little. A few sequential clients are never delayed.
MIN_BATCHES_PER_READ = 2
MIN_CALLER_COUNT = 8
# Above this, the scans outweigh the cost per batch, which is all that merging saves.
MAX_SECONDS_PER_QUERY = 0.0005


class SearchPacer:
    def __init__(self, reader: PacedReader) -> None:
        self.is_merging = False
        self._reader = reader
        self._sample_time = read_clock()
        self._callers: list[str] = []

    @property
    def interval_s(self) -> float:
        return self._reader.interval_s

    def record_batches(self, callers: list[str], seconds_per_query: float) -> None:
        self._callers += callers
        if (elapsed_s := read_clock() - self._sample_time) >= SAMPLE_INTERVAL_S:
            self.is_merging = (
                len(set(self._callers)) >= MIN_CALLER_COUNT and seconds_per_query <= MAX_SECONDS_PER_QUERY
            )
            is_paced = (
                self.is_merging and len(self._callers) * READ_INTERVAL_S >= MIN_BATCHES_PER_READ * elapsed_s
            )
            self._reader.interval_s = READ_INTERVAL_S if is_paced else 0.0
            self._sample_time += elapsed_s
            self._callers.clear()
