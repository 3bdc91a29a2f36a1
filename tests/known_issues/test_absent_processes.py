"""Requests that fail, or are answered wrongly, while a process that they should not need is down."""

import asyncio

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.protocol.documents import compute_shard
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import GATEWAY, NODES, copy_disk, install_disk
from tests.coordinator.test_coordinator import in_consortium
from tests.coordinator.test_recovery import activate_round, restore_sites
from tests.formats.support import extract_archive
from tests.formats.test_legacy_rows import restore_backup
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway
from tests.support import wait_until


@pytest.mark.xfail(reason="no running process knows of the delete", raises=KnownIssueError, strict=True)
def test_rolled_back_shard_serves_no_deleted_document_to_a_gateway_that_missed_the_delete(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, gateways_per_site=2, **SINGLE_NODE)
    cluster.create_client(role="loader").put_document("deleted", "text")
    other_gateway = cluster.list_names("gateway")[1]
    cluster.kill(other_gateway)
    old_disk = copy_disk(cluster, NODES[0])
    cluster.restart(NODES[0])
    cluster.create_client(role="loader").delete_document("deleted")
    wait_for_saved_position(cluster)
    cluster.kill(GATEWAY)
    install_disk(cluster, NODES[0], old_disk)
    cluster.restart(NODES[0], other_gateway)
    hits = cluster.create_client(read_retry_timeout_s=120).search("text").hits
    with detect_known_issue():
        assert not hits


@pytest.mark.xfail(reason="only a gateway can rule out a rollback", raises=KnownIssueError, strict=True)
def test_site_without_a_gateway_serves_after_all_its_nodes_restart(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    cluster.create_client(role="loader").put_document("report", "text")
    cluster.kill(GATEWAY)
    cluster.restart(NODES[0])
    gateway = Gateway(cluster, "site-01")
    with detect_known_issue():
        assert wait_until(lambda: gateway.search("text", timeout_ms=1_000).get("hits"), 3)


@pytest.mark.xfail(reason="shard 0 tells whether the site is closed", raises=KnownIssueError, strict=True)
def test_restored_row_of_another_shard_is_updated_while_shard_0_is_down(start_cluster, tmp_path):
    cluster = restore_backup(start_cluster, extract_archive("restored-3.tar.xz", tmp_path), nodes_per_site=2)
    document_id = next(each for each in map(str, range(100)) if compute_shard(each, 2) == 1)
    cluster.create_client(role="loader").put_document(document_id, "text")
    cluster.kill(NODES[0])
    response = Gateway(cluster).send("PUT", f"/v1/documents/{document_id}", "loader", {"text": "new"})
    with detect_known_issue():
        assert response.status_code == 200, response.text


@pytest.mark.xfail(reason="the absent site may hold a later version", raises=UnavailableError, strict=True)
@in_consortium(min_coverage=0.6)
async def test_coordinator_leads_restored_sites_while_one_site_is_absent(world):
    await activate_round(world)
    await restore_sites(world, [site.create_backup() for site in world.sites.values()])
    world.sites["site-2"].is_reachable = False
    await world.restart_coordinator()
    await asyncio.sleep(120)
    assert await world.processes["coordinator-0"].service.get_leader()
