"""Clients of a site's gateways."""

import operator
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from itertools import islice
from numbers import Real
from typing import Any, Literal, TypeVar
from urllib.parse import quote

from msgspec import to_builtins
from msgspec.structs import replace

from tenbridge.client import (
    access_requests,
    administration,
    backup,
    erasure,
    feedback,
    listing,
    load_lookups,
    paging,
    record_reads,
    upgrades,
    watches,
)
from tenbridge.client.batching import (
    DEFAULT_BATCH_SIZE,
    Batch,
    check_bulk_arguments,
    encode_json,
    split_batches,
)
from tenbridge.client.body_limits import is_body_too_large, send_in_parts
from tenbridge.client.drivers import AsyncDriver, SyncDriver, create_async_method, create_sync_method
from tenbridge.client.filters import merge_filters
from tenbridge.client.pacing import BatchPacer
from tenbridge.client.search_retries import DEFAULT_SEARCH_TIMEOUT_MS, SearchRepeater
from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.errors import InvalidRequestError, TenbridgeError, UnavailableError
from tenbridge.limits import (
    MAX_BATCH_BODY_BYTES,
    MAX_BATCH_K,
    MAX_BATCH_SEARCHES,
    MAX_CASE_IDS,
    MAX_JSON_VALUES,
    MAX_LOOKUP_IDS,
    MAX_TIMEOUT_MS,
)
from tenbridge.protocol.api import (
    BatchSearchRequest,
    BatchSearchResponse,
    BatchSearchResult,
    BulkResponse,
    CancellationRequest,
    CaseDocumentsRequest,
    CaseDocumentsResponse,
    ChunkIdsResponse,
    DeletionRequest,
    DeletionResponse,
    DocumentLine,
    DocumentResponse,
    IdListRequest,
    LineError,
    PaddedIdsResponse,
    PutDocumentRequest,
    PutDocumentResponse,
    Ranking,
    SearchRequest,
    SearchResponse,
    StatusResponse,
    TrainingPairLine,
)
from tenbridge.protocol.documents import CaseDocument
from tenbridge.protocol.overview import CallerIdentity, ConsortiumOverview
from tenbridge.validation import convert_value

T = TypeVar("T")
BatchCallback = Callable[[BulkResponse], None]

_NDJSON = "application/x-ndjson"
# A gateway that is silent this long after the search's own timeout has stalled.
_SEARCH_TIMEOUT_MARGIN_S = 4
_MAX_VERSION_ATTEMPTS = 3
# Covers a search's `min_version` and its share of the enclosing object, in bytes and in JSON values.
_SEARCH_OVERHEAD = 64


def search(
    session: Session,
    /,
    query: str = "",
    k: int = 10,
    *,
    min_coverage: float | None = None,
    min_version: int | None = None,
    timeout_ms: float | None = None,
    exact: bool = False,
    purpose: str | None = None,
    terms: Iterable[str] | None = None,
    filter: Mapping[str, Any] | None = None,
    group_by: Literal["case_id"] | None = None,
    trace: bool = False,
    ranking: Ranking | None = None,
    exclude_terms: Iterable[str] | None = None,
    names: Iterable[str] | None = None,
    identifiers: Iterable[str] | None = None,
    cursor: str | None = None,
) -> Operation[SearchResponse]:
    """Return the top `k` of all sites, under a version no older than any that this client has seen.

    Check `missing_sites`: those sites were not searched. Too many raise InsufficientCoverageError.
    Every hit contains all `terms` and matches `filter`, such as `{"amount": {"gte": 9000}}`. It contains
    none of `exclude_terms`, and holds one of `names` or `identifiers`, which need no `query`.
    For the next page, repeat the call with the response's `next_cursor`, until that is None.
    """
    request = SearchRequest(
        query,
        k,
        min_coverage=min_coverage,
        min_version=min_version,
        timeout_ms=timeout_ms,
        exact=exact,
        purpose=purpose,
        terms=None if terms is None else _list_terms(terms),
        filter=None if filter is None else dict(filter),
        group_by=group_by,
        trace=trace,
        ranking=ranking,
        exclude_terms=None if exclude_terms is None else _list_terms(exclude_terms),
        names=None if names is None else _list_terms(names),
        identifiers=None if identifiers is None else _list_terms(identifiers),
        cursor=cursor,
    )
    timeout_s = _compute_timeout(session, request)
    # Another thread or task can receive a newer version while this response is in transit.
    for _ in range(_MAX_VERSION_ATTEMPTS):
        body = encode_json(_raise_min_version(session, request))
        call = Call("POST", "/v1/search", body, timeout_s=timeout_s, is_hedged=not exact)
        response = yield from session.fetch_json(call, SearchResponse)
        if session.accept_versions([response.model_version]):
            return response
    raise _create_version_error(session)


