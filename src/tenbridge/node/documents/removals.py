"""Serves a shard's removals to the gateways, and finds the documents and approvals that lack one."""

import asyncio
from collections.abc import Iterator
from typing import NamedTuple
from weakref import WeakKeyDictionary

import msgspec

from tenbridge.errors import UnavailableError
from tenbridge.node.documents.revival_checks import RevivalCheckService
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.chunk_ids import get_record_id, is_chunk_id
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.method import Identity
from tenbridge.protocol.removals import (
    DIGEST_BYTES,
    FIND_RETAINED_INDEXES,
    FIND_REVIVED_ITEMS,
    MAX_REVIVED_ITEMS,
    READ_REMOVALS,
    DeletedCases,
    Removal,
    RemovalPosition,
    RemovalsPage,
    RemovalsRequest,
    RetentionRequest,
    RevivalReport,
    RevivalRequest,
    RevivedItem,
)
from tenbridge.storage.cases import get_written_case_id
from tenbridge.storage.chunk_links import count_legacy_rows
from tenbridge.storage.digest_index import DigestIndex
from tenbridge.storage.document_store import DocumentReader, DocumentStore
from tenbridge.storage.removals import (
    find_imported_index,
    find_logged_index,
    find_unconditional_row,
    read_backup_generation,
    read_deletion_term,
    read_removals,
    read_shared_row,
)
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import select_rows
from tenbridge.terms.shard_terms import TermView
from tenbridge.transport.network import Network


class _ShardView(NamedTuple):
    """The rows below `imported_row_count` came from an import or an earlier release."""

    rows: RowSnapshot
    shared_rows: RowSnapshot
    imported_row_count: int
    store: DocumentStore
    approved_ids: list[str]
    import_index: int
    logged_indexes: dict[tuple[int, int], int]
    imported_indexes: dict[int, int]
    backup_generation: int
    default_private: bool
    terms: TermView
    reader: DocumentReader
    digest_index: DigestIndex


class RemovalService:
    def __init__(self, network: Network, shards: LocalShards) -> None:
        self._shards = shards
        self._digest_indexes: WeakKeyDictionary[DocumentStore, DigestIndex] = WeakKeyDictionary()
        RevivalCheckService(network, shards)
        network.register(READ_REMOVALS, self._read_removals)
        network.register(FIND_RETAINED_INDEXES, self._find_retained_indexes)
        network.register(FIND_REVIVED_ITEMS, self._find_revived_items)

    async def _read_removals(self, caller: Identity, request: RemovalsRequest) -> RemovalsPage:
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        state = replica.state
        import_index = state.recovery.state.import_index
        return read_removals(state.store, state.term_history, import_index, request.last_position)

    async def _find_retained_indexes(self, caller: Identity, request: RetentionRequest) -> dict[int, int]:
        state = (await self._confirm_leader(caller, request.shard)).state
        retained_indexes = {}
        for term, log_index, leader_id in request.first_entries:
            follows_import = log_index > state.recovery.state.import_index
            logged_index = find_logged_index(state.term_history, term, leader_id) if follows_import else 0
            retained_indexes[term] = max(find_imported_index(state.store, term), logged_index)
        return retained_indexes

    async def _find_revived_items(self, caller: Identity, request: RevivalRequest) -> RevivalReport:
        replica = await self._confirm_leader(caller, request.shard)
        state = replica.state
        store, terms = state.store, {(each.term, each.leader_id) for each in request.removals}
        view = _ShardView(
            store.rows,
            store.shared_rows,
            count_legacy_rows(store),
            store,
            state.access_requests.list_approved_ids(),
            state.recovery.state.import_index,
            {each: find_logged_index(state.term_history, *each) for each in terms},
            {term: find_imported_index(store, term) for term, _ in terms},
            read_backup_generation(store),
            state.control.sharing.default_private or self._shards.policy.default_private,
            replica.terms.get_view(),
            replica.open_reader(),
            self._digest_indexes.setdefault(store, DigestIndex()),
        )
        return await asyncio.to_thread(_create_report, view, request.removals)

    async def _confirm_leader(self, caller: Identity, shard: int) -> ShardReplica:
        replica = await self._shards.get_replica(shard).confirm_leadership()
        replica.require_witnessed_entries(caller.name)
        return replica


