"""`replace` decides from the flushed state and the logs of restarted peers whether the site is open."""

import os
import shutil
import time

import pytest

from tests.backup.test_generations import NODES, copy_disk, install_disk, reopen_closed_site, replace_node
from tests.erasure.test_erasure import create_canary, find_files
from tests.process.support import (
    apply_patches,
    check_each_node,
    create_cluster,
    create_texts,
    get_data_directory,
    put_texts,
)
from tests.support import wait_until
from tests.support.documents import read_texts


@pytest.mark.parametrize("history", ["new", "reopened", "reopened without one peer"])
def test_dead_node_of_an_open_site_is_replaced_after_its_peers_crashed(tmp_path, history):
    with create_cluster(tmp_path / "cluster", sites=1, shards=2) as cluster:
        admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
        if history != "new":
            cluster.wipe(*NODES)
            cluster.start()
            wait_until(lambda: admin.get_status().replicas_healthy)
            admin.accept_data_loss()
        put_texts(cluster, texts := create_texts("report", 20))
        if history == "reopened without one peer":
            cluster.kill(NODES[2])
            admin.change_policy(reopen=True, send_terms=True)
        elif history == "reopened":
            reopen_closed_site(cluster, "lost")
        cluster.kill(*NODES)
        cluster.restart(*NODES[1:])
        wait_until(lambda: sum(bool(node.replicas) for node in admin.get_status().nodes) == 2)
        replace_node(cluster, NODES[0])
        assert admin.get_policy().closed_reason is None
        check_each_node(cluster, texts)


def test_dead_node_is_replaced_after_its_peers_crashed_before_their_flush(tmp_path):
    with (
        apply_patches("skip_requested_flushes"),
        create_cluster(tmp_path / "cluster", sites=1, shards=2) as cluster,
    ):
        admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
        assert admin.get_policy().closed_reason is None
        cluster.kill(*NODES)
        cluster.restart(*NODES[1:])
        wait_until(lambda: sum(bool(node.replicas) for node in admin.get_status().nodes) == 2)
        replace_node(cluster, NODES[0])
        assert admin.get_policy().closed_reason is None


def test_replace_keeps_the_only_copy_if_the_closure_was_not_flushed(start_cluster):
    cluster, canary = start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=2), create_canary()
    admin, loader = (
        cluster.create_client(role=role, read_retry_timeout_s=60) for role in ("admin", "loader")
    )
    put_texts(cluster, texts := dict.fromkeys(create_texts("report", 20), canary))
    admin.erase_deleted_documents()  # Flushes both shards.
    cluster.kill(*NODES[1:])
    former_disk = copy_disk(cluster, NODES[0])
    for name in NODES:
        for subdirectory in ("log", "documents"):
            shutil.rmtree(get_data_directory(cluster, name) / subdirectory / "shard-1")
    with apply_patches("skip_requested_flushes"):
        cluster.restart(*NODES)
    wait_until(lambda: admin.get_policy().closed_reason and admin.get_status().replicas_healthy)
    lost_ids = [each for each in texts if read_texts(loader, each) == [None]]
    admin.accept_data_loss()
    # Over 16 MiB of log entries flush shard 1 only.
    for _ in range(1 + 100 // len(lost_ids)):
        put_texts(cluster, {each: os.urandom(100_000).hex() for each in lost_ids})
    time.sleep(3)
    cluster.kill(*NODES)
    install_disk(cluster, NODES[0], former_disk)
    assert has_copy(cluster, canary)
    cluster.restart(*NODES[1:])
    wait_until(lambda: sum(bool(node.replicas) for node in admin.get_status().nodes) == 2)
    assert "the only copy" in replace_node(cluster, NODES[0], expected_exit_code=1)
    assert has_copy(cluster, canary)


def has_copy(cluster, canary):
    return any("shard-1" in path.parts for path in find_files(cluster, canary))
