"""Score floors: what the k-th merged score of a query is almost sure to reach. No I/O.

Most sites have no hit near the merged top k. With a floor, they do not rerank the candidates below it.
A query whose merged list ends below its floor is repeated without one (journal/score-floors.md).
"""

import math
from collections import deque

# With fewer sites, each one's own k-th score is already close to the merged one.
MIN_SITE_COUNT = 8
# This share of the queries is repeated, so it must stay well under the 1% that decides the p99.
QUANTILE = 0.005
HISTORY_LENGTH = 400
# A floor is first set after this many scores, and then updated as often.
UPDATE_INTERVAL = 40


class ScoreFloors:
    """The history outlives a model version: if scores shift down, the repeated queries soon lower it."""

    def __init__(self) -> None:
        self._histories: dict[int, deque[float]] = {}
        self._score_counts: dict[int, int] = {}
        self._floors: dict[int, float] = {}

    def get_floor(self, k: int) -> float:
        return self._floors.get(k, -math.inf)

    def accept_result(self, k: int, floor: float, kth_score: float) -> bool:
        """Return whether a list found under `floor` stands. `kth_score` is -inf for a list shorter than k."""
        if kth_score < floor:
            return False
        history = self._histories.setdefault(k, deque(maxlen=HISTORY_LENGTH))
        history.append(kth_score)
        self._score_counts[k] = self._score_counts.get(k, 0) + 1
        if self._score_counts[k] % UPDATE_INTERVAL == 0:
            self._floors[k] = sorted(history)[int(QUANTILE * (len(history) - 1))]
        return True
