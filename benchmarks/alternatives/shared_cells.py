"""A threshold on hashed features, which lost to the vocabulary: see journal/names-in-models.md."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from benchmarks.name_exposure.designs import Design


@dataclass(frozen=True)
class SharedCells(Design):
    """Publishes a counter or changes a table row only if `min_site_count` sites contributed to it.

    It needs no further phase: each site adds one indicator per counter and row to its payloads. But a name
    passes wherever other sites' features collide with it, and its character trigrams are common.
    """

    min_site_count: int = 3

    def sum_statistics(self, site_statistics: NDArray[np.uint32]) -> NDArray[np.uint32]:
        is_shared = np.count_nonzero(site_statistics, axis=0) >= self.min_site_count
        return super().sum_statistics(site_statistics) * is_shared

    def average_updates(self, updates: Sequence[NDArray[np.float32]], dimension: int) -> NDArray[np.float32]:
        site_counts = np.sum([update.reshape(-1, dimension).any(axis=1) for update in updates], axis=0)
        is_shared = np.repeat(site_counts >= self.min_site_count, dimension)
        return super().average_updates(updates, dimension) * is_shared