def search_batch(
    session: Session, /, searches: Iterable[str | Mapping[str, Any]], **options: Any
) -> Operation[list[BatchSearchResult]]:
    """Run any number of searches, and return a `response` or an `error` for each, in order.

    An item is a query text, or a mapping of `query` and other arguments of `search`. `options` are the
    arguments that all items share, such as `k=5`. A search that fails or lacks a site is repeated in smaller
    requests. Check `missing_sites`: those sites refused it, or stayed missing for the retry timeout.
    """
    check_bulk_arguments(searches, MAX_BATCH_SEARCHES)
    results: list[BatchSearchResult] = []
    repeater = SearchRepeater(session, partial(_send_searches, session))
    for batch in _split_searches(searches, options):
        results += yield from repeater.run_batch(batch)
    return results


def merge_search_options(shared: Mapping[str, Any], own: Mapping[str, Any]) -> dict[str, Any]:
    """`own` overrides `shared`, but adds to its terms and filter, which may keep a query from sites."""
    options = {**shared, **own}
    if shared.get("filter"):
        options["filter"] = merge_filters(shared["filter"], own.get("filter") or {})
    for name in ("terms", "exclude_terms"):
        if isinstance(shared.get(name), Iterator):
            raise InvalidRequestError(
                f"the shared {name} are an iterator, which serves one search; pass a list"
            )
        if shared.get(name):
            options[name] = _list_terms(shared[name]) + _list_terms(own.get(name) or ())
    return options


def put_documents(
    session: Session,
    /,
    documents: Iterable[Mapping[str, Any] | DocumentLine | bytes],
    *,
    batch_size: int = DEFAULT_BATCH_SIZE,
    on_batch: BatchCallback | None = None,
) -> Operation[BulkResponse]:
    """Save `{"id", "text", "metadata"?, "private"?}` items in order. A `bytes` item is one line of JSON.

    An item may have a list of `chunks` instead of `text`, as in `put_document`.

    Rejected items are listed in `errors`, where `line` is the position in `documents`, from 1. All others
    are saved. If a batch fails, the error's `fields["completed_count"]` counts the items before it.
    """
    return _send_lines(session, "/v1/documents", documents, batch_size, on_batch, session.document_pacer)


def put_training_pairs(
    session: Session,
    /,
    pairs: Iterable[Mapping[str, Any] | TrainingPairLine | bytes],
    *,
    batch_size: int = DEFAULT_BATCH_SIZE,
    on_batch: BatchCallback | None = None,
) -> Operation[BulkResponse]:
    """Save `{"query", "document_id"}` items for training. Errors are reported as by `put_documents`."""
    return _send_lines(session, "/v1/training-pairs", pairs, batch_size, on_batch)


def put_document(
    session: Session,
    /,
    document_id: str,
    text: str | None = None,
    metadata: dict[str, Any] | None = None,
    *,
    private: bool | None = None,
    chunks: list[str] | None = None,
) -> Operation[PutDocumentResponse]:
    """Create or replace one record, with all its chunks. Other sites and training never see a `private` one.

    Pass either `text`, or `chunks`, which become the documents `ID`, `ID#chunk=2` and so on.
    With `private=None`, a live record keeps its flag, and a new one gets the site's default.
    """
    body = encode_json(PutDocumentRequest(text, metadata, private, chunks))
    call = create_write("PUT", _get_document_path(document_id), body)
    return session.fetch_json(call, PutDocumentResponse, lambda response: response.id == document_id)


def get_document(session: Session, /, document_id: str) -> Operation[DocumentResponse]:
    """Return a document of the client's own site, or raise NotFoundError."""
    call = Call("GET", _get_document_path(document_id))
    return session.fetch_json(call, DocumentResponse, lambda response: response.id == document_id)


