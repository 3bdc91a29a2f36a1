"""Runs a model file's transformer in ONNX Runtime on the CPU, in float32.

The graph is built here from the weights, so a model file holds no operators, and a server needs no PyTorch.
"""

import os
from typing import Any, NamedTuple

import numpy as np
import onnxruntime
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.model_file import ModelFile
from tenbridge.encoder.transformer_file import read_network_settings, read_options, read_weights
from tenbridge.encoder.windows import WindowGroup

_IR_VERSION, _OPSET_VERSION = 8, 17
_FUSED_DOMAIN = "com.microsoft"
_FUSED_OPERATORS = {"Attention", "BiasGelu", "SkipLayerNormalization"}
# Constants of MPNet: half of the buckets are for each direction, and half of those for exact distances.
_EXACT_DISTANCE_COUNT, _MAX_DISTANCE = 8, 128


class _LayerNames(NamedTuple):
    """The names that an architecture gives to a layer and to its modules."""

    layer: str = "encoder.layer.{}."
    projections: tuple[str, ...] = ("attention.self.query", "attention.self.key", "attention.self.value")
    attention_output: str = "attention.output.dense"
    attention_norm: str = "attention.output.LayerNorm"
    intermediate: str = "intermediate.dense"
    output: str = "output.dense"
    output_norm: str = "output.LayerNorm"


_LAYER_NAMES = dict.fromkeys(("bert", "roberta", "xlm-roberta"), _LayerNames()) | {
    "distilbert": _LayerNames(
        "transformer.layer.{}.",
        ("attention.q_lin", "attention.k_lin", "attention.v_lin"),
        "attention.out_lin",
        "sa_layer_norm",
        "ffn.lin1",
        "ffn.lin2",
        "output_layer_norm",
    ),
    "mpnet": _LayerNames(
        projections=("attention.attn.q", "attention.attn.k", "attention.attn.v"),
        attention_output="attention.attn.o",
        attention_norm="attention.LayerNorm",
    ),
}
_DISTILBERT_SETTINGS = {
    "activation": "hidden_act",
    "n_heads": "num_attention_heads",
    "n_layers": "num_hidden_layers",
}
_REQUIRED_SETTINGS = {"hidden_act": "gelu", "is_decoder": False}


class OnnxNetwork:
    """The embedding tables stay in the mapped file, which the processes of a machine share."""

    def __init__(self, model: ModelFile, padding_id: int) -> None:
        self._options = read_options(model)
        self._weights = read_weights(model)
        self._padding_id = padding_id
        settings = {
            _DISTILBERT_SETTINGS.get(key, key): value for key, value in read_network_settings(model).items()
        }
        for key, expected in _REQUIRED_SETTINGS.items():
            if settings.get(key, expected) != expected:
                raise InvalidModelError(f"the network has {key}={settings[key]!r}, expected {expected!r}")
        self.dimension: int = self._weights["embeddings.word_embeddings.weight"].shape[1]
        session_options = onnxruntime.SessionOptions()
        # Callers bring their own threads, as they do for NumPy and PyTorch.
        session_options.intra_op_num_threads = int(os.environ.get("OMP_NUM_THREADS") or 1)
        session_options.add_session_config_entry("session.intra_op.allow_spinning", "0")
        graph = _GraphBuilder(self._weights, settings, self._options.architecture).serialize_graph()
        self._session = onnxruntime.InferenceSession(graph, session_options, ["CPUExecutionProvider"])

    def pool_windows(self, group: WindowGroup) -> NDArray[np.float32]:
        """Return each window's pooled state, multiplied by its token count."""
        lengths = group.mask.sum(axis=1, dtype=np.int32)
        inputs = {"embeddings": self._embed_tokens(group.token_ids), "lengths": lengths}
        if self._options.architecture == "mpnet":
            inputs["position_bias"] = self._compute_position_bias(group.token_ids.shape[1])
        (states,) = self._session.run(None, inputs)
        if self._options.pooling == "cls":
            return np.asarray(states[:, 0] * lengths[:, None], np.float32)
        return np.asarray(states.sum(axis=1, where=group.mask[:, :, None] > 0), np.float32)

    def _embed_tokens(self, token_ids: NDArray[np.int64]) -> NDArray[np.float32]:
        positions = np.arange(token_ids.shape[1])
        if self._options.architecture not in ("bert", "distilbert"):
            is_token = token_ids != self._padding_id
            positions = is_token.cumsum(axis=1) * is_token + self._padding_id
        embeddings = self._weights["embeddings.word_embeddings.weight"][token_ids].astype(np.float32)
        embeddings += self._weights["embeddings.position_embeddings.weight"][positions]
        if (token_types := self._weights.get("embeddings.token_type_embeddings.weight")) is not None:
            embeddings += token_types[0].astype(np.float32)
        return embeddings

    def _compute_position_bias(self, length: int) -> NDArray[np.float32]:
        """Return MPNet's attention bias, of shape (1, heads, length, length)."""
        offsets = np.arange(length) - np.arange(length)[:, None]
        distances, exact_count = np.abs(offsets), _EXACT_DISTANCE_COUNT
        scale = exact_count / np.log2(_MAX_DISTANCE / exact_count)
        steps = (scale * np.log2(np.maximum(distances / exact_count, 1))).astype(np.int64)
        buckets = np.minimum(np.minimum(distances, exact_count) + steps, 2 * exact_count - 1)
        table = self._weights["encoder.relative_attention_bias.weight"].astype(np.float32)
        return np.ascontiguousarray(table.T[None, :, buckets + 2 * exact_count * (offsets > 0)])


