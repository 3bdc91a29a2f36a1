"""Real coordinator and node processes."""

import hashlib
import time

import pytest
from msgspec.structs import replace

from tenbridge.errors import UnavailableError
from tests.operations.support import load_consortium_file, reload_processes, replace_consortium_file
from tests.process.support import Gateway, create_texts, publish_permutation, put_texts
from tests.registry.etcd import require_etcd
from tests.support.commands import run_command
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


def test_file_that_removes_half_of_the_members_is_refused_at_a_reload_and_a_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client, consortium = cluster.create_coordinator_client(), load_consortium_file(cluster)
    replace_consortium_file(cluster, replace(consortium, sites=consortium.sites[:1]))
    reload_processes(cluster, ["coordinator-0"], "removes 2 of 3 members")
    assert len(client.get_status().record.members) == 3
    cluster.restart("coordinator-0")
    wait_until(lambda: "removes 2 of 3 members" in read_status_error(cluster))


def read_status_error(cluster):
    options = ("--coordinator", "--directory", cluster.directory)
    return run_command("status", *options, expected_exit_code=1).stderr


def test_restored_majority_waits_for_the_last_site_and_then_jumps_the_version(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    client, directory = cluster.create_coordinator_client(), ("--directory", cluster.directory)
    put_texts(cluster, create_texts("case", 10))
    restored_sites, late_names = cluster.site_names[:2], cluster.list_names(site="site-02")
    for site in restored_sites:
        cluster.create_client(site, role="admin").create_backup(tmp_path / site)
    client.wait_for_version(publish_permutation(client), 120)
    cluster.kill(*late_names)
    cluster.wipe("coordinator-0", *(f"{site}-node-0" for site in restored_sites))
    for site in restored_sites:
        run_command("cluster", "restore", tmp_path / site, *directory, "--without-coordinator")
    cluster.restart("coordinator-0")
    wait_until(lambda: "the recovery waits for site-02" in read_status_error(cluster))
    with pytest.raises(UnavailableError):
        cluster.create_client(read_retry_timeout_s=0).search("loan", filter={"site": "site-00"})

    start_time_ms = time.time() * 1_000
    cluster.restart(*late_names)
    version = wait_until(lambda: client.list_models().active_version)
    models = client.list_models().models
    assert [(model.version, model.rollback_of) for model in models] == [(1, None), (2, None), (version, 2)]
    assert start_time_ms < version < time.time() * 1_000
    for site in restored_sites:
        cluster.create_client(site, role="admin").change_policy(reopen=True)
    gateway = Gateway(cluster)
    body = wait_until(lambda: "hits" in (body := gateway.search("loan", min_version=version)) and body)
    assert (body["model_version"], body["missing_sites"], len(body["hits"])) == (version, [], 10)

    # Every interface keeps all digits, and later versions continue from the jump.
    assert hashlib.sha256(client.download_weights(version)).hexdigest() == models[1].sha256
    run_command("rollback", version, "--wait", *directory)
    assert f"rollback to {version}" in run_command("models", *directory).stdout
    wait_until(lambda: gateway.search("loan").get("model_version") == version + 1)
    lines = gateway.send("GET", "/metrics", "admin").text.splitlines()
    assert [float(line.split()[1]) for line in lines if line.startswith("tenbridge_released_version")] == [
        version + 1
    ]
    cluster.restart(*cluster.list_names(site="site-00"), "coordinator-0")
    wait_until(lambda: gateway.search("loan").get("model_version") == version + 1)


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
