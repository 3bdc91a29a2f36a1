"""Saves rows, each in place of all chunks that it had."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from tenbridge.client import Client
from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.loading.documents import Item, decode_line, encode_line
from tenbridge.loading.identifiers import is_within_id_limit
from tenbridge.loading.stored_rows import StoredRows
from tenbridge.protocol.api import DocumentLine, StoredDocument
from tenbridge.protocol.chunk_ids import find_unused_chunk_id, get_parent_id, remove_leading_zeros


@dataclass
class WriteOutcome:
    """Both are keyed by row id. The rows of `unchanged_ids` were stored already, and not sent."""

    conflicts: dict[str, ConflictError] = field(default_factory=dict)
    unchanged_ids: set[str] = field(default_factory=set)


@dataclass
class _WritePlan:
    # By their new ids.
    moved_chunks: dict[str, StoredDocument] = field(default_factory=dict)
    further_chunks: list[bytes] = field(default_factory=list)
    deleted_ids: list[str] = field(default_factory=list)
    first_chunks: list[bytes] = field(default_factory=list)
    former_ids: list[str] = field(default_factory=list)


def write_rows(client: Client, rows: list[list[Item]], *, dry_run: bool, resume: bool) -> WriteOutcome:
    """Unmarked chunks are marked first, while their first chunk still identifies them.

    A first chunk, also under a former id, is replaced last, because it holds the row's flag. So a repetition
    completes an interrupted write. With `resume`, the rows that the site holds are not sent.
    """
    rows_by_id, outcome = _merge_duplicates(rows), WriteOutcome()
    for row_id, items in rows_by_id.items():
        if items[0].is_flag_assumed:
            rows_by_id[row_id] = _resolve_assumed_flag(client, items)
    stored = _fetch_stored_rows(client, rows_by_id, reads_all=resume)
    outcome.conflicts = _find_conflicts(stored, rows_by_id)
    rows_by_id = {row_id: items for row_id, items in rows_by_id.items() if row_id not in outcome.conflicts}
    if dry_run:
        return outcome
    if resume:
        outcome.unchanged_ids = {row_id for row_id, items in rows_by_id.items() if _is_stored(items, stored)}
        rows_by_id = {key: items for key, items in rows_by_id.items() if key not in outcome.unchanged_ids}
    plan = _plan_writes(stored, rows_by_id)
    update_documents(
        client, [replace(stored.documents[each], is_chunk=True) for each in stored.unmarked_chunk_ids]
    )
    _copy_chunks(client, plan.moved_chunks)
    _put_lines(client, plan.further_chunks)
    client.delete_documents(plan.deleted_ids)
    _put_lines(client, plan.first_chunks)
    client.delete_documents(plan.former_ids)
    for row_id in _find_mixed_rows(client, rows_by_id):
        outcome.conflicts[row_id] = ConflictError(
            f"another command changed id={row_id!r} meanwhile, so its chunks may be mixed; load it again"
        )
    return outcome


def update_documents(client: Client, documents: list[StoredDocument]) -> None:
    """Raise ConflictError if another request has changed or deleted a document since it was read."""
    lines = (
        DocumentLine(
            each.id,
            each.text,
            each.metadata,
            each.private or None,
            bool(each.is_chunk),
            each.source,
            if_revision=each.revision,
        )
        for each in documents
    )
    _put_lines(client, list(map(encode_line, lines)))


def hide_stored_rows(client: Client, id_pairs: list[tuple[str, str]]) -> None:
    """Make the stored rows private, and keep their text. A stored written id wins over the parsed one."""
    written_ids = {written_id for _, written_id in id_pairs if is_within_id_limit(written_id)}
    stored_ids = {each.id for each in client.read_documents(written_ids)}
    row_ids = {written_id if written_id in stored_ids else row_id for row_id, written_id in id_pairs}
    stored = StoredRows(client)
    stored.fetch_rows(row_ids, row_ids)
    documents = (each for row_id in row_ids for each in stored.list_documents(row_id))
    update_documents(client, [replace(each, private=True) for each in documents if not each.private])


def _put_lines(client: Client, lines: list[bytes]) -> None:
    """The lines were validated, so a refusal stops the load before anything further is replaced."""
    if errors := client.put_documents(lines).errors:
        raise InvalidRequestError(f"the gateway refused id={errors[0].id!r}: {errors[0].detail}")


def _copy_chunks(client: Client, chunks: dict[str, StoredDocument]) -> None:
    """Each copy is empty until its original has been read again, so that no deleted text is saved again."""
    empty_lines = (
        DocumentLine(new_id, "", chunk.metadata, chunk.private, is_chunk=True)
        for new_id, chunk in chunks.items()
    )
    _put_lines(client, list(map(encode_line, empty_lines)))
    ids = [*chunks, *(each.id for each in chunks.values())]
    documents = {each.id: each for each in client.read_documents(ids)}
    client.delete_documents([new_id for new_id, chunk in chunks.items() if chunk.id not in documents])
    copies = []
    for new_id, chunk in chunks.items():
        if original := documents.get(chunk.id):
            if (copy := documents.get(new_id)) is None or copy.text:
                raise ConflictError(f"another request has changed id={new_id!r}; repeat the load")
            copies.append(replace(original, id=new_id, is_chunk=True, revision=copy.revision))
    update_documents(client, copies)


def _resolve_assumed_flag(client: Client, items: list[Item]) -> list[Item]:
    """A row that is stored unchanged keeps its flag, because that shares nothing new."""
    stored, row_id = StoredRows(client), items[0].id
    stored.fetch_rows([row_id], [row_id])
    unflagged_items = [item.change_document(item.id, None) for item in items]
    return unflagged_items if _has_chunks(unflagged_items, stored.list_documents(row_id)) else items


def _merge_duplicates(rows: list[list[Item]]) -> dict[str, list[Item]]:
    """Of rows with one id the last wins. Without a flag, it keeps that of the previous one."""
    rows_by_id: dict[str, list[Item]] = {}
    for items in rows:
        first, previous = items[0], rows_by_id.get(items[0].id)
        if previous and (first.private is None or (first.is_flag_assumed and previous[0].private)):
            first, *chunks = (item.change_document(item.id, previous[0].private) for item in items)
            rows_by_id[first.id] = [replace(first, is_flag_assumed=previous[0].is_flag_assumed), *chunks]
        else:
            rows_by_id[first.id] = items
    return rows_by_id


def _list_former_ids(rows: dict[str, list[Item]]) -> set[str]:
    return {items[0].former_id for items in rows.values() if items[0].former_id} - rows.keys()


def _fetch_stored_rows(client: Client, rows: dict[str, list[Item]], *, reads_all: bool) -> StoredRows:
    former_ids = _list_former_ids(rows)
    chunk_like_ids = list(filter(get_parent_id, rows))
    first_ids = [
        row_id for row_id, items in rows.items() if reads_all or (len(items) > 1 and items[0].private is None)
    ]
    stored = StoredRows(client)
    stored.fetch_rows([*rows, *former_ids], [*former_ids, *chunk_like_ids, *first_ids])
    for row_id in stored.documents.keys() & chunk_like_ids:
        document = stored.documents[row_id]
        if document.is_chunk is None and rows[row_id][0].row_text.startswith(document.text):
            # This unmarked document is the row's own copy, however much it resembles a chunk.
            stored.own_copy_ids.add(row_id)
    return stored


def _find_conflicts(stored: StoredRows, rows: dict[str, list[Item]]) -> dict[str, ConflictError]:
    conflicts = {}
    for row_id, items in rows.items():
        try:
            for stored_id in filter(None, (row_id, items[0].former_id)):
                stored.identify_chunks(stored_id, items[0], rows)
            documents = stored.list_documents(row_id) if items[0].is_new else []
            if documents and not _has_chunks(items, documents):
                raise ConflictError(f"another command has saved the derived id={row_id!r} meanwhile")
        except ConflictError as error:
            conflicts[row_id] = error
    for row_id in rows.keys() & stored.documents.keys():
        try:
            stored.check_overwrite(row_id)
        except ConflictError as error:
            conflicts[row_id] = error
    return conflicts


def _has_chunks(items: list[Item], documents: list[StoredDocument]) -> bool:
    """Return whether `documents` are what saving `items` leaves."""
    if len(items) != len(documents):
        return False
    private = documents[0].private if items[0].private is None else items[0].private
    lines = (decode_line(item.content) for item in items)
    return all(
        document.is_chunk is not None
        and (document.text, document.private, document.source) == (line.text, private, line.source)
        and encode_line(document.metadata) == encode_line(line.metadata or {})
        for line, document in zip(lines, documents, strict=True)
    )


def _is_stored(items: list[Item], stored: StoredRows) -> bool:
    has_former_copy = items[0].former_id and stored.list_documents(items[0].former_id)
    return not has_former_copy and _has_chunks(items, stored.list_documents(items[0].id))


def _find_mixed_rows(client: Client, rows: dict[str, list[Item]]) -> Iterator[str]:
    """Of concurrent loads of one row, the one that writes last reads the final state here."""
    stored = StoredRows(client)
    stored.fetch_rows(list(rows))
    for row_id, items in rows.items():
        documents = stored.list_documents(row_id)
        if max(len(items), len(documents)) > 1 and not _has_chunks(items, documents):
            yield row_id


def _plan_writes(stored: StoredRows, rows: dict[str, list[Item]]) -> _WritePlan:
    former_ids = _list_former_ids(rows)
    displaced_ids = [
        row_id
        for row_id in stored.documents.keys() & rows.keys()
        if stored.is_chunk(stored.documents[row_id]) and get_parent_id(row_id) not in rows
    ]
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
        detached_chunks = [each for each in stored.list_detached_chunks(items[0]) if each.id not in rows]
        private = items[0].private
        if private is None and any(document.private for document in (*old_documents, *detached_chunks)):
            private = True
        plan.further_chunks += [
            encode_line(
                DocumentLine(
                    each.id, each.text, each.metadata, True, False, each.source, if_revision=each.revision
                )
            )
            for each in detached_chunks
            if private and not each.private
        ]
        new_ids = {row_id}
        condition = {"if_exists": False} if items[0].is_new and not stored.list_documents(row_id) else {}
        for item in items[1:]:
            new_ids.add(chunk_id := find_unused_chunk_id(item.id, other_ids))
            plan.further_chunks.append(
                item.change_document(chunk_id, private, is_chunk=True, **condition).content
            )
        plan.first_chunks.append(
            items[0].change_document(row_id, private, chunk_count=len(items), **condition).content
        )
        has_private_first_chunk = any(
            each.private for each in old_documents if each.id in (row_id, former_id)
        )
        for document in old_documents:
            if document.id not in new_ids:
                holds_flag = document.private and not has_private_first_chunk and document.id not in rows
                (plan.former_ids if document.id == former_id or holds_flag else plan.deleted_ids).append(
                    document.id
                )
    return plan


def _move_chunks(plan: _WritePlan, stored: StoredRows, chunk_ids: list[str], used_ids: set[str]) -> None:
    """Give other ids to the stored chunks whose ids belong to loaded rows."""
    for chunk_id in chunk_ids:
        chunk = stored.documents[chunk_id]
        plan.deleted_ids.append(chunk_id)
        # An interrupted load may have made the copy.
        copy_ids = (
            each.id
            for each in stored.list_documents(get_parent_id(chunk_id) or "")
            if each.id not in chunk_ids
            and remove_leading_zeros(each.id) == remove_leading_zeros(chunk_id)
            and each.text in ("", chunk.text)
        )
        used_ids.add(new_id := next(copy_ids, None) or find_unused_chunk_id(chunk_id, used_ids))
        plan.moved_chunks[new_id] = chunk
