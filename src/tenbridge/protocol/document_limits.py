"""Validation of ids and documents against the limits of the public interface."""

from typing import Any

import msgspec

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import (
    MAX_ID_BYTES,
    MAX_METADATA_BYTES,
    MAX_RECORD_BYTES,
    MAX_RECORD_CHUNKS,
    MAX_TEXT_BYTES,
)
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.chunk_ids import (
    CHUNK_MARKER,
    OWN_CASE_SOURCE,
    get_parent_id,
    get_record_chunk_id,
    get_record_id,
    is_chunk_id,
)
from tenbridge.protocol.documents import Document

MAX_METADATA_DEPTH = 64
TRUE_SPELLINGS = frozenset({"true", "t", "yes", "y", "1", "1.0"})

_encode_json = msgspec.json.Encoder(decimal_format="number").encode


class ReservedSourceError(InvalidRequestError):
    """Release 0.2.0 accepts such a document."""


def check_size(field_name: str, value: str, max_bytes: int) -> None:
    if 4 * len(value) > max_bytes and (size := len(value.encode())) > max_bytes:
        raise LimitExceededError(f"{field_name} has {size} bytes, above the limit of {max_bytes} bytes")


def check_id(document_id: str, field_name: str = "id") -> None:
    if not document_id:
        raise InvalidRequestError(f"{field_name}='' must not be empty")
    check_size(field_name, document_id, MAX_ID_BYTES)


def check_case_id(case_id: str, field_name: str) -> None:
    """Only the size of its metadata limits a stored case id."""
    if not case_id:
        check_id(case_id, field_name)
    check_size(field_name, case_id, MAX_METADATA_BYTES)


def check_record_id(document_id: str, field_name: str = "id") -> None:
    check_id(document_id, field_name)
    if is_chunk_id(document_id):
        raise InvalidRequestError(
            f"{field_name}={document_id!r} has the suffix {CHUNK_MARKER}N, which is reserved for chunks; "
            f"put or delete the whole record id={get_record_id(document_id)!r}"
        )


def check_stored_id(document: Document) -> None:
    """Refuse a document that an earlier release stored under an id that would now name another's chunk."""
    if is_chunk_id(document.id) and not (document.is_chunk and document.chunk_count):
        raise InvalidRequestError(
            f"id={document.id!r} has the suffix {CHUNK_MARKER}N, which is now reserved for chunks; "
            "with the release that stored it, save the document under another id and delete this one"
        )


def check_metadata_size(encoded: bytes) -> None:
    if len(encoded) > MAX_METADATA_BYTES:
        raise LimitExceededError(
            f"metadata has {len(encoded)} bytes, above the limit of {MAX_METADATA_BYTES} bytes"
        )


def create_record(line: DocumentLine) -> list[Document]:
    """Return the chunks of a put, or raise InvalidRequestError."""
    check_record_id(line.id)
    if line.if_revision and line.if_exists is False:
        raise InvalidRequestError(f"if_revision={line.if_revision} contradicts if_exists=false")
    if line.metadata and line.private is None and (name := find_misplaced_flag(line.metadata)):
        raise InvalidRequestError(
            f"metadata.{name}={line.metadata[name]!r} does not make a document private; set private=true "
            "beside metadata, or private=false to share the document"
        )
    if line.metadata and line.source == OWN_CASE_SOURCE:
        _check_own_case(line, line.metadata.get("case_id"))
    if line.chunks is not None:
        return _create_chunks(line, line.chunks)
    if line.text is None:
        raise InvalidRequestError("Object missing required field `text`, or `chunks` in its place")
    return [
        create_document(
            line.id, line.text, line.metadata, line.private, line.is_chunk, line.source, line.chunk_count
        )
    ]


def measure_document_bytes(document: Document) -> int:
    return len(document.id.encode()) + len(document.text.encode()) + len(document.metadata)


def find_misplaced_flag(metadata: dict[str, Any]) -> str | None:
    """Return the name of a field `private` with a true value."""
    for name, value in metadata.items():
        if name.strip().lower() != "private":
            continue
        flags = value if isinstance(value, list) else [value]
        if any(str(flag).strip().lower() in TRUE_SPELLINGS for flag in flags):
            return name
    return None


def _check_own_case(line: DocumentLine, case_id: object) -> None:
    """Case deletions and filters ignore this `case_id`, so it may only name a legacy split row itself."""
    row_id = get_parent_id(line.id) if line.is_chunk else line.id
    is_legacy_row = bool(line.is_chunk or line.chunk_count) and case_id in (row_id, f"row:{row_id}")
    if case_id is not None and not is_legacy_row:
        raise ReservedSourceError(
            f"source={OWN_CASE_SOURCE!r} is reserved for legacy chunks without a case, and would exclude the "
            f"record from case_id={case_id!r}; use another source"
        )


def _create_chunks(line: DocumentLine, texts: list[str]) -> list[Document]:
    if line.text is not None or line.is_chunk or line.chunk_count:
        raise InvalidRequestError("chunks cannot be combined with text, is_chunk or chunk_count")
    if not 1 <= len(texts) <= MAX_RECORD_CHUNKS:
        raise LimitExceededError(f"the record has {len(texts)} chunks; expected 1 to {MAX_RECORD_CHUNKS}")
    check_size("the id of the last chunk", get_record_chunk_id(line.id, len(texts) - 1), MAX_ID_BYTES)
    metadata = _encode_metadata(line.metadata) if line.metadata else b"{}"
    chunk_count = len(texts) if len(texts) > 1 else None
    chunks = []
    for index, text in enumerate(texts):
        check_size(f"chunks[{index}]", text, MAX_TEXT_BYTES)
        chunk_id = get_record_chunk_id(line.id, index)
        chunks.append(Document(chunk_id, text, metadata, line.private, index > 0, line.source, chunk_count))
    if (size := sum(map(measure_document_bytes, chunks))) > MAX_RECORD_BYTES:
        raise LimitExceededError(
            f"the record has {size} bytes, with its id and metadata counted once per chunk, above the limit "
            f"of {MAX_RECORD_BYTES} bytes"
        )
    return chunks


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
