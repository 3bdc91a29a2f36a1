"""What sites contribute to a round, and what is published of the sums."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tenbridge.training.samples import SiteSample
from tenbridge.training.vocabulary import Vocabulary, select_words
from tenbridge.training.vocabulary_sum import (
    create_vocabulary_filter,
    mark_words,
    measure_marked_share,
    select_shared_cells,
)


class Design:
    """Rounds without a vocabulary."""

    def filter_samples(self, samples: Sequence[SiteSample]) -> Sequence[SiteSample]:
        return samples

    def sum_statistics(self, site_statistics: NDArray[np.uint32]) -> NDArray[np.uint32]:
        """`site_statistics` has one row per site."""
        return site_statistics.sum(axis=0, dtype=np.uint32)

    def average_updates(self, updates: Sequence[NDArray[np.float32]], dimension: int) -> NDArray[np.float32]:
        return sum(updates[1:], updates[0]) / np.float32(len(updates))


@dataclass(frozen=True)
class SharedWords(Design):
    """Rounds with the product's vocabulary, in a consortium of any size and with any threshold."""

    min_holding_sites: int
    filters_pairs: bool = True

    def filter_samples(self, samples: Sequence[SiteSample]) -> Sequence[SiteSample]:
        key, next_filter = secrets.token_bytes(32), create_vocabulary_filter(len(samples))
        while next_filter is not None:
            block_count, word_count = next_filter.block_count, next_filter.max_site_words
            counters = sum(mark_words(select_words(each, word_count), key, block_count) for each in samples)
            next_filter = next_filter.choose_replacement(measure_marked_share(counters, block_count))
        vocabulary = Vocabulary(select_shared_cells(counters, block_count, self.min_holding_sites), key)
        return [
            SiteSample(
                vocabulary.filter_pairs(sample.pairs) if self.filters_pairs else sample.pairs,
                [vocabulary.filter_text(text) for text in sample.texts],
            )
            for sample in samples
        ]
