"""Log entries of the merging restores of earlier releases keep their effects."""

import msgspec
import pytest

from tenbridge.protocol.admin_api import PolicyChange
from tenbridge.protocol.administration import PolicyUpdate
from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.data_loss import EntryId, PolicyCopy
from tenbridge.protocol.document_limits import create_document
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.generations import GENERATION_DURATION_MS, get_first_term
from tenbridge.protocol.policy import SitePolicy
from tenbridge.storage.commands import (
    DeleteCommand,
    MarkDeletedCasesCommand,
    PutCommand,
    PutKeepingFlagsCommand,
    ReinstatePolicyCommand,
    RestoreOriginsCommand,
    StartTermCommand,
    encode_command,
)
from tenbridge.storage.legacy_restore.marks import is_deleted_with_case, mark_deleted_cases
from tenbridge.storage.shard_state import ShardState
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents, read_all_documents


@pytest.mark.parametrize(
    ("document_id", "backup_time", "expected"),
    [(b"report", 99.0, False), (b"excepted", 99.0, True), (b"report", 101.0, True)],
)
def test_earlier_case_deletion_depends_on_the_backup_time(tmp_path, document_id, backup_time, expected):
    store = ShardState(tmp_path, is_replicated=False).store
    first_term, second_term = (get_first_term(ms // GENERATION_DURATION_MS) for ms in (100_000, 200_000))
    store.record_loss(first_term)
    mark_deleted_cases(MarkDeletedCasesCommand(b"key", ["case"], ["excepted"]), store)
    store.commit(1, first_term)
    store.record_loss(second_term)
    store.commit(2, second_term)
    time_ms = int(backup_time * 1_000)
    backup = BackupPosition(time_ms // GENERATION_DURATION_MS, 1, time_ms)
    assert is_deleted_with_case(store, document_id, "case", backup) != expected


@pytest.mark.parametrize("is_of_earlier_release", [False, True])
def test_case_deletion_without_a_generation_spares_later_backups(tmp_path, is_of_earlier_release):
    store = ShardState(tmp_path, is_replicated=False).store
    store.record_loss(1)
    mark_deleted_cases(MarkDeletedCasesCommand(b"key", ["case"], []), store)
    store.commit(1, 1)
    store.record_loss(get_first_term(1_000))
    backup = BackupPosition(0, 2, 0, [] if is_of_earlier_release else [EntryId(1, 2)])
    assert is_deleted_with_case(store, b"report", "case", backup) == is_of_earlier_release


def create_put(state, key, private, command_type=PutCommand):
    record = msgspec.msgpack.encode(create_document("report", "text", {}, private))
    return command_type(key, [b"report"], [record], {state.record.active.sha256: b""}, [0] if private else [])


def test_entries_without_a_backup_position_save_only_unknown_ids(tmp_path):
    state = create_state(tmp_path)
    entries = [
        [32, create_put(state, b"restore", False)],
        [43, [0], create_put(state, b"flag", True, PutKeepingFlagsCommand)],
        [32, create_put(state, b"repetition", False)],
    ]
    for index, entry in enumerate(entries, state.applied_index + 1):
        state.apply_entry(index, 1, msgspec.msgpack.encode(entry))
    assert state.store.find_row("report") == 1
    assert state.store.find_private_ids([b"report"]) == {b"report"}


def test_tombstone_deletes_rows_from_before_and_after_the_leaders_lookup(tmp_path):
    state, digests = create_state(tmp_path), list(map(hash_document_id, [b"a", b"b", b"c"]))
    apply_command(state, StartTermCommand(7))
    put_documents(state, b"1", [("a", "text"), ("b", "text"), ("kept", "text")])
    apply_command(state, DeleteCommand(b"2", [b"b"]))
    row_count = state.store.rows.row_count
    put_documents(state, b"3", [("c", "text")])
    backup = BackupPosition(0, 1_000, 0, [state.term_history.last_entry._replace(log_index=1_000)])
    command = RestoreOriginsCommand(backup, [b"a"], [], digests, row_count)
    for payload in map(encode_command, (StartTermCommand(8), command)):
        state.apply_entry(state.applied_index + 1, get_first_term(5), payload)
    assert read_all_documents(state) == [("kept", "text")]


@pytest.mark.parametrize("is_changed", [False, True])
def test_backup_restricted_only_a_policy_that_no_administrator_had_changed(tmp_path, is_changed):
    state = create_state(tmp_path)
    if is_changed:
        state.control.access.apply_action(PolicyUpdate(PolicyChange(default_quota=10), []))
    copy = PolicyCopy(SitePolicy(revision=1, blocked_sites=frozenset({"south"})), is_backup=True)
    apply_command(state, ReinstatePolicyCommand(copy))
    assert state.control.access.policy.blocked_sites == (set() if is_changed else {"south"})
