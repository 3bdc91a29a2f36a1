"""A pretrained transformer as an `Encoder`. Importing this module needs the `transformer` extra."""

import copy
from collections.abc import Sequence
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from tokenizers import Tokenizer
from transformers import AutoConfig, AutoModel, PreTrainedConfig

from tenbridge.encoder.base import PRETRAINED_LEXICAL_WEIGHT, Encoder, InvalidModelError
from tenbridge.encoder.contrastive import clip_update, iterate_batches
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.model_file import ModelFile, check_vector_size
from tenbridge.validation import convert_value

TEMPERATURE = 0.05
# At 1e-4 the release gate rejected the first round (journal/transformer-encoder.md).
LEARNING_RATE = 2e-5
MAX_UPDATE_NORM = 20.0

_GROUP_SIZE_BY_DEVICE = {"cpu": 8, "cuda": 64}
# Texts are cut before tokenising, which otherwise processes all of a long text only to truncate it.
_MAX_CHARACTERS_PER_TOKEN = 32
_WEIGHT_PREFIX = "weights."

Pooling = Literal["mean", "cls"]


class TransformerOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The configuration of the model file, in which every value is a string."""

    type: Literal["transformer"] = "transformer"
    base_model: str
    # Only architectures that are built into `transformers`, so that a model file cannot name code to run.
    architecture: Literal["bert", "distilbert", "mpnet", "roberta", "xlm-roberta"]
    pooling: Pooling
    max_tokens: Annotated[str, msgspec.Meta(pattern=r"^[1-9][0-9]{0,4}$")]
    query_prefix: str
    document_prefix: str


class TransformerEncoder(Encoder):
    """One network for queries and documents, on the GPU if there is one."""

    is_fast = False
    statistics_size = 0

    def __init__(self, model: ModelFile) -> None:
        try:
            self._options = convert_value(model.configuration, TransformerOptions)
        except ValueError as error:
            raise InvalidModelError(f"configuration: {error}") from error
        self._model = model
        self.lexical = model.read_lexical_model()
        self._device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
        try:
            self._tokenizer = _build_tokenizer(model, int(self._options.max_tokens))
            self._network = _build_network(model, self._options.architecture).to(self._device)
            self.dimension: int = self._network.config.hidden_size
            # The longest input shows now, not during a backfill, whether the parts fit together.
            self.encode_documents(["a " * int(self._options.max_tokens)])
        except Exception as error:  # The tokenizers library raises the base class.
            raise InvalidModelError(f"the transformer cannot be built: {error}") from error
        self.configuration = model.configuration

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self._encode_texts(texts, self._options.query_prefix)

    def encode_documents(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self._encode_texts(texts, self._options.document_prefix)

    def get_parameters(self) -> NDArray[np.float32]:
        return _flatten_parameters(self._network)

    def train(self, pairs: Sequence[tuple[str, str]], seed: int) -> NDArray[np.float32]:
        # The copy stays in evaluation mode: dropout would draw from a generator shared by all threads.
        network = copy.deepcopy(self._network)
        optimizer = torch.optim.Adam(network.parameters(), lr=LEARNING_RATE)
        for batch in iterate_batches(pairs, seed):
            queries = self._compute_vectors(network, batch.queries, self._options.query_prefix)
            documents = self._compute_vectors(network, batch.documents, self._options.document_prefix)
            mask = torch.from_numpy(batch.mask).to(self._device)
            logits = (queries @ documents.T / TEMPERATURE).masked_fill(mask, -torch.inf)
            loss = -logits.log_softmax(dim=1).diagonal().mean()
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
        return clip_update(_flatten_parameters(network) - self.get_parameters(), MAX_UPDATE_NORM)

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        return mean_update

    def count_statistics(self, texts: Sequence[str]) -> NDArray[np.uint32]:
        return np.zeros(self.statistics_size, np.uint32)

    def serialize(
        self, parameters: NDArray[np.float32] | None = None, statistics: NDArray[np.uint32] | None = None
    ) -> bytes:
        if statistics is not None:
            check_vector_size("statistics", statistics, self.statistics_size)
        tensors = dict(self._model.tensors)
        if parameters is not None:
            shapes = {name: tuple(tensor.shape) for name, tensor in _list_parameters(self._network)}
            offsets = np.cumsum([np.prod(shape) for shape in shapes.values()])
            check_vector_size("parameters", parameters, int(offsets[-1]))
            for (name, shape), values in zip(shapes.items(), np.split(parameters, offsets[:-1]), strict=True):
                tensors[_WEIGHT_PREFIX + name] = values.astype(np.float32).reshape(shape)
        return ModelFile(self.configuration, tensors).serialize()

    def _encode_texts(self, texts: Sequence[str], prefix: str) -> NDArray[np.float32]:
        with torch.inference_mode():
            vectors: NDArray[np.float32] = self._compute_vectors(self._network, texts, prefix).cpu().numpy()
        # Finite weights can still give a zero or overflowing output.
        vectors[~(np.linalg.norm(vectors, axis=1) > 0.5)] = self.dimension**-0.5
        return vectors

    def _compute_vectors(self, network: Any, texts: Sequence[str], prefix: str) -> Any:
        """Run texts of similar length together, so that little time goes into padding."""
        vectors = torch.empty((len(texts), self.dimension), device=self._device)
        order = sorted(range(len(texts)), key=lambda index: len(texts[index]))
        group_size = _GROUP_SIZE_BY_DEVICE[self._device.type]
        for start in range(0, len(order), group_size):
            indices = order[start : start + group_size]
            vectors[indices] = self._run_network(network, [texts[index] for index in indices], prefix)
        return vectors

    def _run_network(self, network: Any, texts: Sequence[str], prefix: str) -> Any:
        max_length = int(self._options.max_tokens) * _MAX_CHARACTERS_PER_TOKEN
        # The tokenizer refuses lone surrogates.
        encodings = self._tokenizer.encode_batch(
            [prefix + text[:max_length].encode(errors="replace").decode() for text in texts]
        )
        token_ids = torch.tensor([encoding.ids for encoding in encodings], device=self._device)
        mask = torch.tensor([encoding.attention_mask for encoding in encodings], device=self._device)
        states = network(input_ids=token_ids, attention_mask=mask).last_hidden_state
        pooled = states[:, 0] if self._options.pooling == "cls" else (states * mask.unsqueeze(2)).sum(dim=1)
        return torch.nn.functional.normalize(pooled, dim=1)


def pack_transformer(options: TransformerOptions, network: Any, tokenizer: Any) -> ModelFile:
    """Return a model file that holds all that is needed to rebuild `network` and `tokenizer`."""
    tensors = {_WEIGHT_PREFIX + name: tensor.float().numpy() for name, tensor in network.state_dict().items()}
    settings = msgspec.json.encode(
        _filter_settings(network.config.to_dict(), options.architecture), order="sorted"
    )
    tensors["network_settings"] = np.frombuffer(settings, np.uint8)
    tokenizer.enable_padding(pad_id=network.config.pad_token_id)
    tensors["tokenizer"] = np.frombuffer(tokenizer.to_str().encode(), np.uint8)
    return ModelFile(msgspec.structs.asdict(options), tensors).replace_lexical_model(
        LexicalModel(PRETRAINED_LEXICAL_WEIGHT)
    )


def _build_tokenizer(model: ModelFile, max_tokens: int) -> Any:
    tokenizer = Tokenizer.from_buffer(model.get_tensor("tokenizer", np.uint8, 1).tobytes())
    tokenizer.enable_truncation(max_tokens)
    return tokenizer


def _build_network(model: ModelFile, architecture: str) -> Any:
    settings = msgspec.json.decode(model.get_tensor("network_settings", np.uint8, 1).tobytes())
    network = AutoModel.from_config(
        AutoConfig.for_model(architecture, **_filter_settings(settings, architecture))
    )
    weights = {
        name.removeprefix(_WEIGHT_PREFIX): torch.tensor(tensor)
        for name, tensor in model.tensors.items()
        if name.startswith(_WEIGHT_PREFIX)
    }
    network.load_state_dict(weights)
    return network.eval()


def _filter_settings(settings: dict[str, Any], architecture: str) -> dict[str, Any]:
    """Keep the architecture's own hyperparameters. Other keys can select code or a download."""
    own_keys = AutoConfig.for_model(architecture).to_dict().keys() - PreTrainedConfig().to_dict().keys()
    return {key: settings[key] for key in own_keys & settings.keys()}


def _list_parameters(network: Any) -> list[tuple[str, Any]]:
    """Sorted by name, so that the flat layout does not depend on a site's version of `transformers`."""
    return sorted(network.named_parameters(), key=lambda item: item[0])


def _flatten_parameters(network: Any) -> NDArray[np.float32]:
    return np.concatenate([tensor.detach().cpu().numpy().ravel() for _, tensor in _list_parameters(network)])