def find_chunk_ids(session: Session, /, document_ids: Iterable[str]) -> Operation[list[str]]:
    """Return the stored ids that consist of one of `document_ids`, `#` and digits. Retries as a write."""
    return _find_ids(session, "/v1/chunk-ids", document_ids, ChunkIdsResponse)


def find_padded_ids(session: Session, /, document_ids: Iterable[str]) -> Operation[list[str]]:
    """Return the stored ids that are one of `document_ids` with padding. Retries as a write."""
    return _find_ids(session, "/v1/padded-ids", document_ids, PaddedIdsResponse)


def _find_ids(
    session: Session,
    path: str,
    document_ids: Iterable[str],
    response_type: type[ChunkIdsResponse | PaddedIdsResponse],
) -> Operation[list[str]]:
    check_bulk_arguments(document_ids, MAX_LOOKUP_IDS)
    remaining_ids = iter(document_ids)
    stored_ids: list[str] = []
    while batch := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
        responses: list[ChunkIdsResponse | PaddedIdsResponse] = yield from _send_ids(
            session, path, batch, response_type
        )
        stored_ids += [each for response in responses for each in response.ids]
    return stored_ids


def _send_ids(session: Session, path: str, ids: list[str], response_type: type[T]) -> Operation[list[T]]:
    def send_part(part: list[str]) -> Operation[T]:
        return session.fetch_json(create_write("POST", path, encode_json(IdListRequest(part))), response_type)

    return send_in_parts(ids, send_part)


def list_case_documents(
    session: Session, /, case_ids: Iterable[str], *, private_only: bool = False, ignore_padding: bool = False
) -> Operation[list[CaseDocument]]:
    """Return the ids and markers of the documents of `case_ids`, in any order. Retries as a write."""
    check_bulk_arguments(case_ids, MAX_LOOKUP_IDS)
    remaining_ids = iter(case_ids)
    documents: dict[str, CaseDocument] = {}
    while batch := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
        cursor = None
        while True:
            body = encode_json(CaseDocumentsRequest(batch, private_only, cursor, ignore_padding))
            call = create_write("POST", "/v1/case-documents", body)
            response = yield from session.fetch_json(call, CaseDocumentsResponse)
            documents |= {document.id: document for document in response.documents}
            if (cursor := response.cursor) is None:
                break
    return list(documents.values())


def cancel_write(
    session: Session, /, cancellation: CancellationRequest | Mapping[str, Any]
) -> Operation[None]:
    """Return once no further part of that write can be applied. Its applied parts stay.

    It also takes an error's `fields["cancellation"]`.
    """
    if isinstance(cancellation, Mapping):
        try:
            cancellation = convert_value(cancellation, CancellationRequest)
        except (TypeError, ValueError) as error:
            raise InvalidRequestError(f"cancellation: {error}") from error
    yield from session.cancel_write(cancellation)


def delete_document(session: Session, /, document_id: str) -> Operation[None]:
    """Return once no replica can return any chunk of the record. An unknown id is not an error."""
    call = create_write("DELETE", _get_document_path(document_id))
    yield from session.fetch_json(call, DeletionResponse, lambda response: response.acknowledged == 1)


def delete_documents(
    session: Session, /, document_ids: Iterable[str], *, batch_size: int = DEFAULT_BATCH_SIZE
) -> Operation[DeletionResponse]:
    """Delete many documents, with the guarantee of `delete_document`."""
    check_bulk_arguments(document_ids, batch_size)
    remaining_ids = iter(document_ids)
    completed_count = 0

    def delete_part(part: list[str]) -> Operation[None]:
        nonlocal completed_count
        yield from _send_deletion(session, DeletionRequest(part), completed_count)
        completed_count += len(part)

    while batch := list(islice(remaining_ids, batch_size)):
        yield from send_in_parts(batch, delete_part)
    return DeletionResponse(completed_count)


