"""P1 to P3 on one site of three nodes."""

import shutil
import threading
from contextlib import suppress
from itertools import count

import httpx
import pytest

from tenbridge.errors import NotFoundError
from tenbridge.protocol.documents import compute_shard
from tests.process.support import (
    Gateway,
    ScoreChecker,
    apply_patches,
    create_cluster,
    create_text,
    create_texts,
    get_data_directory,
    list_replica_nodes,
    publish_permutation,
    put_texts,
    repeat_in_background,
)
from tests.support import wait_until

SEARCHABLE_WITHIN_S = 30


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), sites=1) as cluster:
        yield cluster


def list_hit_ids(gateway, text, **fields):
    return [hit["id"] for hit in gateway.search(text, **fields).get("hits", [])]


def list_nodes_of_document(cluster, document_id):
    return list_replica_nodes(cluster.create_client(), compute_shard(document_id, 2))


def replay_put_after_delete(cluster):
    """Return the status of reading a document whose put was repeated after its delete and a restart."""
    gateway, path = Gateway(cluster), "/v1/documents/replayed"

    def send_put():
        return gateway.send("PUT", path, "loader", {"text": "replayed put"}, key="first-put").is_success

    wait_until(send_put)
    cluster.create_client(role="loader").delete_document("replayed")
    cluster.kill(*cluster.list_names(site="site-00"))
    cluster.start()
    wait_until(send_put)
    return gateway.send("GET", path, "loader").status_code


def test_p1_acknowledged_writes_survive_a_site_crash_and_the_loss_of_one_disk(cluster):
    gateway, indexes, acknowledged_ids = Gateway(cluster), count(), []

    def put_next_document():
        document_id = f"durable-{next(indexes)}"
        with suppress(httpx.TransportError):
            path, body = f"/v1/documents/{document_id}", {"text": create_text(document_id)}
            if gateway.send("PUT", path, "loader", body).is_success:
                acknowledged_ids.append(document_id)

    leader = list_replica_nodes(cluster.create_client(), 0)[0]
    with repeat_in_background(*[put_next_document] * 4, interval_s=0.005):
        wait_until(lambda: len(acknowledged_ids) >= 100)
        cluster.kill(*cluster.list_names(site="site-00"))
    cluster.wipe(leader)
    cluster.start()
    client = cluster.create_client()
    for document_id in acknowledged_ids:
        assert client.get_document(document_id).text == create_text(document_id)


def test_p1_write_is_not_acknowledged_without_a_majority(cluster):
    cluster.pause(*list_nodes_of_document(cluster, "minority")[1:])
    with suppress(httpx.TimeoutException):
        response = Gateway(cluster).send(
            "PUT", "/v1/documents/minority", "loader", {"text": "x"}, timeout_s=3
        )
        assert response.status_code == 503


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_p1_shard_waits_for_the_only_replica_that_holds_a_write(cluster, tmp_path, disk):
    document_id = f"only-copy-{disk}"
    holder, forgetful, lagging = list_nodes_of_document(cluster, document_id)
    cluster.pause(forgetful)
    shutil.copytree(get_data_directory(cluster, forgetful), tmp_path / "old")
    cluster.resume(forgetful)
    cluster.kill(lagging)
    put_texts(cluster, {document_id: create_text(document_id)})
    cluster.kill(holder)
    cluster.wipe(forgetful)
    if disk == "old":
        shutil.copytree(tmp_path / "old", get_data_directory(cluster, forgetful))
    cluster.restart(forgetful, lagging)

    client, gateway = cluster.create_client(), Gateway(cluster)
    wait_until(
        lambda: any(f"{forgetful} waits for {holder}" in each for each in client.get_status().problems)
    )
    body = gateway.search(create_text(document_id), timeout_ms=1_500)
    assert body["code"] == "insufficient_coverage"
    assert [each["site"] for each in body["missing_sites"]] == ["site-00"]

    cluster.restart(holder)
    cluster.wait_until_healthy()
    cluster.kill(holder)
    assert wait_until(lambda: list_hit_ids(gateway, create_text(document_id), k=1)) == [document_id]


def test_p2_acknowledged_document_is_searchable_while_a_replica_is_down_and_versions_change(cluster):
    gateway, coordinator = Gateway(cluster), cluster.create_coordinator_client()
    cluster.kill(list_replica_nodes(cluster.create_client(), 0)[0])
    version = publish_permutation(coordinator)
    final_count = 0
    for index in count():
        document_id = f"fresh-{index}"
        put_texts(cluster, {document_id: create_text(document_id)})
        wait_until(
            lambda key=document_id: list_hit_ids(gateway, create_text(key), k=1, exact=True) == [key],
            SEARCHABLE_WITHIN_S,
        )
        final_count += coordinator.list_models().active_version == version
        if final_count == 5:
            break


def test_p3_replica_that_missed_a_delete_does_not_answer_while_its_peers_stall(cluster):
    gateway, text = Gateway(cluster), create_text("missed")
    put_texts(cluster, {"missed": text})
    wait_until(lambda: "missed" in list_hit_ids(gateway, text))
    leader, follower, stale = list_nodes_of_document(cluster, "missed")
    cluster.pause(stale)
    cluster.create_client(role="loader").delete_document("missed")
    cluster.pause(leader, follower)
    cluster.resume(stale)
    for _ in range(3):
        assert "missed" not in list_hit_ids(gateway, text, timeout_ms=700)
    cluster.resume(leader, follower)
    assert "missed" not in wait_until(lambda: list_hit_ids(gateway, text))


def test_p3_delete_whose_leader_dies_holds_at_every_replica_and_in_the_next_version(cluster):
    texts, gateway = create_texts("deleted", 20), Gateway(cluster)
    put_texts(cluster, texts | create_texts("kept", 20))
    coordinator = cluster.create_coordinator_client()
    leader, _, paused = list_replica_nodes(cluster.create_client(), 0)
    # The paused replica keeps the barrier waiting, so that the leader dies between commit and reply.
    cluster.pause(paused)
    killer = threading.Timer(1.0, cluster.kill, [leader])
    resumer = threading.Timer(1.5, cluster.resume, [paused])
    killer.start()
    resumer.start()
    cluster.create_client(role="loader").delete_documents(list(texts))
    killer.join()
    resumer.join()

    def check_deletion():
        for text in texts.values():
            assert texts.keys().isdisjoint(wait_until(lambda text=text: list_hit_ids(gateway, text)))

    check_deletion()
    cluster.restart(leader)
    check_deletion()
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    check_deletion()
    with pytest.raises(NotFoundError):
        cluster.create_client().get_document("deleted-0")


def test_p3_late_duplicate_of_a_put_does_not_restore_a_deleted_document(cluster):
    assert replay_put_after_delete(cluster) == 404
    assert "replayed" not in list_hit_ids(Gateway(cluster), "replayed put")


def test_p3_check_detects_disabled_deduplication(tmp_path):
    with (
        apply_patches("disable_deduplication"),
        create_cluster(tmp_path, sites=1, replicas=1, nodes_per_site=1) as cluster,
    ):
        assert replay_put_after_delete(cluster) == 200
        ScoreChecker(cluster).check_site(Gateway(cluster), {"replayed": "replayed put"})
