"""The SDK's side of `protocol.load_lookups`. Each call retries as long as a write."""

from collections.abc import Iterable
from itertools import islice

from tenbridge.client.batching import check_bulk_arguments, encode_json
from tenbridge.client.session import Operation, Session, create_write
from tenbridge.protocol.load_lookups import (
    FileDocument,
    FileDocumentsRequest,
    FileDocumentsResponse,
    FileIdsRequest,
    FileIdsResponse,
    PrivateCountResponse,
)

# Keeps a request with the longest paths below the gateway's limit on JSON bodies.
_BATCH_SIZE = 200


def derive_file_ids(session: Session, /, sources: Iterable[str]) -> Operation[list[str]]:
    """Return an opaque id for each of `sources`, in order. It is stable while `pseudonym_key` is."""
    check_bulk_arguments(sources, _BATCH_SIZE)
    remaining_sources = iter(sources)
    ids: list[str] = []
    while batch := list(islice(remaining_sources, _BATCH_SIZE)):
        call = create_write("POST", "/v1/file-ids", encode_json(FileIdsRequest(batch)))
        ids += (yield from session.fetch_json(call, FileIdsResponse)).ids
    return ids


def list_file_documents(session: Session, /, paths: Iterable[str]) -> Operation[list[FileDocument]]:
    """Return the documents whose `metadata["source_path"]` is in `paths`, without their further chunks."""
    check_bulk_arguments(paths, _BATCH_SIZE)
    remaining_paths = iter(paths)
    documents: dict[str, FileDocument] = {}
    while batch := list(islice(remaining_paths, _BATCH_SIZE)):
        cursor = None
        while True:
            call = create_write(
                "POST", "/v1/file-documents", encode_json(FileDocumentsRequest(batch, cursor))
            )
            response = yield from session.fetch_json(call, FileDocumentsResponse)
            documents |= {document.id: document for document in response.documents}
            if (cursor := response.cursor) is None:
                break
    return list(documents.values())


def count_private_documents(session: Session, /) -> Operation[int]:
    """Return the number of the own site's private documents. Each chunk counts."""
    return (yield from get_private_count(session)).document_count


def get_private_count(session: Session, /) -> Operation[PrivateCountResponse]:
    """Return that number, and whether a new document without a flag is private."""
    return session.fetch_json(create_write("GET", "/v1/private-count"), PrivateCountResponse)
