"""Rotation and revocation on a real cluster under load, and consortium files with altered entries."""

import asyncio
import shutil
import ssl
import tomllib
from datetime import timedelta
from pathlib import Path

import pytest
import tomli_w
from cryptography import x509
from msgspec.structs import replace

from tenbridge import CoordinatorClient
from tenbridge.config import OPERATOR, NodeEntry, ProcessConfig, split_address
from tenbridge.errors import PermissionDeniedError, UnreachableError
from tenbridge.protocol.documents import GET_DOCUMENT, GetRequest
from tenbridge.protocol.method import Empty
from tenbridge.protocol.search import PING_SEARCH
from tenbridge.protocol.site import REPLICATE
from tenbridge.security import certificates
from tenbridge.transport.network import Network
from tests.operations.support import (
    SETTINGS,
    load_consortium_file,
    open_organisation,
    publish_entries,
    read_gateway_metric,
    reload_processes,
    replace_consortium_file,
    run_load,
    run_provision_command,
    train_model,
)
from tests.support import LocalCluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("credentials"), SETTINGS, sites=2, shards=2) as cluster:
        yield cluster


def create_network(directory, name, consortium):
    files = {"certificate_file": directory / "certificate.pem", "key_file": directory / "key.pem"}
    config = ProcessConfig(name=name, consortium_file=directory, data_directory=directory, **files)
    return Network(config, consortium)


def copy_kit(cluster, name, directory):
    return shutil.copytree(cluster.get_process(name).kit_directory, directory / name)


def call_node(kit, consortium, node, method, request):
    async def send_request():
        network = create_network(kit, kit.name, consortium)
        try:
            return await network.get_peer(node).call(method, request, 20)
        finally:
            network.close()

    return asyncio.run(send_request())


def test_renewal_changes_the_key_of_https_and_internal_tls(cluster):
    gateway = cluster.get_process("site-00-gateway-0")
    kit = Path(gateway.kit_directory)
    old_key = (kit / "key.pem").read_bytes()
    names = cluster.list_names(site="site-00")
    with run_load(cluster, cluster.site_names):
        for name in names:
            run_provision_command(cluster, "site-00", "renew", name, "--days", 3000)
        reload_processes(cluster, names)
    assert (kit / "key.pem").read_bytes() != old_key
    served_certificate = ssl.get_server_certificate(split_address(gateway.addresses[0]))
    assert served_certificate == (kit / "certificate.pem").read_text()
    expiries = read_gateway_metric(cluster, "tenbridge_certificate_expiry_timestamp_seconds")
    assert sorted(sample.labels["process"] for sample in expiries) == sorted(names)
    assert all(sample.value > kit.stat().st_mtime + 2990 * 86400 for sample in expiries)


def test_reload_with_a_mismatched_key_changes_nothing(cluster):
    key_file = Path(cluster.get_process("site-00-gateway-0").kit_directory) / "key.pem"
    key = key_file.read_bytes()
    key_file.write_bytes(certificates.encode_private_key(certificates.generate_private_key()))
    reload_processes(cluster, ["site-00-gateway-0"], "reload failed")
    assert sum(sample.value for sample in read_gateway_metric(cluster, "tenbridge_reload_failed")) == 1
    assert "site-00-gateway-0 could not reload" in cluster.create_client().get_status().problems[-1]
    assert cluster.create_client().search("invoice").coverage.fraction == 1
    key_file.write_bytes(key)
    reload_processes(cluster, ["site-00-gateway-0"])
    assert sum(sample.value for sample in read_gateway_metric(cluster, "tenbridge_reload_failed")) == 0


@pytest.mark.parametrize("name", ["site-00-node-0", "site-00-gateway-0"])
def test_reload_with_an_expired_certificate_changes_nothing(cluster, name, tmp_path):
    kit, valid_kit = Path(cluster.get_process(name).kit_directory), copy_kit(cluster, name, tmp_path)
    public_key = x509.load_pem_x509_certificate((kit / "certificate.pem").read_bytes()).public_key()
    expired = open_organisation(cluster, "site-00").authority.issue_certificate(
        public_key, role=name.split("-")[2], name=name, hosts=["127.0.0.1"], validity=timedelta(seconds=-1)
    )
    (kit / "certificate.pem").write_bytes(certificates.encode_certificate(expired))
    reload_processes(cluster, [name], "reload failed")
    cluster.wait_until_healthy()
    shutil.copy(valid_kit / "certificate.pem", kit)
    reload_processes(cluster, [name])


def test_coordinator_returns_to_its_earlier_files_if_the_reloaded_ones_fail(cluster):
    process = cluster.get_process("coordinator-0")
    path = Path(process.kit_directory) / "config.toml"
    content = path.read_text()
    config = tomllib.loads(content)
    path.write_text(tomli_w.dumps(config | {"https_address": config["listen_address"]}))
    reload_processes(cluster, [process.name], "reload failed")
    cluster.wait_until(cluster.create_coordinator_client().get_status)
    path.write_text(content)
    reload_processes(cluster, [process.name])


