"""Watches under wall clocks that differ or are stepped."""

from pathlib import Path

import pytest

from tests.process.support import apply_patches, create_cluster
from tests.support import wait_until
from tests.watches.support import SHARD_COUNT, create_watch, expect_events, list_events

OWN, NORTH = "site-00", "site-01"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("clocks"), sites=2, shards=SHARD_COUNT) as cluster:
        for name in cluster.list_names("node"):
            wait_until(Path(cluster.get_process(name).data_directory, "steady-clock").exists)
        yield cluster


def restart_nodes(cluster, site, *patch_names):
    with apply_patches(*patch_names):
        cluster.restart(*cluster.list_names("node", site))
    cluster.wait_until_healthy(site)


def test_put_under_a_fast_clock_does_not_affect_later_watches(cluster):
    analyst, north = cluster.create_client(OWN), cluster.create_client(NORTH, "loader")
    restart_nodes(cluster, NORTH, "advance_wall_clock")
    north.put_documents({"id": f"unrelated-{index}", "text": "note"} for index in range(20))
    restart_nodes(cluster, NORTH)
    north.put_documents({"id": each, "text": "corrected"} for each in ("kept", "reopened"))
    watch = create_watch(analyst, terms=["corrected"])
    for text in ("closed", "corrected"):
        north.put_document("reopened", text)
    expect_events(cluster, analyst, watch, "corrected", [(NORTH, "reopened")], [NORTH])


@pytest.mark.parametrize("site", [OWN, NORTH])
@pytest.mark.parametrize("patch_name", ["advance_wall_clock", "set_back_wall_clock"])
def test_clock_step_before_a_late_baseline_neither_loses_nor_invents_an_event(cluster, site, patch_name):
    analyst, north = cluster.create_client(OWN), cluster.create_client(NORTH, "loader")
    admin, term = (
        cluster.create_client(NORTH, "admin"),
        f"{site}{patch_name}".replace("_", "").replace("-", ""),
    )
    restart_nodes(cluster, site)
    north.put_document(f"old-{term}", term)
    admin.change_policy(block_sites=[OWN])
    watch = analyst.create_watch(terms=[term])
    north.put_document(f"new-{term}", term)
    restart_nodes(cluster, site, patch_name)
    admin.change_policy(unblock_sites=[OWN])
    wait_until(
        lambda: not next(each for each in analyst.list_watches() if each.watch_id == watch.watch_id).delays
    )
    assert list_events(analyst, watch) == [(NORTH, f"new-{term}")]


def test_leader_with_a_fast_clock_expires_no_event(cluster):
    analyst, north = cluster.create_client(OWN), cluster.create_client(NORTH, "loader")
    restart_nodes(cluster, OWN)
    watch = create_watch(analyst, terms=["retained"])
    north.put_document("retained", "retained")
    expect_events(cluster, analyst, watch, "retained", [(NORTH, "retained")], [NORTH])
    fast_node, *other_nodes = cluster.list_names("node", OWN)
    with apply_patches("advance_wall_clock_by_months"):
        cluster.restart(fast_node)
    # The node leads shard 0 after one of these restarts, or has done so from its start.
    for name in other_nodes * 2:
        cluster.wait_until_healthy(OWN)
        assert (NORTH, "retained") in list_events(analyst, watch)
        cluster.restart(name)
    assert (NORTH, "retained") in list_events(analyst, watch)
