"""Recoveries that are blocked, or that assume a loss of data wrongly."""

import pytest
from msgspec.structs import replace

from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway
from tests.search.support import create_record
from tests.support import wait_until
from tests.support.commands import run_command


@pytest.mark.xfail(reason="earlier records list no started sites", raises=AssertionError, strict=True)
def test_record_of_an_earlier_release_does_not_count_an_unstarted_member_as_initialized():
    """An empty site that counts as initialized closes, as after a loss of every copy."""
    assert "site-03" not in replace(create_record(1), initialized_sites=None).list_initialized_sites()


@pytest.mark.xfail(reason="a takeover needs a majority of sites", raises=KnownIssueError, strict=True)
def test_first_restored_site_reopens_or_names_the_missing_majority(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=3, **SINGLE_NODE)
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    admin.create_backup(tmp_path / "backup")
    cluster.wipe(*cluster.list_names("node"), "coordinator-0")
    cluster.restart("coordinator-0")
    options = ("--without-coordinator", "--directory", cluster.directory)
    run_command("cluster", "restore", tmp_path / "backup", *options)
    wait_until(lambda: admin.get_policy().closed_reason)
    response = Gateway(cluster).send("PATCH", "/v1/policy", "admin", {"reopen": True})
    with detect_known_issue():
        assert response.is_success or "majority" in response.text, response.text
