"""Converts a sentence-transformers model to a model file. Needs the `transformer` extra."""

from pathlib import Path
from typing import get_args

import numpy as np
from sentence_transformers import SentenceTransformer

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.transformer import Pooling, TransformerEncoder, TransformerOptions, pack_transformer

_PROBE_TEXTS = ["Wire transfers were split below the reporting limit.", "Überweisung 4711"]
_PROBE_TOLERANCE = 1e-3


def convert_pretrained_model(name: str) -> bytes:
    try:
        source = SentenceTransformer(name, device="cpu", model_kwargs={"use_safetensors": True}).float()
    except (OSError, ValueError) as error:
        raise InvalidModelError(f"name={name!r} cannot be loaded: {error}") from error
    network = getattr(source[0], "auto_model", None)
    if network is None:
        raise InvalidModelError(f"name={name!r} starts with {type(source[0]).__name__}, expected Transformer")

    query_prefix = source.prompts.get("query") or ""
    expected_vectors = source.encode(_PROBE_TEXTS, prompt=query_prefix, normalize_embeddings=True)
    # Comparing outputs finds the pooling mode, and also refuses every step that the file cannot express.
    for pooling in get_args(Pooling):
        options = TransformerOptions(
            base_model=Path(name).resolve().name if Path(name).is_dir() else name,
            architecture=network.config.model_type,
            pooling=pooling,
            max_tokens=str(source.max_seq_length),
            query_prefix=query_prefix,
            document_prefix=source.prompts.get("document") or source.prompts.get("passage") or "",
        )
        encoder = TransformerEncoder(pack_transformer(options, network, source.tokenizer.backend_tokenizer))
        vectors = encoder.encode_queries(_PROBE_TEXTS)
        if vectors.shape == expected_vectors.shape and np.allclose(
            vectors, expected_vectors, atol=_PROBE_TOLERANCE
        ):
            return encoder.serialize()
    raise InvalidModelError(
        f"name={name!r} has modules={[type(module).__name__ for module in source]}, "
        "expected a transformer followed only by mean or CLS pooling and normalisation"
    )
