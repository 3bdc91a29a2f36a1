"""Erasure beside abandoned readers and leftover files, and the report of a missed deadline."""

import asyncio
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest

from tenbridge.config import GatewayConfig
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.backup import OPEN_EXPORT
from tests.erasure.test_erasure import SETTINGS, SITE, create_canary, find_files, hold_passes
from tests.operations.support import read_gateway_metric
from tests.process.support import (
    Gateway,
    apply_patches,
    create_network,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
)
from tests.support import LocalCluster

NODE = f"{SITE}-node-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("erasure") / "cluster", SETTINGS, sites=1, shards=1) as cluster:
        yield cluster


def test_erasure_does_not_wait_for_readers_that_are_never_collected(start_cluster):
    with apply_patches("retain_readers"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    loader, text = cluster.create_client(SITE, "loader"), create_canary()
    loader.put_document("a", text)
    assert cluster.create_client(SITE).search(text).hits[0].text == text
    loader.delete_document("a")
    cluster.create_client(SITE, "admin").erase_deleted_documents(timeout_s=60)
    assert find_files(cluster, text) == []


def test_receipt_covers_the_files_of_killed_operations(cluster):
    loader, text = cluster.create_client(SITE, "loader"), create_canary()
    loader.put_document("a", text)
    cluster.kill(NODE)
    directory = get_data_directory(cluster, NODE)
    (index_directory,) = directory.glob("indexes/*")
    for name in (
        "restore/shard-0/0/000008.sst",
        "documents/shard-0/corrupt-7/000008.sst",
        "log/shard-0/snapshots/download-1/000008.sst",
        "log/shard-0/snapshots/upload-1.tmp/000008.sst",
        "log/shard-0/log/0000000099.tmp",
        "training/round-1/sample",
        "terms/shard-0/segment.tmp",
        index_directory / "build-1.tmp",
        f"indexes/{'0' * 64}/build-1.tmp",
    ):
        path = directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    cluster.restart(NODE)
    loader.delete_document("a")
    cluster.create_client(SITE, "admin").erase_deleted_documents(timeout_s=120)
    assert find_files(cluster, text) == []


def test_second_copy_from_a_peer_is_erased_although_its_directory_has_the_same_name(cluster, tmp_path):
    loader, admin = cluster.create_client(SITE, "loader"), cluster.create_client(SITE, "admin")
    peers = [name for name in cluster.list_names("node") if name != NODE]

    def discard_replica():
        cluster.kill(NODE)
        for name in ("documents", "log"):
            shutil.rmtree(get_data_directory(cluster, NODE) / name)

    text = create_canary()
    loader.put_document("b", text)
    admin.erase_deleted_documents()
    discard_replica()
    cluster.start()
    loader.delete_document("b")
    cluster.kill(*peers)
    for name in peers:
        shutil.copytree(get_data_directory(cluster, name), tmp_path / name)
    cluster.start()
    admin.erase_deleted_documents()
    # The peers return to the time before their passes, so the next copy holds the text.
    discard_replica()
    cluster.wipe(*peers)
    for name in peers:
        shutil.copytree(tmp_path / name, get_data_directory(cluster, name))
    with hold_passes(cluster, NODE):
        cluster.start()
        assert any(NODE in path.parts for path in find_files(cluster, text))
        cluster.restart(NODE)

    admin.erase_deleted_documents()
    assert find_files(cluster, text) == []


def test_receipt_waits_for_the_sample_of_a_node_without_dead_rows(cluster):
    admin = cluster.create_client(SITE, "admin")
    admin.erase_deleted_documents()
    round_directory = get_data_directory(cluster, NODE) / "training/round-1"
    round_directory.mkdir(parents=True)
    with pytest.raises(TenbridgeError, match=NODE):
        admin.erase_deleted_documents(timeout_s=3)
    round_directory.rmdir()
    admin.erase_deleted_documents()


def test_node_that_copies_an_unerased_database_after_its_pass_erases_again(start_cluster):
    with apply_patches("shorten_log", "shorten_catch_up", "hold_erasure_pass"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    loader, text = cluster.create_client(SITE, "loader"), create_canary()
    loader.put_document("a", text)
    cluster.create_client(SITE, "admin").erase_deleted_documents()
    loader.delete_document("a")
    peers = [name for name in cluster.list_names("node") if name != NODE]

    def request_erasure():
        return Gateway(cluster).send("POST", "/v1/erasures", "admin", {"erasure_id": "0" * 32}).json()

    with hold_passes(cluster, *peers):
        cluster.wait_until(lambda: [node["name"] for node in request_erasure()["pending_nodes"]] == peers)
        with hold_passes(cluster, NODE):
            cluster.pause(NODE)
            # More flushes would start a compaction, which removes the text.
            for index in range(2):
                time.sleep(3)
                loader.put_document(f"large-{index}", "-" * 200_000)
            time.sleep(3)
            cluster.resume(NODE)
            cluster.wait_until(lambda: any(NODE in path.parts for path in find_files(cluster, text)))
    cluster.wait_until(lambda: request_erasure()["receipt"])
    assert find_files(cluster, text) == []


def test_erasure_does_not_wait_for_the_backfill_of_a_rollback(start_cluster):
    with apply_patches("simulate_low_disk"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    directory, coordinator = get_data_directory(cluster, NODE), cluster.create_coordinator_client()
    loader = cluster.create_client(SITE, "loader")
    put_texts(cluster, create_texts("older", 3_000))
    (segment_path,) = cluster.wait_until(lambda: list(directory.glob("indexes/*/level-0.segment")))
    coordinator.wait_for_version(publish_permutation(coordinator))
    put_texts(cluster, create_texts("newer", 100))
    loader.delete_document("older-0")
    (directory / "low-disk").touch()
    version = coordinator.roll_back_model(1)
    cluster.wait_until(lambda: any("is waiting" in problem for problem in loader.get_status().problems))
    cluster.create_client(SITE, "admin").erase_deleted_documents(timeout_s=60)
    assert not segment_path.exists()
    (directory / "low-disk").unlink()
    coordinator.wait_for_version(version)


def test_backup_that_would_make_an_erasure_overdue_is_ended(start_cluster):
    settings = SETTINGS | {"erasure_deadline_s": 12}
    cluster = start_cluster(settings=settings, sites=1, shards=1, replicas=1, nodes_per_site=1)
    loader, admin, text = (
        cluster.create_client(SITE, "loader"),
        cluster.create_client(SITE, "admin"),
        create_canary(),
    )
    loader.put_document("a", text)
    admin.erase_deleted_documents()

    async def open_export():
        with closing(create_network(cluster, f"{SITE}-gateway-0", GatewayConfig)) as network:
            await network.get_peer(NODE).call(OPEN_EXPORT, 0, 20)

    asyncio.run(open_export())
    loader.delete_document("a")
    admin.erase_deleted_documents(timeout_s=40)
    assert find_files(cluster, text) == []


def test_erasure_waits_for_disk_space_while_the_node_serves(start_cluster):
    with apply_patches("simulate_low_disk"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    loader, admin = (cluster.create_client(SITE, role) for role in ("loader", "admin"))
    loader.put_document("a", text := create_canary())
    loader.delete_document("a")
    marker = get_data_directory(cluster, NODE) / "documents" / "shard-0" / "0" / "low-disk"
    marker.touch()
    with pytest.raises(TenbridgeError, match="free disk space"):
        admin.erase_deleted_documents(timeout_s=15)
    loader.put_document("b", "text")
    marker.unlink()
    admin.erase_deleted_documents(timeout_s=60)
    assert find_files(cluster, text) == []


def test_overdue_erasure_is_a_problem_and_a_metric_until_the_pass_ends(start_cluster):
    settings = SETTINGS | {"erasure_deadline_s": 4}
    cluster = start_cluster(settings=settings, sites=1, shards=1, replicas=1, nodes_per_site=1)
    loader = cluster.create_client(SITE, "loader")
    obstacle = Path(get_data_directory(cluster, NODE), "log/shard-0/snapshots/upload-1")
    obstacle.mkdir()
    loader.put_document("a", create_canary())
    loader.delete_document("a")

    def read_overdue_seconds():
        return read_gateway_metric(cluster, "tenbridge_erasure_overdue_seconds")[0].value

    cluster.wait_until(
        lambda: any(
            f"{NODE}: erasure is overdue" in problem and "waiting for snapshot transfers" in problem
            for problem in loader.get_status().problems
        )
    )
    assert read_overdue_seconds() > 0
    obstacle.rmdir()
    cluster.wait_until(lambda: not loader.get_status().problems and read_overdue_seconds() == 0)


def test_empty_node_erases_the_dead_rows_that_it_copies_without_a_further_interval(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    loader, text = cluster.create_client(SITE, "loader"), create_canary()
    loader.put_document("a", text)
    loader.put_document("a", "replacement")
    cluster.wipe(NODE)
    cluster.start()
    auditor = cluster.create_client(SITE, "auditor")
    records = cluster.wait_until(lambda: auditor.query_audit(kind="erasure_finished").records)
    assert {record.process for record in records} == {NODE}
    assert not any(NODE in path.parts for path in find_files(cluster, text))


def test_round_of_a_killed_coordinator_leaves_no_sample(start_cluster):
    with apply_patches("hold_word_selection"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    loader, coordinator = cluster.create_client(SITE, "loader"), cluster.create_coordinator_client()
    loader.put_document("a", text := create_canary())
    round_number = coordinator.start_round()
    cluster.wait_until(lambda: any("training" in path.parts for path in find_files(cluster, text)))
    cluster.restart("coordinator-0")
    assert coordinator.wait_for_round(round_number).state == "failed"
    loader.delete_document("a")
    cluster.create_client(SITE, "admin").erase_deleted_documents(timeout_s=60)
    assert find_files(cluster, text) == []


def test_status_names_the_overdue_erasure_of_a_node_that_serves_no_shard(start_cluster):
    cluster = start_cluster(
        settings=SETTINGS | {"erasure_deadline_s": 4}, sites=1, shards=1, spares_per_site=1
    )
    spare, loader = f"{SITE}-node-3", cluster.create_client(SITE, "loader")
    Path(get_data_directory(cluster, spare), "training/round-1").mkdir(parents=True)
    cluster.wait_until(
        lambda: any(f"{spare}: erasure is overdue" in each for each in loader.get_status().problems), 40
    )
