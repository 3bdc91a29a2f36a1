"""One node that is alive but cannot work stops neither writes nor builds, and status names it."""

import os
import signal
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from tenbridge.node.state.backlog import MAX_BACKLOG_WAIT_S
from tests.process.support import (
    Gateway,
    ScoreChecker,
    apply_patches,
    create_cluster,
    create_texts,
    get_data_directory,
    list_replica_nodes,
    publish_permutation,
    put_texts,
)
from tests.process.test_builds import find_worker_ids
from tests.support import wait_until

# The preferred leader, and the owner of the first block.
NODE = "site-00-node-0"
TEXTS = create_texts("case", 600)


@pytest.fixture
def cluster(tmp_path):
    with apply_patches("simulate_disk_faults"), create_cluster(tmp_path, sites=1, shards=1) as cluster:
        put_texts(cluster, TEXTS)
        wait_until(lambda: get_leader(cluster) == NODE)
        yield cluster


def get_leader(cluster):
    return list_replica_nodes(cluster.create_client(), 0)[0]


@contextmanager
def inject_fault(cluster, fault, subdirectory=""):
    marker_path = Path(f"{get_data_directory(cluster, NODE) / subdirectory}.{fault}")
    marker_path.touch()
    yield
    marker_path.unlink()


def wait_for_problem(cluster, text):
    client = cluster.create_client()
    wait_until(lambda: any(f"{NODE} {text}" in problem for problem in client.get_status().problems))


def put_once(cluster):
    return (
        Gateway(cluster).send("PUT", "/v1/documents/case-0", "loader", {"text": TEXTS["case-0"]}).is_success
    )


def activate_new_version(cluster):
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(version := publish_permutation(coordinator), 90)
    assert ScoreChecker(cluster).check_site(Gateway(cluster), TEXTS) == version


def measure_load_duration(cluster, id_prefix):
    start_time = time.monotonic()
    put_texts(cluster, {f"{id_prefix}-{index}": "cash deposits " * 500 for index in range(1_000)})
    return time.monotonic() - start_time


def test_leader_whose_disk_delays_term_builds_resigns_until_it_recovers(cluster):
    with inject_fault(cluster, "hang-fsync", "terms"):
        # These rows need a segment file. The later ones then exceed the node's backlog limit.
        put_texts(cluster, create_texts("short", 3_000))
        # Puts that precede the resignation wait for the backlog once. Later ones do not wait.
        assert measure_load_duration(cluster, "long") < 2 * MAX_BACKLOG_WAIT_S
        wait_until(lambda: get_leader(cluster) != NODE, 20)
        assert measure_load_duration(cluster, "later") < MAX_BACKLOG_WAIT_S
    wait_until(lambda: get_leader(cluster) == NODE)


def test_leader_that_cannot_store_the_weights_delays_no_cutover_and_resigns(cluster):
    with inject_fault(cluster, "fail-fsync", "models"):
        activate_new_version(cluster)
        wait_until(lambda: put_once(cluster), 60)
        wait_for_problem(cluster, "has not loaded version")
    wait_until(lambda: get_leader(cluster) == NODE)


def test_leader_that_cannot_save_its_term_index_resigns(cluster):
    with inject_fault(cluster, "fail-fsync", "terms"):
        put_texts(cluster, create_texts("bulk", 45_000))
        wait_for_problem(cluster, "cannot extend the term index of shards [0]")
        wait_until(lambda: put_once(cluster), 60)
        assert not cluster.create_client().get_status().healthy


def test_build_finishes_while_the_fsync_of_one_node_hangs(cluster):
    with inject_fault(cluster, "hang-fsync"):
        wait_until(lambda: put_once(cluster))
        activate_new_version(cluster)
        wait_for_problem(cluster, "has a disk that is much slower")


def test_build_finishes_while_one_worker_is_paused(cluster):
    activate_new_version(cluster)
    node_id = cluster.get_process(NODE).pid
    (worker_id,) = (each for each in find_worker_ids(cluster) if os.getpgid(each) == node_id)
    os.kill(worker_id, signal.SIGSTOP)
    try:
        activate_new_version(cluster)
        wait_for_problem(cluster, "makes no progress in building version")
    finally:
        with suppress(ProcessLookupError):
            os.kill(worker_id, signal.SIGCONT)
    cluster.wait_until_healthy()


def test_two_nodes_restart_cleanly_in_turn_while_the_third_is_dead(cluster):
    dead_node, *names = cluster.list_names("node")
    cluster.kill(dead_node)
    for name in names:
        wait_until(lambda: put_once(cluster), 60)
        client = cluster.create_client()
        wait_until(lambda client=client: client.get_status().problems == [f"{dead_node} does not answer"])
        cluster.terminate(name)
        cluster.restart(name)
    wait_until(lambda: put_once(cluster), 60)
    ScoreChecker(cluster).check_site(Gateway(cluster), TEXTS)


def test_leader_without_the_building_weights_resigns_before_the_cutover(start_cluster):
    """Its writes lack that version's vectors, which would keep the other replicas from becoming ready."""
    with apply_patches("simulate_disk_faults"):
        cluster = start_cluster(
            settings={"encoder_buckets": 4096, "reembed_rate_limit": 1}, sites=1, shards=1
        )
    put_texts(cluster, create_texts("case", 999))
    wait_until(lambda: get_leader(cluster) == NODE, 60)
    coordinator = cluster.create_coordinator_client()
    with inject_fault(cluster, "fail-fsync", "models"):
        version = publish_permutation(coordinator)
        wait_until(lambda: get_leader(cluster) not in (None, NODE), 60)
        assert coordinator.get_status().building_version == version
