import os
import shutil
import signal
import socket
import tomllib
from pathlib import Path

import pytest

from tenbridge.cluster import launcher
from tenbridge.cluster.etcd import EtcdMembership
from tenbridge.cluster.layout import Layout, Topology
from tenbridge.config import load_config, split_address
from tenbridge.errors import ConfigurationError
from tests.support import wait_until
from tests.support.commands import run_command
from tests.support.local_cluster import DEFAULT_SETTINGS

SINGLE_NODE = {"sites": 1, "shards": 1, "replicas": 1, "nodes_per_site": 1}


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--set", "min_coverage=1.5"], "min_coverage=1.5"),
        (["--set", "round_timeout_s=soon"], "round_timeout_s=soon"),
        (["--set", "reembed_rate_limit=nan"], "reembed_rate_limit=nan"),
        (["--set", "min_coverge=0.5"], "min_coverge='0.5': unknown setting"),
        (["--set", "min_coverage"], "'min_coverage': expected KEY=VALUE"),
        (["--sites", "0"], "sites=0"),
        (["--nodes-per-site", "2"], "nodes_per_site=2"),
        (["--gateways-per-site", "3,0"], "gateways_per_site"),
        (["--gateways-per-site", "3;1"], "'3;1': expected a count"),
        (["--registry", "redis"], "registry='redis'"),
        (["--coordinators", "3", "--registry", "sqlite"], "coordinators=3"),
    ],
)
def test_bad_option_is_named_and_creates_nothing(tmp_path, arguments, expected_message):
    result = run_command("cluster", "up", "--directory", tmp_path, *arguments, expected_exit_code=1)
    assert expected_message in result.stderr
    assert not any(tmp_path.iterdir())


def test_last_gateway_count_applies_to_all_further_sites():
    topology = Topology(sites=5, gateways_per_site=(3, 2, 1))
    assert list(map(topology.get_gateway_count, range(5))) == [3, 2, 1, 1, 1]


def test_cluster_lifecycle(start_cluster):
    cluster = start_cluster(sites=1, shards=2)
    directory = ("--directory", cluster.directory)
    for process in cluster.state.processes:
        assert os.getpgid(process.pid) == process.pid
        assert not Path(process.log_file).is_relative_to(process.data_directory)
    cluster.create_client(role="loader").put_document("a", "kept across restarts")

    node = cluster.get_process("site-00-node-1")
    os.kill(node.pid, signal.SIGKILL)
    run_command("cluster", "start", *directory, node.name)
    assert cluster.get_process(node.name).pid != node.pid
    assert cluster.get_process(node.name).addresses == node.addresses

    cluster.wipe(node.name)
    gateway = cluster.get_process("site-00-gateway-0")
    run_command("cluster", "up", *directory)
    assert cluster.get_process(gateway.name) == gateway
    assert "shards=2" in run_command("cluster", "up", *directory, "--shards", 4, expected_exit_code=1).stderr

    run_command("cluster", "up", *directory, "--set", "min_coverage=0.5")
    settings = tomllib.loads(Path(cluster.state.consortium_file).read_text())["settings"]
    assert settings == DEFAULT_SETTINGS | {"min_coverage": 0.5}
    assert cluster.get_process(gateway.name).pid != gateway.pid
    assert cluster.create_client().get_document("a").text == "kept across restarts"

    cluster.pause(node.name)
    run_command("cluster", "down", *directory)
    assert cluster.list_running() == []


def test_start_failures_name_their_cause(start_cluster, monkeypatch):
    cluster = start_cluster(**SINGLE_NODE)
    gateway = cluster.get_process("site-00-gateway-0")
    cluster.kill(gateway.name)
    monkeypatch.setattr(launcher, "_PORT_RELEASE_TIMEOUT_S", 0)
    with (
        socket.create_server(split_address(gateway.addresses[0])),
        pytest.raises(ConfigurationError, match="another program uses"),
    ):
        cluster.restart(gateway.name)

    cluster.kill(*cluster.list_names())
    Path(gateway.kit_directory, "config.toml").write_text("name = 7")
    result = run_command("cluster", "up", "--directory", cluster.directory, expected_exit_code=1)
    assert f"name={gateway.name} exited" in result.stderr
    assert "name=7" in result.stderr
    assert cluster.list_running() == []


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
def test_etcd_member_rejoins_with_an_empty_or_old_directory(start_cluster, tmp_path):
    cluster = start_cluster(**SINGLE_NODE, coordinators=3, registry="etcd")
    operator = load_config(cluster.directory / "layout.toml", Layout).operator
    membership = EtcdMembership(operator, operator.etcd[0])
    coordinator = cluster.create_coordinator_client()

    cluster.wipe("etcd-1")
    cluster.restart("etcd-1")
    wait_until(lambda: all(map(membership.is_serving, operator.etcd)))

    data_directory = cluster.get_process("etcd-2").data_directory
    cluster.pause("etcd-2")
    shutil.copytree(data_directory, tmp_path / "backup")
    cluster.resume("etcd-2")
    coordinator.wait_for_version(coordinator.roll_back_model(1), timeout_s=120)
    cluster.wipe("etcd-2")
    shutil.copytree(tmp_path / "backup", data_directory)
    cluster.restart("etcd-2")

    cluster.kill("etcd-0")
    wait_until(lambda: all(map(membership.is_serving, operator.etcd[1:])))
    wait_until(lambda: coordinator.list_models().active_version == 2)
