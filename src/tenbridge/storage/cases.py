"""The case that a document belongs to."""

from decimal import Decimal
from typing import NamedTuple

import msgspec

from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE
from tenbridge.protocol.documents import Document

CASE_FIELD = "case_id"
_MAX_EXACT_DIGITS = 15

# This skips the values, whose containers could take a millisecond per document.
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class Group(NamedTuple):
    """Documents of several shards that `group_by` joins: a case, or a legacy row in its own case."""

    case_id: str
    is_own_case: bool


def get_group(document: Document) -> Group | None:
    """A record without a case has no such group. Its shard has all its chunks, and returns only the best."""
    case_id = _get_decimal_case_id(document.metadata)
    return None if case_id is None else Group(case_id, document.source == OWN_CASE_SOURCE)


def get_document_case_id(document: Document) -> str | None:
    return None if document.source == OWN_CASE_SOURCE else get_case_id(document.metadata)


def get_written_case_id(document: Document) -> str | None:
    """Like `get_document_case_id`, but a large double names its decimal digits, as in the term index.

    Log commands keep its binary value, on which the replicas of all releases must agree.
    """
    return None if document.source == OWN_CASE_SOURCE else _get_decimal_case_id(document.metadata)


def _get_decimal_case_id(metadata: bytes) -> str | None:
    case_id = get_case_id(metadata)
    if case_id is not None and len(case_id) > _MAX_EXACT_DIGITS:
        value = _decode_case_value(metadata)
        return str(int(Decimal(repr(value)))) if type(value) is float else case_id
    return case_id


def _decode_case_value(metadata: bytes) -> object:
    """Return None for an array or object."""
    value = bytes(_decode_fields(metadata).get(CASE_FIELD, b"null"))
    return None if value[0] in b"[{" else msgspec.json.decode(value)


def get_case_id(metadata: bytes) -> str | None:
    """The numbers 81 and 81.0 and the string "81" name the same case."""
    case_id = _decode_case_value(metadata)
    if type(case_id) is float and case_id.is_integer():
        case_id = int(case_id)
    return str(case_id) if type(case_id) in (str, int) and case_id != "" else None
