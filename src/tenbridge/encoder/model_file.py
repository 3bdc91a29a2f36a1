"""The model file: safetensors, with the encoder's configuration as JSON in one metadata entry."""

import hashlib
import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors
import safetensors.numpy
from numpy.typing import DTypeLike, NDArray

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.head import Head
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.errors import CorruptionError

HEAD_TENSOR, INITIAL_HEAD_TENSOR = "head.weights", "head.initial_weights"

_CONFIGURATION_KEY = "tenbridge"
_STORED_FILE_NAME = re.compile(r"[0-9a-f]{64}\.safetensors")
_HEADER_LENGTH_BYTES = 8
_CACHE_LINE_BYTES = 64
_LEXICAL_PARAMETERS, _LEXICAL_IDF = "lexical.parameters", "lexical.idf"
# Identifies the scored terms, their hashes and the BM25 constants.
# Statistics are meaningless under any other. The two differ only in `omits_frequent_terms`.
_LEXICAL_FORMATS = (1, 2)
_DTYPES: dict[str, DTypeLike] = {"F16": np.float16, "F32": np.float32, "U8": np.uint8}


@dataclass(frozen=True)
class ModelFile:
    configuration: dict[str, str]
    tensors: Mapping[str, NDArray[Any]]

    def get_tensor(self, name: str, dtype: DTypeLike, rank: int) -> NDArray[Any]:
        tensor = self.tensors.get(name)
        if tensor is None:
            raise InvalidModelError(f"tensor {name!r} is missing")
        if tensor.dtype != dtype or tensor.ndim != rank:
            raise InvalidModelError(
                f"tensor {name!r} has dtype={tensor.dtype} and shape={tensor.shape}, "
                f"expected dtype={np.dtype(dtype)} and rank={rank}"
            )
        return tensor

    def read_head(self) -> Head:
        weights = self.get_tensor(HEAD_TENSOR, np.float32, 2)
        initial_weights = self.get_tensor(INITIAL_HEAD_TENSOR, np.float32, 2)
        if weights.shape != initial_weights.shape or not weights.size:
            raise InvalidModelError(
                f"tensor {HEAD_TENSOR!r} has shape={weights.shape}, "
                f"expected the non-empty shape={initial_weights.shape} of {INITIAL_HEAD_TENSOR!r}"
            )
        return Head(self.configuration.get("backbone_id", ""), weights, initial_weights)

    def read_lexical_model(self) -> LexicalModel | None:
        if _LEXICAL_PARAMETERS not in self.tensors:
            return None
        parameters = self.get_tensor(_LEXICAL_PARAMETERS, np.float32, 1)
        check_vector_size(f"tensor {_LEXICAL_PARAMETERS!r}", parameters, 4)
        lexical_format, weight, document_count, average_length = parameters.tolist()
        if lexical_format not in _LEXICAL_FORMATS:
            raise InvalidModelError(f"lexical format={lexical_format:g}, expected one of {_LEXICAL_FORMATS}")
        idf_codes = self.get_tensor(_LEXICAL_IDF, np.uint8, 2)
        try:
            return LexicalModel(
                weight, int(document_count), average_length, idf_codes, lexical_format != _LEXICAL_FORMATS[0]
            )
        except ValueError as error:
            raise InvalidModelError(str(error)) from error

    def replace_lexical_model(self, lexical: LexicalModel | None) -> "ModelFile":
        tensors = {
            name: tensor
            for name, tensor in self.tensors.items()
            if name not in (_LEXICAL_PARAMETERS, _LEXICAL_IDF)
        }
        if lexical is not None:
            lexical_format = _LEXICAL_FORMATS[lexical.omits_frequent_terms]
            parameters = [lexical_format, lexical.weight, lexical.document_count, lexical.average_length]
            tensors |= {
                _LEXICAL_PARAMETERS: np.array(parameters, np.float32),
                _LEXICAL_IDF: lexical.idf_codes,
            }
        return ModelFile(self.configuration, tensors)

    def serialize(self) -> bytes:
        _check_finite(self.tensors)
        # The library writes several metadata entries in random order, which would change the digest.
        metadata = {_CONFIGURATION_KEY: msgspec.json.encode(self.configuration, order="sorted").decode()}
        content = memoryview(safetensors.numpy.save(dict(self.tensors), metadata))
        # The format allows trailing spaces in the header. They align mapped rows with cache lines.
        data_offset = _read_data_offset(content)
        padding = b" " * (-data_offset % _CACHE_LINE_BYTES)
        header = bytes(content[_HEADER_LENGTH_BYTES:data_offset]) + padding
        return b"".join([len(header).to_bytes(_HEADER_LENGTH_BYTES, "little"), header, content[data_offset:]])


