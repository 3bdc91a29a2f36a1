"""A pretrained transformer as an `Encoder`. Importing this module needs the `transformer` extra."""

import copy
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from transformers import AutoConfig, AutoModel, PreTrainedConfig

from tenbridge.encoder.base import PRETRAINED_LEXICAL_WEIGHT, Encoder, InvalidModelError
from tenbridge.encoder.contrastive import IMAGINARY_POSITIVE_SCORE, Pairs, clip_update, iterate_batches
from tenbridge.encoder.head import normalize_rows
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.model_file import ModelFile, check_vector_size
from tenbridge.encoder.transformer_file import (
    SETTINGS_TENSOR,
    TOKENIZER_TENSOR,
    WEIGHT_PREFIX,
    TransformerOptions,
    read_network_settings,
    read_options,
    read_weights,
)
from tenbridge.encoder.windows import WindowGroup, WindowTokenizer

TEMPERATURE = 0.05
# At 1e-4 the release gate rejected the first round (journal/transformer-encoder.md).
LEARNING_RATE = 2e-5
MAX_UPDATE_NORM = 20.0

_TOKEN_BUDGET_BY_DEVICE = {"cpu": 1_024, "cuda": 16_384}


def choose_device() -> str:
    return "cuda" if torch.cuda.is_available() else "cpu"


class TransformerEncoder(Encoder):
    """One network for queries and documents, on the GPU if there is one."""

    is_fast = False

    def __init__(self, model: ModelFile) -> None:
        self._options = read_options(model)
        self._model = model
        self.lexical = model.read_lexical_model()
        self._device = torch.device(choose_device())
        try:
            self._tokenizer = WindowTokenizer(model)
            self._network = _build_network(model, self._options.architecture).to(self._device)
            self.dimension: int = self._network.config.hidden_size
            # The longest input shows now, not during a backfill, whether the parts fit together.
            with torch.inference_mode():
                self._pool_windows(self._network, self._tokenizer.create_longest_window())
        except Exception as error:  # The tokenizers library raises the base class.
            raise InvalidModelError(f"the transformer cannot be built: {error}") from error
        self.configuration = model.configuration

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self.encode_texts(texts, self._options.query_prefix)

    def encode_documents(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self.encode_texts(texts, self._options.document_prefix)

    def get_parameters(self) -> NDArray[np.float32]:
        return _flatten_parameters(self._network)

    def train(self, pairs: Pairs, seed: int, negative_pairs: Pairs = ()) -> NDArray[np.float32]:
        # The copy stays in evaluation mode: dropout would draw from a generator shared by all threads.
        network = copy.deepcopy(self._network)
        optimizer = torch.optim.Adam(network.parameters(), lr=LEARNING_RATE)
        for batch in iterate_batches(pairs, seed, negative_pairs):
            queries = self._compute_vectors(network, batch.queries, self._options.query_prefix)
            documents = self._compute_vectors(network, batch.documents, self._options.document_prefix)
            mask = torch.from_numpy(batch.mask).to(self._device)
            logits = (queries @ documents.T / TEMPERATURE).masked_fill(mask, -torch.inf)
            count = batch.positive_count
            lone_scores = logits[count:].logsumexp(dim=1) - IMAGINARY_POSITIVE_SCORE / TEMPERATURE
            loss = -logits[:count].log_softmax(dim=1).diagonal().mean()
            loss = loss + torch.nn.functional.softplus(lone_scores).sum() / count
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
        return clip_update(_flatten_parameters(network) - self.get_parameters(), MAX_UPDATE_NORM)

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        return mean_update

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
                tensors[WEIGHT_PREFIX + name] = values.astype(np.float32).reshape(shape)
        return ModelFile(self.configuration, tensors).serialize()

    def encode_texts(self, texts: Sequence[str], prefix: str) -> NDArray[np.float32]:
        with torch.inference_mode():
            return normalize_rows(self._compute_vectors(self._network, texts, prefix).cpu().numpy())

    def _compute_vectors(self, network: Any, texts: Sequence[str], prefix: str) -> Any:
        states = torch.zeros((len(texts), self.dimension), device=self._device)
        token_budget = _TOKEN_BUDGET_BY_DEVICE[self._device.type]
        # Training keeps the activations of all its windows, so it reads only each text's first.
        max_windows = 1 if torch.is_grad_enabled() else None
        for group in self._tokenizer.group_windows(texts, prefix, token_budget, max_windows):
            text_indexes = torch.from_numpy(group.text_indexes).to(self._device)
            states.index_add_(0, text_indexes, self._pool_windows(network, group))
        return torch.nn.functional.normalize(states, dim=1)

    def _pool_windows(self, network: Any, group: WindowGroup) -> Any:
        """Return each window's pooled state, multiplied by its token count."""
        token_ids, mask = (torch.from_numpy(each).to(self._device) for each in (group.token_ids, group.mask))
        states = network(input_ids=token_ids, attention_mask=mask).last_hidden_state
        return ((states[:, :1] if self._options.pooling == "cls" else states) * mask.unsqueeze(2)).sum(dim=1)


def pack_transformer(options: TransformerOptions, network: Any, tokenizer: Any) -> ModelFile:
    """Return a model file that holds all that is needed to rebuild `network` and `tokenizer`."""
    tensors = {WEIGHT_PREFIX + name: tensor.float().numpy() for name, tensor in network.state_dict().items()}
    settings = msgspec.json.encode(
        _filter_settings(network.config.to_dict(), options.architecture), order="sorted"
    )
    tensors[SETTINGS_TENSOR] = np.frombuffer(settings, np.uint8)
    tokenizer.enable_padding(pad_id=network.config.pad_token_id)
    tensors[TOKENIZER_TENSOR] = np.frombuffer(tokenizer.to_str().encode(), np.uint8)
    return ModelFile(msgspec.structs.asdict(options), tensors).replace_lexical_model(
        LexicalModel(PRETRAINED_LEXICAL_WEIGHT)
    )


def _build_network(model: ModelFile, architecture: str) -> Any:
    settings = _filter_settings(read_network_settings(model), architecture)
    network = AutoModel.from_config(AutoConfig.for_model(architecture, **settings))
    weights = {name: torch.tensor(tensor) for name, tensor in read_weights(model).items()}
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
