"""Serves consistent views of a node's shards for backups, and saves what a restore finds missing."""

import asyncio
import secrets
import time

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import ConflictError, OverloadedError, UnavailableError
from tenbridge.node.documents.service import DocumentService
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.backup import (
    CLOSE_EXPORT,
    OPEN_EXPORT,
    READ_EXPORT,
    RESTORE_ENTRIES,
    ExportHandle,
    ExportReply,
    ExportRequest,
    RestoreRequest,
)
from tenbridge.protocol.method import Identity
from tenbridge.service import TaskSet
from tenbridge.storage.commands import (
    RestoreDocumentsCommand,
    RestorePrivateFlagCommand,
    RestoreReferencesCommand,
)
from tenbridge.storage.export import DatabaseExport
from tenbridge.storage.restore_marks import has_assumed_flag, is_restorable
from tenbridge.terms.conditions import get_case_id
from tenbridge.transport.network import Network

# An open export keeps replaced table files on disk, and so delays an erasure.
EXPORT_IDLE_TIMEOUT_S = 60.0
MAX_OPEN_EXPORTS = 16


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
        # Each export with the time of its last use.
        self._exports: dict[bytes, tuple[DatabaseExport, float]] = {}
        network.register(OPEN_EXPORT, self._open_export)
        network.register(READ_EXPORT, self._read_export)
        network.register_callback(CLOSE_EXPORT, lambda _, export_id: self._close_export(export_id))
        network.register(RESTORE_ENTRIES, self._restore_entries)
        tasks.run_periodically(self._close_idle_exports, EXPORT_IDLE_TIMEOUT_S / 4, "close idle exports")

    async def _open_export(self, caller: Identity, shard: int) -> ExportHandle:
        replica, start_time = self._shards.get_replica(shard), time.time()
        await replica.log.confirm_read()
        # A shard adopts a record only after any loss of its data has closed the site.
        if replica.record is None:
            raise UnavailableError(f"shard={shard} is not initialized, and may have lost acknowledged writes")
        if reason := await self._loss_guard.read_closed_reason(replica):
            raise ConflictError(
                f"a backup could lack acknowledged writes, because {reason}; keep the existing backups, "
                "restore the lost data, and run `tenbridge policy reopen` first"
            )
        if len(self._exports) >= MAX_OPEN_EXPORTS:
            raise OverloadedError(f"{self._name} already serves the limit of {MAX_OPEN_EXPORTS} backups")
        export_id = secrets.token_bytes(16)
        self._exports[export_id] = (replica.state.store.open_export(), read_clock())
        digests = [model.sha256 for model in replica.record.models] if replica.record else []
        return ExportHandle(self._name, export_id, start_time, list(dict.fromkeys(digests)))

    async def _read_export(self, caller: Identity, request: ExportRequest) -> ExportReply:
        if request.export_id not in self._exports:
            raise ConflictError(
                f"{self._name} has restarted, or the backup was idle for {EXPORT_IDLE_TIMEOUT_S:g} s; "
                "start a new backup"
            )
        export, _ = self._exports[request.export_id]
        self._exports[request.export_id] = (export, read_clock())
        return await asyncio.to_thread(export.read_page, request.section, request.start_key)

    def _close_export(self, export_id: bytes) -> None:
        if export_id in self._exports:
            self._exports.pop(export_id)[0].close()

    async def _close_idle_exports(self) -> None:
        oldest_time = read_clock() - EXPORT_IDLE_TIMEOUT_S
        for export_id, (_, use_time) in list(self._exports.items()):
            if use_time < oldest_time:
                self._close_export(export_id)

    async def _restore_entries(self, caller: Identity, request: RestoreRequest) -> int:
        """The log refuses documents that a concurrent write has overtaken, so each attempt has fewer."""
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        if request.pairs or request.deleted_ids:
            await replica.commit_command(RestoreReferencesCommand(request.pairs, request.deleted_ids))
        documents = request.documents
        await self._documents.wait_for_term_index(replica, documents)
        for document in documents:
            if document.private:
                await self._restore_private_flag(replica, document.id)
        case_ids = {each.id: get_case_id(each.metadata) for each in documents}
        while documents := [
            each
            for each in documents
            if is_restorable(replica.state.store, each.id.encode(), case_ids[each.id], request.backup_time)
        ]:
            # The shard has also lost what happened to these documents after the backup.
            await self._loss_guard.close_site("lost documents were restored from a backup")
            put = await self._documents.create_put_command(replica, secrets.token_bytes(16), documents)
            command = RestoreDocumentsCommand(
                put, [case_ids[each.id] for each in documents], request.backup_time
            )
            if await replica.commit_command(command) is not None:
                break
        return len(documents)

    async def _restore_private_flag(self, replica: ShardReplica, document_id: str) -> None:
        """A put without `private` could not keep the flag of a document that the shard had lost."""
        while (row := replica.state.store.find_row(document_id)) is not None and has_assumed_flag(
            replica.state.store, document_id.encode()
        ):
            document = replace(replica.open_reader().read_documents([row])[0], private=True)
            put = await self._documents.create_put_command(replica, secrets.token_bytes(16), [document])
            await replica.commit_command(RestorePrivateFlagCommand(row, put), barrier=True)
