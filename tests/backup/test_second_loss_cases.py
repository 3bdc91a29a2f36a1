"""A case deletion of an earlier generation applies to the backups that precede it, and to no others."""

import pytest

from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.generations import GENERATION_DURATION_MS, get_first_term
from tenbridge.storage.commands import MarkDeletedCasesCommand
from tenbridge.storage.restore_marks import is_deleted_with_case, mark_deleted_cases
from tenbridge.storage.shard_state import ShardState
from tests.backup.test_generations import NODES, reopen_closed_site
from tests.process.support import create_cluster
from tests.support.documents import read_texts


def test_case_deletion_survives_a_second_loss_before_the_restore(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1) as cluster:
        admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
        loader = cluster.create_client(role="loader", read_retry_timeout_s=120)
        for name in ("deleted", "kept"):
            loader.put_document(name, "text", {"case_id": name})
        admin.create_backup(tmp_path / "backup")
        cluster.wipe(*NODES)
        cluster.restart(*NODES)
        reopen_closed_site(cluster, "shard 0")
        loader.delete_cases(["deleted"])
        # One replica may not yet hold the deletion.
        nodes = admin.get_status().nodes
        survivor = max(nodes, key=lambda node: [replica.applied_index for replica in node.replicas]).name
        emptied_names = [name for name in NODES if name != survivor]
        cluster.wipe(*emptied_names)
        cluster.restart(*emptied_names)
        reopen_closed_site(cluster, "shard 0")
        admin.restore_backup(tmp_path / "backup")
        assert read_texts(loader, "deleted", "kept") == [None, "text"]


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
