"""Imports a backup into the shards that this node leads, and ends their recovery from a loss of data.

`storage/recovery_state.py` has the rules.
"""

import asyncio
import secrets

import msgspec

from tenbridge.errors import ConflictError
from tenbridge.node.documents.partial_records import PartialRecordRemover
from tenbridge.node.documents.removals import RemovalService
from tenbridge.node.documents.revived_chunks import RevivedChunkService
from tenbridge.node.documents.service import DocumentService
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.rollout import SiteControl
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.data_loss import PolicyCopy
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.policy import READ_POLICY
from tenbridge.protocol.removals import REMOVALS_LEVEL
from tenbridge.protocol.restore import (
    AWAIT_ALL_CHUNK_LINKS,
    AWAIT_CHUNK_LINKS,
    CONFIRM_OPEN_SITE,
    FINAL_STATUSES,
    IMPORT_ENTRIES,
    LIST_RESTORING_SHARDS,
    RESTORE_POLICY,
    UPDATE_RECOVERY,
    BackupReference,
    ImportRequest,
    RecoveryRequest,
    ShardReport,
)
from tenbridge.service import TaskSet
from tenbridge.storage.commands import (
    ChangeRecoveryCommand,
    DiscardRowsCommand,
    ImportEntriesCommand,
    PutCommand,
    RestorePolicyCommand,
)
from tenbridge.storage.recovery_state import PARTIAL_BACKUP_ID
from tenbridge.transport.network import Network

CLOSURE_REASON = "lost documents were restored from a backup"
CHECK_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.25
CALL_TIMEOUT_S = 5.0
ROWS_PER_DISCARD_ENTRY = 2_048


