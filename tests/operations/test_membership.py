"""A bank joins and leaves a real consortium under load, by the procedure in docs/how-to/deployment.md."""

import shutil
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from tenbridge import Client
from tenbridge.cluster import provisioning
from tenbridge.cluster.descriptions import GatewayDescription, NodeDescription, SiteDescription
from tenbridge.cluster.ports import PortReservation
from tenbridge.cluster.processes import ProcessGroup, spawn_process, stop_groups
from tenbridge.config import NodeConfig, load_config
from tenbridge.errors import RecoveryPendingError, UnavailableError
from tests.operations.support import (
    SETTINGS,
    open_organisation,
    publish_entries,
    reload_processes,
    run_load,
    train_model,
)
from tests.support import wait_until
from tests.support.commands import COMMAND


def describe_site(data_directory, ports):
    return SiteDescription(
        name="east",
        shard_count=2,
        replica_count=1,
        data_directory=data_directory,
        nodes=(NodeDescription(name="east-node", address=f"127.0.0.1:{ports[0]}"),),
        gateways=(GatewayDescription(name="east-gateway", address=f"127.0.0.1:{ports[1]}"),),
    )


@contextmanager
def run_site(site, organisation):
    marker = str(organisation.path)
    children = [
        spawn_process(
            [
                *COMMAND,
                process.role,
                "--config",
                str(organisation.kits_directory / process.name / "config.toml"),
            ],
            marker,
            organisation.path / f"{process.name}.log",
        )
        for process in site.processes
    ]
    try:
        yield
    finally:
        stop_groups([ProcessGroup(child.pid, marker) for child in children], grace_period_s=0)


def test_bank_joins_and_leaves_during_cutovers_without_a_failed_search(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=2)
    bank_processes = cluster.list_names("node") + cluster.list_names("gateway")
    coordinator, analyst = cluster.create_coordinator_client(), cluster.create_client()
    east = open_organisation(cluster, "east")

    def wait_for_search(version, site_count):
        def is_expected():
            response = analyst.search("laundered casino chips")
            return (response.model_version, response.coverage.site_count) == (version, site_count)

        wait_until(is_expected)

    with PortReservation() as reservation, run_load(cluster, cluster.site_names) as load:
        site = describe_site(cluster.directory / "data", reservation.allocate_ports(2))
        provisioning.provision_site(site, east)
        provisioning.install_consortium(east, publish_entries(cluster, [*cluster.site_names, "east"]))
        url, tokens = site.gateways[0].url, east.load_tokens().secrets
        with (
            run_site(site, east),
            Client(url, tokens["loader"], east.ca_file) as east_loader,
            Client(url, tokens["analyst"], east.ca_file, read_retry_timeout_s=0) as east_analyst,
        ):
            reload_processes(cluster, bank_processes)
            joining_version = coordinator.roll_back_model(1)
            reload_processes(cluster, ["coordinator-0"], "leading with epoch")
            wait_for_search(joining_version, 3)
            east_loader.put_document("case-1", "laundered casino chips")
            wait_until(lambda: analyst.search("laundered casino chips").hits[0].site == "east")
            loaders = [cluster.create_client(name, "loader") for name in cluster.site_names]
            assert "east" in train_model(cluster, [east_loader, *loaders]).contributors
            leaving_version = coordinator.roll_back_model(1)
            assert wait_until(lambda: east_analyst.search("forged invoice")).coverage.site_count == 3

            publish_entries(cluster)
            reload_processes(cluster, ["coordinator-0"], "leading with epoch")
            wait_for_search(leaving_version, 2)
            wait_until(lambda: cluster.create_client("site-01").search("invoice").coverage.site_count == 2)
            reload_processes(cluster, bank_processes)
            # The bank still runs and had open connections, but no member answers it any more.
            with pytest.raises(UnavailableError):
                east_analyst.search("forged invoice")
        wait_for_search(coordinator.roll_back_model(1), 2)
    assert load.site_counts == {2, 3}
    assert len(load.versions) >= 4


def test_training_fields_reach_the_kits_of_existing_nodes(tmp_path):
    site, east = describe_site(tmp_path, (1, 2)), provisioning.OrganisationDirectory(tmp_path / "east")
    config_file = east.kits_directory / "east-node/config.toml"
    provisioning.provision_site(site, east)
    old_config = load_config(config_file, NodeConfig)
    fields = {"train": False, "excluded_terms": ("Project Heron",)}
    provisioning.provision_site(replace(site, **fields), east)
    assert load_config(config_file, NodeConfig) == replace(old_config, **fields)
    provisioning.provision_site(site, east)
    assert not load_config(config_file, NodeConfig).train


def test_joined_bank_closes_after_losing_its_first_put_and_after_rejoining_with_empty_disks(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=1, replicas=1, nodes_per_site=1)
    east, data_directory = open_organisation(cluster, "east"), cluster.directory / "east-data"
    analyst = cluster.create_client()

    def publish_members(*additional_sites):
        consortium = publish_entries(cluster, [*cluster.site_names, *additional_sites])
        reload_processes(cluster, cluster.list_names("node") + cluster.list_names("gateway"))
        reload_processes(cluster, ["coordinator-0"], "leading with epoch")
        return consortium

    def wait_for_site_count(site_count):
        wait_until(lambda: analyst.search("cash").coverage.site_count == site_count)

    def open_client(role, **options):
        return Client(site.gateways[0].url, east.load_tokens().secrets[role], east.ca_file, **options)

    def check_closure_after_start():
        shutil.rmtree(data_directory)
        with run_site(site, east), open_client("loader") as loader, open_client("admin") as admin:
            assert "lost every copy" in wait_until(lambda: admin.get_policy().closed_reason)
            wait_until(lambda: admin.get_status().replicas_healthy)
            with (
                open_client("loader", write_retry_timeout_s=0) as client,
                pytest.raises(RecoveryPendingError),
            ):
                client.put_documents([{"id": "second", "text": "cash"}])
            admin.change_policy(reopen=True, serve_foreign=True)
            loader.put_documents([{"id": "second", "text": "cash"}])
            wait_for_site_count(3)

    with PortReservation() as reservation:
        site = describe_site(data_directory, reservation.allocate_ports(2))
        provisioning.provision_site(site, east)
        provisioning.install_consortium(east, publish_members("east"))
        with run_site(site, east), open_client("loader") as loader, open_client("admin") as admin:
            wait_until(lambda: loader.put_documents([{"id": "first", "text": "cash"}]))
            assert admin.get_policy().closed_reason is None
        check_closure_after_start()

        publish_members()
        wait_for_site_count(2)
        provisioning.install_consortium(east, publish_members("east"))
        check_closure_after_start()
