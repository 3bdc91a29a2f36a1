"""Losses of data that are missed or assumed wrongly, and restores that undo a restriction."""

import json

import pytest
from msgspec.structs import replace

from tests.backup.test_generations import NODES
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.loading.memory_site import create_text
from tests.search.support import create_record
from tests.support import wait_until
from tests.support.commands import run_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)


def create_admin(cluster):
    return cluster.create_client(role="admin", read_retry_timeout_s=120)


def empty_nodes(cluster, *names):
    cluster.wipe(*names)
    cluster.restart(*names)
    admin = create_admin(cluster)
    wait_until(lambda: admin.get_policy().closed_reason)
    cluster.wait_until_healthy()


@pytest.mark.xfail(reason="a restore decides per id, not per row", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize(
    ("old_row", "new_row"),
    [
        ({"text": "short", "private": True}, {"text": create_text("secret", 12)}),
        ({"text": create_text("secret", 12)}, {"text": "redacted", "private": True}),
    ],
    ids=["longer_row", "shorter_row"],
)
def test_private_row_that_is_loaded_before_a_restore_has_no_shared_chunk(cluster, tmp_path, old_row, new_row):
    def load_row(row):
        options = ("--format", "jsonl", "--chunk-size", 400, "--directory", cluster.directory)
        run_command("load", "-", *options, stdin=json.dumps({"id": "row", **row}))

    load_row(old_row)
    create_admin(cluster).create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODES[0])
    load_row(new_row)
    create_admin(cluster).restore_backup(tmp_path / "backup")
    documents = cluster.create_client(role="loader").read_documents(["row", "row#2"])
    with detect_known_issue():
        assert [document.id for document in documents if not document.private] == []


@pytest.mark.xfail(reason="the restore verifies no signature", raises=KnownIssueError, strict=False)
def test_restore_refuses_a_backup_with_another_signing_key(cluster, start_cluster, tmp_path):
    create_admin(cluster).create_backup(tmp_path / "backup")
    other_cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    other_cluster.kill(NODES[0])
    options = ("--discard-data", "--directory", other_cluster.directory)
    with detect_known_issue():
        run_command("cluster", "restore", tmp_path / "backup", *options, expected_exit_code=1)


@pytest.mark.xfail(reason="earlier records list no started sites", raises=AssertionError, strict=True)
def test_record_of_an_earlier_release_does_not_count_an_unstarted_member_as_initialized():
    """An empty site that counts as initialized closes, as after a loss of every copy."""
    assert "site-03" not in replace(create_record(1), initialized_sites=None).list_initialized_sites()
