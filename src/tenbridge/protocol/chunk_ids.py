"""The ids of a record's chunks: `ID`, `ID#chunk=2`, `ID#chunk=3`. All of them belong to the shard of `ID`.

A legacy chunk `ID#N` is a document of its own, in the shard of its whole id. Only `is_chunk` tells it from
an unrelated document such as `INV#2`.
"""

CHUNK_MARKER = "#chunk="
CHUNK_SEPARATOR = "#"
# The `source` of a legacy split row without a case. Its `metadata.case_id` names the row, and no case.
OWN_CASE_SOURCE = "row"
# With the value "keep", a write succeeds although documents remain that may be its record's unmarked chunks.
UNMARKED_CHUNKS_HEADER = "X-Unmarked-Chunks"


def get_record_chunk_id(record_id: str, index: int) -> str:
    """The first chunk keeps the record's id, so references to it stay valid when the text grows."""
    return f"{record_id}{CHUNK_MARKER}{index + 1}" if index else record_id


def get_record_id(document_id: str) -> str:
    if CHUNK_MARKER not in document_id:
        return document_id
    record_id, _, digits = document_id.rpartition(CHUNK_MARKER)
    return record_id if record_id and digits.isascii() and digits.isdigit() else document_id


def get_chunk_index(document_id: str) -> int:
    return int(document_id.rpartition(CHUNK_MARKER)[2]) - 1 if is_chunk_id(document_id) else 0


def is_chunk_id(document_id: str) -> bool:
    """Return whether `document_id` has the suffix that is reserved for a record's further chunks."""
    return get_record_id(document_id) != document_id


def get_parent_id(document_id: str) -> str | None:
    """Return the id of the row that `document_id` may be a legacy chunk of."""
    parent_id, _, digits = document_id.rpartition(CHUNK_SEPARATOR)
    return parent_id if parent_id and digits.isascii() and digits.isdigit() else None


def has_chunk_number_and_case(document_id: str, case_id: object) -> bool:
    """Release 0.1.0 numbered chunks from 2, and gave each its row's case or else the row's id as a case."""
    if (parent_id := get_parent_id(document_id)) is None:
        return False
    digits = document_id[len(parent_id) + 1 :]
    return case_id not in (None, document_id) and digits != "1" and not digits.startswith("0")