def _create_report(view: _ShardView, removals: list[Removal]) -> RevivalReport:
    """Blocks."""
    lost_removals = [each for each in removals if not _is_retained(view, each)]
    digests = {digest for each in lost_removals for digest in _split_digests(each)}
    rows = view.digest_index.find_rows(view.rows, digests)
    approved_ids = {hash_document_id(each.encode()): each for each in view.approved_ids}
    items: dict[str, RevivedItem] = {}
    positions: dict[RemovalPosition, None] = {}
    for removal in lost_removals:
        for record_id in _find_case_records(view, removal) if removal.kind == "case" else ():
            items[record_id] = RevivedItem("deleted", record_id)
            positions[removal.term, removal.log_index] = None
        for digest in _split_digests(removal):
            if removal.kind == "withdrawn":
                revived_id = None if _is_logged(view, removal) else approved_ids.get(digest)
            elif (found_row := rows.get(digest)) is not None and _lacks_removal(view, found_row, removal):
                revived_id = view.rows.get_id(found_row).decode()
            else:
                revived_id = None
            if revived_id is None:
                continue
            positions[removal.term, removal.log_index] = None
            if (record_id := get_record_id(revived_id)) == revived_id:
                items[record_id] = RevivedItem(removal.kind, record_id)
            else:
                items.setdefault(record_id, RevivedItem("shortened", record_id))
    return RevivalReport(len(items), list(items.values())[:MAX_REVIVED_ITEMS], list(positions))


def _find_case_records(view: _ShardView, removal: Removal) -> Iterator[str]:
    """The term index also matches hash collisions, so each document's case is compared."""
    if not view.terms.is_searchable:
        raise UnavailableError(f"a shard is indexing {view.terms.pending_row_count} rows")
    cases = msgspec.msgpack.decode(removal.digests, type=DeletedCases)
    selection = select_rows(view.terms, view.rows, cases.ranges)
    for row in () if selection is None else selection.find_live_rows().tolist():
        if _lacks_removal(view, row, removal):
            (document,) = view.reader.read_documents([row])
            case_id, record_id = get_written_case_id(document) or "", get_record_id(document.id)
            is_excepted = hash_document_id(record_id.encode()) in cases.except_digests
            if hash_document_id(case_id.encode()) in cases.case_digests and not is_excepted:
                yield record_id


def _split_digests(removal: Removal) -> Iterator[bytes]:
    digests = b"" if removal.kind == "case" else removal.digests
    return (digests[start : start + DIGEST_BYTES] for start in range(0, len(digests), DIGEST_BYTES))


def _is_logged(view: _ShardView, removal: Removal) -> bool:
    return removal.log_index <= view.logged_indexes[removal.term, removal.leader_id]


def _is_retained(view: _ShardView, removal: Removal) -> bool:
    """An import replaces the effects of the entries before it by those of the backup."""
    is_applied = _is_logged(view, removal) and removal.log_index > view.import_index
    is_comparable = not 0 < removal.foreign_generation == view.backup_generation
    return is_applied or (is_comparable and removal.log_index <= view.imported_indexes[removal.term])


def _lacks_removal(view: _ShardView, row: int, removal: Removal) -> bool:
    """Return whether the live `row` is visible only because `removal` is lost."""
    is_shared, document_id = view.shared_rows.is_live(row), view.rows.get_id(row)
    first_row = row if removal.kind == "private" else find_unconditional_row(view.store, document_id, row)
    if _precedes_removal(view, first_row, removal):
        return is_shared or removal.kind != "private"
    would_be_private = removal.kind == "private" or view.default_private
    if not (is_shared and would_be_private) or is_chunk_id(document_id.decode()):
        return False
    # A later row has inherited the outdated flag, unless a client has chosen one or deleted the record.
    digest = hash_document_id(document_id)
    shared_row = read_shared_row(view.store, digest)
    is_chosen = shared_row is not None and not _precedes_removal(view, shared_row, removal)
    return not is_chosen and read_deletion_term(view.store, digest) <= removal.term


def _precedes_removal(view: _ShardView, row: int, removal: Removal) -> bool:
    if row < view.imported_row_count:
        return True
    return view.store.get_row_term(row) <= removal.term and not _is_logged(view, removal)
