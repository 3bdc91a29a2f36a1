"""Rounds and cutovers despite cut links, hung disks, restarts and blocks."""

import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from tenbridge.config import Consortium, CoordinatorConfig, encode_config, load_config
from tenbridge.errors import DeadlineExceededError
from tests.operations.support import reload_processes
from tests.process.support import (
    Gateway,
    apply_patches,
    create_texts,
    get_data_directory,
    list_replica_nodes,
    publish_permutation,
    put_texts,
)
from tests.registry.etcd import require_etcd
from tests.support import wait_until

RECOVERY_TIMEOUT_S = 15
TAKEOVER_TIMEOUT_S = 5
SETTINGS = {"encoder_buckets": 4096}
SINGLE_NODE = {"shards": 1, "replicas": 1, "nodes_per_site": 1}
COORDINATOR = "coordinator-0"


def block_connections(cluster, source, destination):
    """Return the file whose removal ends the block."""
    path = get_data_directory(cluster, source) / f"unreachable-{destination}"
    path.touch()
    return path


def wait_for_activation(coordinator, version):
    """Return the active version, after at most RECOVERY_TIMEOUT_S."""
    with suppress(DeadlineExceededError):
        coordinator.wait_for_version(version, RECOVERY_TIMEOUT_S)
    return wait_until(coordinator.get_status).active_version


def test_cutover_completes_without_the_link_between_two_nodes(start_cluster):
    with apply_patches("simulate_unreachable_peers"):
        cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    coordinator = cluster.create_coordinator_client()
    leader, polled_node, other_node = list_replica_nodes(cluster.create_client(), 0)
    # The coordinator keeps polling the node that answered last.
    paths = [block_connections(cluster, "coordinator-0", name) for name in (leader, other_node)]
    block_time = time.monotonic()
    wait_until(
        lambda: time.monotonic() - block_time > 1 + (coordinator.get_status().sites[0].report_age_s or 0)
    )
    for path in paths:
        path.unlink()
    block_connections(cluster, leader, polled_node)
    block_connections(cluster, polled_node, leader)
    # The polled node's lease must expire.
    time.sleep(4)
    version = coordinator.roll_back_model(1)
    active_version = wait_for_activation(coordinator, version)
    assert active_version == version, coordinator.get_status().blockers


def test_round_commits_if_nodes_cannot_call_the_leading_coordinator(start_cluster):
    require_etcd()
    with apply_patches("simulate_unreachable_peers"):
        cluster = start_cluster(settings=SETTINGS, sites=1, coordinators=2, **SINGLE_NODE)
    put_texts(cluster, create_texts("case", 30))
    coordinator = cluster.create_coordinator_client()
    block_connections(cluster, "site-00-node-0", wait_until(coordinator.get_status).leader)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while (info := coordinator.wait_for_round(coordinator.start_round())).state == "failed":
        if time.monotonic() > deadline:
            break
        time.sleep(1)
    assert info.state == "committed", info.failure_reason


def test_site_that_missed_a_cutover_searches_without_a_coordinator(start_cluster):
    settings = SETTINGS | {"min_coverage": 0.6, "rollout_timeout_s": 5}
    cluster = start_cluster(settings=settings, sites=3, **SINGLE_NODE)
    coordinator, late_names = cluster.create_coordinator_client(), cluster.list_names(site="site-02")
    cluster.terminate(*late_names)
    coordinator.wait_for_version(publish_permutation(coordinator))
    cluster.kill("coordinator-0")
    cluster.restart(*late_names)
    client = cluster.create_client("site-02", read_retry_timeout_s=0)
    assert wait_until(lambda: client.search("cash").model_version, RECOVERY_TIMEOUT_S)
    wait_until(lambda: not client.search("cash").missing_sites)


def test_late_site_behind_a_firewall_saves_documents_without_a_coordinator(start_cluster):
    with apply_patches("simulate_unreachable_peers"):
        settings = SETTINGS | {"min_coverage": 0.6, "rollout_timeout_s": 1}
        cluster = start_cluster(settings=settings, sites=3, **SINGLE_NODE)
        coordinator, late_names = cluster.create_coordinator_client(), cluster.list_names(site="site-02")
        cluster.terminate(*late_names)
        version = publish_permutation(coordinator)
        coordinator.wait_for_version(version)
        cluster.kill("coordinator-0")
        for site in ("site-00", "site-01"):
            block_connections(cluster, "site-02-node-0", f"{site}-node-0")
        cluster.restart(*late_names)
    gateway = Gateway(cluster, "site-02")
    wait_until(lambda: gateway.search("text").get("model_version") == version)
    assert gateway.send("PUT", "/v1/documents/report", "loader", {"text": "text"}).status_code == 200
    assert wait_until(lambda: gateway.search("text").get("hits"))[0]["id"] == "report"


