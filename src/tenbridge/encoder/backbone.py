"""Computes the features of a frozen transformer. Importing this module needs the `backbone` extra."""

import hashlib
import importlib.util
import logging
import threading
import weakref
from collections import OrderedDict
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.head import Features, quantize_features
from tenbridge.encoder.model_file import ModelFile
from tenbridge.encoder.onnx_network import OnnxNetwork
from tenbridge.encoder.transformer_file import read_options
from tenbridge.encoder.windows import WindowTokenizer

if TYPE_CHECKING:
    from tenbridge.encoder.transformer import TransformerEncoder

logger = logging.getLogger(__name__)

# The release gate, each index build's calibration and a retried put all repeat their texts.
MAX_CACHED_TEXTS = 16_384
# A smaller batch, such as a probe or a single put, does not justify loading PyTorch.
MIN_GPU_CHARACTERS = 16_384

_ID_BYTES = 8
# Larger groups leave the CPU's cache.
_TOKEN_BUDGET = 256
_NVIDIA_DEVICE = Path("/dev/nvidiactl")


class Backbone:
    """Both devices compute in float32, so a text's features depend on neither the device nor the batch."""

    def __init__(self, model: ModelFile, backbone_id: str) -> None:
        self.backbone_id = backbone_id
        self._model = model
        self._options = read_options(model)
        self._cache: OrderedDict[bytes, bytes] = OrderedDict()
        self._cache_lock = threading.Lock()
        self._gpu_lock = threading.Lock()
        try:
            self.tokenizer = WindowTokenizer(model)
            self._network = OnnxNetwork(model, self.tokenizer.padding_id)
            self.dimension = self._network.dimension
            # The longest input shows now, not during a backfill, whether the parts fit together.
            self._network.pool_windows(self.tokenizer.create_longest_window())
        except Exception as error:  # The tokenizers library raises the base class.
            raise InvalidModelError(
                f"the backbone cannot be built: {type(error).__name__}: {error}"
            ) from error

    def compute_query_features(self, texts: Sequence[str]) -> Features:
        return self._compute_features(texts, self._options.query_prefix, may_use_gpu=False)

    def compute_document_features(self, texts: Sequence[str]) -> Features:
        may_use_gpu = sum(map(len, texts)) >= MIN_GPU_CHARACTERS
        return self._compute_features(texts, self._options.document_prefix, may_use_gpu=may_use_gpu)

    def _compute_features(self, texts: Sequence[str], prefix: str, *, may_use_gpu: bool) -> Features:
        keys = [
            hashlib.blake2b(f"{prefix}\0{text}".encode(errors="surrogatepass"), digest_size=16).digest()
            for text in texts
        ]
        with self._cache_lock:
            rows = {key: self._cache[key] for key in keys if key in self._cache}
        if new_texts := {key: text for key, text in zip(keys, texts, strict=True) if key not in rows}:
            states = self._run_network(list(new_texts.values()), prefix, may_use_gpu)
            rows.update(zip(new_texts, map(bytes, quantize_features(states)), strict=True))
        with self._cache_lock:
            for key, row in rows.items():
                self._cache[key] = row
                self._cache.move_to_end(key)
            while len(self._cache) > MAX_CACHED_TEXTS:
                self._cache.popitem(last=False)
        return np.frombuffer(b"".join(rows[key] for key in keys), np.int8).reshape(len(keys), self.dimension)

    def _run_network(self, texts: list[str], prefix: str, may_use_gpu: bool) -> NDArray[np.float32]:
        if may_use_gpu:
            with self._gpu_lock:
                gpu_encoder = self._gpu_encoder
            if gpu_encoder is not None:
                return gpu_encoder.encode_texts(texts, prefix)
        states = np.zeros((len(texts), self.dimension), np.float32)
        for group in self.tokenizer.group_windows(texts, prefix, _TOKEN_BUDGET):
            np.add.at(states, group.text_indexes, self._network.pool_windows(group))
        return states

    @cached_property
    def _gpu_encoder(self) -> "TransformerEncoder | None":
        """Importing PyTorch takes seconds and hundreds of megabytes, so the device file is checked first."""
        if not _NVIDIA_DEVICE.exists() or not all(map(importlib.util.find_spec, ("torch", "transformers"))):
            return None
        from tenbridge.encoder.transformer import TransformerEncoder, choose_device

        if choose_device() != "cuda":
            return None
        logger.info("the backbone with backbone_id=%s uses the GPU", self.backbone_id)
        return TransformerEncoder(self._model)


_open_backbones: weakref.WeakValueDictionary[str, Backbone] = weakref.WeakValueDictionary()
_open_lock = threading.Lock()


def open_backbone(model: ModelFile) -> Backbone:
    """`model` holds only a transformer. The versions that a process has loaded share one instance."""
    digest = hashlib.sha256(msgspec.json.encode(model.configuration, order="sorted"))
    for name, tensor in sorted(model.tensors.items()):
        digest.update(msgspec.json.encode([name, tensor.dtype.name, tensor.shape]))
        digest.update(tensor.data)
    backbone_id = digest.digest()[:_ID_BYTES].hex()
    with _open_lock:
        backbone = _open_backbones[backbone_id] = _open_backbones.get(backbone_id) or Backbone(
            model, backbone_id
        )
    return backbone
