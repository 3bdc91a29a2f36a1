"""Faults of links, files, clocks and the registry that disturb a round or a rollout."""

import asyncio
import time
from contextlib import suppress
from unittest.mock import patch

import pytest

from tenbridge.errors import DeadlineExceededError
from tests.coordinator.test_coordinator import in_consortium
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import (
    apply_patches,
    create_texts,
    get_data_directory,
    list_replica_nodes,
    publish_permutation,
    put_texts,
)
from tests.registry.etcd import require_etcd
from tests.simulation.rollout_consortium import read_time
from tests.support import wait_until

RECOVERY_TIMEOUT_S = 15


def block_connections(cluster, source, destination):
    """Return the file whose removal ends the block."""
    path = get_data_directory(cluster, source) / f"unreachable-{destination}"
    path.touch()
    return path


def wait_for_activation(coordinator, version):
    """Return the active version, after at most RECOVERY_TIMEOUT_S."""
    with suppress(DeadlineExceededError):
        coordinator.wait_for_version(version, RECOVERY_TIMEOUT_S)
    return wait_until(coordinator.get_status).active_version


@pytest.mark.xfail(reason="the coordinator polls one node of a site", raises=KnownIssueError, strict=False)
def test_cutover_completes_without_the_link_between_two_nodes(start_cluster):
    with apply_patches("simulate_unreachable_peers"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    coordinator = cluster.create_coordinator_client()
    leader, polled_node, other_node = list_replica_nodes(cluster.create_client(), 0)
    # The coordinator keeps polling the node that answered last.
    paths = [block_connections(cluster, "coordinator-0", name) for name in (leader, other_node)]
    block_time = time.monotonic()
    wait_until(
        lambda: time.monotonic() - block_time > 1 + (coordinator.get_status().sites[0].report_age_s or 0)
    )
    for path in paths:
        path.unlink()
    block_connections(cluster, leader, polled_node)
    block_connections(cluster, polled_node, leader)
    # The polled node's lease must expire.
    time.sleep(4)
    version = coordinator.roll_back_model(1)
    active_version = wait_for_activation(coordinator, version)
    with detect_known_issue():
        assert active_version == version, coordinator.get_status().blockers


@pytest.mark.xfail(reason="a leader resigns only if its own calls fail", raises=KnownIssueError, strict=False)
def test_round_commits_if_nodes_cannot_call_the_leading_coordinator(start_cluster):
    require_etcd()
    with apply_patches("simulate_unreachable_peers"):
        cluster = start_cluster(settings=SETTINGS, sites=1, coordinators=2, **SINGLE_NODE)
    put_texts(cluster, create_texts("case", 30))
    coordinator = cluster.create_coordinator_client()
    block_connections(cluster, "site-00-node-0", wait_until(coordinator.get_status).leader)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while (info := coordinator.wait_for_round(coordinator.start_round())).state == "failed":
        if time.monotonic() > deadline:
            break
        time.sleep(1)
    with detect_known_issue():
        assert info.state == "committed", info.failure_reason


@pytest.mark.xfail(reason="sites fetch weights only from coordinators", raises=KnownIssueError, strict=True)
def test_site_that_missed_a_cutover_searches_without_a_coordinator(start_cluster):
    settings = SETTINGS | {"min_coverage": 0.6, "rollout_timeout_s": 5}
    cluster = start_cluster(settings=settings, sites=3, **SINGLE_NODE)
    coordinator, late_names = cluster.create_coordinator_client(), cluster.list_names(site="site-02")
    cluster.terminate(*late_names)
    coordinator.wait_for_version(publish_permutation(coordinator))
    cluster.kill("coordinator-0")
    cluster.restart(*late_names)
    client = cluster.create_client("site-02", read_retry_timeout_s=0)
    with detect_known_issue():
        assert wait_until(lambda: client.search("cash").model_version, RECOVERY_TIMEOUT_S)


@pytest.mark.xfail(reason="the timeout follows the wall clock", raises=KnownIssueError, strict=True)
@in_consortium(min_coverage=0.6, rollout_timeout_s=200)
async def test_clock_step_at_the_leading_coordinator_keeps_the_rollout_timeout(world):
    offset_s = 0
    with patch("tests.simulation.rollout_consortium.read_time", lambda: read_time() + offset_s):
        await world.restart_coordinator()
    await world.wait_for_active_version(1)
    world.sites["site-2"].build_duration_s = 1_000
    await world.run_round()
    await asyncio.sleep(20)
    assert world.sites["site-0"].active_version == 1
    offset_s = 3_600
    await asyncio.sleep(20)
    with detect_known_issue():
        assert world.sites["site-0"].active_version == 1


@pytest.mark.xfail(
    reason="only manifests hold keys outside the registry", raises=KnownIssueError, strict=True
)
@in_consortium(round_timeout_s=30)
async def test_key_of_a_failed_round_survives_a_registry_loss(world):
    world.round_duration_s = 1_000
    round_number = await (await world.get_leader()).start_round("key")
    await asyncio.sleep(31)
    world.registry.clear()
    await world.restart_coordinator()
    retried_number = await (await world.get_leader()).start_round("key")
    with detect_known_issue():
        assert retried_number == round_number