def test_coordinator_keeps_leading_after_it_reloads_an_outdated_consortium_file(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    config_file = Path(cluster.get_process(COORDINATOR).kit_directory) / "config.toml"
    path = load_config(config_file, CoordinatorConfig).consortium_file
    consortium = load_config(path, Consortium)
    coordinator = cluster.create_coordinator_client(read_retry_timeout_s=0)
    path.write_bytes(encode_config(replace(consortium, revision=consortium.revision + 1)))
    reload_processes(cluster, [COORDINATOR], "leading with epoch")
    wait_until(lambda: coordinator.get_status().record.consortium_revision > consortium.revision)
    path.write_bytes(encode_config(consortium))
    reload_processes(cluster, [COORDINATOR], "reload")
    assert wait_until(coordinator.get_status, TAKEOVER_TIMEOUT_S)
    assert "reload failed" in cluster.read_log(COORDINATOR)


def test_cutover_omits_a_late_site_that_the_ready_sites_block(start_cluster):
    settings = SETTINGS | {"min_coverage": 0.6, "rollout_timeout_s": 5, "reembed_rate_limit": 1}
    cluster = start_cluster(settings=settings, sites=3, **SINGLE_NODE)
    put_texts(cluster, create_texts("case", 999), "site-02")
    for site in ("site-00", "site-01"):
        cluster.create_client(site, role="admin").change_policy(block_sites=["site-02"])
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(publish_permutation(coordinator), 60)
    assert not coordinator.get_status().sites[2].builds[-1].ready


def test_running_round_names_the_site_that_it_waits_for(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=3, **SINGLE_NODE)
    coordinator = cluster.create_coordinator_client()
    for site in cluster.site_names:
        put_texts(cluster, create_texts("case", 20), site)
    cluster.pause("site-02-node-0")
    round_number = coordinator.start_round()
    assert "site-02" in wait_until(lambda: coordinator.get_round(round_number).awaited_sites)


def test_gateway_with_a_hung_disk_does_not_block_the_cutover(start_cluster):
    with apply_patches("simulate_disk_faults"):
        cluster = start_cluster(settings=SETTINGS, sites=1, gateways_per_site=2, **SINGLE_NODE)
    marker_path = Path(f"{get_data_directory(cluster, 'site-00-gateway-1')}.hang-fsync")
    marker_path.touch()
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(publish_permutation(coordinator), 60)
    assert (
        "site-00-gateway-1 cannot store a model" in Gateway(cluster).send("GET", "/v1/status", "admin").text
    )
    marker_path.unlink()


def test_leader_with_a_hung_disk_resigns(start_cluster):
    require_etcd()
    with apply_patches("simulate_disk_faults"):
        cluster = start_cluster(settings=SETTINGS, sites=1, coordinators=2, **SINGLE_NODE)
    put_texts(cluster, create_texts("case", 30))
    coordinator = cluster.create_coordinator_client()
    leader = wait_until(coordinator.get_status).leader
    marker_path = Path(f"{get_data_directory(cluster, leader)}.hang-fsync")
    marker_path.touch()
    coordinator.start_round()
    wait_until(lambda: coordinator.get_status().leader != leader, 90)
    assert coordinator.wait_for_round(coordinator.start_round()).state == "committed"
    marker_path.unlink()


def test_leader_that_is_cut_off_from_one_site_resigns(start_cluster):
    require_etcd()
    with apply_patches("simulate_unreachable_peers"):
        cluster = start_cluster(settings=SETTINGS, sites=3, coordinators=2, **SINGLE_NODE)
    coordinator = cluster.create_coordinator_client()
    leader = wait_until(coordinator.get_status).leader
    block_connections(cluster, leader, "site-02-node-0")
    coordinator.wait_for_version(coordinator.roll_back_model(1), 90)
    assert wait_until(coordinator.get_status).leader != leader
