"""The corpus statistics of a round: the term counts of hybrid ranking, then the encoder's own counts."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import TERM_COUNTS_SIZE, count_terms
from tenbridge.protocol.training import SumKind
from tenbridge.training.payload import PayloadLayout


def create_layouts(encoder: Encoder, site_count: int) -> dict[SumKind, PayloadLayout]:
    return {
        SumKind.WEIGHTS: PayloadLayout(site_count, 0, len(encoder.get_parameters())),
        SumKind.STATISTICS: PayloadLayout(site_count, TERM_COUNTS_SIZE + encoder.statistics_size, 0),
    }


def count_statistics(encoder: Encoder, texts: Sequence[str]) -> NDArray[np.uint32]:
    return np.concatenate([count_terms(texts), encoder.count_statistics(texts)])


def split_statistics(statistics: NDArray[np.uint32]) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Return the term counts and the encoder's counts."""
    return statistics[:TERM_COUNTS_SIZE], statistics[TERM_COUNTS_SIZE:]
