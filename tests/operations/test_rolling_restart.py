"""Graceful shutdown and rolling restarts of a real cluster under load."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenbridge.cluster.descriptions import NodeDescription
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.rolling_restart import run_restart_command
from tenbridge.config import encode_config
from tenbridge.errors import ConfigurationError, UnavailableError
from tests.operations.support import (
    SETTINGS,
    create_http_client,
    open_organisation,
    read_gateway_metric,
    run_load,
)
from tests.support import LocalCluster, wait_until
from tests.support.commands import run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("restart")
    with LocalCluster(directory, SETTINGS, sites=2, shards=3, gateways_per_site=2) as cluster:
        yield cluster


def count_leaders(cluster):
    samples = read_gateway_metric(cluster, "tenbridge_replica_is_leader")
    return Counter(sample.labels["node"] for sample in samples if sample.value)


def test_rolling_restart_fails_no_request_and_leaders_spread_again(cluster):
    old_pids = {process.pid for process in cluster.state.processes}
    with run_load(cluster, cluster.site_names, allows_failover=True) as load:
        run_command("cluster", "restart", "--directory", cluster.directory)
        wait_until(lambda: count_leaders(cluster) == dict.fromkeys(cluster.list_names("node", "site-00"), 1))
    assert old_pids.isdisjoint(process.pid for process in cluster.state.processes)
    for site, document_ids in load.written_ids.items():
        assert cluster.create_client(site).get_status().document_count == len(document_ids)
    for name in cluster.list_names():
        lines = [json.loads(line) for line in cluster.read_log(name).splitlines()]
        assert [line for line in lines if line["level"] == "error"] == []


def test_gateway_finishes_an_upload_that_outlasts_sigterm(cluster):
    site = cluster.state.get_site("site-01")

    def generate_lines(executor):
        for index in range(10):
            yield b'{"id": "upload-%d", "text": "slow upload"}\n' % index
            time.sleep(0.3)
            if index == 1:
                executor.submit(cluster.terminate, "site-01-gateway-0")

    with (
        ThreadPoolExecutor(1) as executor,
        create_http_client(cluster.state.ca_file, site.tokens["loader"]) as http,
    ):
        response = http.post(f"{site.gateway_urls[0]}/v1/documents", content=generate_lines(executor))
    assert response.json() == {"acknowledged": 10, "errors": []}
    assert "site-01-gateway-0" not in cluster.list_running()
    cluster.restart("site-01-gateway-0")


def test_rolling_restart_stops_nothing_at_an_unhealthy_site(cluster):
    cluster.kill("site-00-node-2")
    processes = cluster.state.processes
    arguments = ("--directory", cluster.directory, "--site", "site-00", "--timeout", 0)
    result = run_command("cluster", "restart", *arguments, expected_exit_code=1)
    assert "site-00-node-2 does not answer" in result.stderr
    assert cluster.state.processes == processes
    cluster.restart("site-00-node-2")


def test_deployed_restart_runs_the_command_for_each_process(cluster, tmp_path):
    cluster.wait_until_healthy()
    description_file = tmp_path / "site.toml"
    description_file.write_bytes(encode_config(Launcher(cluster.directory).load_layout().sites[1]))
    directory = open_organisation(cluster, "site-01").path
    command = f"touch {tmp_path}/{{name}}"
    run_command("rolling-restart", description_file, "--directory", directory, "--command", command)
    assert sorted(path.name for path in tmp_path.glob("site-01-*")) == sorted(
        cluster.list_names(site="site-01")
    )


def test_restart_command_gets_the_name_and_host_as_plain_words(tmp_path):
    node = NodeDescription(name="north-0", address="$HOME;x:7100")
    run_restart_command(f"touch '{tmp_path}/{{name}} {{host}}'", node)
    assert [path.name for path in tmp_path.iterdir()] == ["north-0 $HOME;x"]
    with pytest.raises(UnavailableError, match="exit_code=1"):
        run_restart_command("false {name}", node)
    with pytest.raises(ConfigurationError, match="must contain"):
        run_restart_command("true", node)
