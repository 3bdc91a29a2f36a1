"""A site is not healthy while its searches are refused for lack of other sites."""

import pytest

from tenbridge.errors import InsufficientCoverageError
from tests.support import LocalCluster
from tests.support.commands import run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 3, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    settings = {"min_coverage": 0.6, "encoder_buckets": 4096}
    with LocalCluster(tmp_path_factory.mktemp("status"), settings, **topology) as cluster:
        yield cluster


def wait_for_problem(cluster, expected_text):
    client = cluster.create_client(read_retry_timeout_s=0)
    with pytest.raises(InsufficientCoverageError):
        client.search("cash", timeout_ms=10_000)
    cluster.wait_until(lambda: any(expected_text in problem for problem in client.get_status().problems))
    status = client.get_status()
    assert (status.healthy, status.replicas_healthy) == (False, True)


def test_status_names_the_sites_that_are_down(cluster):
    client = cluster.create_client()
    try:
        cluster.kill(*cluster.list_names(site="site-01"))
        cluster.wait_until(lambda: client.get_status().healthy)
        cluster.kill(*cluster.list_names(site="site-02"))
        wait_for_problem(cluster, "site-01 (unreachable), site-02 (unreachable)")
        output = run_command(
            "status", "--directory", cluster.directory, "--site", "site-00", expected_exit_code=1
        ).stdout
        assert output.splitlines()[1].split()[:2] == ["site-00", "NO"]
        assert "site-00: searches are refused" in output
    finally:
        cluster.start()
    cluster.wait_until(lambda: client.get_status().healthy)


def test_status_names_the_sites_that_block_it_and_a_restart_proceeds(cluster):
    client, admin = cluster.create_client(), cluster.create_client("site-01", "admin")
    admin.change_policy(block_sites=["site-00"])
    cluster.create_client("site-02", "admin").change_policy(serve_foreign=False)
    try:
        wait_for_problem(cluster, "site-01 (refused), site-02 (refused)")
        run_command("cluster", "restart", "--directory", cluster.directory, "--site", "site-00")
    finally:
        admin.change_policy(unblock_sites=["site-00"])
        cluster.create_client("site-02", "admin").change_policy(serve_foreign=True)
    cluster.wait_until(lambda: client.get_status().healthy)
