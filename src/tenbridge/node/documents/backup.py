"""Serves consistent views of a node's shards for backups, and saves what is newer in a backup."""

import asyncio
import secrets
import time
from collections.abc import Callable
from itertools import accumulate

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import ConflictError, OverloadedError, UnavailableError
from tenbridge.limits import MAX_ENTRY_BYTES
from tenbridge.node.documents.digests import DigestLookup
from tenbridge.node.documents.service import DocumentService
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.backup import (
    CLOSE_EXPORT,
    DOCUMENT_KEY_BYTES,
    MAX_BACKUP_TERMS,
    OPEN_EXPORT,
    READ_EXPORT,
    READ_LOADED_ROWS,
    RESTORE_ENTRIES,
    BackupPosition,
    ExportHandle,
    ExportReply,
    ExportRequest,
    LoadedRow,
    LoadedRowsRequest,
    RestoreRequest,
    RestoreResponse,
)
from tenbridge.protocol.documents import Document, decode_document
from tenbridge.protocol.generations import GENERATION_DURATION_MS, get_generation
from tenbridge.protocol.method import Identity
from tenbridge.service import TaskSet
from tenbridge.storage.cases import get_case_id
from tenbridge.storage.commands import (
    RestoreDocumentsCommand,
    RestoreKeysCommand,
    RestoreOriginsCommand,
    RestorePrivateFlagCommand,
    RestoreReferencesCommand,
)
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.export import DatabaseExport
from tenbridge.storage.origins import (
    encode_row_origins,
    get_origin_generation,
    is_current_write,
    is_unordered,
    read_origin,
    read_row_origin,
)
from tenbridge.storage.restore_marks import has_assumed_flag, is_deleted_with_case, is_outdated
from tenbridge.transport.network import Network

# An open export keeps replaced table files on disk, and so delays an erasure.
EXPORT_IDLE_TIMEOUT_S = 60.0
MAX_OPEN_EXPORTS = 16
_FLAG_BATCH_DOCUMENTS = 64


