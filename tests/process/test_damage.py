"""Corrupt files and full disks at one node of a site."""

import base64
import hashlib
import random
import resource
import shutil

import pytest

from tenbridge.protocol.documents import compute_shard
from tests.process.support import (
    Gateway,
    ScoreChecker,
    apply_patches,
    count_embedded_rows,
    create_cluster,
    create_texts,
    get_data_directory,
    list_replica_nodes,
    publish_permutation,
    put_texts,
)
from tests.support import wait_until

# Enough rows per shard for a search segment.
TEXTS = create_texts("case", 5_000)
# This text is incompressible, so that it can be found in the database files.
TARGET_ID = "case-2500"
TEXTS[TARGET_ID] = base64.b64encode(random.Random(0).randbytes(9_000)).decode()
NODE = "site-00-node-0"


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with (
        apply_patches("shorten_log", "simulate_low_disk"),
        create_cluster(tmp_path_factory.mktemp("cluster"), sites=1) as cluster,
    ):
        put_texts(cluster, TEXTS)
        yield cluster


def corrupt_file(path, start=0.0, stop=1.0):
    """Invert every 97th byte between two fractions of the file, in place."""
    with path.open("r+b") as file:
        content = bytearray(file.read())
        for offset in range(int(start * len(content)), int(stop * len(content)), 97):
            content[offset] ^= 0xFF
        file.seek(0)
        file.write(content)


def corrupt_target_document(cluster, name):
    """Damage one block of document text, which opening the database does not read."""
    excerpt = TEXTS[TARGET_ID][6_000:6_020].encode()
    paths = get_data_directory(cluster, name).glob("documents/*/[0-9]*/*.sst")
    (path,) = [path for path in paths if excerpt in path.read_bytes()]
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(excerpt))
        file.write(bytes(len(excerpt)))


def check_node(cluster, name):
    """Make `name` the only source of the site's data, and check what the site then returns."""
    cluster.wait_until_healthy()
    cluster.wipe(*(other for other in cluster.list_names("node") if other != name))
    cluster.start()
    # The site cannot know that `name` had every acknowledged write, so each shard closes it.
    admin = cluster.create_client(role="admin")
    wait_until(lambda: all(f"shard {shard}" in (admin.get_policy().closed_reason or "") for shard in (0, 1)))
    admin.change_policy(reopen=True, send_terms=True)
    checker, gateway = ScoreChecker(cluster), Gateway(cluster)
    assert wait_until(lambda: cluster.create_client().get_status().document_count) == len(TEXTS)
    for document_id in list(TEXTS)[::500]:
        for exact in (False, True):
            query = TEXTS[document_id]
            body = wait_until(
                lambda q=query, e=exact: "hits" in (b := gateway.search(q, k=500, exact=e)) and b
            )
            assert body["hits"][0]["id"] == document_id
            assert all(hit["text"] == TEXTS[hit["id"]] for hit in body["hits"])
            assert checker.find_wrong_scores(query, body, TEXTS.get) == []


def test_corrupt_vectors_and_segments_are_copied_from_a_peer_and_rebuilt(cluster):
    directory = get_data_directory(cluster, NODE)
    wait_until(lambda: list(directory.glob("indexes/*/*.segment")))
    cluster.kill(NODE)
    for pattern in ("*.vectors", "*.segment"):
        for path in directory.glob(f"indexes/*/{pattern}"):
            corrupt_file(path, 0.1, 0.5)
    initial_count = count_embedded_rows(cluster.create_client())
    cluster.start()
    assert "discarding a segment" in cluster.read_log(NODE)
    assert count_embedded_rows(cluster.create_client()) == initial_count
    wait_until(lambda: list(directory.glob("indexes/*/*.segment")))
    check_node(cluster, NODE)


def test_vectors_that_are_damaged_while_the_node_runs_are_found_and_replaced(cluster):
    for path in get_data_directory(cluster, NODE).glob("indexes/*/*.vectors"):
        corrupt_file(path, 0.1, 0.2)
    wait_until(lambda: all(f"corrupt vectors of shard={shard}" in cluster.read_log(NODE) for shard in (0, 1)))
    check_node(cluster, NODE)


def test_corrupt_log_tail_manifest_and_record_file_are_replaced(cluster):
    put_texts(cluster, dict(list(TEXTS.items())[:20]))
    cluster.kill(NODE)
    directory = get_data_directory(cluster, NODE)
    corrupt_file(max(directory.glob("log/shard-0/log/*.log")), 0.5)
    for path in (*directory.glob("documents/shard-1/*/MANIFEST-*"), directory / "record.msgpack"):
        corrupt_file(path)
    cluster.start()
    assert "is invalid from offset" in cluster.read_log(NODE)
    assert "will copy the shard from its peers" in cluster.read_log(NODE)
    wait_until(lambda: not list(directory.glob("documents/*/corrupt-*")))
    check_node(cluster, NODE)


