"""Validation of ids and documents against the limits of the public interface."""

from typing import Any

import msgspec

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import MAX_ID_BYTES, MAX_METADATA_BYTES, MAX_TEXT_BYTES
from tenbridge.protocol.documents import Document

MAX_METADATA_DEPTH = 64

_encode_json = msgspec.json.Encoder(decimal_format="number").encode


def check_size(field_name: str, value: str, max_bytes: int) -> None:
    if 4 * len(value) > max_bytes and (size := len(value.encode())) > max_bytes:
        raise LimitExceededError(f"{field_name} has {size} bytes, above the limit of {max_bytes} bytes")


def check_id(document_id: str, field_name: str = "id") -> None:
    if not document_id:
        raise InvalidRequestError(f"{field_name}='' must not be empty")
    check_size(field_name, document_id, MAX_ID_BYTES)


def check_metadata_size(encoded: bytes) -> None:
    if len(encoded) > MAX_METADATA_BYTES:
        raise LimitExceededError(
            f"metadata has {len(encoded)} bytes, above the limit of {MAX_METADATA_BYTES} bytes"
        )


def create_document(
    document_id: str,
    text: str,
    metadata: dict[str, Any] | None,
    private: bool | None,
    is_chunk: bool | None = False,
    source: str | None = None,
    chunk_count: int | None = None,
) -> Document:
    check_id(document_id)
    check_size("text", text, MAX_TEXT_BYTES)
    return Document(
        document_id,
        text,
        _encode_metadata(metadata) if metadata else b"{}",
        private,
        is_chunk,
        source,
        chunk_count,
    )


def _encode_metadata(metadata: dict[str, Any]) -> bytes:
    """The size limit applies to the compact encoding, whatever whitespace and escapes the client used."""
    depth_error = f"metadata is nested deeper than the limit of {MAX_METADATA_DEPTH} levels"
    try:
        encoded = _encode_json(metadata)
    except RecursionError as error:
        raise LimitExceededError(depth_error) from error
    check_metadata_size(encoded)
    bracket_count = encoded.count(b"[") + encoded.count(b"{")
    if bracket_count > MAX_METADATA_DEPTH and _measure_depth(metadata) > MAX_METADATA_DEPTH:
        raise LimitExceededError(depth_error)
    return encoded


def _measure_depth(metadata: dict[str, Any]) -> int:
    depth = 0
    containers: list[Any] = [metadata]
    while containers:
        depth += 1
        containers = [
            child
            for container in containers
            for child in (container.values() if isinstance(container, dict) else container)
            if isinstance(child, dict | list)
        ]
    return depth
