"""The ids of a row's chunks: `ID`, `ID#2`, `ID#3`. Leading zeros avoid the ids of other documents."""

from collections.abc import Container

CHUNK_SEPARATOR = "#"
# The `source` of a split row without a case.
OWN_CASE_SOURCE = "row"


def get_chunk_id(row_id: str, index: int) -> str:
    """The first chunk keeps the row's id, so references to it stay valid when the text grows."""
    return f"{row_id}{CHUNK_SEPARATOR}{index + 1}" if index else row_id


def get_parent_id(document_id: str) -> str | None:
    """Return the id of the row that `document_id` may be a further chunk of."""
    parent_id, _, digits = document_id.rpartition(CHUNK_SEPARATOR)
    return parent_id if parent_id and digits.isascii() and digits.isdigit() else None


def find_unused_chunk_id(chunk_id: str, used_ids: Container[str]) -> str:
    """Return the first of `ID#2`, `ID#02`, `ID#002` and so on that is not in `used_ids`."""
    while chunk_id in used_ids:
        parent_id, _, digits = chunk_id.rpartition(CHUNK_SEPARATOR)
        chunk_id = f"{parent_id}{CHUNK_SEPARATOR}0{digits}"
    return chunk_id


def remove_leading_zeros(document_id: str) -> str:
    """Map all results of `find_unused_chunk_id` for one chunk to one id."""
    parent_id, separator, digits = document_id.rpartition(CHUNK_SEPARATOR)
    return f"{parent_id}{separator}{digits.lstrip('0')}" if separator else document_id
