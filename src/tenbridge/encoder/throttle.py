"""A wrapper that makes a fast encoder imitate a slow production encoder."""

import threading
import time
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder


class ThrottledEncoder:
    """Limits `encode_documents` over all threads by sleeping. Results and all other methods are unchanged."""

    def __init__(self, encoder: Encoder, max_documents_per_s: float) -> None:
        if not max_documents_per_s > 0:
            raise ValueError(f"max_documents_per_s={max_documents_per_s} must be positive")
        self._encoder = encoder
        self._max_documents_per_s = max_documents_per_s
        self._lock = threading.Lock()
        self._busy_until = 0.0
        self.dimension = encoder.dimension
        self.configuration = encoder.configuration
        self.is_fast = encoder.is_fast
        self.statistics_size = encoder.statistics_size

    def encode_documents(self, texts: Sequence[str]) -> NDArray[np.float32]:
        with self._lock:
            finish_time = max(self._busy_until, time.monotonic()) + len(texts) / self._max_documents_per_s
            self._busy_until = finish_time
        vectors = self._encoder.encode_documents(texts)
        time.sleep(max(finish_time - time.monotonic(), 0))
        return vectors

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self._encoder.encode_queries(texts)

    def get_parameters(self) -> NDArray[np.float32]:
        return self._encoder.get_parameters()

    def train(self, pairs: Sequence[tuple[str, str]], seed: int) -> NDArray[np.float32]:
        return self._encoder.train(pairs, seed)

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        return self._encoder.compute_step(mean_update, contributor_count)

    def count_statistics(self, texts: Sequence[str]) -> NDArray[np.uint32]:
        return self._encoder.count_statistics(texts)

    def serialize(
        self, parameters: NDArray[np.float32] | None = None, statistics: NDArray[np.uint32] | None = None
    ) -> bytes:
        return self._encoder.serialize(parameters, statistics)
