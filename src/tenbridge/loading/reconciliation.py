"""Finds the records of an earlier listing that a complete input lacks."""

import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.case_replacement import list_row_ids
from tenbridge.loading.identifiers import is_within_id_limit
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import CASE_FIELD
from tenbridge.loading.rows import Rejection
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.load_lookups import FILE_ID, PATH_FIELD

# The `source` of a text file or a numbered row.
_DIGEST_SOURCE = re.compile(r"(case:)?[0-9a-f]{16}")


@dataclass
class OrphanBatch:
    """`stored_count` counts the stored ones of `orphan_ids`. An export of rows deletes no text file."""

    orphan_ids: list[str] = field(default_factory=list)
    stored_count: int = 0
    file_count: int = 0
    rejections: list[Rejection] = field(default_factory=list)


def find_orphans(client: Client, inventory: Inventory, listed_ids: Iterable[str]) -> Iterator[OrphanBatch]:
    """`orphan_ids` include absent ids, because the barrier of an interrupted deletion may be incomplete."""
    remaining_ids = iter(dict.fromkeys(filter(is_within_id_limit, listed_ids)))
    while ids := set(islice(remaining_ids, MAX_LOOKUP_IDS)):
        if not (ids := ids - inventory.select_input_ids(ids)):
            continue
        batch = OrphanBatch()
        for document in client.read_documents(sorted(ids)):
            if _is_text_file(document):
                batch.file_count += 1
            elif _may_be_unmarked_file(document):
                detail = (
                    f"id={document.id!r} is not deleted: release 0.1.0 stored it, as either a row or a text "
                    "file; delete it, or load it again"
                )
                batch.rejections.append(Rejection("--reconcile", 0, document.id, ConflictError.code, detail))
            elif not inventory.select_input_ids(list_row_ids(document)):
                batch.stored_count += 1
                continue
            ids.remove(document.id)
        batch.orphan_ids = sorted(ids)
        yield batch


def _is_text_file(document: StoredDocument) -> bool:
    if FILE_ID.fullmatch(document.id):
        return True
    if not _DIGEST_SOURCE.fullmatch(document.source or ""):
        return False
    case_id, _, number = document.id.rpartition("/")
    is_numbered_row = number.isdecimal() and document.metadata.get(CASE_FIELD) == case_id
    return PATH_FIELD in document.metadata or not is_numbered_row


def _may_be_unmarked_file(document: StoredDocument) -> bool:
    """Such a file has its id as its case, unless a directory `NAME=VALUE` in its path gave it a case."""
    case_id = document.metadata.get(CASE_FIELD)
    is_own_case = case_id in list_row_ids(document)
    return document.is_chunk is None and (is_own_case or f"={case_id}/" in document.id)
