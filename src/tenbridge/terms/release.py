"""What another site may learn of metadata: the released fields, and nothing through filters or grouping."""

import msgspec

from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import Selection
from tenbridge.storage.cases import CASE_FIELD
from tenbridge.terms.conditions import is_clause_within

_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode

# An empty clause has no range that a row could match.
NO_ROWS = Selection(clauses=(b"",))


def restrict_selection(selection: Selection, released_fields: frozenset[str]) -> Selection:
    """Return NO_ROWS for a filter on any other field, whatever the documents hold."""
    clauses = (*selection.clauses, *selection.possible_clauses)
    if not all(is_clause_within(clause, released_fields) for clause in clauses):
        return NO_ROWS
    if CASE_FIELD in released_fields:
        return selection
    return msgspec.structs.replace(selection, group_by_case=False)


def release_document(document: Document, released_fields: frozenset[str]) -> Document:
    """Return the id and the released metadata, without the text."""
    fields = {
        name: value for name, value in _decode_fields(document.metadata).items() if name in released_fields
    }
    # The searching gateway must not group a legacy row's own case with a real one.
    source = OWN_CASE_SOURCE if document.source == OWN_CASE_SOURCE and CASE_FIELD in fields else None
    return Document(document.id, "", msgspec.json.encode(fields), source=source)