def test_revocation_closes_open_connections_at_the_own_site_and_then_at_others(cluster, tmp_path):
    name = "site-00-gateway-0"
    old_kit = copy_kit(cluster, name, tmp_path)

    def revoke_at_own_site():
        run_provision_command(cluster, "site-00", "revoke", name)
        reload_processes(cluster, [name])
        reload_processes(cluster, cluster.list_names("node", "site-00"))

    def revoke_at_other_site():
        publish_entries(cluster)
        reload_processes(cluster, cluster.list_names(site="site-01"))

    async def use_old_certificate():
        network = create_network(old_kit, name, load_consortium_file(cluster))
        own_node, other_node = network.get_peer("site-00-node-0"), network.get_peer("site-01-node-0")
        for peer, revoke in ((own_node, revoke_at_own_site), (other_node, revoke_at_other_site)):
            await peer.call(PING_SEARCH, Empty(), 20)
            await asyncio.to_thread(revoke)
            for _ in range(5):
                with pytest.raises(UnreachableError):
                    await peer.call(PING_SEARCH, Empty(), 20)
                await asyncio.sleep(0.2)
        network.close()

    with run_load(cluster, cluster.site_names):
        asyncio.run(use_old_certificate())
    assert "is revoked" in cluster.read_log("site-01-node-0")


@pytest.mark.parametrize("caller", ["site-01-node-0", "site-01-gateway-0", "coordinator-0"])
def test_other_organisations_can_neither_replicate_nor_read(cluster, tmp_path, caller):
    kit = copy_kit(cluster, caller, tmp_path)
    for method, request in ((REPLICATE, b""), (GET_DOCUMENT, GetRequest(0, "case"))):
        with pytest.raises(PermissionDeniedError):
            call_node(kit, load_consortium_file(cluster), "site-00-node-0", method, request)


def test_altered_consortium_file_admits_nobody_to_a_site(cluster, tmp_path):
    genuine = load_consortium_file(cluster)
    own, other = genuine.sites
    authority, key = certificates.CertificateAuthority.create("site-00"), certificates.generate_private_key()
    certificate = authority.issue_certificate(key.public_key(), role="gateway", name="extra", hosts=["extra"])
    kit = tmp_path / "extra"
    kit.mkdir()
    (kit / "key.pem").write_bytes(certificates.encode_private_key(key))
    (kit / "certificate.pem").write_bytes(certificates.encode_certificate(certificate))
    bundle = own.ca_certificate + certificates.encode_certificate(authority.certificate).decode()
    extra_node = NodeEntry(name="extra", address=other.nodes[0].address, shards=(0, 1))
    altered = replace(own, ca_certificate=bundle, nodes=(*own.nodes, extra_node))
    caller_view = replace(genuine, sites=(altered, other))

    replace_consortium_file(cluster, caller_view)
    reload_processes(cluster, ["site-00-node-0"])
    cluster.restart("site-00-node-1")
    replace_consortium_file(cluster, replace(genuine, sites=(own, other, altered)))
    reload_processes(cluster, ["site-00-node-2"], "is used by two sites")
    for node in cluster.list_names("node", "site-00"):
        with pytest.raises(UnreachableError):
            call_node(kit, caller_view, node, GET_DOCUMENT, GetRequest(0, "case"))
    cluster.wait_until_healthy("site-00")
    replace_consortium_file(cluster, genuine)
    assert "entry_file applies" in cluster.read_log("site-00-node-0")


def test_authorities_rotate_under_load_and_rounds_still_commit(cluster, tmp_path):
    old_kit = copy_kit(cluster, "site-00-gateway-0", tmp_path)
    old_consortium = load_consortium_file(cluster)
    organisations = ("site-00", OPERATOR)

    def run_step(step):
        for organisation in organisations:
            run_provision_command(cluster, organisation, "rotate-ca", step)
        publish_entries(cluster)
        reload_processes(cluster, cluster.list_names())

    run_provision_command(cluster, "site-00", "rotate-ca", "switch", expected_exit_code=1)
    run_step("start")
    run_provision_command(cluster, "site-00", "rotate-ca", "finish", expected_exit_code=1)
    with open(cluster.state.ca_file, "a") as client_bundle:
        client_bundle.writelines(
            open_organisation(cluster, name).ca_file.read_text() for name in organisations
        )
    with run_load(cluster, cluster.site_names):
        run_step("switch")
        run_step("finish")
        train_model(cluster, [cluster.create_client(site, "loader") for site in cluster.site_names])
    consortium = load_consortium_file(cluster)
    assert old_consortium.sites[0].ca_certificate not in consortium.sites[0].ca_certificate
    with pytest.raises(UnreachableError):
        call_node(old_kit, old_consortium, "site-01-node-0", PING_SEARCH, Empty())


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not on PATH")
def test_operator_rotates_the_authority_of_etcd_and_three_coordinators(start_cluster):
    cluster = start_cluster(
        settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1, coordinators=3
    )
    for step in ("start", "switch", "finish"):
        run_provision_command(cluster, OPERATOR, "rotate-ca", step)
        publish_entries(cluster)
        for member in cluster.list_names("etcd"):
            cluster.restart(member)
        reload_processes(cluster, cluster.list_names(site="site-00"))
        reload_processes(cluster, cluster.list_names("coordinator"), "restarting the service")
    access, ca_file = cluster.state.coordinator, open_organisation(cluster, OPERATOR).ca_file
    for url in access.urls:
        with CoordinatorClient(url, access.token, ca_file) as coordinator:
            assert wait_until(lambda coordinator=coordinator: coordinator.list_models().active_version) == 1
