"""A random order of equivalent nodes that favours those that have recently answered sooner."""

import random
from collections.abc import Iterable

from tenbridge.search.routing import Target

# A node's share of the requests is inversely proportional to this power of its expected latency.
LATENCY_EXPONENT = 3
# Faster nodes count as equal.
MIN_LATENCY_S = 0.002


class LatencyRanking:
    """Each draw multiplies a node's latency by `decay`, so that an avoided node is tried again."""

    def __init__(self, targets: Iterable[Target], smoothing: float, decay: float) -> None:
        self._latencies_s = dict.fromkeys(targets, MIN_LATENCY_S)
        self._smoothing = smoothing
        self._decay = decay

    def record_latency(self, target: Target, latency_s: float) -> None:
        """Clipping keeps one stall or one long batch from diverting the requests."""
        previous_s = self._latencies_s[target]
        self._latencies_s[target] += self._smoothing * (min(latency_s, 3 * previous_s) - previous_s)

    def draw_rank(self, target: Target, open_call_count: int = 0) -> float:
        """Return a sort key. The lowest is asked first."""
        latency_s = self._latencies_s[target] = max(self._decay * self._latencies_s[target], MIN_LATENCY_S)
        return random.expovariate(1) * (latency_s * (1 + open_call_count)) ** LATENCY_EXPONENT
