"""Nodes whose provisioned entry predates the moves of their site."""

import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.cluster.descriptions import NodeDescription
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.resizing import start_resize
from tenbridge.errors import ConfigurationError
from tests.operations.support import SETTINGS
from tests.placement.support import SITE, check_documents, list_nodes, read_stored_shards, wait_for_placement
from tests.process.support import apply_patches, create_texts, put_texts
from tests.support import wait_until

TEXTS = create_texts("case", 20)
NODES = list_nodes(0, 1, 2, 3, 4)
# Two polls of the placement, and the start of a recovery.
FIRST_POLLS_S = 2.5


def move_shard(cluster, names):
    put_texts(cluster, TEXTS)
    admin = cluster.create_client(role="admin")
    admin.resize_site({name: cluster.get_process(name).addresses[0] for name in names})
    wait_for_placement(admin, lambda shards: sorted(shards) == names)
    return admin


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS, sites=1, shards=1, spares_per_site=2)


def test_emptied_node_that_meets_only_its_former_peers_starts_no_generation(cluster):
    admin = move_shard(cluster, list_nodes(0, 3, 4))
    cluster.wipe(NODES[0])
    cluster.pause(*NODES[1:])
    cluster.restart(NODES[0])
    for names in (NODES[1:3], NODES[3:]):
        time.sleep(FIRST_POLLS_S)
        cluster.resume(*names)
    cluster.wait_until_healthy()
    assert admin.get_policy().closed_reason is None
    check_documents(cluster, list(TEXTS))


def test_former_spare_starts_without_its_placement_file(cluster):
    move_shard(cluster, list_nodes(0, 1, 3))
    cluster.kill(NODES[3])
    Path(cluster.get_process(NODES[3]).data_directory, "site-placements").unlink()
    cluster.restart(NODES[3])
    cluster.wait_until_healthy()
    check_documents(cluster, list(TEXTS))


def test_resize_keeps_a_live_node_of_the_consortium_file(cluster):
    layout = Launcher(cluster.directory).load_layout()
    site = layout.get_site(SITE)
    added_nodes = [NodeDescription(name=f"added-{port}", address=f"127.0.0.1:{port}") for port in (1, 2)]
    resized_site = replace(site, nodes=(site.nodes[0], *added_nodes), spare_count=0)
    cluster.kill(NODES[0])
    with pytest.raises(ConfigurationError, match="keep one of them that answers"):
        start_resize(
            resized_site, layout.get_organisation_directory(SITE), Path(cluster.state.consortium_file)
        )


def test_files_of_a_moved_shard_make_the_erasure_overdue(start_cluster):
    settings = SETTINGS | {"repair_delay_s": 5, "erasure_deadline_s": 4}
    cluster = start_cluster(settings=settings, sites=1, shards=1, spares_per_site=1)
    put_texts(cluster, TEXTS)
    admin = cluster.create_client(role="admin")
    cluster.kill(NODES[0])
    wait_for_placement(admin, lambda shards: shards[NODES[3]])
    with apply_patches("keep_leftover_shards"):
        cluster.restart(NODES[0])

    def has_problem():
        problems = admin.get_status().problems
        return any(f"{NODES[0]}: erasure is overdue" in each and "shards=[0]" in each for each in problems)

    wait_until(has_problem, 60)
    cluster.restart(NODES[0])
    wait_until(lambda: not read_stored_shards(cluster, NODES[0]) and not has_problem())


def test_spare_replaces_a_node_whose_log_disk_hangs(start_cluster):
    with apply_patches("simulate_disk_faults"):
        settings = SETTINGS | {"repair_delay_s": 5, "lease_duration_s": 2}
        cluster = start_cluster(settings=settings, sites=1, shards=2, spares_per_site=1)
    put_texts(cluster, TEXTS)
    Path(f"{cluster.get_process(NODES[2]).data_directory}.hang-fsync").touch()
    put_texts(cluster, TEXTS)
    admin = cluster.create_client(role="admin")
    assert wait_for_placement(admin, lambda shards: shards[NODES[3]])[NODES[2]] == ()
    cluster.kill(NODES[1])
    check_documents(cluster, list(TEXTS))


def test_second_spare_takes_over_from_one_whose_disk_hangs(start_cluster):
    with apply_patches("simulate_disk_faults"):
        settings = SETTINGS | {"repair_delay_s": 5}
        cluster = start_cluster(settings=settings, sites=1, shards=1, spares_per_site=2)
    put_texts(cluster, TEXTS)
    (fault_file := Path(f"{cluster.get_process(NODES[3]).data_directory}.hang-fsync")).touch()
    cluster.kill(NODES[0])
    admin = cluster.create_client(role="admin")
    assert wait_for_placement(admin, lambda shards: shards[NODES[4]])[NODES[3]] == ()
    assert f"{NODES[3]}: its disk does not complete a write" in admin.get_status().problems
    fault_file.unlink()
    check_documents(cluster, list(TEXTS))
