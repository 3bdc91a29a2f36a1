"""The deterministic state machine that a shard's log drives."""

import logging
import threading
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import repeat
from pathlib import Path
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import (
    ConflictError,
    CorruptionError,
    TenbridgeError,
    UnavailableError,
    VersionNotReadyError,
)
from tenbridge.protocol.configuration import Configuration, ConfigureCommand
from tenbridge.protocol.data_loss import DataLoss
from tenbridge.protocol.documents import Document, decode_document
from tenbridge.protocol.generations import GENERATION_DURATION_MS, get_generation
from tenbridge.protocol.placement import SitePlacement
from tenbridge.protocol.policy import ShareFilter, SharingRules
from tenbridge.protocol.versions import Manifest, RolloutRecord, Signed
from tenbridge.rollout.signing import decode_signed
from tenbridge.rollout.witness import WitnessState
from tenbridge.storage.access_requests import AccessRequestStore
from tenbridge.storage.access_state import AccessState
from tenbridge.storage.cases import get_case_id, get_document_case_id
from tenbridge.storage.chunk_links import LinkCommand, apply_link_command
from tenbridge.storage.commands import (
    AbandonVersionsCommand,
    AddAccessRequestCommand,
    AddPairsCommand,
    AddTokenCommand,
    AdminCommand,
    AdoptRecordCommand,
    AdoptSharingRulesCommand,
    AdvanceKeyClockCommand,
    AdvanceKeyEpochCommand,
    ChangeRecoveryCommand,
    CloseSiteCommand,
    Command,
    DecideAccessRequestCommand,
    DeleteCommand,
    DeleteRecordRowsCommand,
    DeleteRecordsCommand,
    DeleteRowsCommand,
    DiscardRowsCommand,
    EraseReferencesCommand,
    FenceCommand,
    FinishWitnessRepairCommand,
    HideRowsCommand,
    ImportEntriesCommand,
    ImportTrainingCommand,
    PutCommand,
    PutKeepingFlagsCommand,
    PutRecordsCommand,
    RaiseFeatureLevelCommand,
    RecordCasesCommand,
    RecordLossCommand,
    ReinstatePolicyCommand,
    ReserveCommand,
    RestoreKeysCommand,
    RestorePolicyCommand,
    RevokeTokenCommand,
    SetPlacementCommand,
    SetPolicyCommand,
    SetSiteIdCommand,
    SplitEntryCommand,
    StartTermCommand,
    StoreFeaturesCommand,
    StoreManifestCommand,
    UpdatePairsCommand,
    WatchCommand,
    decode_command,
)
from tenbridge.storage.database import DatabaseDirectory, translate_errors
from tenbridge.storage.document_store import CONFIGURATION_VALUE, DocumentStore, read_row_table
from tenbridge.storage.hidden_records import HiddenRecords
from tenbridge.storage.legacy_restore.marks import mark_deleted_documents
from tenbridge.storage.legacy_restore.replay import MergeCommand, replay_backup_policy, replay_merge_command
from tenbridge.storage.private_flags import resolve_private_flags
from tenbridge.storage.put_history import record_put
from tenbridge.storage.records import (
    admit_command,
    is_covered_by_put,
    list_whole_records,
    prepare_deletion,
    prepare_put,
    split_entry,
)
from tenbridge.storage.removals import record_private_puts, record_removal, write_removal
from tenbridge.storage.row_table import RowTable
from tenbridge.storage.shard_recovery import ShardRecovery
from tenbridge.storage.term_history import TermHistory
from tenbridge.storage.visibility_history import record_policy_change
from tenbridge.storage.watches import WatchStore

logger = logging.getLogger(__name__)

_MANIFEST = b"M"  # version -> signed manifest
# Replaces the result of a key from a backup, whose row numbers are those of another history.
_RESTORED_RESULT = "restored"
_MIN_KEY_EPOCH = "min_key_epoch"

KeyedCommand = PutCommand | DeleteCommand | DeleteRowsCommand | AddPairsCommand
_RecordsCommand = PutRecordsCommand | DeleteRecordsCommand
_MetadataMatcher = Callable[[Sequence[bytes], ShareFilter], list[bool]]


