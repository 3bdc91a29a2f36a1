"""Serves consistent views of a node's shards for backups."""

import asyncio
import secrets
import time

from tenbridge.clock import read_clock
from tenbridge.errors import ConflictError, OverloadedError, UnavailableError
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.pair_updates import wait_for_pair_updates
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.backup import (
    CLOSE_EXPORT,
    OPEN_EXPORT,
    READ_EXPORT,
    ExportHandle,
    ExportReply,
    ExportRequest,
)
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.method import Identity
from tenbridge.service import TaskSet
from tenbridge.storage.export import DatabaseExport
from tenbridge.transport.network import Network

# An open export keeps replaced table files on disk, and so delays an erasure.
EXPORT_IDLE_TIMEOUT_S = 60.0
MAX_OPEN_EXPORTS = 16


class BackupService:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        loss_guard: DataLossGuard,
        tasks: TaskSet,
    ) -> None:
        self._name = network.identity.name
        self._shards = shards
        self._loss_guard = loss_guard
        # Each export with the time of its last use.
        self._exports: dict[bytes, tuple[DatabaseExport, float]] = {}
        network.register(OPEN_EXPORT, self._open_export)
        network.register(READ_EXPORT, self._read_export)
        network.register_callback(CLOSE_EXPORT, lambda _, export_id: self._close_export(export_id))
        tasks.run_periodically(self._close_idle_exports, EXPORT_IDLE_TIMEOUT_S / 4, "close idle exports")

    def is_exporting(self) -> bool:
        return bool(self._exports)

    async def _open_export(self, caller: Identity, shard: int) -> ExportHandle:
        replica, start_time = self._shards.get_replica(shard), time.time()
        await replica.log.confirm_read()
        await wait_for_pair_updates(replica)
        replica.require_witnessed_entries(caller.name)
        # A shard adopts a record only after any loss of its data has closed the site.
        if replica.record is None or get_generation(replica.state.applied_term) != replica.log.generation:
            raise UnavailableError(f"shard={shard} is not initialized, and may have lost acknowledged writes")
        if reason := await self._loss_guard.read_closed_reason(replica):
            raise ConflictError(
                f"a backup could lack acknowledged writes, because {reason}; keep the existing backups, "
                "restore the lost data, and run `tenbridge policy reopen` first"
            )
        if replica.state.recovery.state.is_restoring:
            raise ConflictError(f"shard={shard} has an unfinished restore; complete it first")
        if len(self._exports) >= MAX_OPEN_EXPORTS:
            raise OverloadedError(f"{self._name} already serves the limit of {MAX_OPEN_EXPORTS} backups")
        export_id = secrets.token_bytes(16)
        self._exports[export_id] = (replica.state.store.open_export(), read_clock())
        digests = [model.sha256 for model in replica.record.models] if replica.record else []
        position = replica.state.applied_index, replica.state.applied_term
        last_entries = [replica.state.term_history.last_entry]
        return ExportHandle(
            self._name,
            export_id,
            start_time,
            list(dict.fromkeys(digests)),
            position,
            last_entries,
            replica.state.store.feature_level,
        )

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
