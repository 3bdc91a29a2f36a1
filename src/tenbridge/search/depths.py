"""Asks each of many sites for only half of a long list, which nearly always holds all of its survivors.

A query whose merged list exhausts a site's half is repeated with its whole `k`, so none is truncated
(journal/burst-cost.md).
"""

from collections import Counter
from collections.abc import Sequence

# With a smaller k or fewer sites, one site would too often supply half of the hits.
MIN_HALVED_LIMIT = 64
MIN_SITE_COUNT = 16
# Above this share of repetitions, their latency would show in the tail.
MAX_REPETITION_SHARE = 0.04
_SMOOTHING = 0.005


def _halve_limit(limit: int) -> int:
    return (limit + 1) // 2


def exhausts_depth(hits: Sequence[tuple[int, str, float]], depth: int) -> bool:
    """Return whether one site supplied `depth` of the merged `hits`, which begin with their site's index."""
    return max(Counter([hit[0] for hit in hits]).values(), default=0) >= depth


class DepthPolicy:
    """Lists of full depth also show whether half would have sufficed, so halving resumes without trials."""

    def __init__(self) -> None:
        self._repetition_share = 0.0

    def choose_depth(self, limit: int, site_count: int) -> int:
        if limit < MIN_HALVED_LIMIT or site_count < MIN_SITE_COUNT:
            return limit
        return limit if self._repetition_share > MAX_REPETITION_SHARE else _halve_limit(limit)

    def check_hits(self, hits: Sequence[tuple[int, str, float]], limit: int, depth: int) -> bool:
        """Return whether `hits`, merged from lists of `depth`, are those that lists of `limit` would give."""
        if limit < MIN_HALVED_LIMIT:
            return True
        is_concentrated = exhausts_depth(hits, _halve_limit(limit))
        self._repetition_share += _SMOOTHING * (is_concentrated - self._repetition_share)
        return depth == limit or not is_concentrated
