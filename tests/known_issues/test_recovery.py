"""Recoveries that are blocked, or that assume a loss of data wrongly."""

import asyncio

import pytest
from msgspec.structs import replace

from tenbridge.config import NodeEntry
from tenbridge.errors import UnavailableError
from tests.coordinator.test_coordinator import in_consortium
from tests.coordinator.test_recovery import activate_round, back_up_site, restore_sites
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


@pytest.mark.xfail(reason="each attempt reads the holder again", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_takeover_ends_while_the_only_holder_reports_but_delivers_no_weights(world):
    await asyncio.sleep(5)
    backups = [back_up_site(site) for site in world.sites.values()]
    await activate_round(world)
    backups[2]["witness"].manifests[2] = world.sites["site-2"].witness.manifests[2]
    held_sha256 = (await world.get_leader()).history.manifests[2].model.sha256
    await restore_sites(world, backups)
    node, consortium = NodeEntry(name="node", address="host:1", shards=(0,)), world.describe_consortium()
    sites = (*consortium.sites[:2], replace(consortium.sites[2], nodes=(node,)))
    world.describe_consortium = lambda: replace(consortium, sites=sites)

    async def fetch_weights(sha256, *_):
        if sha256 == held_sha256:
            raise UnavailableError("no source delivered the weights", silent_sources=[node.name])

    world.models.fetch = fetch_weights
    await world.restart_coordinator()
    leader_task = asyncio.create_task(world.get_leader(timeout_s=120))
    finished_tasks, _ = await asyncio.wait([leader_task], timeout=60)
    world.sites["site-2"].is_reachable = False
    await leader_task
    with detect_known_issue():
        assert finished_tasks
