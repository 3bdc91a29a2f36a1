"""Validation of ids, documents and NDJSON lines against the limits of the public interface."""

import reprlib
from typing import Any
from urllib.parse import unquote

import msgspec

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import MAX_ID_BYTES, MAX_METADATA_BYTES, MAX_QUERY_BYTES, MAX_TEXT_BYTES
from tenbridge.protocol.api import DocumentLine, TrainingPairLine
from tenbridge.protocol.documents import Document, TrainingPair
from tenbridge.web.json import decode_json

MAX_METADATA_DEPTH = 64
# A valid line is shorter than this even if every byte of it is written as a six-byte escape.
MAX_LINE_BYTES = 2 * 1024 * 1024

_encode_json = msgspec.json.Encoder().encode


def check_size(field_name: str, value: str, max_bytes: int) -> None:
    if 4 * len(value) > max_bytes and (size := len(value.encode())) > max_bytes:
        raise LimitExceededError(f"{field_name} has {size} bytes, above the limit of {max_bytes} bytes")


def check_id(document_id: str, field_name: str = "id") -> None:
    if not document_id:
        raise InvalidRequestError(f"{field_name}='' must not be empty")
    check_size(field_name, document_id, MAX_ID_BYTES)


def check_query(query: str) -> None:
    if not query:
        raise InvalidRequestError("query='' must not be empty")
    check_size("query", query, MAX_QUERY_BYTES)


def decode_path_id(encoded_id: str) -> str:
    """Percent-decode once. Nothing is normalised."""
    try:
        document_id = unquote(encoded_id, errors="strict")
        document_id.encode()
    except UnicodeError as error:
        raise InvalidRequestError(f"id={reprlib.repr(encoded_id)} is not percent-encoded UTF-8") from error
    check_id(document_id)
    return document_id


def create_document(
    document_id: str,
    text: str,
    metadata: dict[str, Any] | None,
    private: bool | None,
    is_chunk: bool | None = False,
) -> Document:
    check_id(document_id)
    check_size("text", text, MAX_TEXT_BYTES)
    return Document(document_id, text, _encode_metadata(metadata) if metadata else b"{}", private, is_chunk)


def parse_document_line(line: bytes) -> tuple[str, Document, int]:
    """Return the id that selects the shard, the item, and an upper bound of the item's size in bytes."""
    _check_line_size(line)
    parsed = decode_json(line, DocumentLine)
    document = create_document(parsed.id, parsed.text, parsed.metadata, parsed.private, parsed.is_chunk)
    return document.id, document, len(line) + len(document.metadata)


def parse_pair_line(line: bytes) -> tuple[str, TrainingPair, int]:
    """Return the same as `parse_document_line`."""
    _check_line_size(line)
    parsed = decode_json(line, TrainingPairLine)
    check_query(parsed.query)
    check_id(parsed.document_id, "document_id")
    return parsed.document_id, TrainingPair(parsed.query, parsed.document_id), len(line)


class _LineIdentity(msgspec.Struct):
    id: str | None = None
    document_id: str | None = None


def find_line_id(line: bytes) -> str | None:
    """Return the id of a refused line, if it can be read."""
    try:
        identity = decode_json(line, _LineIdentity) if len(line) <= MAX_LINE_BYTES else _LineIdentity()
    except InvalidRequestError:
        return None
    return identity.document_id if identity.id is None else identity.id


def _check_line_size(line: bytes) -> None:
    if len(line) > MAX_LINE_BYTES:
        raise LimitExceededError(
            f"the line has {len(line)} bytes; text has a limit of {MAX_TEXT_BYTES} bytes, "
            f"and metadata of {MAX_METADATA_BYTES} bytes"
        )


def _encode_metadata(metadata: dict[str, Any]) -> bytes:
    """The size limit applies to the compact encoding, whatever whitespace and escapes the client used."""
    depth_error = f"metadata is nested deeper than the limit of {MAX_METADATA_DEPTH} levels"
    try:
        encoded = _encode_json(metadata)
    except RecursionError as error:
        raise LimitExceededError(depth_error) from error
    if len(encoded) > MAX_METADATA_BYTES:
        raise LimitExceededError(
            f"metadata has {len(encoded)} bytes, above the limit of {MAX_METADATA_BYTES} bytes"
        )
    if len(encoded) > 2 * MAX_METADATA_DEPTH and _measure_depth(metadata) > MAX_METADATA_DEPTH:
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
