"""Reads documents by id, so that all chunks of a record come from one of its versions."""

from collections.abc import Iterable
from itertools import groupby, islice

from tenbridge.client.batching import check_bulk_arguments, encode_json
from tenbridge.client.body_limits import send_in_parts
from tenbridge.client.session import Operation, Session, create_write
from tenbridge.errors import UnavailableError
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.protocol.api import DocumentReadResponse, IdListRequest, StoredDocument
from tenbridge.protocol.chunk_ids import get_record_id

MAX_RECORD_READ_ATTEMPTS = 10


def read_documents(session: Session, /, document_ids: Iterable[str]) -> Operation[list[StoredDocument]]:
    """Return those of the own site's documents that exist, in any order. Retries as long as a write."""
    check_bulk_arguments(document_ids, MAX_LOOKUP_IDS)
    ids = sorted(document_ids, key=_get_record_key)
    documents, split_ids = yield from _read_ids(session, ids)
    if split_ids:
        documents = [each for each in documents if get_record_id(each.id) not in split_ids]
        for record_id, chunk_ids in groupby(ids, _get_record_key):
            if record_id in split_ids:
                documents += yield from _read_record(session, record_id, list(dict.fromkeys(chunk_ids)))
    return documents


def _get_record_key(document_id: object) -> str:
    """The gateway refuses an id that is no string, and names it."""
    return get_record_id(str(document_id))


def _read_record(session: Session, record_id: str, ids: list[str]) -> Operation[list[StoredDocument]]:
    """Every write of a record changes the revision of its first chunk."""

    def read_revisions() -> Operation[list[int]]:
        documents, _ = yield from _read_ids(session, [record_id])
        return [each.revision for each in documents]

    for _ in range(MAX_RECORD_READ_ATTEMPTS):
        revisions = yield from read_revisions()
        documents, split_ids = yield from _read_ids(session, ids)
        if not split_ids or (revisions and revisions == (yield from read_revisions())):
            return documents
        if not revisions:
            return []
    raise UnavailableError(f"id={record_id!r} was written during each of {MAX_RECORD_READ_ATTEMPTS} reads")


def _read_ids(session: Session, ids: list[str]) -> Operation[tuple[list[StoredDocument], set[str]]]:
    """Also return the ids of the records that several responses have covered."""
    read_ids: set[str] = set()
    split_ids: set[str] = set()

    def read_part(part: list[str]) -> Operation[DocumentReadResponse]:
        call = create_write("POST", "/v1/document-reads", encode_json(IdListRequest(part)))
        response = yield from session.fetch_json(call, DocumentReadResponse)
        record_ids = set(map(get_record_id, set(part).difference(response.unread_ids)))
        split_ids.update(record_ids & read_ids)
        read_ids.update(record_ids)
        return response

    remaining_ids = iter(ids)
    documents: list[StoredDocument] = []
    batch: list[str] = []
    while batch := [*batch, *islice(remaining_ids, MAX_LOOKUP_IDS - len(batch))]:
        responses = yield from send_in_parts(batch, read_part)
        documents += [each for response in responses for each in response.documents]
        batch = [each for response in responses for each in response.unread_ids]
    return documents, split_ids
