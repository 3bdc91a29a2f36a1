"""The part of a model file that describes a transformer. Reading it needs no extra."""

from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.model_file import ModelFile
from tenbridge.validation import convert_value

WEIGHT_PREFIX = "weights."
SETTINGS_TENSOR, TOKENIZER_TENSOR = "network_settings", "tokenizer"

Pooling = Literal["mean", "cls"]
# Only architectures that are built into `transformers`, so that a model file cannot name code to run.
Architecture = Literal["bert", "distilbert", "mpnet", "roberta", "xlm-roberta"]


class TransformerOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The configuration of the model file, in which every value is a string.

    `long_texts` is absent from the files of release 0.1, whose stored vectors cover only the first window.
    """

    type: Literal["transformer"] = "transformer"
    base_model: str
    architecture: Architecture
    pooling: Pooling
    max_tokens: Annotated[str, msgspec.Meta(pattern=r"^[1-9][0-9]{0,4}$")]
    query_prefix: str
    document_prefix: str
    long_texts: Literal["truncate", "windows"] = "truncate"


def read_options(model: ModelFile) -> TransformerOptions:
    try:
        return convert_value(model.configuration, TransformerOptions)
    except ValueError as error:
        raise InvalidModelError(f"configuration: {error}") from error


def read_network_settings(model: ModelFile) -> dict[str, Any]:
    return msgspec.json.decode(model.get_tensor(SETTINGS_TENSOR, np.uint8, 1).data, type=dict[str, Any])


def read_weights(model: ModelFile) -> dict[str, NDArray[Any]]:
    """Return the network's tensors by their names in `transformers`."""
    return {
        name.removeprefix(WEIGHT_PREFIX): tensor
        for name, tensor in model.tensors.items()
        if name.startswith(WEIGHT_PREFIX)
    }
