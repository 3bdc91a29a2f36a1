"""Decodes ids, documents and NDJSON lines. Sizes are checked first, because decoding holds the event loop."""

import reprlib
from typing import Any, NamedTuple, TypeVar
from urllib.parse import unquote

import msgspec

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import (
    MAX_METADATA_BYTES,
    MAX_QUERY_BYTES,
    MAX_RECORD_BYTES,
    MAX_RECORD_CHUNKS,
    MAX_TEXT_BYTES,
)
from tenbridge.protocol.api import DocumentLine, PutDocumentRequest, TrainingPairLine
from tenbridge.protocol.document_limits import check_id, check_size, create_record
from tenbridge.protocol.documents import Document, TrainingPair
from tenbridge.protocol.numbers import parse_exact_number
from tenbridge.validation import check_unique_field
from tenbridge.web.json import decode_json

T = TypeVar("T")

# A valid line is shorter than this even if every byte of it is written as a six-byte escape.
MAX_LINE_BYTES = 2 * 1024 * 1024
# Escapes at most triple the size of any text but control characters.
MAX_CHUNKED_LINE_BYTES = 4 * MAX_RECORD_BYTES
MAX_ESCAPED_METADATA_BYTES = 6 * MAX_METADATA_BYTES
# The event loop serves searches between slices, which take about a millisecond to parse.
SLICE_LINES = 512
SLICE_BYTES = 256 * 1024


# Any subset of the fields of a `DocumentLine`, each still encoded.
_EncodedDocument: Any = msgspec.defstruct(
    "_EncodedDocument",
    [(name, msgspec.Raw, msgspec.Raw()) for name in DocumentLine.__struct_fields__],
    forbid_unknown_fields=True,
    omit_defaults=True,
)


class RecordPut(NamedTuple):
    """`condition` is the revision with which the record must exist, or whether it must exist."""

    chunks: list[Document]
    condition: bool | int | None = None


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


def parse_document_body(document_id: str, body: bytes) -> RecordPut:
    parsed = _decode_document(body, PutDocumentRequest)
    line = DocumentLine(document_id, parsed.text, parsed.metadata, parsed.private, chunks=parsed.chunks)
    return RecordPut(create_record(line))


def parse_document_line(line: bytes) -> tuple[str, RecordPut, int]:
    """Return the id that selects the shard, the item, and an upper bound of the item's size in bytes."""
    parsed = _decode_document(line, DocumentLine)
    chunks = create_record(parsed)
    size = len(line) + len(chunks) * len(chunks[0].metadata) + (len(chunks) - 1) * len(chunks[-1].id)
    return parsed.id, RecordPut(chunks, parsed.if_revision or parsed.if_exists), size


def parse_pair_line(line: bytes) -> tuple[str, TrainingPair, int]:
    """Return the same as `parse_document_line`."""
    if len(line) > MAX_LINE_BYTES:
        raise _create_size_error(len(line))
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
        identity = decode_json(line, _LineIdentity) if _fits_line_limit(line) else _LineIdentity()
    except InvalidRequestError:
        return None
    return identity.document_id if identity.id is None else identity.id


def _decode_document(content: bytes, target_type: type[T]) -> T:
    document = decode_json(_limit_document_size(content), target_type, float_hook=parse_exact_number)
    try:
        check_unique_field(content, "private")
    except ValueError as error:
        raise InvalidRequestError(str(error)) from error
    return document


def _limit_document_size(content: bytes) -> bytes:
    """Measure metadata while it is encoded, because decoding takes up to 30 times its size.

    Return the document without the overridden values of repeated fields, which are not measured.
    """
    if len(content) <= MAX_ESCAPED_METADATA_BYTES:
        return content
    if not _fits_line_limit(content):
        raise _create_size_error(len(content))
    document = decode_json(content, _EncodedDocument)
    chunks = bytes(document.chunks)
    if len(content) - len(chunks) > MAX_LINE_BYTES:
        raise _create_size_error(len(content))
    # The decoder would build the whole list before it checks its length.
    if chunks.count(b'"') - chunks.count(b'\\"') > 2 * MAX_RECORD_CHUNKS:
        raise LimitExceededError(f"chunks exceeds the limit of {MAX_RECORD_CHUNKS} values")
    if (size := len(bytes(document.metadata).translate(None, b" \t\r\n"))) > MAX_ESCAPED_METADATA_BYTES:
        raise LimitExceededError(f"metadata has {size} bytes, above the limit of {MAX_METADATA_BYTES} bytes")
    return msgspec.json.encode(document)


def _fits_line_limit(line: bytes) -> bool:
    return len(line) <= MAX_LINE_BYTES or (len(line) <= MAX_CHUNKED_LINE_BYTES and b'"chunks"' in line)


def _create_size_error(size: int) -> LimitExceededError:
    return LimitExceededError(
        f"the JSON value has {size} bytes; text has a limit of {MAX_TEXT_BYTES} bytes, metadata of "
        f"{MAX_METADATA_BYTES} bytes, and a record of chunks of {MAX_RECORD_BYTES} bytes"
    )
