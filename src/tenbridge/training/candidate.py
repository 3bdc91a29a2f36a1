"""Builds the candidate model of a round from its unmasked sums."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.model_file import replace_lexical_model
from tenbridge.limits import MAX_LEXICAL_WEIGHT
from tenbridge.training.statistics import split_statistics

# Multiples of the encoder's default. Training pairs rarely hold a misspelt or lone name, so the held-out
# pairs would not show that lower weights stop finding those.
_LEXICAL_WEIGHT_FACTORS = (0.75, 1, 2, 4)
_MIN_CHOSEN_LEXICAL_WEIGHT = 1.0


@dataclass(frozen=True)
class Candidate:
    """The release gate chooses among `lexical_weights`. The first is the one to keep without evidence."""

    encoder_file: bytes
    lexical: LexicalModel
    lexical_weights: tuple[float, ...]

    def serialize(self, lexical_weight: float) -> bytes:
        return replace_lexical_model(self.encoder_file, replace(self.lexical, weight=lexical_weight))


def create_candidate(
    base: Encoder,
    step: NDArray[np.float32] | None,
    statistics: NDArray[np.uint32] | None,
    configured_weight: float | None,
) -> Candidate:
    """Without `step` the candidate has the parameters of `base`, and without `statistics` its statistics."""
    lexical_weights = _list_lexical_weights(base) if configured_weight is None else (configured_weight,)
    lexical, encoder_counts = base.lexical or LexicalModel(lexical_weights[0]), None
    if statistics is not None:
        term_counts, encoder_counts = split_statistics(statistics)
        lexical = LexicalModel.from_counts(term_counts, lexical_weights[0])
    parameters = None if step is None else base.get_parameters() + step
    return Candidate(base.serialize(parameters, encoder_counts), lexical, lexical_weights)


def _list_lexical_weights(base: Encoder) -> tuple[float, ...]:
    weights = [
        weight
        for factor in _LEXICAL_WEIGHT_FACTORS
        if _MIN_CHOSEN_LEXICAL_WEIGHT
        <= (weight := factor * base.default_lexical_weight)
        <= MAX_LEXICAL_WEIGHT
    ]
    current_weight = base.default_lexical_weight
    if base.lexical is not None and base.lexical.weight >= _MIN_CHOSEN_LEXICAL_WEIGHT:
        current_weight = base.lexical.weight
    return tuple(dict.fromkeys([current_weight, *weights]))
