"""A case deletion on a stale shard selects documents by their outdated case."""

import pytest

from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import copy_disk, install_disk, reopen_closed_site
from tests.backup.test_newer_backup import NODE, create_clients
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue


@pytest.mark.xfail(reason="no backup supersedes the tombstone", raises=KnownIssueError, strict=True)
def test_restore_recovers_a_document_that_had_left_a_deleted_case(start_cluster, tmp_path):
    cluster, path = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE), tmp_path / "backup"
    admin, loader = create_clients(cluster)
    for each in ("report", "note"):
        loader.put_document(each, "text", {"case_id": "A"})
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_document("report", "text", {"case_id": "B"})
    admin.create_backup(path)
    wait_for_saved_position(cluster)
    install_disk(cluster, NODE, stale_disk)
    cluster.restart(NODE)
    reopen_closed_site(cluster, "may have lost")
    loader.delete_cases(["A"])
    admin.restore_backup(path)
    assert not loader.read_documents(["note"])
    with detect_known_issue():
        assert loader.read_documents(["report"])