class RestoreService:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        control: SiteControl,
        documents: DocumentService,
        loss_guard: DataLossGuard,
        tasks: TaskSet,
    ) -> None:
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._control = control
        self._documents = documents
        self._loss_guard = loss_guard
        self._revived_chunks = RevivedChunkService(network, shards, tasks)
        self._partial_records = PartialRecordRemover(self._site, tasks)
        RemovalService(network, shards)
        network.register(UPDATE_RECOVERY, self._update_recovery)
        network.register(IMPORT_ENTRIES, self._import_entries)
        network.register(RESTORE_POLICY, self._restore_policy)
        network.register(CONFIRM_OPEN_SITE, self._confirm_open_site)
        network.register(LIST_RESTORING_SHARDS, self._list_restoring_shards)
        network.register(AWAIT_ALL_CHUNK_LINKS, self._await_chunk_links)
        network.register(AWAIT_CHUNK_LINKS, self._await_chunk_links)
        tasks.run_periodically(
            self._advance_recoveries,
            CHECK_INTERVAL_S,
            "advance the recoveries of lost shards",
            shards.create_change_event(),
            retry_s=RETRY_INTERVAL_S,
        )

    async def _confirm_leader(self, shard: int) -> ShardReplica:
        return await self._shards.get_replica(shard).confirm_leadership()

    async def _update_recovery(self, caller: Identity, request: RecoveryRequest) -> ShardReport:
        replica = await self._confirm_leader(request.shard)
        replica.require_witnessed_entries(caller.name)
        if request.action is not None:
            starts_import = request.action in ("begin", "discard")
            if starts_import:
                await self._control.update_shard_record(replica)
                # The shard also lacks the deletes that followed the backup.
                await self._loss_guard.close_site(CLOSURE_REASON)
            elif replica.state.recovery.refuses_writes:
                await self._revived_chunks.link_parent_records(replica)
            command = ChangeRecoveryCommand(request.action, request.backup.backup_id, request.if_revision)
            if starts_import and replica.state.store.feature_level >= REMOVALS_LEVEL:
                command.backup_entry = request.backup.last_entry
            if request.action == "keep" and replica.state.recovery.state.is_restoring:
                await self._abandon_import(replica, command)
            else:
                # After a reopening, no replica may serve the state from before the import.
                await replica.commit_command(command, barrier=request.action in ("finish", "keep"))
            if starts_import:
                await _discard_rows(replica)
        await self._partial_records.remove_records(replica)
        return _create_report(replica, request.backup)

    async def _abandon_import(self, replica: ShardReplica, command: ChangeRecoveryCommand) -> None:
        """The shard records `command.backup_id` only once its records are whole."""
        await replica.commit_command(ChangeRecoveryCommand("keep", "", command.if_revision))
        await self._partial_records.remove_records(replica)
        recovery = replica.state.recovery
        if (
            command.backup_id
            and recovery.state.backup_id == PARTIAL_BACKUP_ID
            and not recovery.refuses_writes
        ):
            await replica.commit_command(ChangeRecoveryCommand("keep", command.backup_id, recovery.revision))

    async def _import_entries(self, caller: Identity, request: ImportRequest) -> int:
        replica = await self._confirm_leader(request.shard)
        replica.require_witnessed_entries(caller.name)
        report = _create_report(replica, request.backup)
        if report.status in FINAL_STATUSES:
            return 0
        if report.status == "restoring":
            # Every live document came from this backup.
            imported_ids = replica.state.store.find_rows([each.id for each in request.documents])
            documents = [each for each in request.documents if each.id not in imported_ids]
            command = ImportEntriesCommand(
                request.backup.backup_id,
                pairs=request.pairs,
                deleted_digests=request.deleted_digests,
                idempotency_keys=request.idempotency_keys,
                watch_entries=request.watch_entries,
            )
            if documents:
                await self._revived_chunks.link_imported_chunks(each.id for each in documents)
                await self._add_documents(command, replica, documents)
            if await replica.commit_command(command):
                return len(documents)
        raise ConflictError(
            f"shard={request.shard} has status={report.status!r}, and is not importing "
            f"backup_id={request.backup.backup_id}; run `tenbridge backup restore` again"
        )

    async def _add_documents(
        self, command: ImportEntriesCommand, replica: ShardReplica, documents: list[Document]
    ) -> None:
        await self._documents.wait_for_term_index(replica, documents)
        await self._control.update_shard_record(replica)
        vectors, command.features = await self._documents.embed_documents(
            replica, [each.text for each in documents]
        )
        command.put = PutCommand(
            secrets.token_bytes(16),
            [each.id.encode() for each in documents],
            list(map(msgspec.msgpack.encode, documents)),
            vectors,
            [index for index, each in enumerate(documents) if each.private],
        )

    async def _restore_policy(self, caller: Identity, copy: PolicyCopy) -> Empty:
        replica = await self._confirm_leader(0)
        replica.require_witnessed_entries(caller.name)
        await replica.commit_command(RestorePolicyCommand(copy), barrier=True)
        return Empty()

    async def _confirm_open_site(self, caller: Identity, request: Empty) -> bool:
        return (await self._confirm_leader(0)).state.control.access.policy.closed_reason is None

    async def _list_restoring_shards(self, caller: Identity, request: Empty) -> list[int]:
        states = {each.shard: each.state.recovery.state for each in self._list_leaders()}
        return [shard for shard, each in states.items() if each.is_restoring or each.may_have_partial_records]

    async def _await_chunk_links(self, caller: Identity, shard: int) -> Empty:
        replica = await self._confirm_leader(shard)
        # A new closure repeats the job, and this node may not have heard of the caller's.
        self._shards.learn_policy(await self._site.call_any(READ_POLICY, Empty(), CALL_TIMEOUT_S, 0))
        if replica.state.recovery.state.phase != "importing":
            await self._revived_chunks.link_parent_records(replica)
        return Empty()

    def _list_leaders(self) -> list[ShardReplica]:
        return [each for each in self._shards.replicas.values() if each.log.is_leader]

    def _list_blocked_leaders(self) -> list[ShardReplica]:
        return [each for each in self._list_leaders() if each.state.recovery.refuses_writes]

    async def _advance_recoveries(self) -> None:
        if self._shards.policy.closed_reason:
            # The intact shards accept repeated writes before the recoveries end, and need the links then.
            replicas = [
                each for each in self._list_blocked_leaders() if not each.state.recovery.state.is_restoring
            ]
            await asyncio.gather(*map(self._revived_chunks.link_parent_records, replicas))
        else:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                shards = [replica.shard for replica in self._list_blocked_leaders()]
                await asyncio.gather(*map(self._accept_reopened_state, shards))
        await asyncio.gather(*map(self._partial_records.remove_records, self._list_leaders()))

    async def _accept_reopened_state(self, shard: int) -> None:
        """The loss closed the site before `revision` was read, so an open site has been reopened since."""
        replica = await self._confirm_leader(shard)
        revision = replica.state.recovery.revision
        if not await self._site.call_leader(0, CONFIRM_OPEN_SITE, Empty(), CALL_TIMEOUT_S):
            return
        if replica.state.recovery.state.is_restoring:
            # The reopening did not reach this leader, and an incomplete shard would give wrong answers.
            await self._loss_guard.close_site(CLOSURE_REASON)
        else:
            await self._revived_chunks.link_parent_records(replica)
            await replica.commit_command(ChangeRecoveryCommand("accept", "", revision))


def _create_report(replica: ShardReplica, backup: BackupReference) -> ShardReport:
    recovery = replica.state.recovery
    status = recovery.state.classify_shard(recovery.read_history(), backup)
    has_own_watches = replica.state.watches.omits_import(backup.backup_id)
    return ShardReport(
        "diverged" if status == "empty" and has_own_watches else status,
        recovery.revision,
        replica.state.term_history.last_entry,
        replica.rows.live_count,
        recovery.state.backup_id if recovery.state.is_restoring else "",
        recovery.refuses_writes,
        status == "restoring" and has_own_watches,
    )


async def _discard_rows(replica: ShardReplica) -> None:
    """Each entry is small, so that the node's other shards keep their leases. A retry continues."""
    if replica.state.recovery.state.phase != "discarding":
        return
    rows = replica.rows.find_live_rows()
    for start in range(0, max(len(rows), 1), ROWS_PER_DISCARD_ENTRY):
        command = DiscardRowsCommand(rows[start : start + ROWS_PER_DISCARD_ENTRY].tolist())
        await replica.commit_command(command)