class BackupService:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        documents: DocumentService,
        loss_guard: DataLossGuard,
        tasks: TaskSet,
    ) -> None:
        self._name = network.identity.name
        self._shards = shards
        self._documents = documents
        self._loss_guard = loss_guard
        # Each export with its store and the time of its last use.
        self._exports: dict[bytes, tuple[DatabaseExport, DocumentStore, float]] = {}
        self._digests = DigestLookup()
        network.register(OPEN_EXPORT, self._open_export)
        network.register(READ_EXPORT, self._read_export)
        network.register_callback(CLOSE_EXPORT, lambda _, export_id: self._close_export(export_id))
        network.register(READ_LOADED_ROWS, self._read_loaded_rows)
        network.register(RESTORE_ENTRIES, self._restore_entries)
        tasks.run_periodically(self._close_idle_exports, EXPORT_IDLE_TIMEOUT_S / 4, "close idle exports")

    async def _open_export(self, caller: Identity, shard: int) -> ExportHandle:
        replica, start_time = self._shards.get_replica(shard), time.time()
        await replica.log.confirm_read()
        replica.require_witnessed_entries(caller.name)
        # A shard adopts a record only after any loss of its data has closed the site.
        if replica.record is None or get_generation(replica.state.applied_term) != replica.log.generation:
            raise UnavailableError(f"shard={shard} is not initialized, and may have lost acknowledged writes")
        if reason := await self._loss_guard.read_closed_reason(replica):
            raise ConflictError(
                f"a backup could lack acknowledged writes, because {reason}; keep the existing backups, "
                "restore the lost data, and run `tenbridge policy reopen` first"
            )
        if len(self._exports) >= MAX_OPEN_EXPORTS:
            raise OverloadedError(f"{self._name} already serves the limit of {MAX_OPEN_EXPORTS} backups")
        export_id = secrets.token_bytes(16)
        self._exports[export_id] = (replica.state.store.open_export(), replica.state.store, read_clock())
        digests = [model.sha256 for model in replica.record.models] if replica.record else []
        position = replica.state.applied_index, replica.state.applied_term
        last_entries = replica.state.term_history.list_last_entries()[-MAX_BACKUP_TERMS:]
        return ExportHandle(
            self._name, export_id, start_time, list(dict.fromkeys(digests)), position, last_entries
        )

    async def _read_export(self, caller: Identity, request: ExportRequest) -> ExportReply:
        if request.export_id not in self._exports:
            raise ConflictError(
                f"{self._name} has restarted, or the backup was idle for {EXPORT_IDLE_TIMEOUT_S:g} s; "
                "start a new backup"
            )
        export, store, _ = self._exports[request.export_id]
        self._exports[request.export_id] = (export, store, read_clock())
        return await asyncio.to_thread(_read_page, export, store, request)

    def _close_export(self, export_id: bytes) -> None:
        if export_id in self._exports:
            self._exports.pop(export_id)[0].close()

    async def _close_idle_exports(self) -> None:
        oldest_time = read_clock() - EXPORT_IDLE_TIMEOUT_S
        for export_id, (_, _, use_time) in list(self._exports.items()):
            if use_time < oldest_time:
                self._close_export(export_id)

    async def _read_loaded_rows(self, caller: Identity, request: LoadedRowsRequest) -> list[LoadedRow]:
        replica = self._shards.get_replica(request.shard)
        await replica.log.confirm_read()
        store, rows = replica.state.store, []
        for row in store.find_rows(request.ids).values():
            origin = read_row_origin(store, row)
            generation_start_ms = get_origin_generation(origin) * GENERATION_DURATION_MS
            # `request.backup` may be the position of another shard, so only its time is comparable.
            if is_current_write(store, origin) or generation_start_ms > request.backup.time_ms:
                rows.append(row)
        return [
            LoadedRow(
                each.id,
                bool(each.private),
                has_assumed_flag(store, each.id.encode(), request.backup),
                each.chunk_count,
            )
            for each in await asyncio.to_thread(store.open_reader().read_documents, rows)
            if not each.is_chunk
        ]

    async def _restore_entries(self, caller: Identity, request: RestoreRequest) -> RestoreResponse:
        replica, backup = self._shards.get_replica(request.shard), request.backup
        replica.require_leadership()
        # A new leader may not yet have applied the entry that starts its generation.
        await replica.log.confirm_read()
        replica.require_witnessed_entries(caller.name)
        if request.idempotency_keys:
            await replica.commit_command(RestoreKeysCommand(request.idempotency_keys))
        if request.pairs:
            await replica.commit_command(RestoreReferencesCommand(request.pairs, []))
        if request.deleted_digests:
            await self._restore_tombstones(replica, backup, request.deleted_digests)
        await self._documents.wait_for_term_index(replica, request.documents)
        await self._make_private(replica, request.private_chunk_ids, lambda each: bool(each.is_chunk))
        restored_count = await self._restore_documents(replica, backup, request.documents)
        # A put without `private` could not keep a flag that the shard had lost.
        await self._make_private(
            replica,
            [each.id for each in request.documents if each.private],
            lambda each: has_assumed_flag(replica.state.store, each.id.encode(), backup),
        )
        unordered_count = await _count_unordered_documents(replica.state.store, backup, request.documents)
        return RestoreResponse(restored_count, len(request.documents) - restored_count, unordered_count)

    async def _restore_tombstones(
        self, replica: ShardReplica, backup: BackupPosition, digests: list[bytes]
    ) -> None:
        ids, row_count = await self._digests.find_live_ids(replica.state.store, list(map(bytes.hex, digests)))
        command = RestoreOriginsCommand(backup, ids, [], digests, row_count)
        await replica.commit_command(command, barrier=bool(ids))

    async def _restore_documents(
        self, replica: ShardReplica, backup: BackupPosition, documents: list[Document]
    ) -> int:
        """The log refuses documents that a concurrent write has overtaken, so each attempt has fewer."""
        case_ids = {each.id: get_case_id(each.metadata) for each in documents}
        while True:
            store = replica.state.store
            outdated = {each.id: each for each in documents if is_outdated(store, each.id.encode(), backup)}
            deleted_ids = [
                each
                for each in outdated
                if is_deleted_with_case(store, each.encode(), case_ids[each], backup)
            ]
            rows = store.find_rows(list(outdated.keys() - deleted_ids))
            stored = await asyncio.to_thread(store.open_reader().read_documents, list(rows.values()))
            unchanged_rows = {each.id: rows[each.id] for each in stored if each == outdated[each.id]}
            await _restore_origins(replica, backup, deleted_ids, list(unchanged_rows.values()))
            skipped_ids = {*deleted_ids, *unchanged_rows}
            if not (documents := [each for each in outdated.values() if each.id not in skipped_ids]):
                return 0
            # The shard has also lost what happened to these documents after the backup.
            await self._loss_guard.close_site("lost documents were restored from a backup")
            put = await self._documents.create_put_command(replica, secrets.token_bytes(16), documents)
            command = RestoreDocumentsCommand(put, [case_ids[each.id] for each in documents], backup)
            if await replica.commit_command(command, barrier=bool(rows and put.private_indexes)) is not None:
                return len(documents)

    async def _make_private(
        self, replica: ShardReplica, ids: list[str], is_selected: Callable[[Document], bool]
    ) -> None:
        """Save the selected shared documents among `ids` again, one log entry at a time."""
        while ids:
            rows = replica.state.store.find_rows(ids[:_FLAG_BATCH_DOCUMENTS])
            shared_rows = list(filter(replica.shared_rows.is_live, rows.values()))
            stored = await asyncio.to_thread(replica.open_reader().read_documents, shared_rows)
            if not (documents := list(filter(is_selected, stored))):
                ids = ids[_FLAG_BATCH_DOCUMENTS:]
                continue
            sizes = accumulate(len(each.text.encode()) + len(each.metadata) for each in documents)
            documents = documents[: max(sum(size <= MAX_ENTRY_BYTES for size in sizes), 1)]
            copies = [replace(each, private=True) for each in documents]
            put = await self._documents.create_put_command(replica, secrets.token_bytes(16), copies)
            command = RestorePrivateFlagCommand([rows[each.id] for each in documents], put)
            await replica.commit_command(command, barrier=True)


