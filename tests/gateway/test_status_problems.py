"""Status names what makes searches fail, and the problems of every gateway."""

import shutil
from pathlib import Path

from tenbridge.cluster.organisation import CONFIG_FILE
from tests.operations.support import reload_processes
from tests.process.support import Gateway, create_texts, get_data_directory, list_replica_nodes, put_texts
from tests.support import wait_until
from tests.support.commands import run_command, run_json_command

SETTINGS = {"encoder_buckets": 4096}
SINGLE_NODE = {"shards": 1, "replicas": 1, "nodes_per_site": 1}


def wait_for_refusal(cluster, reason):
    """Wait until the searches of site-00 are refused because site-01 is missing for `reason`."""

    def is_refused():
        body = Gateway(cluster).search("cash", timeout_ms=2_000)
        reasons = {each["site"]: each["reason"] for each in body.get("missing_sites", ())}
        return "hits" not in body and reasons == {"site-01": reason}

    wait_until(is_refused)


def restore_site(cluster, backup_file):
    """Restore site-01 from nothing, which closes it and discards its index."""
    run_command("backup", "create", backup_file, "--site", "site-01", "--directory", cluster.directory)
    cluster.kill("site-01-node-0")
    run_command("cluster", "restore", backup_file, "--discard-data", "--directory", cluster.directory)


def test_site_is_unhealthy_while_another_site_lacks_its_second_shard(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=2, replicas=1, nodes_per_site=2)
    wait_until(lambda: cluster.create_client().get_status().healthy)
    cluster.kill(*list_replica_nodes(cluster.create_client("site-01"), 1))
    wait_for_refusal(cluster, "incomplete")
    status = wait_until(cluster.create_client().get_status)
    assert not status.healthy


def test_site_is_unhealthy_while_another_site_rebuilds_its_active_index(start_cluster):
    cluster = start_cluster(settings=SETTINGS | {"reembed_rate_limit": 1}, sites=2, **SINGLE_NODE)
    put_texts(cluster, create_texts("case", 3_000), "site-01")
    cluster.terminate("site-01-node-0")
    shutil.rmtree(get_data_directory(cluster, "site-01-node-0") / "indexes")
    cluster.restart("site-01-node-0")
    wait_until(lambda: cluster.create_client("site-01", "loader").get_document("case-0"))
    wait_for_refusal(cluster, "version_not_ready")
    status = wait_until(cluster.create_client().get_status)
    assert not status.healthy


def test_closed_site_is_unhealthy(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    put_texts(cluster, create_texts("case", 20), "site-01")
    restore_site(cluster, tmp_path / "site.backup")
    cluster.wait_until_healthy()
    wait_for_refusal(cluster, "refused")
    status = wait_until(cluster.create_client("site-01").get_status)
    assert not status.healthy


def test_status_names_the_failed_reload_of_a_second_gateway(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, gateways_per_site=2, **SINGLE_NODE)
    name = "site-00-gateway-1"
    Path(cluster.get_process(name).kit_directory, CONFIG_FILE).write_text("invalid TOML")
    reload_processes(cluster, [name], "reload failed")
    (site,) = run_json_command(
        "status", "--site", "site-00", "--directory", cluster.directory, expected_exit_code=1
    )["sites"]
    assert any(name in problem for problem in site["problems"])

    cluster.kill(name)
    result = run_command(
        "status", "--site", "site-00", "--directory", cluster.directory, expected_exit_code=1
    )
    assert f"{cluster.state.sites[0].gateway_urls[1]} did not answer" in result.stderr


def test_site_is_unhealthy_while_its_only_database_is_marked_corrupt(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    client = cluster.create_client()
    wait_until(lambda: client.get_status().healthy)
    for path in get_data_directory(cluster, "site-00-node-0").rglob("CURRENT"):
        path.with_name("CORRUPT").touch()
    problem = "site-00-node-0: the database of shard 0 is corrupt"
    status = wait_until(lambda: problem in (status := client.get_status()).problems and status)
    assert (status.healthy, status.replicas_healthy) == (False, True)
