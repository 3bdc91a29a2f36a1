"""Federated averaging in one process, without a cluster, masking or redaction."""

import tempfile
from collections.abc import Sequence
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


class Simulation:
    def __init__(self, model: bytes, sites: Sequence[SiteData], seed: int) -> None:
        self._encoder = open_model(model)
        self._generator = np.random.default_rng(seed)
        self._site_pairs = [site.list_text_pairs() for site in sites if site.pairs]
        texts = [text for site in sites for text in site.documents.values()]
        self._statistics = self._encoder.count_statistics(texts)

    def run_round(self) -> None:
        parameters = self._encoder.get_parameters()
        for pairs in self._site_pairs:
            seed = int(self._generator.integers(1 << 32))
            parameters += self._encoder.train(pairs, seed) / len(self._site_pairs)
        self._encoder = open_model(self._encoder.serialize(parameters, self._statistics))

    def evaluate_search(self, dataset: Dataset) -> float:
        """Return the nDCG@10 of exact search under the current model."""
        return evaluate_encoder(dataset, self._encoder)
