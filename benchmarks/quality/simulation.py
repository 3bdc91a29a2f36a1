"""Federated averaging in one process, without a cluster, masking or redaction."""

import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from benchmarks.quality.dataset import Dataset
from benchmarks.quality.partition import SiteData
from benchmarks.quality.scoring import evaluate_encoder
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.loading import load_encoder


def open_model(content: bytes) -> Encoder:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "model.safetensors")
        path.write_bytes(content)
        return load_encoder(path)


def aggregate_updates(base: Encoder, updates: Iterable[np.ndarray], statistics: np.ndarray) -> bytes:
    """Return the model file that the coordinator computes from the sites' `updates`."""
    parameters = base.get_parameters()
    total, contributor_count = np.zeros_like(parameters), 0
    for update in updates:
        total += update
        contributor_count += 1
    step = base.compute_step(total / contributor_count, contributor_count)
    return base.serialize(parameters + step, statistics)


class Simulation:
    def __init__(self, model: bytes, sites: Sequence[SiteData], seed: int) -> None:
        self._encoder = open_model(model)
        self._generator = np.random.default_rng(seed)
        self._site_pairs = [site.list_text_pairs() for site in sites if site.pairs]
        texts = [text for site in sites for text in site.documents.values()]
        self._statistics = self._encoder.count_statistics(texts)

    def run_round(self) -> None:
        updates = (
            self._encoder.train(pairs, int(self._generator.integers(1 << 32))) for pairs in self._site_pairs
        )
        self._encoder = open_model(aggregate_updates(self._encoder, updates, self._statistics))

    def evaluate_search(self, dataset: Dataset) -> float:
        """Return the nDCG@10 of exact search under the current model."""
        return evaluate_encoder(dataset, self._encoder)
