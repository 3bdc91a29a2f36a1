"""A tiny transformer with random weights, built without PyTorch or a download."""

import string

import msgspec
import numpy as np
from tokenizers import BertWordPieceTokenizer

from tenbridge.encoder.model_file import ModelFile
from tenbridge.encoder.transformer_file import WEIGHT_PREFIX, TransformerOptions

WIDTH, HEAD_COUNT, MAX_TOKENS = 32, 2, 64


def create_transformer(seed=0, **options):
    """Return a BERT of one layer, whose tokens are single letters and digits."""
    tokens = ["[PAD]", "[UNK]", "[CLS]", "[SEP]", "[MASK]"]
    tokens += [prefix + each for prefix in ("", "##") for each in string.ascii_lowercase + string.digits]
    tokenizer = BertWordPieceTokenizer({token: index for index, token in enumerate(tokens)})
    tokenizer.enable_padding()
    settings = {"hidden_act": "gelu", "num_attention_heads": HEAD_COUNT, "num_hidden_layers": 1}
    tensors = {WEIGHT_PREFIX + name: each for name, each in _create_weights(len(tokens), seed).items()}
    tensors["tokenizer"] = np.frombuffer(tokenizer.to_str().encode(), np.uint8)
    tensors["network_settings"] = np.frombuffer(msgspec.json.encode(settings), np.uint8)
    defaults = TransformerOptions(
        base_model="tiny",
        architecture="bert",
        pooling="mean",
        max_tokens=str(MAX_TOKENS),
        query_prefix="q ",
        document_prefix="d ",
        long_texts="windows",
    )
    return ModelFile(msgspec.structs.asdict(defaults) | options, tensors)


def _create_weights(token_count, seed):
    generator = np.random.default_rng(seed)
    weights = {
        f"embeddings.{name}_embeddings.weight": generator.normal(0, scale, (row_count, WIDTH))
        for name, row_count, scale in [
            ("word", token_count, 1),
            ("position", MAX_TOKENS, 0.5),
            ("token_type", 2, 0.1),
        ]
    }
    linear_names = [f"attention.self.{name}" for name in ("query", "key", "value")]
    for name in [*linear_names, "attention.output.dense", "intermediate.dense", "output.dense"]:
        weights[f"encoder.layer.0.{name}.weight"] = generator.normal(0, WIDTH**-0.5, (WIDTH, WIDTH))
        weights[f"encoder.layer.0.{name}.bias"] = generator.normal(0, 0.1, WIDTH)
    for name in ("embeddings", "encoder.layer.0.attention.output", "encoder.layer.0.output"):
        weights[f"{name}.LayerNorm.weight"] = generator.normal(1, 0.1, WIDTH)
        weights[f"{name}.LayerNorm.bias"] = generator.normal(0, 0.1, WIDTH)
    return {name: values.astype(np.float32) for name, values in weights.items()}
