"""A restore neither skips nor overwrites a shard whose history has diverged from the backup's."""

import pytest

from tenbridge.errors import ConflictError
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import GATEWAY, NODES, copy_disk, install_disk, reopen_closed_site
from tests.backup.test_running_restore import (
    NODE,
    SETTINGS,
    SINGLE_NODE,
    create_clients,
    empty_nodes,
    read_state,
    roll_back_node,
)
from tests.support.commands import run_command

IDS = ["report", "deleted", "later"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS, shards=1, **SINGLE_NODE)


def check_refusal_and_discard(cluster, path, expected_state):
    admin, loader = create_clients(cluster)
    state = read_state(loader, IDS)
    with pytest.raises(ConflictError, match="nothing was restored"):
        admin.restore_backup(path)
    assert read_state(loader, IDS) == state != expected_state
    admin.restore_backup(path, discard_shards=[0])
    assert read_state(loader, IDS) == expected_state


@pytest.mark.parametrize("loss", ["stale_disk", "older_backup", "installed_backup", "stale_restored_disk"])
def test_backups_from_both_sides_of_a_loss_do_not_pass_for_each_other(cluster, tmp_path, loss):
    admin, loader = create_clients(cluster)
    oldest, earlier, diverged = (tmp_path / name for name in ("oldest", "earlier", "diverged"))
    loader.put_documents({"id": each, "text": "first"} for each in IDS[:2])
    admin.create_backup(oldest)

    def restore_oldest_backup():
        wait_for_saved_position(cluster)
        empty_nodes(cluster, NODE)
        admin.restore_backup(oldest)

    if loss == "stale_restored_disk":
        restore_oldest_backup()
        reopen_closed_site(cluster, "restored from a backup")
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_document("report", "second", private=True)
    loader.delete_document("deleted")
    admin.create_backup(earlier)

    if loss == "older_backup":
        restore_oldest_backup()
    elif loss == "installed_backup":
        cluster.wipe(NODE)
        run_command("cluster", "restore", oldest, "--directory", cluster.directory)
    else:
        roll_back_node(cluster, stale_disk)
    reopen_closed_site(cluster, "", accept_revived=True)
    # These puts pass the log index of the earlier backup.
    for _ in range(30):
        loader.put_document("later", "third")
    diverged_state = read_state(loader, IDS)
    admin.create_backup(diverged)

    check_refusal_and_discard(cluster, earlier, {"report": ("second", True)})
    check_refusal_and_discard(cluster, diverged, diverged_state)


@pytest.mark.parametrize(("lost_election_count", "later_election_count"), [(4, 0), (1, 4)])
def test_undetected_rollback_is_refused_at_any_term(
    cluster, tmp_path, lost_election_count, later_election_count
):
    def run_elections(election_count):
        for _ in range(election_count):
            cluster.kill(NODE)
            cluster.start()

    admin, loader = create_clients(cluster)
    loader.put_document("report", "old")
    stale_disk = copy_disk(cluster, NODE)
    run_elections(lost_election_count)
    loader.put_document("report", "new", private=True)
    admin.create_backup(tmp_path / "backup")
    cluster.wipe(GATEWAY)
    install_disk(cluster, NODE, stale_disk)
    run_elections(1 + later_election_count)
    for _ in range(30):
        loader.put_document("later", "newest")
    check_refusal_and_discard(cluster, tmp_path / "backup", {"report": ("new", True)})


def test_case_deletion_between_two_losses_is_not_undone_without_a_decision(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    admin, loader = create_clients(cluster)
    loader.put_document("deleted", "text", {"case_id": "A"})
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, *NODES)
    reopen_closed_site(cluster, "shard 0")
    loader.delete_cases(["A"])
    # One replica may not yet hold the deletion.
    survivor = max(admin.get_status().nodes, key=lambda node: [each.applied_index for each in node.replicas])
    empty_nodes(cluster, *(name for name in NODES if name != survivor.name))
    check_refusal_and_discard(cluster, tmp_path / "backup", {"deleted": ("text", False)})