def _read_page(export: DatabaseExport, store: DocumentStore, request: ExportRequest) -> ExportReply:
    """Blocks. The origin is part of the key, because earlier clients drop a page's unknown fields."""
    reply = export.read_page(request.section, request.start_key)
    if request.section != "documents":
        return reply
    origins = encode_row_origins(
        store, [int.from_bytes(key[1:DOCUMENT_KEY_BYTES]) for key, _ in reply.entries]
    )
    entries = [(key + origin, record) for (key, record), origin in zip(reply.entries, origins, strict=True)]
    return replace(reply, entries=entries)


async def _count_unordered_documents(
    store: DocumentStore, backup: BackupPosition, documents: list[Document]
) -> int:
    """The order of two equal documents has no effect."""
    unordered = {
        each.id: each
        for each in documents
        if (origin := read_origin(store, each.id.encode())) is not None
        and is_unordered(store, origin, backup)
    }
    rows = list(store.find_rows(list(unordered)).values())
    records = await asyncio.to_thread(store.read_live_records, rows)
    stored = map(decode_document, filter(None, records))
    return len(unordered) - sum(each == unordered[each.id] for each in stored)


async def _restore_origins(
    replica: ShardReplica, backup: BackupPosition, deleted_ids: list[str], unchanged_rows: list[int]
) -> None:
    if deleted_ids or unchanged_rows:
        command = RestoreOriginsCommand(backup, [each.encode() for each in deleted_ids], unchanged_rows)
        await replica.commit_command(command, barrier=bool(replica.state.store.find_rows(deleted_ids)))