def create_expired_key_error() -> ConflictError:
    """Such a request is a late retry, which must not apply, or a new write, which must not be dropped."""
    return ConflictError(
        "this request was sent with the same Idempotency-Key over an hour ago, before a restore or by "
        "another user, and applying it now could undo later writes; send a new key to apply it again"
    )


def create_restored_key_error() -> ConflictError:
    return ConflictError(
        "this Idempotency-Key is cancelled or in a restored backup, and applying the request now could undo "
        "later writes; send a new key to apply it again"
    )


def _get_user_digest(command: KeyedCommand | AdminCommand) -> bytes:
    """The commands of earlier releases have none."""
    return getattr(command, "user_digest", b"")


class ControlState(msgspec.Struct):
    """All of a shard's state besides documents. Only shard 0 uses `fenced_below`, `witness` and `access`."""

    key_epoch: int = 1
    record: Signed | None = None
    fenced_below: int = 0
    witness: WitnessState = msgspec.field(default_factory=WitnessState)
    access: AccessState = msgspec.field(default_factory=AccessState)
    placement: SitePlacement | None = None
    sharing: SharingRules = msgspec.field(default_factory=SharingRules)

    def close_site(self, loss: DataLoss, time_ms: int) -> None:
        """Only a loss of shard 0 affects tokens or the policy, and that shard holds the witness too."""
        if loss.loss_id not in self.access.policy.loss_ids and (loss.suspends_tokens or loss.resets_policy):
            self.witness.is_recovering = True
        self.access.close_site(loss, time_ms)


def _match_share_filter(
    control: ControlState, match_metadata: _MetadataMatcher, site: str, documents: Iterable[Document]
) -> Iterable[bool]:
    if not (share_filter := control.sharing.get_share_filter(site)):
        return repeat(True)
    return match_metadata([document.metadata for document in documents], share_filter)


