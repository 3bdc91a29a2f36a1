"""A split row without a case is its own case: `ID`, or `row:ID` if a real case has that id at its load."""

from collections.abc import Callable, Iterable
from itertools import islice

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.documents import EXPLICIT_CASE_SOURCE, Item, decode_line
from tenbridge.loading.identifiers import is_within_id_limit
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import CASE_FIELD, OWN_CASE_PREFIX
from tenbridge.loading.rows import Rejection
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE, get_parent_id
from tenbridge.protocol.documents import CaseDocument


def find_colliding_ids(client: Client, inventory: Inventory, row_ids: set[str]) -> set[str]:
    """Return the `row_ids` that are cases of the input, or of other stored rows.

    A row stays in its own case `ID` while that holds an `ID#N` that may be its edited chunk.
    """
    documents = client.list_case_documents(row_ids)
    first_chunks = {each.id: each for each in documents if each.id == each.case_id}
    real_case_ids, edited_ids = inventory.select_input_cases(row_ids), set()
    for each in documents:
        first, has_chunk_id = first_chunks.get(each.case_id), each.case_id == get_parent_id(each.id)
        if each is first or (has_chunk_id and each.is_chunk is not False):
            continue
        if not has_chunk_id or first is None or has_explicit_case(first) or has_explicit_case(each):
            real_case_ids.add(each.case_id)
        elif first.source == OWN_CASE_SOURCE:
            edited_ids.add(each.case_id)
    return real_case_ids - edited_ids


def has_explicit_case(document: CaseDocument) -> bool:
    return (document.source or "").startswith(EXPLICIT_CASE_SOURCE)


def prefix_own_case(items: list[Item]) -> list[Item]:
    metadata = {**(decode_line(items[0].content).metadata or {}), CASE_FIELD: OWN_CASE_PREFIX + items[0].id}
    return [item.change_document(item.id, item.private, metadata=metadata) for item in items]


def delete_detached_chunks(
    client: Client,
    inventory: Inventory,
    report_rejections: Callable[[Iterable[Rejection]], None],
    *,
    dry_run: bool,
) -> int:
    """Delete and count each `ID#N` in the own case of a loaded row that is neither its chunk nor a row.

    One that may also be a row of a real case `ID` is kept and reported, unless the input replaces that case.
    """
    if inventory.has_unattributed_rejection:
        return 0
    deleted_count, row_ids = 0, inventory.list_caseless_ids()
    while batch := list(islice(row_ids, MAX_LOOKUP_IDS)):
        ids_by_case = {prefix + each: each for each in batch for prefix in ("", OWN_CASE_PREFIX)}
        documents = client.list_case_documents(list(filter(is_within_id_limit, ids_by_case)))
        own_cases = {each.case_id for each in documents if each.id == ids_by_case[each.case_id]}
        own_cases -= {
            each.case_id
            for each in documents
            if ids_by_case[each.case_id] not in (each.id, get_parent_id(each.id))
        }
        replaced_cases = set(filter(inventory.is_case_complete, inventory.select_input_cases(ids_by_case)))
        candidates = {
            each.id: each
            for each in documents
            if each.is_chunk is False
            and get_parent_id(each.id) == ids_by_case[each.case_id]
            and each.case_id not in replaced_cases
        }
        for input_id in inventory.select_saved_ids(candidates) | inventory.select_rejected_ids(candidates):
            del candidates[input_id]
        ids = {
            each.id
            for each in candidates.values()
            if each.case_id in own_cases and not has_explicit_case(each)
        }
        report_rejections(_reject_deletion(candidates[each]) for each in sorted(candidates.keys() - ids))
        deleted_count += len(ids)
        client.delete_documents(() if dry_run else ids)
    return deleted_count


def _reject_deletion(document: CaseDocument) -> Rejection:
    detail = (
        f"id={document.id!r} is not deleted, and may be shared: it is either an edited chunk of "
        f"id={get_parent_id(document.id)!r} or a row of case_id={document.case_id!r}; "
        "delete it if it is a chunk; a row needs no action"
    )
    return Rejection("--replace-cases", 0, document.id, ConflictError.code, detail)
