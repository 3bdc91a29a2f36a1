"""Real coordinator and node processes."""

import hashlib

from tests.registry.etcd import require_etcd
from tests.support.waiting import wait_until

SMALL_CLUSTER = {
    "sites": 3,
    "shards": 1,
    "replicas": 1,
    "nodes_per_site": 1,
    "settings": {"encoder_buckets": 256},
}


def roll_back_and_wait(client):
    version = client.roll_back_model(1)
    wait_until(lambda: client.list_models().active_version == version)
    return version


def test_wiped_coordinator_recovers_versions_and_weights_from_the_sites(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = cluster.create_coordinator_client()
    assert roll_back_and_wait(client) == 2
    expected_models = client.list_models()
    cluster.wipe("coordinator-0")
    cluster.restart("coordinator-0")
    wait_until(lambda: client.list_models() == expected_models)
    assert hashlib.sha256(client.download_weights(1)).hexdigest() == expected_models.models[0].sha256
    assert roll_back_and_wait(client) == 3


def test_standby_takes_over_from_a_killed_leader(start_cluster):
    require_etcd()
    cluster = start_cluster(**SMALL_CLUSTER, coordinators=3, registry="etcd")
    client = cluster.create_coordinator_client()
    assert roll_back_and_wait(client) == 2
    first_status = client.get_status()
    cluster.kill(first_status.leader, "etcd-0")
    second_status = wait_until(client.get_status)
    assert second_status.leader != first_status.leader
    assert second_status.epoch > first_status.epoch
    assert roll_back_and_wait(client) == 3
