"""The case that a document belongs to."""

from decimal import Decimal
from typing import NamedTuple

import msgspec

from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE
from tenbridge.protocol.documents import Document

CASE_FIELD = "case_id"
_MAX_EXACT_DIGITS = 15

_decode_metadata = msgspec.json.Decoder(dict).decode


class Group(NamedTuple):
    """Documents of several shards that `group_by` joins: a case, or a legacy row in its own case."""

    case_id: str
    is_own_case: bool


def get_group(document: Document) -> Group | None:
    """A record without a case has no such group. Its shard has all its chunks, and returns only the best."""
    case_id = get_case_id(document.metadata)
    return None if case_id is None else Group(case_id, has_own_case(document))


def has_own_case(document: Document) -> bool:
    """Return whether its `case_id` names its legacy row. A record that is reduced to its group has no id."""
    if document.source != OWN_CASE_SOURCE or not document.id:
        return document.source == OWN_CASE_SOURCE
    case_id = _decode_metadata(document.metadata).get(CASE_FIELD)
    row_ids = (case_id, case_id.removeprefix("row:")) if isinstance(case_id, str) else ()
    return any(each and f"{document.id}#".startswith(f"{each}#") for each in row_ids)


def get_document_case_id(document: Document) -> str | None:
    return None if document.source == OWN_CASE_SOURCE else get_case_id(document.metadata)


def get_written_case_id(document: Document) -> str | None:
    """As in the term index, a large double names its decimal digits, and only an own case is none.

    Log commands use `get_document_case_id`, on which the replicas of all releases must agree.
    """
    case_id = None if has_own_case(document) else get_case_id(document.metadata)
    if case_id is not None and len(case_id) > _MAX_EXACT_DIGITS:
        value = _decode_metadata(document.metadata)[CASE_FIELD]
        return str(int(Decimal(repr(value)))) if type(value) is float else case_id
    return case_id


def get_case_id(metadata: bytes) -> str | None:
    """The numbers 81 and 81.0 and the string "81" name the same case."""
    case_id = _decode_metadata(metadata).get(CASE_FIELD)
    if type(case_id) is float and case_id.is_integer():
        case_id = int(case_id)
    return str(case_id) if type(case_id) in (str, int) and case_id != "" else None