def delete_cases(
    session: Session,
    /,
    case_ids: Iterable[str | int],
    except_ids: Iterable[str] = (),
    *,
    dry_run: bool = False,
) -> Operation[DeletionResponse]:
    """Delete every document whose `metadata["case_id"]` is in `case_ids`, other than `except_ids`.

    The guarantee is that of `delete_document`. `acknowledged` counts the cases.
    `dry_run` deletes nothing, and reports the number of those documents as `document_count`.
    """
    check_bulk_arguments(case_ids, MAX_CASE_IDS)
    check_bulk_arguments(except_ids, MAX_CASE_IDS)
    remaining_ids, kept_ids = iter(case_ids), list(except_ids)
    acknowledged = document_count = completed_count = 0
    while batch := list(islice(remaining_ids, MAX_CASE_IDS)):
        request = DeletionRequest(case_ids=batch, except_ids=kept_ids, dry_run=dry_run)
        response = yield from _send_deletion(session, request, completed_count)
        completed_count += len(batch)
        acknowledged += response.acknowledged
        document_count += response.document_count or 0
    return DeletionResponse(acknowledged, document_count if dry_run else None)


def get_status(session: Session, /) -> Operation[StatusResponse]:
    """Return the versions, builds and health of the client's own site."""
    return session.fetch_json(Call("GET", "/v1/status"), StatusResponse)


def get_consortium(session: Session, /) -> Operation[ConsortiumOverview]:
    """Return every site's builds, and the latest rounds and models. It needs a running coordinator."""
    return session.fetch_json(Call("GET", "/v1/consortium"), ConsortiumOverview)


def get_identity(session: Session, /) -> Operation[CallerIdentity]:
    """Return the site, name and role of the client's token."""
    return session.fetch_json(Call("GET", "/v1/identity"), CallerIdentity)


def _list_terms(terms: Iterable[str]) -> list[str]:
    return [terms] if isinstance(terms, str) else list(terms)


def _send_searches(session: Session, batch: list[SearchRequest]) -> Operation[list[BatchSearchResult]]:
    def answers_all_searches(response: BatchSearchResponse) -> bool:
        return len(response.results) == len(batch) and all(
            each.response or each.error for each in response.results
        )

    timeout_s = max(_compute_timeout(session, request) for request in batch)
    for _ in range(_MAX_VERSION_ATTEMPTS):
        body = encode_json(BatchSearchRequest([_raise_min_version(session, request) for request in batch]))
        call = Call("POST", "/v1/search/batch", body, timeout_s=timeout_s)
        results = (yield from session.fetch_json(call, BatchSearchResponse, answers_all_searches)).results
        if session.accept_versions([result.response.model_version for result in results if result.response]):
            return results
    raise _create_version_error(session)


def _send_deletion(
    session: Session, request: DeletionRequest, completed_count: int
) -> Operation[DeletionResponse]:
    try:
        call = create_write("POST", "/v1/deletions", encode_json(request))
        id_count = len(request.ids or ()) + len(request.case_ids or ())
        return (
            yield from session.fetch_json(call, DeletionResponse, lambda each: each.acknowledged == id_count)
        )
    except TenbridgeError as error:
        error.fields["completed_count"] = completed_count
        raise


