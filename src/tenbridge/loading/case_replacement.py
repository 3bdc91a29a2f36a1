"""Finds the documents of the input's cases that the input lacks."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.loading.documents import EXPLICIT_CASE_SOURCE, SEPARATE_ROW_SOURCE
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.rows import Rejection
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import get_parent_id, get_record_id
from tenbridge.protocol.documents import CaseDocument

CASE_BATCH_IDS = 5_000


@dataclass
class CaseReplacement:
    """`case_ids` has every spelling of `case_count` cases.

    `absent_documents` are all that the input lacks, and `deleted_documents` those that may be deleted.
    """

    case_count: int
    case_ids: list[str]
    kept_ids: set[str]
    absent_documents: list[CaseDocument] = field(default_factory=list)
    deleted_documents: list[CaseDocument] = field(default_factory=list)
    rejections: list[Rejection] = field(default_factory=list)


def plan_replacements(
    client: Client,
    inventory: Inventory,
    cases: Iterator[tuple[str, list[str]]],
    *,
    private_only: bool = False,
) -> Iterator[CaseReplacement]:
    """`cases` come with the ids of their rows. A row of the input keeps its documents in any case."""
    for case_ids, row_ids in _group_cases(cases):
        spellings = inventory.select_case_spellings(case_ids)
        plan = CaseReplacement(len(case_ids), sorted(spellings), set(row_ids))
        documents = [
            each
            for each in client.list_case_documents(
                plan.case_ids, private_only=private_only, ignore_padding=True
            )
            if get_record_id(each.id) not in plan.kept_ids
        ]
        input_ids = inventory.select_input_ids(
            {each for document in documents for each in list_row_ids(document)}
        )
        uncertain_case_ids, other_case_ids = set(), set()
        for document in documents:
            if input_ids.isdisjoint(list_row_ids(document)):
                plan.absent_documents.append(document)
                if document.case_id not in spellings:
                    if document.source is None or not _may_be_own_case(document):
                        other_case_ids.add(document.case_id)
                    continue
                if not _may_be_own_case(document):
                    plan.deleted_documents.append(document)
                    continue
                if document.source is None:
                    uncertain_case_ids.add(document.case_id)
            plan.kept_ids.add(get_record_id(document.id))
        plan.rejections += map(_reject_deletion, sorted(uncertain_case_ids))
        plan.rejections += map(
            _reject_padding, sorted(other_case_ids - inventory.select_input_cases(other_case_ids))
        )
        yield plan


def describe_unproven_deletion(plan: CaseReplacement) -> str:
    return (
        f"--replace-cases would delete id={plan.deleted_documents[0].id!r}, and a truncated export also "
        "lacks rows; pass --expect-rows with the row count that the exporting system reports"
    )


def list_row_ids(document: CaseDocument | StoredDocument) -> list[str]:
    """Return the ids of the rows that the document may belong to."""
    parent_id = None if document.is_chunk is False else get_parent_id(document.id)
    return [document.id, parent_id] if parent_id else [get_record_id(document.id)]


def _may_be_own_case(document: CaseDocument) -> bool:
    """Earlier releases gave a text file or a split row without a case its id as a case."""
    source = document.source or ""
    is_explicit = source.startswith(EXPLICIT_CASE_SOURCE) or source == SEPARATE_ROW_SOURCE
    return document.case_id in list_row_ids(document) and not is_explicit


def _reject_deletion(case_id: str) -> Rejection:
    detail = (
        f"id={case_id!r} is not deleted: it is either in case_id={case_id!r} or a row without a case that an "
        "earlier release stored; delete it, or load it again"
    )
    return Rejection("--replace-cases", 0, case_id, ConflictError.code, detail)


def _reject_padding(case_id: str) -> Rejection:
    detail = (
        f"case_id={case_id!r} is not replaced: it differs from a case of the input only in padding; "
        "delete it with `tenbridge delete --case` if it is the same case"
    )
    return Rejection("--replace-cases", 0, case_id, ConflictError.code, detail)


def _group_cases(cases: Iterator[tuple[str, list[str]]]) -> Iterator[tuple[list[str], list[str]]]:
    """A case is never divided: a request would delete the documents that only the other one lists."""
    case_ids: list[str] = []
    document_ids: list[str] = []
    for case_id, case_document_ids in cases:
        if case_ids and len(document_ids) + len(case_document_ids) > CASE_BATCH_IDS:
            yield case_ids, document_ids
            case_ids, document_ids = [], []
        case_ids.append(case_id)
        document_ids += case_document_ids
    if case_ids:
        yield case_ids, document_ids
