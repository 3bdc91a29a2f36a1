"""The interface that keeps the rest of the system independent of the model."""

from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.contrastive import Pairs
from tenbridge.encoder.head import Features, Head
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.errors import InvalidRequestError

PRETRAINED_LEXICAL_WEIGHT = 1.0


class InvalidModelError(InvalidRequestError):
    """A model file, or the values offered for one, cannot be used."""

    code = "invalid_model"


class Encoder(Protocol):
    """An immutable dual encoder. All methods are thread-safe and do their heavy work outside the GIL."""

    dimension: int
    configuration: dict[str, str]
    is_fast: bool
    """Whether a few queries may be encoded inside the event loop."""
    statistics_size: int = 0
    """The length of the result of `count_statistics`; 0 if the encoder needs no statistics."""
    lexical: LexicalModel | None
    """None in a model that ranks by the inner product alone. `serialize` keeps it."""
    default_lexical_weight: float = PRETRAINED_LEXICAL_WEIGHT
    """The weight that suits this kind of encoder, unless the setting `lexical_weight` overrides it."""
    head: Head | None = None
    """With a frozen backbone, `encode_documents` is this head's projection of `compute_features`."""

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return one finite unit row per text."""

    def encode_documents(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return one finite unit row per text."""

    def compute_features(self, texts: Sequence[str]) -> Features:
        """Return what nodes store with each document. Without a `head`, there are no features."""
        return np.zeros((len(texts), 0), np.int8)

    def score_documents(self, query: str, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return the `score` of each text in a search for `query` with the default ranking."""
        scores = self.encode_documents(texts) @ self.encode_queries([query])[0]
        if self.lexical is not None:
            scores += self.lexical.score_texts([query], texts)[0]
        return np.asarray(scores, np.float32)

    def get_parameters(self) -> NDArray[np.float32]:
        """Return a flat copy of the trainable parameters."""

    def train(self, pairs: Pairs, seed: int, negative_pairs: Pairs = ()) -> NDArray[np.float32]:
        """Return the flat, clipped parameter update learned from relevant and irrelevant pairs."""

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        """Return what a round adds to the parameters. May overwrite `mean_update`."""

    def count_statistics(self, texts: Sequence[str]) -> NDArray[np.uint32]:
        """Return corpus statistics that can be summed over sites."""
        return np.zeros(self.statistics_size, np.uint32)

    def serialize(
        self, parameters: NDArray[np.float32] | None = None, statistics: NDArray[np.uint32] | None = None
    ) -> bytes:
        """Return a deterministic, self-contained safetensors file. An omitted argument keeps its values."""