def _send_lines(
    session: Session,
    path: str,
    items: Iterable[object],
    batch_size: int,
    on_batch: BatchCallback | None,
    pacer: BatchPacer | None = None,
) -> Operation[BulkResponse]:
    acknowledged = 0
    errors: list[LineError] = []
    batches = split_batches(items, batch_size, pacer, lambda: session.max_body_bytes)
    # The parts of a batch that a proxy has refused, the next one last.
    pending_batches: list[Batch] = []
    while batch := pending_batches.pop() if pending_batches else next(batches, None):
        response = BulkResponse(0, [])
        try:
            if any(batch.lines):
                call = create_write("POST", path, batch.encode_body(), _NDJSON)
                start_time = time.monotonic()
                response = yield from session.fetch_json(call, BulkResponse, batch.matches_response)
                if pacer is not None and response.acknowledged:
                    pacer.record_success(batch.cost, time.monotonic() - start_time)
        except TenbridgeError as error:
            if is_body_too_large(error):
                if len(batch.lines) > 1:
                    session.max_body_bytes = min(session.max_body_bytes, len(batch.encode_body()) // 2)
                pending_batches += reversed(batch.reduce_size())
                continue
            if pacer is not None:
                pacer.record_failure()
            error.fields |= {"completed_count": batch.offset, "errors": to_builtins(errors)}
            raise
        response = batch.merge_response(response)
        acknowledged += response.acknowledged
        errors += response.errors
        if on_batch is not None:
            on_batch(response)
    return BulkResponse(acknowledged, errors)


def _compute_timeout(session: Session, request: SearchRequest) -> float:
    # The gateway refuses any other value, and names the cause.
    if isinstance(request.timeout_ms, Real) and 0 < request.timeout_ms <= MAX_TIMEOUT_MS:
        return request.timeout_ms / 1000 + _SEARCH_TIMEOUT_MARGIN_S
    return (
        session.timeout_s if request.exact else DEFAULT_SEARCH_TIMEOUT_MS / 1000
    ) + _SEARCH_TIMEOUT_MARGIN_S


def _split_searches(
    searches: Iterable[str | Mapping[str, Any]], options: Mapping[str, Any]
) -> list[list[SearchRequest]]:
    limits = (MAX_BATCH_SEARCHES, MAX_BATCH_K, MAX_BATCH_BODY_BYTES, MAX_JSON_VALUES)
    batches: list[list[SearchRequest]] = []
    totals = list(limits)
    for index, item in enumerate(searches):
        try:
            arguments = merge_search_options(options, item if isinstance(item, Mapping) else {"query": item})
            request = convert_value(arguments, SearchRequest)
        except (TypeError, ValueError) as error:
            raise InvalidRequestError(f"searches[{index}]: {error}") from error
        content = encode_json(request)
        value_count = sum(map(content.count, b",[{"))
        sizes = [1, request.k, len(content) + _SEARCH_OVERHEAD, value_count + _SEARCH_OVERHEAD]
        totals = list(map(operator.add, totals, sizes))
        if any(map(operator.gt, totals, limits)):
            batches.append([])
            totals = sizes
        batches[-1].append(request)
    return batches


def _get_document_path(document_id: str) -> str:
    if not document_id:
        raise InvalidRequestError(f"id={document_id!r} must not be empty")
    try:
        encoded_id = quote(document_id, safe="")
    except (TypeError, UnicodeEncodeError) as error:
        raise InvalidRequestError(f"id={document_id!r} must be a string of valid Unicode") from error
    # HTTP libraries remove the path segments "." and "..", but not their escaped forms.
    return f"/v1/documents/{encoded_id.replace('.', '%2E')}"


def _raise_min_version(session: Session, request: SearchRequest) -> SearchRequest:
    versions = [version for version in (request.min_version, session.min_version) if version is not None]
    return replace(request, min_version=max(versions, default=None))


def _create_version_error(session: Session) -> UnavailableError:
    return UnavailableError(
        f"{_MAX_VERSION_ATTEMPTS} responses were older than model_version={session.min_version}, "
        "which this client has seen"
    )


class Client(SyncDriver):
    """Searches the consortium and writes to one site, through that site's gateways."""

    search = create_sync_method(search)
    get_policy = create_sync_method(administration.get_policy)
    change_policy = create_sync_method(administration.change_policy)
    resize_site = create_sync_method(administration.resize_site)
    create_token = create_sync_method(administration.create_token)
    list_tokens = create_sync_method(administration.list_tokens)
    revoke_token = create_sync_method(administration.revoke_token)
    query_audit = create_sync_method(administration.query_audit)
    search_batch = create_sync_method(search_batch)
    search_pages = paging.search_pages
    put_documents = create_sync_method(put_documents)
    put_training_pairs = create_sync_method(put_training_pairs)
    put_document = create_sync_method(put_document)
    get_document = create_sync_method(get_document)
    read_documents = create_sync_method(record_reads.read_documents)
    list_documents = create_sync_method(listing.list_documents)
    iterate_documents = listing.iterate_documents
    find_chunk_ids = create_sync_method(find_chunk_ids)
    find_padded_ids = create_sync_method(find_padded_ids)
    list_case_documents = create_sync_method(list_case_documents)
    derive_file_ids = create_sync_method(load_lookups.derive_file_ids)
    list_file_documents = create_sync_method(load_lookups.list_file_documents)
    count_private_documents = create_sync_method(load_lookups.count_private_documents)
    get_private_count = create_sync_method(load_lookups.get_private_count)
    cancel_write = create_sync_method(cancel_write)
    delete_document = create_sync_method(delete_document)
    delete_documents = create_sync_method(delete_documents)
    delete_cases = create_sync_method(delete_cases)
    get_status = create_sync_method(get_status)
    create_backup = create_sync_method(backup.create_backup)
    restore_backup = create_sync_method(backup.restore_backup)
    accept_data_loss = create_sync_method(backup.accept_data_loss)
    get_consortium = create_sync_method(get_consortium)
    get_identity = create_sync_method(get_identity)
    get_upgrade_status = create_sync_method(upgrades.get_upgrade_status)
    finalize_upgrade = create_sync_method(upgrades.finalize_upgrade)
    confirm_wiped_node = create_sync_method(erasure.confirm_wiped_node)
    erase_deleted_documents = create_sync_method(erasure.erase_deleted_documents)
    request_access = create_sync_method(access_requests.request_access)
    list_access_requests = create_sync_method(access_requests.list_access_requests)
    get_access_request = create_sync_method(access_requests.get_access_request)
    list_access_inbox = create_sync_method(access_requests.list_access_inbox)
    review_access_request = create_sync_method(access_requests.review_access_request)
    approve_access_request = create_sync_method(access_requests.approve_access_request)
    decline_access_request = create_sync_method(access_requests.decline_access_request)
    create_watch = create_sync_method(watches.create_watch)
    list_watches = create_sync_method(watches.list_watches)
    delete_watch = create_sync_method(watches.delete_watch)
    list_watch_events = create_sync_method(watches.list_watch_events)
    send_feedback = create_sync_method(feedback.send_feedback)


class AsyncClient(AsyncDriver):
    """`Client` for asyncio."""

    search = create_async_method(search)
    get_policy = create_async_method(administration.get_policy)
    change_policy = create_async_method(administration.change_policy)
    resize_site = create_async_method(administration.resize_site)
    create_token = create_async_method(administration.create_token)
    list_tokens = create_async_method(administration.list_tokens)
    revoke_token = create_async_method(administration.revoke_token)
    query_audit = create_async_method(administration.query_audit)
    search_batch = create_async_method(search_batch)
    search_pages = paging.search_pages_async
    put_documents = create_async_method(put_documents)
    put_training_pairs = create_async_method(put_training_pairs)
    put_document = create_async_method(put_document)
    get_document = create_async_method(get_document)
    read_documents = create_async_method(record_reads.read_documents)
    list_documents = create_async_method(listing.list_documents)
    iterate_documents = listing.iterate_documents_async
    find_chunk_ids = create_async_method(find_chunk_ids)
    find_padded_ids = create_async_method(find_padded_ids)
    list_case_documents = create_async_method(list_case_documents)
    derive_file_ids = create_async_method(load_lookups.derive_file_ids)
    list_file_documents = create_async_method(load_lookups.list_file_documents)
    count_private_documents = create_async_method(load_lookups.count_private_documents)
    get_private_count = create_async_method(load_lookups.get_private_count)
    cancel_write = create_async_method(cancel_write)
    delete_document = create_async_method(delete_document)
    delete_documents = create_async_method(delete_documents)
    delete_cases = create_async_method(delete_cases)
    get_status = create_async_method(get_status)
    create_backup = create_async_method(backup.create_backup)
    restore_backup = create_async_method(backup.restore_backup)
    accept_data_loss = create_async_method(backup.accept_data_loss)
    get_consortium = create_async_method(get_consortium)
    get_identity = create_async_method(get_identity)
    get_upgrade_status = create_async_method(upgrades.get_upgrade_status)
    finalize_upgrade = create_async_method(upgrades.finalize_upgrade)
    confirm_wiped_node = create_async_method(erasure.confirm_wiped_node)
    erase_deleted_documents = create_async_method(erasure.erase_deleted_documents)
    request_access = create_async_method(access_requests.request_access)
    list_access_requests = create_async_method(access_requests.list_access_requests)
    get_access_request = create_async_method(access_requests.get_access_request)
    list_access_inbox = create_async_method(access_requests.list_access_inbox)
    review_access_request = create_async_method(access_requests.review_access_request)
    approve_access_request = create_async_method(access_requests.approve_access_request)
    decline_access_request = create_async_method(access_requests.decline_access_request)
    create_watch = create_async_method(watches.create_watch)
    list_watches = create_async_method(watches.list_watches)
    delete_watch = create_async_method(watches.delete_watch)
    list_watch_events = create_async_method(watches.list_watch_events)
    send_feedback = create_async_method(feedback.send_feedback)
