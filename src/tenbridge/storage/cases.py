"""The case that a document belongs to."""

import msgspec

from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE
from tenbridge.protocol.documents import Document

CASE_FIELD = "case_id"

_decode_metadata = msgspec.json.Decoder(dict).decode


def get_document_case_id(document: Document) -> str | None:
    return None if document.source == OWN_CASE_SOURCE else get_case_id(document.metadata)


def get_case_id(metadata: bytes) -> str | None:
    """The numbers 81 and 81.0 and the string "81" name the same case."""
    case_id = _decode_metadata(metadata).get(CASE_FIELD)
    if type(case_id) is float and case_id.is_integer():
        case_id = int(case_id)
    return str(case_id) if type(case_id) in (str, int) and case_id != "" else None
