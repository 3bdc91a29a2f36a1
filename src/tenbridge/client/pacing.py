"""Sizes document batches by the site's measured speed.

A site embeds documents before it acknowledges them. A transformer on a CPU is thousands of times slower than
the hashed encoder, so a batch that suits one exceeds every timeout with the other.
"""

TARGET_DURATION_S = 5.0
# About 3 s for a small transformer on one core.
INITIAL_COST_LIMIT = 32 * 1024
_MIN_LINE_COST = 128


def estimate_cost(line: bytes) -> int:
    return max(len(line), _MIN_LINE_COST)


class BatchPacer:
    """Threads may share it: a lost update only delays the adaptation by one batch."""

    def __init__(self) -> None:
        self.cost_limit: float = INITIAL_COST_LIMIT

    def record_success(self, cost: int, duration_s: float) -> None:
        """A quick batch never lowers the limit, because a small one consists mostly of fixed costs."""
        target_cost = cost * TARGET_DURATION_S / max(duration_s, 1e-3)
        self.cost_limit = target_cost if duration_s > TARGET_DURATION_S else max(self.cost_limit, target_cost)

    def record_failure(self) -> None:
        self.cost_limit = min(self.cost_limit, INITIAL_COST_LIMIT)