class ShardState:
    """Implements `replication.host.StateMachine`. A refused command yields a TenbridgeError as its result."""

    applied_index: int
    applied_term: int
    configuration: Configuration | None
    control: ControlState
    record: RolloutRecord | None

    def __init__(
        self,
        directory: Path,
        *,
        is_replicated: bool,
        holds_policy: bool = False,
        match_metadata: _MetadataMatcher = lambda metadata_list, _: [False] * len(metadata_list),
    ) -> None:
        """`match_metadata` is that of `terms/sharing.py`. Without it, no document passes a share filter."""
        self._match_metadata = match_metadata
        self._holds_policy = holds_policy
        self.on_vectors: Callable[[int, int, dict[str, bytes]], None] = lambda first_row, count, vectors: None
        self.on_records: Callable[[int, list[bytes]], None] = lambda first_row, records: None
        self.on_snapshot: Callable[[], None] = lambda: None
        self.on_change: Callable[[], None] = lambda: None
        self.on_control_change: Callable[[], None] = lambda: None
        self.on_watch_change: Callable[[], None] = lambda: None
        self.on_loss_status_change: Callable[[], None] = lambda: None
        self.hidden_records = HiddenRecords()
        self.directory = DatabaseDirectory(directory)
        try:
            if is_replicated and self.directory.is_marked_corrupt():
                raise CorruptionError(f"database {self.directory.current_path} is marked as corrupt")
            self._open_store()
        except CorruptionError as error:
            if not is_replicated:
                raise
            destination = self.directory.quarantine_current()
            logger.error("%s; moved it to %s and will copy the shard from its peers", error, destination)
            self._open_store()

    def apply_entry(self, index: int, term: int, payload: bytes) -> object:
        command = decode_command(payload) if payload else None
        if (
            term == self.applied_term
            and isinstance(command, KeyedCommand)
            and not self.recovery.state.is_restoring
        ):
            return self._apply_write(index, command)
        return self._apply_command(index, term, command)

    def _apply_write(self, index: int, command: KeyedCommand) -> object:
        """The usual entry, which changes neither the generation nor the control state."""
        try:
            result = self._apply_once(command)
            self.store.commit(index, self.applied_term)
        except BaseException:
            with translate_errors(self._database_path):
                raise
        self.applied_index = index
        self.on_change()
        return result

    def _apply_command(self, index: int, term: int, command: Command | None) -> object:
        result: object = None
        loss_status = self._get_loss_status()
        is_control_change = self.applied_index > 0 and get_generation(term) > get_generation(
            self.applied_term
        )
        with translate_errors(self._database_path):
            if is_control_change:
                self._start_generation(term)
            if isinstance(command, ConfigureCommand):
                self.configuration = command.configuration
                self.store.write_value(CONFIGURATION_VALUE, self.configuration)
                command = decode_command(command.payload) if command.payload else None
            if isinstance(command, KeyedCommand) and self.recovery.state.is_restoring:
                # The leader proposed this write before it had applied the start of the import.
                result = UnavailableError(f"the shard {self.recovery.describe_refusal()}")
            elif isinstance(command, KeyedCommand):
                result = self._apply_once(command)
            elif isinstance(command, AddAccessRequestCommand | DecideAccessRequestCommand):
                result = self.access_requests.apply_command(command)
            elif isinstance(command, WatchCommand):
                result = self.watches.apply_command(command, term)
            elif isinstance(command, ImportEntriesCommand):
                result = self._import_entries(command)
            elif isinstance(command, DiscardRowsCommand):
                self.recovery.discard_rows(command)
            elif isinstance(command, MergeCommand):
                replay_merge_command(
                    command, self.store, self.access_requests, self._apply_once, self.is_key_applied
                )
            elif isinstance(command, EraseReferencesCommand):
                if (result := self.store.erase_outdated_pairs(command.log_index, command.start_key)) is None:
                    self.access_requests.erase_document_ids()
            elif isinstance(command, UpdatePairsCommand):
                self.store.pairs.continue_updates(command.id_hashes)
            elif isinstance(command, SplitEntryCommand):
                result = split_entry(self.store, self.control.key_epoch, command.key)
            elif isinstance(command, RestoreKeysCommand):
                self._restore_keys(command.keys)
            elif isinstance(command, StartTermCommand):
                self.term_history.start_term(command.leader_id)
            elif isinstance(command, RaiseFeatureLevelCommand):
                self.store.raise_feature_level(command.level)
                is_control_change = True
            elif isinstance(command, RecordLossCommand):
                self.store.record_loss(term)
            elif isinstance(command, LinkCommand):
                apply_link_command(self.store, command)
            elif isinstance(command, HideRowsCommand):
                result = self._hide_rows(command)
            elif isinstance(command, RecordCasesCommand):
                write_removal(self.store, "case", command.content)
            elif isinstance(command, StoreFeaturesCommand):
                self.store.write_features(command.rows, {command.backbone_id: command.features})
            elif command is not None:
                policy = self.control.access.policy
                result = self._apply_control(command, get_generation(term))
                time_ms = command.time_ms if isinstance(command, AdminCommand) else 0
                record_policy_change(self.store, policy, self.control.access.policy, time_ms)
                self._write_control()
                is_control_change = True
            self.store.commit(index, term)
        self.applied_index, self.applied_term = index, term
        self.on_change()
        if isinstance(command, WatchCommand):
            self.on_watch_change()
        if is_control_change:
            self.on_control_change()
        if loss_status != self._get_loss_status():
            self.on_loss_status_change()
        return result

    def _get_loss_status(self) -> tuple[object, ...]:
        """Return what `replace` reads from a restarted replica, which applies nothing without a leader."""
        policy = self.control.access.policy
        return self.record is None, self.store.loss_generation, policy.closure_revision, policy.closed_reason

    def flush(self) -> None:
        self.store.flush()

    def create_snapshot(self, directory: Path) -> tuple[int, int]:
        return self.store.create_snapshot(directory)

    def prepare_snapshot(self, directory: Path) -> RowTable:
        return read_row_table(directory)

    def install_snapshot(self, directory: Path, table: RowTable | None = None) -> None:
        self.directory.replace_current(directory)
        self._open_store(table)
        self.on_snapshot()
        self.on_control_change()

    def is_key_applied(self, key: bytes) -> bool:
        return self.store.read_result(self.control.key_epoch, key) is not None

    def is_key_restored(self, key: bytes) -> bool:
        earlier = self.store.read_result(self.control.key_epoch, key)
        return earlier is not None and earlier[0] == _RESTORED_RESULT

    def is_key_expired(self, key: bytes, user_digest: bytes = b"") -> bool:
        """Return whether `key` was applied over an hour ago, or by another user."""
        if (earlier := self.store.read_result(self.control.key_epoch, key)) is None:
            return False
        user_digests = {user_digest, self.store.read_user_digest(self.control.key_epoch, key)} - {b""}
        return earlier[1] < self._get_min_key_epoch() or len(user_digests) > 1

    @property
    def has_key_clock(self) -> bool:
        """Until the first `AdvanceKeyClockCommand`, epochs last an hour, and a key lives for two of them."""
        return bool(self.store.read_value(_MIN_KEY_EPOCH, int, 0))

    def _get_min_key_epoch(self) -> int:
        return self.store.read_value(_MIN_KEY_EPOCH, int, 0) or self.control.key_epoch - 1

    def _advance_key_clock(self, epoch: int, min_epoch: int) -> None:
        self.store.write_value(_MIN_KEY_EPOCH, max(self._get_min_key_epoch(), min_epoch, 1))
        self.store.keep_results(self.control.key_epoch)
        self.control.key_epoch, self.key_epoch_start_time = epoch, read_clock()

    def _start_generation(self, term: int) -> None:
        """Acknowledged entries may be missing, so the site must close before the shard serves.

        Without a record the shard serves nothing, and its leader closes the site before it adopts one.
        """
        self.store.record_loss(term)
        if self._holds_policy:
            reason = "shard 0 may have lost acknowledged writes"
            time_ms = get_generation(term) * GENERATION_DURATION_MS
            loss = DataLoss(reason, str(time_ms), suspends_tokens=True, resets_policy=True)
            self.control.close_site(loss, time_ms)
        else:
            self.control.record = self.record = None
        self._write_control()

    def _open_store(self, table: RowTable | None = None) -> None:
        self._database_path = self.directory.current_path
        with translate_errors(self._database_path, is_opening=True):
            self.store = DocumentStore(self._database_path, table)
            self.control = self.store.read_value("control", ControlState, ControlState())
            self.configuration = self.store.read_value(CONFIGURATION_VALUE, cast(Any, Configuration), None)
            self._load_manifests()
            self.access_requests = AccessRequestStore(
                self.store, partial(_match_share_filter, self.control, self._match_metadata)
            )
            self.watches = WatchStore(self.store)
            self.term_history = TermHistory(self.store)
            self.recovery = ShardRecovery(self.store, self.term_history, self.access_requests)
        # Not replicated: when this process first saw `control.key_epoch`.
        self.key_epoch_start_time = read_clock()
        self.applied_index, self.applied_term = self.store.applied_index, self.store.applied_term
        self.record = decode_signed(self.control.record, RolloutRecord) if self.control.record else None
        if self.applied_index:
            self.hidden_records.add_unknown_ids()
        threading.Thread(target=self.directory.remove_old_generations).start()

    def _load_manifests(self) -> None:
        """A restore leaves manifests in the control value. They move to entries with the next commit."""
        manifests = self.control.witness.manifests
        entries = (msgspec.msgpack.decode(entry, type=Signed) for entry in self.store.scan_entries(_MANIFEST))
        stored = {decode_signed(signed, Manifest).model.version: signed for signed in entries}
        for version in manifests.keys() - stored.keys():
            self._write_manifest(version)
        manifests.update(stored)

    def _write_manifest(self, version: int) -> None:
        signed = self.control.witness.manifests[version]
        self.store.write_entry(_MANIFEST + version.to_bytes(8), msgspec.msgpack.encode(signed))

    def _write_control(self) -> None:
        """Leave out the manifests: they grow with every round, and a round has several control entries."""
        witness = replace(self.control.witness, manifests={})
        self.store.write_value("control", replace(self.control, witness=witness))

    def _apply_once(self, command: KeyedCommand | AdminCommand) -> object:
        if (earlier := self.store.read_result(self.control.key_epoch, command.key)) is not None:
            return self._answer_repetition(command, earlier[0])
        result: int | list[int] | bytes | None = None
        surplus_ids: list[bytes] | None = []
        if isinstance(command, _RecordsCommand):
            surplus_ids = admit_command(self.store, self.control.key_epoch, command)
        if surplus_ids is None:
            return None
        if isinstance(command, PutKeepingFlagsCommand):
            for document_id, expected in command.if_exists.items():
                row = self.store.find_row(document_id)
                revision = None if row is None else self.store.get_revision(row)
                if expected != (row is not None if isinstance(expected, bool) else revision):
                    # A late duplicate must fail too.
                    self.store.write_result(self.control.key_epoch, command.key, None)
                    change = "deleted" if row is None else "saved"
                    return ConflictError(
                        f"another request has {change} id={document_id!r}, against if_exists or if_revision"
                    )
        if isinstance(command, PutCommand):
            if self.record is None or self.record.active.sha256 not in command.vectors:
                return VersionNotReadyError("the active version changed while the documents were embedded")
            compares_records = not isinstance(command, PutKeepingFlagsCommand)
            features = None
            if command.private_indexes:
                self.hidden_records.add_ids(command.ids[index] for index in command.private_indexes)
            if isinstance(command, PutRecordsCommand):
                record_put(self.store, command.ids, surplus_ids, command.time_ms, command.records)
                prepare_put(self.store, self.control.key_epoch, command, bool(surplus_ids))
            if surplus_ids:
                self._delete_documents(surplus_ids)
            if isinstance(command, PutKeepingFlagsCommand):
                if command.removes_pairs:
                    self.store.update_pairs(command.ids, command.records)
                features = command.features
                command = resolve_private_flags(command, self.store, self.control.sharing.default_private)
            if self.control.sharing.share_filters:
                # New metadata may hide a document from a member.
                rows = zip(command.ids, self.store.find_live_rows(command.ids), strict=True)
                self.hidden_records.add_ids(document_id for document_id, row in rows if row is not None)
                self.access_requests.end_filtered_requests(
                    dict(zip(command.ids, command.records, strict=True))
                )
            record_private_puts(self.store, [command.ids[index] for index in command.private_indexes])
            result = self.store.put_documents(command.ids, command.records, command.private_indexes, features)
            self.access_requests.handle_puts(command, compares_records=compares_records)
            self.on_records(result, command.records)
            self.on_vectors(result, len(command.ids), command.vectors)
        elif isinstance(command, DeleteRecordsCommand):
            self._delete_documents(prepare_deletion(self.store, self.control.key_epoch, command))
        elif isinstance(command, DeleteCommand):
            mark_deleted_documents(command.ids, self.store, is_case_deletion=False)
            self._delete_documents(command.ids)
        elif isinstance(command, DeleteRowsCommand):
            if command.request_key is None or not self.is_key_applied(command.request_key):
                kept_indexes = self._delete_rows(command)
                result = kept_indexes if command.request_key else None
        elif isinstance(command, AdminCommand):
            result = msgspec.msgpack.encode(self.control.access.apply_action(command.action))
        else:
            result = self.store.add_pairs(command.pairs, command.is_relevant, command.text_hashes)
        self.store.write_result(self.control.key_epoch, command.key, result, _get_user_digest(command))
        return result

    def _hide_rows(self, command: HideRowsCommand) -> int:
        ids = {
            row: document_id
            for row, document_id, live_row in zip(
                command.rows, command.ids, self.store.find_live_rows(command.ids), strict=True
            )
            if row == live_row and self.store.shared_rows.is_live(row)
        }
        self.hidden_records.add_ids(ids.values())
        record_private_puts(self.store, list(ids.values()))
        self.store.hide_rows(list(ids))
        self.access_requests.end_requests(ids.values(), "document_private")
        return len(ids)

    def _answer_repetition(self, command: KeyedCommand | AdminCommand, result: Any) -> object:
        """`result` is stored under the command's key. A repetition changes nothing."""
        if result == _RESTORED_RESULT:
            return self._answer_restored_key(command)
        is_expired = self.is_key_expired(command.key, _get_user_digest(command))
        if is_expired and not self._is_result_current(command, result):
            return create_expired_key_error()
        if (
            isinstance(command, PutRecordsCommand)
            and result is not None
            and not is_covered_by_put(self.store, command, result)
        ):
            return ConflictError(
                "another release has saved a part of this request under the same Idempotency-Key, and "
                "rejects other lines; send a new key to save the rest"
            )
        return result

    def _answer_restored_key(self, command: KeyedCommand | AdminCommand) -> object:
        """The retry changes nothing, and succeeds if the shard still has its effect."""
        if isinstance(command, PutCommand):
            if isinstance(command, PutKeepingFlagsCommand):
                command = resolve_private_flags(command, self.store)
            expected = {each.id: each for each in map(decode_document, command.records)}
            rows = list(self.store.find_rows(list(expected)).values())
            if rows and self.store.open_reader().read_documents(rows) == list(expected.values()):
                return rows[0]
        elif isinstance(command, AddPairsCommand):
            if self._is_result_current(command, []):
                return []
        elif self._is_result_current(command, None):
            return None
        return create_restored_key_error()

    def _restore_keys(self, keys: list[bytes]) -> None:
        for key in keys:
            if not self.is_key_applied(key):
                self.store.write_result(self.control.key_epoch, key, _RESTORED_RESULT)

    def _is_result_current(self, command: KeyedCommand | AdminCommand, result: Any) -> bool:
        """Return whether the `result` of the command's first application still describes the shard."""
        if isinstance(command, PutCommand) and result is not None:
            rows = range(result, result + len(command.ids))
            return all(self.store.find_row(each.decode()) in rows for each in command.ids)
        if isinstance(command, DeleteCommand):
            return not self.store.find_rows([each.decode() for each in command.ids])
        if isinstance(command, AddPairsCommand) and result is not None:
            return all(
                self.store.has_pair(pair, command.is_relevant) or index in result
                for index, pair in enumerate(command.pairs)
            )
        return not isinstance(command, AdminCommand)

    def _delete_rows(self, command: DeleteRowsCommand) -> list[int]:
        rows, kept_indexes = self.store.rows, []
        deleted_ids = [rows.get_id(row) for row in command.rows if rows.is_live(row)]
        deletes_records = isinstance(command, DeleteRecordRowsCommand)
        for index, (encoded_id, row) in enumerate(zip(command.ids, command.rows, strict=False)):
            if not rows.is_live(row):
                self.store.remove_overwritten_pairs(encoded_id, row)
                if self._read_case_id(encoded_id, has_own_cases=not deletes_records) in command.case_ids:
                    deleted_ids.append(encoded_id)
                elif self.store.find_row(encoded_id.decode()) is not None:
                    kept_indexes.append(index)
        if deletes_records:
            deleted_ids = list_whole_records(self.store, deleted_ids)
        else:
            mark_deleted_documents(deleted_ids, self.store, is_case_deletion=bool(command.case_ids))
        # Only the removal of partial records still proposes the base command, and no client has asked for it.
        self._delete_documents(deleted_ids, is_requested=deletes_records)
        self.access_requests.end_requests(command.ids, "document_deleted")
        return kept_indexes

    def _read_case_id(self, encoded_id: bytes, *, has_own_cases: bool) -> str | None:
        row = self.store.find_row(encoded_id.decode())
        if row is None or (record := self.store.read_live_records([row])[0]) is None:
            return None
        document = decode_document(record)
        return get_case_id(document.metadata) if has_own_cases else get_document_case_id(document)

    def _import_entries(self, command: ImportEntriesCommand) -> bool | TenbridgeError:
        if not self.recovery.accepts_import(command.backup_id):
            return False
        if (put := command.put) is not None:
            if self.record is None or self.record.active.sha256 not in put.vectors:
                return VersionNotReadyError("the active version changed while the documents were embedded")
            first_row = self.store.put_documents(put.ids, put.records, put.private_indexes, command.features)
            self.on_records(first_row, put.records)
            self.on_vectors(first_row, len(put.ids), put.vectors)
        self.store.add_pairs(command.pairs)
        for digest in command.deleted_digests:
            self.store.write_tombstone(digest, b"")
        self._restore_keys(command.idempotency_keys)
        self.watches.import_entries(command.backup_id, command.watch_entries)
        return True

    def _delete_documents(self, ids: list[bytes], *, is_requested: bool = True) -> None:
        record_removal(self.store, "deleted", ids if is_requested else ())
        self.hidden_records.add_ids(ids)
        self.store.delete_documents(ids)
        self.access_requests.end_requests(ids, "document_deleted")

    def _apply_control(self, command: Command, generation: int) -> object | TenbridgeError:
        control = self.control
        match command:
            case AdvanceKeyEpochCommand(epoch, keeps_keys) if epoch == control.key_epoch + 1:
                control.key_epoch, self.key_epoch_start_time = epoch, read_clock()
                if keeps_keys:
                    self.store.keep_results(epoch - 1)
                else:
                    self.store.delete_results_before(epoch - 1)
            case AdvanceKeyClockCommand(base_epoch, epoch, min_epoch) if base_epoch == control.key_epoch:
                self._advance_key_clock(epoch, min_epoch)
            case SetPlacementCommand(placement, max_revision):
                if control.placement is None or control.placement.revision <= max_revision:
                    control.placement = placement
            case AdoptSharingRulesCommand(policy):
                control.sharing = control.sharing.adopt_policy(policy)
                if control.sharing.share_filters:
                    self.access_requests.end_filtered_requests()
            case FenceCommand(version):
                control.fenced_below = max(control.fenced_below, version)
            case AdoptRecordCommand(signed):
                record = decode_signed(signed, RolloutRecord)
                if record.supersedes(self.record):
                    control.record, self.record = signed, record
            case AdminCommand():
                return self._apply_once(command)
            case CloseSiteCommand(loss, time_ms):
                control.close_site(loss, time_ms)
            case ChangeRecoveryCommand(action):
                if self.recovery.change_state(command) and action == "discard":
                    self.watches.discard_entries()
                    # Expire the keys of the discarded writes, so that no retry reports a lost effect.
                    self.store.keep_results(control.key_epoch)
                    control.key_epoch, self.key_epoch_start_time = control.key_epoch + 2, read_clock()
                    if self.has_key_clock:
                        self.store.write_value(_MIN_KEY_EPOCH, control.key_epoch)
            case RestorePolicyCommand(copy):
                control.access.restore_policy(copy)
            case ReinstatePolicyCommand(copy) if copy.is_backup:
                replay_backup_policy(control.access, copy)
            case ReinstatePolicyCommand(copy):
                control.access.reinstate_policy(copy)
            case SetSiteIdCommand(site_id):
                control.access.site_id = control.access.site_id or site_id
            case ImportTrainingCommand(node_name, settings, keeps_default_policy):
                control.access.import_training(node_name, settings, keeps_default_policy)
            case SetPolicyCommand(policy):
                return control.access.set_policy(policy)
            case AddTokenCommand(token):
                return control.access.add_token(token)
            case RevokeTokenCommand(sha256):
                control.access.revoke_token(sha256)
            case ReserveCommand(reservation):
                return control.witness.reserve_number(reservation)
            case AbandonVersionsCommand(abandoned):
                try:
                    control.witness.store_abandoned(abandoned)
                except ConflictError as error:
                    return error
            case FinishWitnessRepairCommand(repair):
                try:
                    control.witness.finish_repair(repair, generation)
                except ConflictError as error:
                    return error
                control.fenced_below = max(control.fenced_below, repair.fenced_below)
            case StoreManifestCommand(request):
                try:
                    control.witness.store_manifest(request)
                except ConflictError as error:
                    return error
                self._write_manifest(decode_signed(request.manifest, Manifest).model.version)
        return None