def test_corrupt_weights_are_fetched_again_also_for_a_retired_version(cluster):
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    names = [NODE, "site-00-gateway-0", "coordinator-0"]
    cluster.kill(*names)
    for name in names:
        for path in get_data_directory(cluster, name).glob("models/*.safetensors"):
            corrupt_file(path, 0.5, 0.51)
    cluster.start()
    for model in coordinator.list_models().models:
        path = get_data_directory(cluster, NODE) / "models" / f"{model.sha256}.safetensors"
        wait_until(lambda path=path: read_digest(path) == path.stem)
        assert hashlib.sha256(coordinator.download_weights(model.version)).hexdigest() == model.sha256
    put_texts(cluster, dict(list(TEXTS.items())[:20]))
    check_node(cluster, NODE)


def read_digest(path):
    try:
        return hashlib.sha256(path.read_bytes()).hexdigest()
    except FileNotFoundError:
        return None


def test_database_that_is_found_corrupt_by_a_read_is_replaced_without_a_failed_request(cluster):
    cluster.terminate(NODE)
    corrupt_target_document(cluster, NODE)
    quarantine_count = cluster.read_log(NODE).count("will copy the shard from its peers")
    cluster.start()
    assert cluster.read_log(NODE).count("will copy the shard from its peers") == quarantine_count
    process_id, gateway = cluster.get_process(NODE).pid, Gateway(cluster)

    def search_once():
        assert gateway.search(TEXTS[TARGET_ID], k=1, exact=True)["hits"][0]["text"] == TEXTS[TARGET_ID]
        response = gateway.send("GET", f"/v1/documents/{TARGET_ID}", "analyst")
        assert response.json()["text"] == TEXTS[TARGET_ID]
        return cluster.read_log(NODE).count("will copy the shard from its peers") > quarantine_count

    wait_until(search_once)
    cluster.wait_until_healthy()
    assert NODE in cluster.list_running()
    assert cluster.get_process(NODE).pid == process_id
    check_node(cluster, NODE)


def test_corrupt_database_of_a_leader_is_not_copied_to_an_empty_replica(cluster):
    leader, _, emptied = list_replica_nodes(cluster.create_client(), compute_shard(TARGET_ID, 2))
    corrupt_target_document(cluster, leader)
    restart_count = cluster.read_log(leader).count("restarting to replace")
    cluster.wipe(emptied)
    cluster.start()
    wait_until(lambda: cluster.read_log(leader).count("restarting to replace") > restart_count)
    check_node(cluster, emptied)


def test_node_with_a_full_disk_acknowledges_nothing_and_catches_up_later(cluster):
    leader = list_replica_nodes(cluster.create_client(), 0)[0]
    # Every write of the process that extends a file beyond one byte now fails.
    resource.prlimit(cluster.get_process(leader).pid, resource.RLIMIT_FSIZE, (1, 1))
    put_texts(cluster, dict(list(TEXTS.items())[:200]), batch_size=10)
    wait_until(lambda: leader not in cluster.list_running())
    assert Gateway(cluster).search(TEXTS["case-0"])["hits"][0]["id"] == "case-0"
    cluster.start()
    check_node(cluster, leader)


def test_build_waits_for_disk_space_and_says_so(cluster):
    coordinator, client = cluster.create_coordinator_client(), cluster.create_client()
    old_version = wait_until(lambda: client.get_status().active_version)
    marker = get_data_directory(cluster, NODE) / "low-disk"
    marker.touch()
    version = publish_permutation(coordinator)
    wait_until(lambda: any(NODE in each and "bytes of disk" in each for each in client.get_status().problems))
    assert Gateway(cluster).search(TEXTS["case-0"])["model_version"] == old_version
    marker.unlink()
    coordinator.wait_for_version(version, 120)


def test_shard_whose_databases_are_all_corrupt_is_unavailable_and_not_empty(cluster, tmp_path):
    names = cluster.list_names("node")
    cluster.terminate(*names)
    shutil.copytree(get_data_directory(cluster, NODE), tmp_path / "intact")
    for name in names:
        for path in get_data_directory(cluster, name).glob("documents/shard-1/*/MANIFEST-*"):
            corrupt_file(path)
    for _ in range(2):
        cluster.restart(*names)
        list_replica_nodes(cluster.create_client(), 0)
        assert Gateway(cluster).search(TEXTS["case-0"], timeout_ms=2_000)["code"] == "insufficient_coverage"
    assert any("awaits a copy from a peer" in each for each in cluster.create_client().get_status().problems)

    cluster.wipe(NODE)
    shutil.copytree(tmp_path / "intact", get_data_directory(cluster, NODE))
    cluster.start()
    check_node(cluster, NODE)
