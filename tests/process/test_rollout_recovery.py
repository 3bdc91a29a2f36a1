"""Rollouts with outdated records, lost versions and full gateways, and what their progress reveals."""

import time
from pathlib import Path

from msgspec.structs import replace

from tenbridge.config import Consortium, encode_config, load_config
from tests.process.support import (
    Gateway,
    create_cluster,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
)
from tests.support import wait_until
from tests.support.commands import run_command

SINGLE_NODE = {"shards": 1, "replicas": 1, "nodes_per_site": 1}
COORDINATOR, NODE = "coordinator-0", "site-00-node-0"


def test_coordinator_learns_only_rounded_progress(tmp_path):
    with create_cluster(tmp_path, {"reembed_rate_limit": 7}, sites=1, **SINGLE_NODE) as cluster:
        put_texts(cluster, create_texts("case", 499))
        coordinator = cluster.create_coordinator_client()
        publish_permutation(coordinator)

        def find_running_build():
            builds = coordinator.get_status().sites[0].builds
            return next((each for each in builds if each.fraction and each.estimated_remaining_s), None)

        build = wait_until(find_running_build)
        assert build.fraction == round(build.fraction, 2)
        assert build.estimated_remaining_s == float(f"{build.estimated_remaining_s:.1g}")


def test_search_covers_a_member_that_joined_while_the_own_site_was_down(tmp_path):
    with create_cluster(tmp_path, sites=4, **SINGLE_NODE) as cluster:
        path = Path(cluster.state.consortium_file)
        consortium = load_config(path, Consortium)

        def count_members(site):
            return (
                Gateway(cluster, site).search("loan", timeout_ms=1_000).get("coverage", {}).get("site_count")
            )

        def change_members(site_count):
            path.write_bytes(encode_config(replace(consortium, sites=consortium.sites[:site_count])))
            cluster.restart(COORDINATOR)
            wait_until(lambda: count_members("site-01") == site_count)

        change_members(3)
        wait_until(lambda: count_members("site-00") == 3)
        cluster.kill(*cluster.list_names(site="site-00"))
        change_members(4)
        cluster.kill(COORDINATOR)
        cluster.restart(*cluster.list_names(site="site-00"))
        body = wait_until(lambda: "hits" in (body := Gateway(cluster).search("loan")) and body)
        assert body["coverage"]["site_count"] == 4


def test_restored_consortium_serves_although_a_gateway_knows_a_lost_version(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, **SINGLE_NODE) as cluster:
        put_texts(cluster, create_texts("case", 10))
        cluster.create_client(role="admin").create_backup(tmp_path / "backup")
        coordinator, gateway = cluster.create_coordinator_client(), Gateway(cluster)
        lost_version = publish_permutation(coordinator)
        wait_until(lambda: gateway.search("loan").get("model_version") == lost_version)
        cluster.wipe(COORDINATOR, NODE)
        options = ("--directory", cluster.directory, "--without-coordinator")
        run_command("cluster", "restore", tmp_path / "backup", *options)
        start_time_ms = time.time() * 1_000
        cluster.restart(COORDINATOR)
        client = cluster.create_client(role="admin")
        wait_until(lambda: (client.get_status().active_version or 0) > lost_version)
        version = client.get_status().active_version
        assert start_time_ms < version < time.time() * 1_000
        models = coordinator.list_models().models
        assert [(each.version, each.rollback_of) for each in models] == [(1, None), (version, 1)]
        client.change_policy(reopen=True)
        body = wait_until(lambda: "hits" in (body := gateway.search("loan")) and body)
        assert (body["model_version"], len(body["hits"])) == (version, 10)


def test_gateway_that_cannot_store_a_model_does_not_block_the_cutover(tmp_path):
    with create_cluster(tmp_path, sites=1, gateways_per_site=2, **SINGLE_NODE) as cluster:
        model_directory = get_data_directory(cluster, "site-00-gateway-1") / "models"
        model_directory.rename(tmp_path / "earlier-models")
        model_directory.touch()
        coordinator, gateway = cluster.create_coordinator_client(), Gateway(cluster)
        version = publish_permutation(coordinator)
        coordinator.wait_for_version(version, 120)
        problem = "site-00-gateway-1 cannot store a model"
        wait_until(lambda: problem in gateway.send("GET", "/v1/status", "admin").text)
        model_directory.unlink()
        wait_until(lambda: Gateway(cluster, index=1).search("loan").get("model_version") == version)


def test_cutover_waits_while_the_only_gateway_cannot_store_the_model(tmp_path):
    with create_cluster(tmp_path, sites=1, gateways_per_site=1, **SINGLE_NODE) as cluster:
        model_directory = get_data_directory(cluster, "site-00-gateway-0") / "models"
        model_directory.rename(tmp_path / "earlier-models")
        model_directory.touch()
        coordinator = cluster.create_coordinator_client()
        version = publish_permutation(coordinator)
        wait_until(lambda: "cannot store a model" in str(coordinator.get_status().blockers))
        assert coordinator.get_status().building_version == version
        model_directory.unlink()
        wait_until(lambda: Gateway(cluster).search("loan").get("model_version") == version)


def test_late_gateway_replaces_a_lost_model_after_a_full_recovery(tmp_path):
    late_name = "site-00-gateway-1"
    with create_cluster(tmp_path / "cluster", sites=1, gateways_per_site=2, **SINGLE_NODE) as cluster:
        put_texts(cluster, create_texts("case", 10))
        cluster.create_client(role="admin").create_backup(tmp_path / "backup")
        coordinator, late_gateway = cluster.create_coordinator_client(), Gateway(cluster, index=1)
        for _ in range(2):
            cluster.restart(COORDINATOR)
            coordinator.wait_for_version(1, 120)
        lost_version = publish_permutation(coordinator)
        wait_until(lambda: late_gateway.search("loan").get("model_version") == lost_version)
        cluster.kill(late_name)
        cluster.wipe(COORDINATOR, NODE, "site-00-gateway-0")
        options = ("--directory", cluster.directory)
        run_command("cluster", "restore", tmp_path / "backup", *options, "--without-coordinator")
        cluster.restart(COORDINATOR, "site-00-gateway-0")
        coordinator.wait_for_version(1, 120)
        run_command("policy", "reopen", *options)
        version = publish_permutation(coordinator)
        coordinator.wait_for_version(version, 120)
        cluster.restart(late_name)
        wait_until(lambda: late_gateway.search("loan").get("model_version", 0) >= version)