def _validate_header(path: Path) -> None:
    try:
        with safetensors.safe_open(path, framework="numpy") as validated_file:
            metadata = validated_file.metadata() or {}
        msgspec.json.decode(metadata[_CONFIGURATION_KEY], type=dict[str, str])
    except safetensors.SafetensorError as error:
        raise InvalidModelError(f"not a valid safetensors file: {error}") from error
    except (KeyError, msgspec.DecodeError) as error:
        raise InvalidModelError(
            f"not a Tenbridge model: metadata entry {_CONFIGURATION_KEY!r} is missing or malformed"
        ) from error


def map_model_file(path: Path) -> ModelFile:
    """Validate the file and return views of a private copy, which later damage to the file cannot change.

    If the file is named by a digest, as in a `ModelStore`, a copy with another digest raises CorruptionError.
    """
    content = _read_aligned_copy(path)
    if _STORED_FILE_NAME.fullmatch(path.name) and hashlib.sha256(content).hexdigest() != path.stem:
        raise CorruptionError(f"model file {path.name} does not have the SHA-256 digest in its name")
    _validate_header(path)
    return _parse_model_file(content)


def _read_aligned_copy(path: Path) -> memoryview:
    size = path.stat().st_size
    # NumPy requests huge pages for a large array, which spares the encoder TLB misses.
    buffer = np.empty(size + _CACHE_LINE_BYTES, np.uint8)
    content = buffer.data[-buffer.ctypes.data % _CACHE_LINE_BYTES :][:size]
    with path.open("rb") as file:
        return content[: file.readinto(content)].toreadonly()


def replace_lexical_model(content: bytes, lexical: LexicalModel | None) -> bytes:
    """Return the valid model file `content`, of any encoder type, with the same weights and `lexical`."""
    return _parse_model_file(memoryview(content)).replace_lexical_model(lexical).serialize()


def _parse_model_file(content: memoryview) -> ModelFile:
    """The library's NumPy interface copies every tensor, so the views are taken from the header's offsets."""
    data_offset = _read_data_offset(content)
    header = msgspec.json.decode(content[_HEADER_LENGTH_BYTES:data_offset])
    configuration = msgspec.json.decode(header.pop("__metadata__")[_CONFIGURATION_KEY])
    tensors = {}
    for name, entry in header.items():
        if entry["dtype"] not in _DTYPES:
            raise InvalidModelError(
                f"tensor {name!r} has dtype={entry['dtype']}, expected one of {[*_DTYPES]}"
            )
        start, stop = (data_offset + offset for offset in entry["data_offsets"])
        tensors[name] = np.frombuffer(content[start:stop], _DTYPES[entry["dtype"]]).reshape(entry["shape"])
    _check_finite(tensors)
    return ModelFile(configuration, tensors)


def check_vector_size(name: str, vector: NDArray[Any], expected_size: int) -> None:
    if vector.shape != (expected_size,):
        raise InvalidModelError(f"{name} has shape={vector.shape}, expected ({expected_size},)")


def _read_data_offset(content: memoryview) -> int:
    return _HEADER_LENGTH_BYTES + int.from_bytes(content[:_HEADER_LENGTH_BYTES], "little")


def _check_finite(tensors: Mapping[str, NDArray[Any]]) -> None:
    for name, tensor in tensors.items():
        if not _is_finite(tensor):
            raise InvalidModelError(f"tensor {name!r} contains NaN or infinity")


def _is_finite(tensor: NDArray[Any]) -> bool:
    if tensor.dtype != np.float16:
        return bool(np.isfinite(tensor).all())
    # np.isfinite is slow for float16. Compare with the bit patterns of +infinity and -infinity instead.
    return bool(
        tensor.view(np.int16).max(initial=0) < 0x7C00 and tensor.view(np.uint16).max(initial=0) < 0xFC00
    )
