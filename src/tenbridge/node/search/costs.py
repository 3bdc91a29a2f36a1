"""What scans cost on this node, and how much of that its event loop may take."""

from time import thread_time

from tenbridge.protocol.search import QueryBatch

# A hand-off to a thread costs about 0.2 ms of CPU, which matters only for a scan that is shorter than this.
MAX_LOOP_SCAN_S = 0.001
# Some queries take ten times their estimate, and one that is then abandoned wastes more than many hand-offs.
MAX_LOOP_QUERY_S = 0.0002
# While the event loop is busy for more than this share of the time, with scans or with anything else, scans
# run in threads. So they never take the time that a burst of messages needs, nor make an idle loop report a
# backlog (`loop_lag.FULL_BACKLOG_BUSY_SHARE`).
LOOP_SCAN_SHARE = 0.25
MAX_SAVED_LOOP_TIME_S = 0.004
_SMOOTHING = 0.1
# Clipping keeps one pause of the process from raising the estimates for long.
_MAX_SAMPLE_RATIO = 3.0


class ScanCosts:
    """The recent time per query of the scans without a selection, by order of magnitude of k and terms."""

    def __init__(self) -> None:
        self._seconds: dict[int, float] = {}
        # The router and the searcher ask about the same batch in turn.
        self._batch: QueryBatch | None = None
        self._keys: list[int] = []
        self._expected_s = 0.0

    def estimate_seconds(self, batch: QueryBatch) -> float:
        """A query of a new kind counts as free."""
        if batch is not self._batch:
            seconds, keys, terms, total_s = self._seconds, [], batch.scored_terms, 0.0
            for index, limit in enumerate(batch.limits):
                keys.append(key := limit.bit_length() << 8 | (len(terms[index]).bit_length() if terms else 0))
                total_s += seconds.get(key, 0.0)
            self._batch, self._keys, self._expected_s = batch, keys, total_s
        return self._expected_s

    def record_scan(self, batch: QueryBatch, duration_s: float) -> None:
        """The batch's queries share the error in proportion to their estimates."""
        self.estimate_seconds(batch)
        seconds, keys, expected_s, self._batch = self._seconds, self._keys, 0.0, None
        for key in keys:
            expected_s += seconds.setdefault(key, duration_s / len(keys) or 1e-6)
        factor = 1 + _SMOOTHING * (min(duration_s / expected_s, _MAX_SAMPLE_RATIO) - 1)
        for key in set(keys):
            seconds[key] *= factor


class LoopBudget:
    """A token bucket of the event loop's time, to which all work of the calling thread is charged."""

    def __init__(self) -> None:
        self._saved_s = self._refill_time = 0.0
        self._charged_cpu_s = thread_time()

    def admit_scan(self, expected_s: float, query_count: int, now: float) -> bool:
        if expected_s > MAX_LOOP_SCAN_S or expected_s > query_count * MAX_LOOP_QUERY_S:
            return False
        cpu_s, previous_s = thread_time(), self._saved_s
        saved_s = previous_s + LOOP_SCAN_SHARE * (now - self._refill_time) - (cpu_s - self._charged_cpu_s)
        # Only scans incur a lasting debt, so they return to the event loop as soon as a burst has ended.
        self._saved_s = min(max(saved_s, min(previous_s, -MAX_SAVED_LOOP_TIME_S)), MAX_SAVED_LOOP_TIME_S)
        self._refill_time, self._charged_cpu_s = now, cpu_s
        return expected_s < self._saved_s

    def charge_scan(self, duration_s: float) -> None:
        """`duration_s` replaces the CPU time of the admitted scan, which excludes its page faults."""
        self._saved_s -= duration_s
        self._charged_cpu_s = thread_time()
