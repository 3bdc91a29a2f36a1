"""Listing and deletion of all documents of a case from one shard."""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, islice

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tenbridge.errors import OverloadedError, VersionNotReadyError
from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.node.documents.lookups import register_lookup
from tenbridge.node.state.pair_updates import finish_all_pair_updates
from tenbridge.node.state.rollout import SiteControl
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.write_keys import (
    derive_cancellation_key,
    get_user_digest,
    prepare_key,
    require_no_cancellation,
    require_own_shard,
)
from tenbridge.protocol.chunk_ids import get_record_id, is_chunk_id
from tenbridge.protocol.documents import (
    DELETE_CASES,
    LIST_CASE_DOCUMENTS,
    CaseDocument,
    CaseListReply,
    CaseListRequest,
    DeleteCasesRequest,
    hash_document_id,
)
from tenbridge.protocol.method import Identity
from tenbridge.protocol.removals import REMOVALS_LEVEL, DeletedCases
from tenbridge.protocol.write_keys import CASE_CHUNK_NUMBER
from tenbridge.storage.cases import get_written_case_id
from tenbridge.storage.commands import DeleteRecordRowsCommand, RecordCasesCommand
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.storage.shard_state import create_expired_key_error, create_restored_key_error
from tenbridge.terms.conditions import encode_case_ranges, encode_padded_case_ranges, select_rows
from tenbridge.terms.shard_terms import TermView
from tenbridge.transport.network import Network

# These entries share one fsync.
MAX_ENTRIES_IN_FLIGHT = 8
MAX_ROWS_IN_FLIGHT = MAX_ENTRIES_IN_FLIGHT * MAX_ENTRY_ITEMS
MAX_RECORDED_EXCEPTIONS = 2_048
MAX_PAGE_ROWS = 1_024

_decode_ids = msgspec.msgpack.Decoder(list[str]).decode


class CaseDeletionService:
    """The leader finds the rows and the log names them, so a document that has left the case stays."""

    def __init__(self, network: Network, shards: LocalShards, control: SiteControl) -> None:
        self._control = control
        self._shards = shards
        network.register(DELETE_CASES, self._delete_cases)
        register_lookup(network, shards, LIST_CASE_DOCUMENTS, self._list_documents)

    async def _list_documents(self, caller: Identity, request: CaseListRequest) -> CaseListReply:
        replica = self._shards.get_replica(request.shard)
        await replica.log.confirm_read()
        # No write is applied between these and the snapshot of `_find_candidates`.
        shared_rows, reader = replica.shared_rows, replica.open_reader()
        if request.private_only and shared_rows.live_count == replica.rows.live_count:
            return CaseListReply([], None)
        rows = await _find_candidates(replica, request)
        rows = rows[rows >= request.start_row]
        if request.private_only:
            rows = rows[~shared_rows.get_live_mask(rows)]
        page = rows[:MAX_PAGE_ROWS].tolist()
        case_ids = set(map(str.strip, request.case_ids) if request.ignore_padding else request.case_ids)
        documents = await asyncio.to_thread(_verify_rows, reader, page, case_ids, request.ignore_padding)
        next_row = int(rows[MAX_PAGE_ROWS]) if len(rows) > MAX_PAGE_ROWS else None
        return CaseListReply(list(documents.values()), next_row)

    async def _delete_cases(self, caller: Identity, request: DeleteCasesRequest) -> int:
        require_own_shard(self._shards, request.shard, request.origin)
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        await replica.log.confirm_read()
        replica.require_witnessed_entries(caller.name)
        if not request.dry_run:
            await prepare_key(replica, request.key, request.origin, [CASE_CHUNK_NUMBER])
        document_count, user_digest = 0, get_user_digest(replica, request.origin)
        # A late duplicate must not delete what was written after the first request was acknowledged.
        if not replica.state.is_key_applied(request.key):
            # An empty shard learns with its first record whether it has lost documents.
            await self._control.update_shard_record(replica)
            if replica.record is None:
                raise VersionNotReadyError("the site has not yet received its first model")
            # An unfinished import would add documents of these cases after their selection.
            replica.require_writable()
            document_count = await _delete_candidates(replica, request)
            await _record_cases(replica, request)
        elif replica.state.is_key_restored(request.key):
            if await _delete_candidates(replica, replace(request, dry_run=True)):
                raise create_restored_key_error()
        elif replica.state.is_key_expired(request.key, user_digest) and await _delete_candidates(
            replica, replace(request, dry_run=True)
        ):
            raise create_expired_key_error()
        if not request.dry_run:
            command = DeleteRecordRowsCommand(request.key, [], user_digest=user_digest)
            await replica.commit_command(command, barrier=True)
            require_no_cancellation(replica, derive_cancellation_key(request.shard, request.origin))
            await finish_all_pair_updates(replica)
        return document_count


async def _delete_candidates(replica: ShardReplica, request: DeleteCasesRequest) -> int:
    """Slices are committed as they are verified, so a retry continues where a timeout ended."""
    reader, snapshot = replica.open_reader(), replica.rows
    candidates = await _find_candidates(replica, request)
    case_ids, document_count = set(request.case_ids), 0
    slices: list[dict[int, CaseDocument]] = []
    for rows in _split_between_records(snapshot, candidates):
        documents = await asyncio.to_thread(_verify_rows, reader, rows, case_ids)
        if request.dry_run:
            document_count += len(documents)
        elif documents:
            slices.append(documents)
        is_full = len(slices) == MAX_ENTRIES_IN_FLIGHT or sum(map(len, slices)) >= MAX_ROWS_IN_FLIGHT
        if is_full or rows[-1] == candidates[-1]:
            parts = [part for each in slices for part in _separate_overwritten_records(replica.rows, each)]
            for start in range(0, len(parts), MAX_ENTRIES_IN_FLIGHT):
                entries = parts[start : start + MAX_ENTRIES_IN_FLIGHT]
                deletions = (_delete_slice(replica, request, case_ids, each) for each in entries)
                document_count += sum(await asyncio.gather(*deletions))
            slices = []
    return document_count


