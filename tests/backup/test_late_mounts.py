"""Two of three nodes start before their volumes are mounted, and are then restarted with them."""

from contextlib import contextmanager

import pytest

from tests.backup.test_generations import NODES, copy_disk, install_disk, reopen_closed_site, replace_node
from tests.process.support import (
    Gateway,
    check_each_node,
    create_cluster,
    create_texts,
    put_texts,
    repeat_in_background,
)
from tests.support import wait_until
from tests.support.commands import run_command


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1) as cluster:
        yield cluster


def start_without_volumes(cluster):
    cluster.kill(*NODES[:2])
    disks = {name: copy_disk(cluster, name) for name in NODES[:2]}
    cluster.kill(NODES[2])
    cluster.wipe(*disks)
    cluster.start()
    return disks


@contextmanager
def require_refused_searches(cluster):
    """The site is the only one, so every search fails while it is closed or down."""
    gateway, bodies = Gateway(cluster), []
    with repeat_in_background(lambda: bodies.append(gateway.search("text", timeout_ms=500))):
        yield
    bodies.append(gateway.search("text"))
    assert [body for body in bodies if "hits" in body] == []


def mount_volumes(cluster, disks):
    for name, disk in disks.items():
        install_disk(cluster, name, disk)
    cluster.restart(*NODES)


@pytest.mark.parametrize("is_compacted", [False, True])
def test_shard_recovers_after_two_disks_were_mounted_late(cluster, is_compacted):
    put_texts(cluster, texts := create_texts("old", 20))
    disks = start_without_volumes(cluster)
    with require_refused_searches(cluster):
        cluster.create_client(role="admin").accept_data_loss()
        put_texts(cluster, new_texts := create_texts("new", 10))
        cluster.create_client(role="loader").delete_document(texts.popitem()[0])
        if is_compacted:
            run_command("erase", "--directory", cluster.directory)
        mount_volumes(cluster, disks)
        cluster.wait_until_healthy()
    reopen_closed_site(cluster, "may have lost acknowledged writes")
    check_each_node(cluster, texts | new_texts)


def test_disks_with_the_only_copies_of_writes_stay_excluded_until_their_peer_is_emptied(cluster):
    cluster.kill(NODES[2])
    put_texts(cluster, texts := create_texts("only-copy", 20))
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    disks = start_without_volumes(cluster)
    with require_refused_searches(cluster):
        write = Gateway(cluster).send("PUT", "/v1/documents/discarded", "loader", {"text": "text"})
        assert write.status_code == 503
        mount_volumes(cluster, disks)
        wait_until(lambda: sum("predates a loss" in each for each in admin.get_status().problems) == 4)
        with pytest.raises(AssertionError):
            wait_until(lambda: admin.get_status().replicas_healthy, 8, "the readmission")
        cluster.wipe(NODES[2])
        cluster.restart(NODES[2])
        # The coordinator's record can close the site for another reason before the gateway reports the loss.
        wait_until(lambda: "may have lost acknowledged writes" in (admin.get_policy().closed_reason or ""))
        cluster.wait_until_healthy()
    reopen_closed_site(cluster, "may have lost acknowledged writes")
    check_each_node(cluster, texts)


@pytest.mark.parametrize("restarted_names", [(), NODES[1:], NODES])
def test_stopped_node_with_the_only_copy_of_lost_writes_is_not_replaced(cluster, restarted_names):
    put_texts(cluster, create_texts("only-copy", 1))
    old_disk = copy_disk(cluster, NODES[0])
    cluster.wipe(*NODES)
    cluster.start()
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    wait_until(lambda: admin.get_policy().closed_reason)
    install_disk(cluster, NODES[0], old_disk)
    if restarted_names:
        cluster.kill(*NODES[1:])
        cluster.restart(*restarted_names)
        wait_until(
            lambda: {node.name for node in admin.get_status().nodes if node.replicas} == set(restarted_names)
        )
    assert "the only copy" in replace_node(cluster, NODES[0], expected_exit_code=1)
    replace_node(cluster, NODES[0], "--accept-data-loss")


def test_shard_recovers_after_late_mounts_while_the_third_node_runs(start_cluster):
    cluster = start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=1)
    cluster.kill(*NODES)
    disks = {name: copy_disk(cluster, name) for name in NODES[:2]}
    cluster.wipe(*disks)
    cluster.start()
    for name, disk in disks.items():
        install_disk(cluster, name, disk)
    cluster.restart(*disks)
    admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
    assert wait_until(lambda: admin.get_status().replicas_healthy, 15, "the recovery")
