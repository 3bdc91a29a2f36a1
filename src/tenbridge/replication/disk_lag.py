"""Detects that the local disk is much slower than those of a majority."""

from collections import deque

from tenbridge.replication.settings import Timing

# One lease of heartbeats, so that one late fsync does not make a node unhealthy.
REPEATED_LAG_COUNT = 8


class DiskLagMonitor:
    """Samples the majority's durable index at each heartbeat. Disks that are equally slow do not lag."""

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._samples: deque[tuple[int, float]] = deque()
        self._detection_times: deque[float] = deque(maxlen=REPEATED_LAG_COUNT)

    def detect_lag(self, durable_index: int, majority_index: int, now: float) -> bool:
        """Return whether an entry that a majority stored an election timeout ago is not yet durable here."""
        self._samples.append((majority_index, now))
        expected_index = 0
        while now - self._samples[0][1] > self._timing.election_timeout_s:
            expected_index = min(self._samples.popleft()[0], majority_index)
        if is_lagging := durable_index < expected_index:
            self._detection_times.append(now)
        return is_lagging

    def discard_samples(self) -> None:
        self._samples.clear()

    def has_recent_lag(self, now: float) -> bool:
        return self._count_detections(now) > 0

    def has_repeated_lag(self, now: float) -> bool:
        return self._count_detections(now) == REPEATED_LAG_COUNT

    def _count_detections(self, now: float) -> int:
        while self._detection_times and now - self._detection_times[0] > self._timing.disk_lag_expiry_s:
            self._detection_times.popleft()
        return len(self._detection_times)
