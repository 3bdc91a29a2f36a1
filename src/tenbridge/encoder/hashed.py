"""The default encoder: one table of hashed features, shared by queries and documents."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.contrastive import Pairs
from tenbridge.encoder.features import encode_texts, extract_features, get_character_classes
from tenbridge.encoder.hashed_training import compute_table_step, train_table
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.model_file import ModelFile, check_vector_size

ENCODER_TYPE = "hashed"
DEFAULT_DIMENSION = 128
DEFAULT_LEXICAL_WEIGHT = 8.0

# Identifies the tokenisation and hash functions. A table is meaningless under any other.
_FEATURE_VERSION = "1"
_DIMENSION_MULTIPLE = 16
_MAX_BUCKET_COUNT = 1 << 20
# Above the IDF of any attainable document count, and far too small for a pooled sum to overflow.
_MAX_IDF = 32.0
_STATISTICS_BATCH_SIZE = 256
# The weight of earlier rounds' counts. One round's sample alone underrates rare words such as names.
_STATISTICS_DECAY = 0.9


class HashedEncoder(Encoder):
    """A text's vector is the normalised sum of its features' rows, weighted by TF-IDF."""

    is_fast = True
    default_lexical_weight = DEFAULT_LEXICAL_WEIGHT

    def __init__(
        self,
        table: NDArray[np.float16],
        idf: NDArray[np.float32],
        document_count: float,
        lexical: LexicalModel | None = None,
    ) -> None:
        """`document_count` is the decayed number of documents from which `idf` was computed."""
        bucket_count, dimension = table.shape
        if not 1 <= bucket_count <= _MAX_BUCKET_COUNT or dimension == 0 or dimension % _DIMENSION_MULTIPLE:
            raise InvalidModelError(
                f"tensor 'table' has shape={table.shape}, expected 1 to {_MAX_BUCKET_COUNT} rows "
                f"and a positive multiple of {_DIMENSION_MULTIPLE} columns"
            )
        check_vector_size("tensor 'idf'", idf, bucket_count)
        if not 0 <= idf.min() <= idf.max() <= _MAX_IDF:
            raise InvalidModelError(
                f"tensor 'idf' spans [{idf.min()}, {idf.max()}], expected [0, {_MAX_IDF}]"
            )
        if document_count < 0:
            raise InvalidModelError(f"document_count={document_count} is negative")
        self._table = table
        self._document_count = document_count
        self._idf = idf
        self.lexical = lexical
        self.dimension: int = dimension
        self.statistics_size: int = 1 + bucket_count
        self.configuration = {
            "type": ENCODER_TYPE,
            "feature_version": _FEATURE_VERSION,
            "buckets": str(bucket_count),
            "dimension": str(dimension),
        }

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return encode_texts(texts, self._idf, self._table)

    encode_documents = encode_queries

    def get_parameters(self) -> NDArray[np.float32]:
        return self._table.astype(np.float32).ravel()

    def train(self, pairs: Pairs, seed: int, negative_pairs: Pairs = ()) -> NDArray[np.float32]:
        return train_table(self._table, self._idf, pairs, seed, negative_pairs)

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        return compute_table_step(self._table, mean_update, contributor_count)

    def count_statistics(self, texts: Sequence[str]) -> NDArray[np.uint32]:
        """Return the document count, followed by the document frequency of each bucket."""
        frequencies = np.zeros(len(self._table), np.int64)
        for start in range(0, len(texts), _STATISTICS_BATCH_SIZE):
            features = extract_features(texts[start : start + _STATISTICS_BATCH_SIZE], len(self._table))
            np.add.at(frequencies, features.buckets, 1)
        return np.concatenate([[len(texts)], frequencies]).astype(np.uint32)

    def serialize(
        self, parameters: NDArray[np.float32] | None = None, statistics: NDArray[np.uint32] | None = None
    ) -> bytes:
        table, idf, document_count = self._table, self._idf, self._document_count
        if parameters is not None:
            check_vector_size("parameters", parameters, table.size)
            # An overflow gives infinity, which ModelFile.serialize refuses.
            with np.errstate(over="ignore"):
                table = parameters.astype(np.float16).reshape(table.shape)
        if statistics is not None:
            check_vector_size("statistics", statistics, self.statistics_size)
            if statistics[0] > 0:
                idf, document_count = self._merge_statistics(statistics)
        count = np.array(document_count, np.float32)
        return (
            ModelFile(self.configuration, {"table": table, "idf": idf, "document_count": count})
            .replace_lexical_model(self.lexical)
            .serialize()
        )

    def _merge_statistics(self, statistics: NDArray[np.uint32]) -> tuple[NDArray[np.float32], float]:
        """Return the new IDF and document count. IDF is ln((count + 1) / (frequency + 1)) + 1."""
        previous_frequencies = (self._document_count + 1) * np.exp(1 - self._idf.astype(np.float64)) - 1
        document_count = _STATISTICS_DECAY * self._document_count + int(statistics[0])
        frequencies = np.clip(_STATISTICS_DECAY * previous_frequencies + statistics[1:], 0, document_count)
        idf = np.log((document_count + 1) / (frequencies + 1)) + 1
        return idf.astype(np.float32), document_count


def create_hashed_encoder(
    bucket_count: int, dimension: int = DEFAULT_DIMENSION, seed: int = 0
) -> HashedEncoder:
    """Return an untrained encoder: a random projection with uniform IDF."""
    table = np.random.default_rng(seed).standard_normal((bucket_count, dimension), np.float32)
    table *= dimension**-0.5
    return HashedEncoder(
        table.astype(np.float16), np.ones(bucket_count, np.float32), 0, LexicalModel(DEFAULT_LEXICAL_WEIGHT)
    )


def open_hashed_encoder(model: ModelFile) -> HashedEncoder:
    encoder = HashedEncoder(
        model.get_tensor("table", np.float16, 2),
        model.get_tensor("idf", np.float32, 1),
        float(model.get_tensor("document_count", np.float32, 0)),
        model.read_lexical_model(),
    )
    if model.configuration != encoder.configuration:
        raise InvalidModelError(f"configuration={model.configuration}, expected {encoder.configuration}")
    # Fill the cache now: the first query may be encoded inside the event loop.
    get_character_classes()
    return encoder
