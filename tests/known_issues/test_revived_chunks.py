"""Legacy chunks that a rolled-back disk has revived."""

import pytest

from tenbridge.errors import UnavailableError
from tests.backup.support import wait_for_policy_copy
from tests.backup.test_dependent_writes import (
    LOST_NODE,
    SHARD_COUNT,
    select_split_ids,
    wait_for_lost_shard_position,
)
from tests.backup.test_generations import copy_disk, install_disk
from tests.backup.test_running_restore import create_clients, empty_nodes, read_state, wait_for_closure
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.process.support import apply_patches, create_cluster
from tests.records.support import create_legacy_lines


@pytest.mark.xfail(reason="an intact shard does not await the links", raises=KnownIssueError, strict=False)
def test_private_put_before_the_end_of_a_recovery_deletes_a_revived_chunk(tmp_path):
    topology = {"sites": 1, "shards": SHARD_COUNT, "replicas": 1, "nodes_per_site": SHARD_COUNT}
    with create_cluster(tmp_path / "cluster", **topology) as cluster:
        wait_for_policy_copy(cluster)
        admin, loader = create_clients(cluster)
        row_id = select_split_ids("", "#2")[0]
        loader.put_documents(create_legacy_lines(row_id, "secret", 2))
        admin.create_backup(tmp_path / "backup")
        empty_nodes(cluster, *cluster.list_names("node"))
        admin.restore_backup(tmp_path / "backup")
        admin.change_policy(reopen=True)
        cluster.terminate(LOST_NODE)
        stale_disk = copy_disk(cluster, LOST_NODE)
        cluster.start()
        loader.put_document(row_id, "secret", private=True)
        wait_for_lost_shard_position(cluster, admin)
        install_disk(cluster, LOST_NODE, stale_disk)
        with apply_patches("delay_parent_scan"):
            cluster.restart(LOST_NODE)
        wait_for_closure(cluster)
        client = cluster.create_client(role="loader", write_retry_timeout_s=0)
        try:
            client.put_document(row_id, "secret", private=True)
        except UnavailableError:
            return
        admin.change_policy(reopen=True)
        with detect_known_issue():
            assert not read_state(loader, [f"{row_id}#2"])
