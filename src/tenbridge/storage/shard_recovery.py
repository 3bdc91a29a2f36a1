"""Applies the decisions of `recovery_state.py` to a shard's database."""

import msgspec
from msgspec.structs import replace
from rocksdict import Rdict

from tenbridge.protocol.backup import RESULT_PREFIX
from tenbridge.protocol.generations import get_generation
from tenbridge.storage.access_requests import AccessRequestStore
from tenbridge.storage.commands import ChangeRecoveryCommand, DiscardRowsCommand
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.recovery_state import RecoveryState, ShardHistory
from tenbridge.storage.removals import record_backup_entry
from tenbridge.storage.term_history import TermHistory

_STATE_KEY = b"R"


def _decode_state(value: bytes | None) -> RecoveryState:
    return msgspec.msgpack.decode(value, type=RecoveryState) if value else RecoveryState()


def accept_installed_state(database: Rdict, generation: int) -> None:
    """Allow client writes in a database that `backup install` has made the start of `generation`."""
    state = replace(_decode_state(database.get(_STATE_KEY)), recovered_generation=generation)
    database.put(_STATE_KEY, msgspec.msgpack.encode(state))


def _is_admin_result(value: bytes) -> bool:
    """Only an `AdminCommand` yields bytes. See `DocumentStore.write_result` for the encoding."""
    result = msgspec.msgpack.decode(value)
    return isinstance(result.popitem()[1] if isinstance(result, dict) else result, bytes)


class ShardRecovery:
    def __init__(self, store: DocumentStore, terms: TermHistory, access_requests: AccessRequestStore) -> None:
        self._store = store
        self._terms = terms
        self._access_requests = access_requests
        self.state = _decode_state(store.read_entry(_STATE_KEY))

    @property
    def refuses_writes(self) -> bool:
        return self.state.refuses_writes(self._store.loss_generation)

    @property
    def revision(self) -> str:
        return self.state.get_revision(get_generation(self._store.applied_term))

    def describe_refusal(self) -> str:
        if self.state.is_restoring:
            return f"refuses writes until the restore of backup_id={self.state.backup_id} has finished"
        return "has lost data, and refuses writes until `tenbridge backup restore` or `backup accept-loss`"

    def accepts_import(self, backup_id: str) -> bool:
        return self.state.accepts_import(backup_id, get_generation(self._store.applied_term))

    def read_history(self) -> ShardHistory:
        store = self._store
        # A case deletion that finds no document leaves only its idempotency key.
        is_empty = not (store.rows.row_count or store.has_tombstones()) and all(
            map(_is_admin_result, store.scan_entries(RESULT_PREFIX))
        )
        return ShardHistory(
            get_generation(store.applied_term),
            store.applied_index,
            store.loss_generation,
            is_empty,
            self._terms.find_last_entry,
        )

    def change_state(self, command: ChangeRecoveryCommand) -> bool:
        """Return whether the command had an effect."""
        state = self.state.apply_action(
            self.read_history(), command.action, command.backup_id, command.if_revision
        )
        if state == self.state:
            return False
        if command.action == "discard":
            self._store.discard_references()
        if command.action in ("begin", "discard"):
            record_backup_entry(self._store, command.backup_entry)
        self._write_state(state)
        return True

    def discard_rows(self, command: DiscardRowsCommand) -> None:
        if self.state.phase != "discarding":
            return
        snapshot = self._store.rows
        rows = list(filter(snapshot.is_live, command.rows))
        self._access_requests.end_requests(map(snapshot.get_id, rows), "document_deleted")
        self._store.discard_rows(rows)
        if len(rows) == snapshot.live_count:
            self._write_state(self.state.complete_discard())

    def _write_state(self, state: RecoveryState) -> None:
        self.state = state
        self._store.write_entry(_STATE_KEY, msgspec.msgpack.encode(state))
