"""Finds the documents of the input's cases that the input lacks."""

from collections.abc import Iterator
from dataclasses import dataclass

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.own_cases import has_explicit_case
from tenbridge.loading.rows import Rejection
from tenbridge.loading.stored_rows import list_row_ids
from tenbridge.protocol.documents import CaseDocument

CASE_BATCH_IDS = 5_000


@dataclass
class CaseReplacement:
    """`case_ids` has every spelling of `case_count` cases."""

    case_count: int
    case_ids: list[str]
    kept_ids: set[str]
    deleted_count: int
    rejections: list[Rejection]


def plan_replacements(client: Client, inventory: Inventory) -> Iterator[CaseReplacement]:
    """A row of the input keeps its documents in any case, also if the row was rejected."""
    for case_ids, row_ids in _group_cases(inventory.list_complete_cases()):
        spellings = inventory.select_case_spellings(case_ids)
        kept_ids = set(row_ids)
        documents = [
            each
            for each in client.list_case_documents(list(spellings), ignore_padding=True)
            if each.id not in kept_ids
        ]
        ids = {row_id for document in documents for row_id in list_row_ids(document)}
        input_ids = inventory.select_saved_ids(ids) | inventory.select_rejected_ids(ids)
        deleted_count, uncertain_case_ids = 0, set()
        other_case_ids = set()
        for document in documents:
            if input_ids.isdisjoint(list_row_ids(document)):
                if document.case_id not in spellings:
                    if document.source is None or not _may_be_own_case(document):
                        other_case_ids.add(document.case_id)
                    continue
                if not _may_be_own_case(document):
                    deleted_count += 1
                    continue
                if document.source is None:
                    uncertain_case_ids.add(document.case_id)
            kept_ids.add(document.id)
        rejections = list(map(_reject_deletion, sorted(uncertain_case_ids)))
        rejections += map(
            _reject_padding, sorted(other_case_ids - inventory.select_input_cases(other_case_ids))
        )
        yield CaseReplacement(len(case_ids), list(spellings), kept_ids, deleted_count, rejections)


def _may_be_own_case(document: CaseDocument) -> bool:
    """A text file or a split row without a case has its id as its case."""
    return document.case_id in list_row_ids(document) and not has_explicit_case(document)


def _reject_deletion(case_id: str) -> Rejection:
    detail = (
        f"id={case_id!r} is not deleted: it is either in case_id={case_id!r} or a row without a case that an "
        "earlier release stored; delete it with its chunks, or load it again"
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
