"""Decodes ids, documents and NDJSON lines. Sizes are checked first, because decoding holds the event loop."""

import reprlib
from typing import Any, TypeVar
from urllib.parse import unquote

import msgspec
from msgspec.structs import replace

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import MAX_METADATA_BYTES, MAX_QUERY_BYTES, MAX_TEXT_BYTES
from tenbridge.protocol.api import DocumentLine, PutDocumentRequest, TrainingPairLine
from tenbridge.protocol.document_limits import check_id, check_size, create_record
from tenbridge.protocol.documents import Document, TrainingPair
from tenbridge.protocol.numbers import parse_exact_number
from tenbridge.validation import check_unique_field
from tenbridge.web.json import decode_json

T = TypeVar("T")

# A valid line is shorter than this even if every byte of it is written as a six-byte escape.
MAX_LINE_BYTES = 2 * 1024 * 1024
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


def parse_document_body(document_id: str, body: bytes) -> Document:
    parsed = _decode_document(body, PutDocumentRequest)
    return create_record(DocumentLine(document_id, parsed.text, parsed.metadata, parsed.private))[0]


def parse_document_line(line: bytes) -> tuple[str, tuple[Document, bool | int | None], int]:
    """Return the id that selects the shard, the item, and an upper bound of the item's size in bytes."""
    parsed = _decode_document(line, DocumentLine)
    document = create_record(replace(parsed, chunks=None))[0]
    condition = parsed.if_revision or parsed.if_exists
    return document.id, (document, condition), len(line) + len(document.metadata)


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
    _check_line_size(content)
    document = decode_json(content, _EncodedDocument)
    if (size := len(bytes(document.metadata).translate(None, b" \t\r\n"))) > MAX_ESCAPED_METADATA_BYTES:
        raise LimitExceededError(f"metadata has {size} bytes, above the limit of {MAX_METADATA_BYTES} bytes")
    return msgspec.json.encode(document)


def _check_line_size(line: bytes) -> None:
    if len(line) > MAX_LINE_BYTES:
        raise LimitExceededError(
            f"the JSON value has {len(line)} bytes; text has a limit of {MAX_TEXT_BYTES} bytes, "
            f"and metadata of {MAX_METADATA_BYTES} bytes"
        )
