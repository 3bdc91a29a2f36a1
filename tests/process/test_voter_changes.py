"""A dead node loses its vote, so its site survives the others' crashes, a replacement and a restore."""

import pytest

from tenbridge.protocol.configuration import ReplicaState
from tests.backup.test_generations import replace_node
from tests.process.support import Gateway, ScoreChecker, create_cluster, create_texts, put_texts
from tests.support import wait_until
from tests.support.commands import run_command

FIRST, SECOND, DEAD = NODES = [f"site-00-node-{index}" for index in range(3)]
TEXTS = create_texts("case", 100)


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, settings={"lease_duration_s": 2}, sites=1, shards=2) as cluster:
        put_texts(cluster, TEXTS)
        cluster.kill(DEAD)
        wait_until(lambda: list_learners(cluster) == [(DEAD,)] * 4, 60)
        yield cluster


def list_replicas(cluster):
    return [replica for node in cluster.create_client().get_status().nodes for replica in node.replicas]


def list_learners(cluster):
    return [replica.configuration.learners for replica in list_replicas(cluster)]


def put_document(cluster, document_id):
    gateway, body = Gateway(cluster), {"text": TEXTS[document_id]}
    wait_until(lambda: gateway.send("PUT", f"/v1/documents/{document_id}", "loader", body).is_success, 60)


def check_all_vote(cluster):
    cluster.wait_until_healthy()
    assert {replica.state for replica in list_replicas(cluster)} == {
        ReplicaState.LEADER,
        ReplicaState.FOLLOWER,
    }
    ScoreChecker(cluster).check_site(Gateway(cluster), TEXTS)


def test_two_voters_survive_crashes_and_a_replacement(cluster):
    for names in ([FIRST], [FIRST, SECOND]):
        cluster.kill(*names)
        cluster.restart(*names)
        put_document(cluster, "case-0")
    wait_until(lambda: all(replica.caught_up for replica in list_replicas(cluster)))
    cluster.kill(SECOND)
    replace_node(cluster, SECOND)
    put_document(cluster, "case-1")
    assert DEAD not in cluster.list_running()
    cluster.restart(DEAD)
    check_all_vote(cluster)
    assert cluster.create_client(role="admin").get_policy().closed_reason is None


def test_restore_makes_every_node_a_voter(cluster, tmp_path):
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    admin.create_backup(tmp_path / "backup")
    cluster.kill(FIRST, SECOND)
    cluster.wipe(*NODES)
    run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    replicas = list_replicas(cluster)
    assert {replica.configuration.voters for replica in replicas} == {tuple(NODES)}
    assert sum(replica.document_count for replica in replicas) == 3 * len(TEXTS)
