"""The corpus statistics of a round: the term counts of hybrid ranking, then the encoder's own counts."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import TERM_COUNTS_SIZE, TOTAL_LENGTH_INDEX, count_terms, extract_terms
from tenbridge.protocol.training import SumKind
from tenbridge.training.payload import PayloadLayout


def create_layouts(encoder: Encoder, site_count: int) -> dict[SumKind, PayloadLayout]:
    return {
        SumKind.WEIGHTS: PayloadLayout(site_count, 0, len(encoder.get_parameters())),
        SumKind.STATISTICS: PayloadLayout(site_count, TERM_COUNTS_SIZE + encoder.statistics_size, 0),
    }


def count_statistics(
    encoder: Encoder, texts: Sequence[str], unfiltered_texts: Sequence[str] | None = None
) -> NDArray[np.uint32]:
    """If a vocabulary has filtered `texts`, the total length is that of `unfiltered_texts`, as served."""
    term_counts = count_terms(texts)
    if unfiltered_texts is not None:
        term_counts[TOTAL_LENGTH_INDEX] = extract_terms(unfiltered_texts).total_length
    return np.concatenate([term_counts, encoder.count_statistics(texts)])


def split_statistics(statistics: NDArray[np.uint32]) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Return the term counts and the encoder's counts."""
    return statistics[:TERM_COUNTS_SIZE], statistics[TERM_COUNTS_SIZE:]
