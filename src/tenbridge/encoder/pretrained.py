"""Converts a sentence-transformers model to a model file. Needs the `transformer` extra."""

from pathlib import Path
from typing import Any, get_args

import numpy as np
from sentence_transformers import SentenceTransformer
from sentence_transformers.util import load_file_path

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.model_file import ModelFile
from tenbridge.encoder.prompts import check_similarity, choose_prefixes
from tenbridge.encoder.transformer import TransformerEncoder, pack_transformer
from tenbridge.encoder.transformer_file import Architecture, Pooling, TransformerOptions

_PROBE_TEXTS = ["Wire transfers were split below the reporting limit.", "Überweisung 4711"]
_PROBE_TOLERANCE = 1e-3


def convert_pretrained_model(name: str, query_prefix: str | None, document_prefix: str | None) -> ModelFile:
    """A prefix of None stands for the model's own."""
    source = _load_source(name)
    network = getattr(source[0], "auto_model", None)
    if network is None:
        raise InvalidModelError(f"name={name!r} starts with {type(source[0]).__name__}, expected Transformer")
    base_model = Path(name).resolve().name if Path(name).is_dir() else name
    if query_prefix is None or document_prefix is None:
        prefixes = choose_prefixes(
            base_model, source.prompts, source.default_prompt_name, _read_model_card(name)
        )
        query_prefix = prefixes.query if query_prefix is None else query_prefix
        document_prefix = prefixes.document if document_prefix is None else document_prefix

    source_vectors = source.encode(_PROBE_TEXTS, prompt=query_prefix)
    norms = np.linalg.norm(source_vectors, axis=1, keepdims=True)
    check_similarity(
        name, source.similarity_fn_name, is_normalized=np.allclose(norms, 1, atol=_PROBE_TOLERANCE)
    )
    document_vectors = source.encode(_PROBE_TEXTS, prompt=document_prefix, normalize_embeddings=True)
    expected_vectors = np.vstack([source_vectors / norms, document_vectors])
    # Comparing outputs finds the pooling mode, and also refuses every step that the file cannot express.
    for pooling in get_args(Pooling):
        options = TransformerOptions(
            base_model=base_model,
            architecture=network.config.model_type,
            pooling=pooling,
            max_tokens=str(source.max_seq_length),
            query_prefix=query_prefix,
            document_prefix=document_prefix,
            long_texts="windows",
        )
        model = pack_transformer(options, network, source.tokenizer.backend_tokenizer)
        encoder = TransformerEncoder(model)
        vectors = np.vstack([encoder.encode_queries(_PROBE_TEXTS), encoder.encode_documents(_PROBE_TEXTS)])
        if vectors.shape == expected_vectors.shape and np.allclose(
            vectors, expected_vectors, atol=_PROBE_TOLERANCE
        ):
            return model
    raise InvalidModelError(
        f"name={name!r} has modules={[type(module).__name__ for module in source]}, "
        "expected a transformer followed only by mean or CLS pooling of all tokens, and normalisation"
    )


def _load_source(name: str) -> Any:
    try:
        return SentenceTransformer(name, device="cpu", model_kwargs={"use_safetensors": True}).float()
    except (OSError, ValueError) as error:
        # The later sentences advise an upgrade of `transformers`, which adds no supported architecture.
        cause = str(error).partition(". ")[0]
        raise InvalidModelError(
            f"name={name!r} cannot be loaded as one of architectures={list(get_args(Architecture))}: {cause}"
        ) from error


def _read_model_card(name: str) -> str:
    path = load_file_path(name, "README.md")
    return Path(path).read_text("utf-8", errors="replace") if path else ""