def _separate_overwritten_records(
    snapshot: RowSnapshot, documents: dict[int, CaseDocument]
) -> list[dict[int, CaseDocument]]:
    """An entry deletes the new version of such a record, which may have thousands of chunks."""
    parts: defaultdict[str | None, dict[int, CaseDocument]] = defaultdict(dict)
    for row, document in documents.items():
        parts[None if snapshot.is_live(row) else get_record_id(document.id)][row] = document
    return list(parts.values())


async def _record_cases(replica: ShardReplica, request: DeleteCasesRequest) -> None:
    """A shard that has lost data may later import documents of these cases, which no removal would name."""
    store = replica.state.store
    if request.dry_run or not store.loss_generation or store.feature_level < REMOVALS_LEVEL:
        return
    # A reopening reports the further excepted records, which is the safe error.
    except_ids = islice(
        chain.from_iterable(map(_decode_ids, request.except_id_slices)), MAX_RECORDED_EXCEPTIONS
    )
    except_digests = frozenset(hash_document_id(get_record_id(each).encode()) for each in except_ids)
    for start in range(0, len(request.case_ids), MAX_PAGE_ROWS):
        case_ids = request.case_ids[start : start + MAX_PAGE_ROWS]
        case_digests = frozenset(hash_document_id(each.encode()) for each in case_ids)
        cases = DeletedCases(encode_case_ranges(case_ids), case_digests, except_digests)
        await replica.commit_command(RecordCasesCommand(msgspec.msgpack.encode(cases)))


def _split_between_records(snapshot: RowSnapshot, rows: NDArray[np.int64]) -> Iterator[list[int]]:
    """A slice deletes whole records, so a second slice with one's chunks could delete its next version."""
    start = 0
    while start < len(rows):
        stop = start + MAX_ENTRY_ITEMS
        while stop < len(rows) and is_chunk_id(snapshot.get_id(int(rows[stop])).decode()):
            stop += 1
        yield rows[start:stop].tolist()
        start = stop


async def _delete_slice(
    replica: ShardReplica, request: DeleteCasesRequest, case_ids: set[str], documents: dict[int, CaseDocument]
) -> int:
    """Return the number of `documents`, or 0 if the request was cancelled first."""
    document_count = 0
    while documents:
        ids = [each.id for each in documents.values()]
        command = DeleteRecordRowsCommand(
            secrets.token_bytes(16),
            list(documents),
            [each.encode() for each in ids],
            request.key,
            list({each.case_id for each in documents.values()}),
        )
        if (kept_indexes := await replica.commit_command(command)) is None:
            break
        document_count = document_count or len(documents)
        rows = replica.state.store.find_rows([ids[index] for index in kept_indexes])
        if not rows:
            break
        # A concurrent put may have moved these documents to another case of the request.
        documents = await asyncio.to_thread(
            _verify_rows, replica.open_reader(), list(rows.values()), case_ids
        )
    return document_count


async def _find_candidates(
    replica: ShardReplica, request: DeleteCasesRequest | CaseListRequest
) -> NDArray[np.int64]:
    view, snapshot = replica.terms.get_view(), replica.rows
    if not view.is_searchable:
        raise OverloadedError(f"shard={request.shard} is indexing {view.pending_row_count} rows")
    return await asyncio.to_thread(_select_rows, view, snapshot, request)


def _select_rows(
    view: TermView, snapshot: RowSnapshot, request: DeleteCasesRequest | CaseListRequest
) -> NDArray[np.int64]:
    ignore_padding = isinstance(request, CaseListRequest) and request.ignore_padding
    encode_ranges = encode_padded_case_ranges if ignore_padding else encode_case_ranges
    selection = select_rows(view, snapshot, encode_ranges(request.case_ids))
    rows = np.empty(0, np.int64) if selection is None else selection.find_live_rows()
    if isinstance(request, CaseListRequest) or not request.except_id_slices:
        return rows
    record_ids = [get_record_id(snapshot.get_id(row).decode()) for row in rows.tolist()]
    deleted_ids = set(record_ids)
    for encoded_ids in request.except_id_slices:
        deleted_ids.difference_update(map(get_record_id, _decode_ids(encoded_ids)))
    return rows[np.fromiter((each in deleted_ids for each in record_ids), np.bool_)]


def _verify_rows(
    reader: DocumentReader, rows: list[int], case_ids: set[str], ignore_padding: bool = False
) -> dict[int, CaseDocument]:
    """The term index also matches hash collisions and list elements."""
    documents = {}
    for start in range(0, len(rows), MAX_ENTRY_ITEMS):
        part = rows[start : start + MAX_ENTRY_ITEMS]
        for row, document in zip(part, reader.read_documents(part), strict=True):
            case_id = get_written_case_id(document)
            if case_id is not None and (case_id.strip() if ignore_padding else case_id) in case_ids:
                documents[row] = CaseDocument(document.id, case_id, document.is_chunk, document.source)
    return documents
