"""A frozen backbone under a trainable head, as an `Encoder`. Importing this needs the `backbone` extra."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.backbone import open_backbone
from tenbridge.encoder.base import PRETRAINED_LEXICAL_WEIGHT, Encoder, InvalidModelError
from tenbridge.encoder.contrastive import Pairs
from tenbridge.encoder.head import Features, Head, create_initial_weights
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.model_file import HEAD_TENSOR, INITIAL_HEAD_TENSOR, ModelFile, check_vector_size
from tenbridge.encoder.transformer_file import SETTINGS_TENSOR, TOKENIZER_TENSOR, WEIGHT_PREFIX

# About four minutes of one core for MiniLM, which leaves most of a round's default timeout to spare.
MAX_TRAINING_CHARACTERS = 3_000_000

# The initial head is fitted to random tokens, so it holds no site's data.
_SAMPLE_TEXT_COUNT, _SAMPLE_TOKEN_COUNT = 3_000, 4


class FrozenEncoder(Encoder):
    is_fast = False
    head: Head

    def __init__(self, model: ModelFile) -> None:
        self._model = model
        self._backbone = backbone = open_backbone(select_transformer(model))
        self.configuration = model.configuration
        self.lexical = model.read_lexical_model()
        self.head = head = model.read_head()
        self.dimension: int = head.weights.shape[1]
        # Nodes find stored features by the declared id, so a wrong one would give wrong vectors.
        if (head.backbone_id, len(head.weights)) != (backbone.backbone_id, backbone.dimension):
            raise InvalidModelError(
                f"the head is for backbone_id={head.backbone_id!r} with {len(head.weights)} features, "
                f"but the weights have backbone_id={backbone.backbone_id!r} and {backbone.dimension}"
            )

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self.head.project_features(self._backbone.compute_query_features(texts))

    def encode_documents(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self.head.project_features(self.compute_features(texts))

    def compute_features(self, texts: Sequence[str]) -> Features:
        return self._backbone.compute_document_features(texts)

    def get_parameters(self) -> NDArray[np.float32]:
        return self.head.weights.flatten()

    def train(self, pairs: Pairs, seed: int, negative_pairs: Pairs = ()) -> NDArray[np.float32]:
        """`pairs` are redacted and stored features are not, so the backbone runs again."""
        texts: set[str] = set()
        pairs, negative_pairs = _limit_pairs(pairs, seed, texts), _limit_pairs(negative_pairs, seed, texts)
        queries = list(dict.fromkeys(query for query, _ in pairs + negative_pairs))
        documents = list(dict.fromkeys(text for _, text in pairs + negative_pairs))
        return self.head.compute_update(
            pairs,
            dict(zip(queries, self._backbone.compute_query_features(queries), strict=True)),
            dict(zip(documents, self.compute_features(documents), strict=True)),
            seed,
            negative_pairs,
        )

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        return self.head.compute_step(mean_update)

    def serialize(
        self, parameters: NDArray[np.float32] | None = None, statistics: NDArray[np.uint32] | None = None
    ) -> bytes:
        if statistics is not None:
            check_vector_size("statistics", statistics, self.statistics_size)
        tensors = dict(self._model.tensors)
        if parameters is not None:
            check_vector_size("parameters", parameters, self.head.weights.size)
            tensors[HEAD_TENSOR] = parameters.astype(np.float32).reshape(self.head.weights.shape)
        return ModelFile(self.configuration, tensors).serialize()


def freeze_transformer(model: ModelFile) -> ModelFile:
    """Return a transformer's model file as a backbone of float16 weights, with an untrained head."""
    if (encoder_type := model.configuration.get("type")) != "transformer":
        raise InvalidModelError(f"encoder type={encoder_type!r} cannot be frozen, expected 'transformer'")
    tensors = {
        name: tensor.astype(np.float16) if name.startswith(WEIGHT_PREFIX) else tensor
        for name, tensor in select_transformer(model).tensors.items()
    }
    configuration = model.configuration | {"long_texts": "windows"}
    backbone = open_backbone(ModelFile(configuration, tensors))
    sample_texts = backbone.tokenizer.sample_texts(_SAMPLE_TEXT_COUNT, _SAMPLE_TOKEN_COUNT)
    weights = create_initial_weights(backbone.compute_document_features(sample_texts))
    return ModelFile(
        configuration | {"type": "frozen", "backbone_id": backbone.backbone_id},
        tensors | {HEAD_TENSOR: weights, INITIAL_HEAD_TENSOR: weights},
    ).replace_lexical_model(model.read_lexical_model() or LexicalModel(PRETRAINED_LEXICAL_WEIGHT))


def _limit_pairs(pairs: Pairs, seed: int, texts: set[str]) -> list[tuple[str, str]]:
    """Return a random subset, and add its texts to `texts`, which may have MAX_TRAINING_CHARACTERS."""
    character_count, selected_pairs = sum(map(len, texts)), []
    for index in np.random.default_rng(seed).permutation(len(pairs)):
        added_count = sum(map(len, set(pairs[index]) - texts))
        if character_count + added_count <= MAX_TRAINING_CHARACTERS:
            character_count += added_count
            texts.update(pairs[index])
            selected_pairs.append(pairs[index])
    return selected_pairs


def select_transformer(model: ModelFile) -> ModelFile:
    """Return exactly the parts of `model` on which features depend."""
    configuration = {key: value for key, value in model.configuration.items() if key != "backbone_id"}
    tensors = {
        name: tensor
        for name, tensor in model.tensors.items()
        if name.startswith(WEIGHT_PREFIX) or name in (SETTINGS_TENSOR, TOKENIZER_TENSOR)
    }
    return ModelFile(configuration | {"type": "transformer"}, tensors)
