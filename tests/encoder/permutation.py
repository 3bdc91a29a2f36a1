"""Creates model versions that rank identically but whose vectors must never be mixed."""

import tempfile
from pathlib import Path

import numpy as np

from tenbridge.encoder.loading import load_encoder


def permute_model(content: bytes, seed: int = 1) -> bytes:
    """Return the hashed model with its coordinates permuted.

    Scores within either model are equal. A query of one scores near 0 against documents of the other.
    """
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "model.safetensors")
        path.write_bytes(content)
        encoder = load_encoder(path)
    table = encoder.get_parameters().reshape(-1, encoder.dimension)
    permutation = np.random.default_rng(seed).permutation(encoder.dimension)
    return encoder.serialize(table[:, permutation].ravel())