class _GraphBuilder:
    """Methods that add an operator return the name of its output."""

    def __init__(self, weights: dict[str, NDArray[Any]], settings: dict[str, Any], architecture: str) -> None:
        self._weights = weights
        self._settings = settings
        self._names = _LAYER_NAMES[architecture]
        self._bias_inputs = ["position_bias"] if architecture == "mpnet" else []
        self._epsilon = float(settings.get("layer_norm_eps", 1e-12))
        self._nodes: list[Any] = []
        self._constants: list[Any] = []

    def serialize_graph(self) -> bytes:
        states = self._add_operator(
            "LayerNormalization",
            "embeddings",
            *self._get_module("embeddings.LayerNorm"),
            epsilon=self._epsilon,
        )
        for layer in range(self._settings["num_hidden_layers"]):
            states = self._add_layer(states, self._names.layer.format(layer))
        inputs = [
            helper.make_tensor_value_info(
                name, TensorProto.INT32 if name == "lengths" else TensorProto.FLOAT, None
            )
            for name in ("embeddings", "lengths", *self._bias_inputs)
        ]
        output = helper.make_tensor_value_info(states, TensorProto.FLOAT, None)
        graph = helper.make_graph(self._nodes, "backbone", inputs, [output], self._constants)
        opsets = [helper.make_opsetid("", _OPSET_VERSION), helper.make_opsetid(_FUSED_DOMAIN, 1)]
        return bytes(
            helper.make_model(graph, opset_imports=opsets, ir_version=_IR_VERSION).SerializeToString()
        )

    def _add_layer(self, states: str, prefix: str) -> str:
        names = self._names
        weights, biases = zip(*(self._get_module(prefix + name) for name in names.projections), strict=True)
        # The empty name omits the input of past keys and values.
        inputs: list[str | NDArray[Any]] = [
            states,
            np.concatenate(weights).T,
            np.concatenate(biases),
            "lengths",
            "",
            *self._bias_inputs,
        ]
        context = self._add_operator("Attention", *inputs, num_heads=self._settings["num_attention_heads"])
        states = self._add_residual(
            context, states, prefix + names.attention_output, prefix + names.attention_norm
        )
        weight, bias = self._get_module(prefix + names.intermediate)
        activations = self._add_operator("BiasGelu", self._add_operator("MatMul", states, weight.T), bias)
        return self._add_residual(activations, states, prefix + names.output, prefix + names.output_norm)

    def _add_residual(self, branch: str, states: str, linear_name: str, norm_name: str) -> str:
        """Add norm(linear(branch) + states)."""
        weight, bias = self._get_module(linear_name)
        product = self._add_operator("MatMul", branch, weight.T)
        return self._add_operator(
            "SkipLayerNormalization",
            product,
            states,
            *self._get_module(norm_name),
            bias,
            epsilon=self._epsilon,
        )

    def _add_operator(self, operator: str, *inputs: str | NDArray[Any], **attributes: float) -> str:
        names = [each if isinstance(each, str) else self._add_constant(each) for each in inputs]
        output, domain = f"value-{len(self._nodes)}", _FUSED_DOMAIN if operator in _FUSED_OPERATORS else ""
        self._nodes.append(helper.make_node(operator, names, [output], domain=domain, **attributes))
        return output

    def _add_constant(self, values: NDArray[Any]) -> str:
        name = f"constant-{len(self._constants)}"
        self._constants.append(numpy_helper.from_array(values.astype(np.float32), name))
        return name

    def _get_module(self, name: str) -> tuple[NDArray[Any], NDArray[Any]]:
        return self._weights[f"{name}.weight"], self._weights[f"{name}.bias"]
