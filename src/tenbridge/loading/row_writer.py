"""Saves rows, each in place of all chunks that it had."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from tenbridge.client import Client
from tenbridge.errors import InvalidRequestError
from tenbridge.loading.documents import Item, encode_line
from tenbridge.loading.stored_rows import StoredRows
from tenbridge.protocol.api import BulkResponse, DocumentLine
from tenbridge.protocol.chunk_ids import find_unused_chunk_id, get_parent_id


@dataclass
class _WritePlan:
    further_chunks: list[bytes] = field(default_factory=list)
    deleted_ids: list[str] = field(default_factory=list)
    first_chunks: list[bytes] = field(default_factory=list)
    former_ids: list[str] = field(default_factory=list)


def write_rows(client: Client, rows: list[list[Item]]) -> BulkResponse:
    """A row's first chunk is replaced last: it holds the row's flag and identifies unmarked chunks.

    The same holds for a first chunk under a former id. So a repetition completes an interrupted write.
    """
    plan = _plan_writes(client, _merge_duplicates(rows))
    _put_lines(client, plan.further_chunks)
    client.delete_documents(plan.deleted_ids)
    _put_lines(client, plan.first_chunks)
    client.delete_documents(plan.former_ids)
    return BulkResponse(sum(map(len, rows)), [])


def _put_lines(client: Client, lines: list[bytes]) -> None:
    """The lines were validated, so a refusal stops the load before anything further is replaced."""
    if errors := client.put_documents(lines).errors:
        raise InvalidRequestError(f"the gateway refused id={errors[0].id!r}: {errors[0].detail}")


def _merge_duplicates(rows: list[list[Item]]) -> dict[str, list[Item]]:
    """Of rows with one id the last wins. Without a flag, it keeps that of the previous one."""
    rows_by_id: dict[str, list[Item]] = {}
    for items in rows:
        if items[0].private is None and (previous := rows_by_id.get(items[0].id)):
            rows_by_id[items[0].id] = [item.change_document(item.id, previous[0].private) for item in items]
        else:
            rows_by_id[items[0].id] = items
    return rows_by_id


def _plan_writes(client: Client, rows: dict[str, list[Item]]) -> _WritePlan:
    former_ids = {items[0].former_id for items in rows.values() if items[0].former_id} - rows.keys()
    chunk_like_ids = list(filter(get_parent_id, rows))
    inheriting_ids = [row_id for row_id, items in rows.items() if len(items) > 1 and items[0].private is None]
    stored = StoredRows(client)
    stored.fetch_rows([*rows, *former_ids], [*former_ids, *chunk_like_ids, *inheriting_ids])

    displaced_ids = []
    for row_id in stored.documents.keys() & chunk_like_ids:
        document = stored.documents[row_id]
        if document.is_chunk is None and rows[row_id][0].row_text.startswith(document.text):
            # This unmarked document is the row's own copy, however much it resembles a chunk.
            stored.documents[row_id] = replace(document, is_chunk=False)
        elif stored.is_chunk(document) and get_parent_id(row_id) not in rows:
            displaced_ids.append(row_id)
    stored.fetch_rows(filter(None, map(get_parent_id, displaced_ids)))

    plan = _WritePlan()
    _move_chunks(plan, stored, displaced_ids, {*stored.documents, *rows})
    other_ids = {
        *rows,
        *(document.id for document in stored.documents.values() if not stored.is_chunk(document)),
    }
    for row_id, items in rows.items():
        old_documents = stored.list_documents(row_id)
        if (former_id := items[0].former_id) in former_ids:
            old_documents += stored.list_documents(former_id)
        # An unmarked document that is taken for a chunk may be the row's previous version instead.
        if (same_id := stored.documents.get(row_id)) and same_id.is_chunk is None:
            old_documents.append(same_id)
        private = items[0].private
        if private is None and any(document.private for document in old_documents):
            private = True
        new_ids = {row_id}
        for item in items[1:]:
            new_ids.add(chunk_id := find_unused_chunk_id(item.id, other_ids))
            plan.further_chunks.append(item.change_document(chunk_id, private, is_chunk=True).content)
        plan.first_chunks.append(items[0].change_document(row_id, private).content)
        for document in old_documents:
            if document.id not in new_ids:
                (plan.former_ids if document.id == former_id else plan.deleted_ids).append(document.id)
    return plan


def _move_chunks(plan: _WritePlan, stored: StoredRows, chunk_ids: list[str], used_ids: set[str]) -> None:
    """Give other ids to the stored chunks whose ids belong to loaded rows."""
    for chunk_id in chunk_ids:
        chunk = stored.documents[chunk_id]
        used_ids.add(new_id := find_unused_chunk_id(chunk_id, used_ids))
        line = DocumentLine(new_id, chunk.text, chunk.metadata, chunk.private, is_chunk=True)
        plan.further_chunks.append(encode_line(line))
        plan.deleted_ids.append(chunk_id)
