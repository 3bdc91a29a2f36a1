"""Latency statistics. A miss has infinite latency, which JSON reports show as null."""

import math

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from benchmarks.profiles import P99_LIMIT_S

# Recovery from overload means that this many consecutive seconds meet the p99 limit.
_RECOVERED_SECONDS = 3


class Percentiles(Struct, kw_only=True):
    count: int
    p50_ms: float | None
    p99_ms: float | None
    p999_ms: float | None

    def meets_limit(self) -> bool:
        return self.p99_ms is not None and self.p99_ms <= P99_LIMIT_S * 1000


class Overload(Struct, kw_only=True):
    """Goodput counts complete responses; timely goodput only those within the p99 limit."""

    offered_per_s: float
    goodput_per_s: float
    timely_goodput_per_s: float
    recovery_s: float | None


def compute_percentiles(latencies_s: ArrayLike) -> Percentiles:
    """Nearest-rank percentiles, None where infinite or without data."""
    ordered = np.sort(latencies_s)

    def select_ms(permille: int) -> float | None:
        value = ordered[math.ceil(len(ordered) * permille / 1000) - 1] if len(ordered) else math.inf
        return round(float(value) * 1000, 2) if value < math.inf else None

    return Percentiles(
        count=len(ordered), p50_ms=select_ms(500), p99_ms=select_ms(990), p999_ms=select_ms(999)
    )


class LatencySeries:
    """Latencies by the scheduled offset of each query in the window."""

    def __init__(self, offsets_s: NDArray[np.float64], latencies_s: NDArray[np.float64]) -> None:
        order = np.argsort(offsets_s)
        self._offsets_s = offsets_s[order]
        self._latencies_s = latencies_s[order]

    def select_interval(self, start_s: float, duration_s: float) -> NDArray[np.float64]:
        return self._latencies_s[slice(*np.searchsorted(self._offsets_s, [start_s, start_s + duration_s]))]

    def summarize_windows(self, width_s: int, duration_s: float) -> list[Percentiles]:
        starts = range(0, math.ceil(duration_s), width_s)
        return [compute_percentiles(self.select_interval(start, width_s)) for start in starts]

    def summarize_overload(self, start_s: float, duration_s: float) -> Overload:
        latencies = self.select_interval(start_s, duration_s)
        end_s = start_s + duration_s
        is_normal = [
            compute_percentiles(self.select_interval(end_s + second, 1)).meets_limit()
            for second in range(math.ceil(self._offsets_s[-1] - end_s))
        ]
        recovered = (
            second
            for second in range(len(is_normal) - _RECOVERED_SECONDS + 1)
            if all(is_normal[second : second + _RECOVERED_SECONDS])
        )
        return Overload(
            offered_per_s=len(latencies) / duration_s,
            goodput_per_s=int(np.isfinite(latencies).sum()) / duration_s,
            timely_goodput_per_s=int((latencies <= P99_LIMIT_S).sum()) / duration_s,
            recovery_s=next(recovered, None),
        )
