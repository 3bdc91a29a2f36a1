"""A provisioning command that refuses its input leaves the directory unchanged."""

from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from tenbridge.cluster import provisioning, replacement, rotation
from tenbridge.cluster.descriptions import (
    CoordinatorDescription,
    EtcdDescription,
    GatewayDescription,
    NodeDescription,
    OperatorDescription,
    SiteDescription,
)
from tenbridge.cluster.organisation import OrganisationDirectory
from tenbridge.config import Consortium, encode_config, load_config
from tenbridge.errors import ConfigurationError
from tests.cluster.test_provisioning import read_files

NODES = tuple(NodeDescription(name=f"node-{index}", address=f"127.0.0.1:{index + 1}") for index in range(3))
MOVED_NODES = tuple(replace(node, address=node.address + "0") for node in NODES)
GATEWAY = GatewayDescription(name="gateway", address="127.0.0.1:4")
SITE = SiteDescription(name="north", shard_count=2, nodes=NODES, gateways=(GATEWAY,))
COORDINATOR = CoordinatorDescription(name="hub", address="127.0.0.1:5", https_address="127.0.0.1:6")


@pytest.fixture
def north(tmp_path):
    provisioning.provision_site(SITE, directory := OrganisationDirectory(tmp_path / "north"))
    return directory


@pytest.fixture
def hub(tmp_path):
    directory = OrganisationDirectory(tmp_path / "hub")
    provisioning.provision_operator(OperatorDescription(coordinators=(COORDINATOR,)), directory)
    return directory


def distribute_consortium(hub, north):
    consortium = load_config(provisioning.write_consortium_file(hub, [north.entry_file], {}), Consortium)
    for directory in (hub, north):
        provisioning.install_consortium(directory, consortium)
    return consortium


def damage_certificate(entry):
    return replace(entry, ca_certificate=entry.ca_certificate.replace("MII", "NII", 1))


@contextmanager
def expect_refusal(directory, message):
    files = read_files(directory.path)
    with pytest.raises(ConfigurationError, match=message):
        yield
    assert read_files(directory.path) == files


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"nodes": (*MOVED_NODES[:2], NODES[2])}, "also moves name='node-1'"),
        ({"gateways": (replace(GATEWAY, listen_host="localhost"),)}, "described differently"),
        ({"nodes": (replace(NODES[0], address=NODES[1].address), *NODES[1:])}, "occurs 2 times"),
        ({"shard_count": 4}, "shards cannot move"),
        ({"name": "south"}, "belongs to 'north'"),
    ],
)
def test_refused_replacement_changes_nothing(hub, north, monkeypatch, change, message):
    distribute_consortium(hub, north)
    monkeypatch.setattr(replacement, "_plan_replacement", lambda *_: {})
    with expect_refusal(north, message):
        replacement.replace_deployed_node(replace(SITE, **change), north, "node-0", accept_data_loss=False)


def test_replacement_with_an_outdated_consortium_file_changes_nothing(hub, north, monkeypatch):
    outdated = replace(distribute_consortium(hub, north), revision=1)
    (north.kits_directory / "node-0/consortium.toml").write_bytes(encode_config(outdated))
    monkeypatch.setattr(replacement, "_plan_replacement", lambda *_: {})
    with expect_refusal(north, "is older than"):
        replacement.replace_deployed_node(SITE, north, "node-0", accept_data_loss=False)


def test_refused_description_creates_no_kit(hub, north):
    gateways = (replace(GATEWAY, name="added"), replace(GATEWAY, address="127.0.0.1:7"))
    with expect_refusal(north, "described differently"):
        provisioning.provision_site(replace(SITE, gateways=gateways), north)
    operator = OperatorDescription(
        coordinators=(replace(COORDINATOR, address="127.0.0.1:7"),),
        etcd=(EtcdDescription(name="etcd", address="127.0.0.1:8", peer_address="127.0.0.1:9"),),
    )
    with expect_refusal(hub, "described differently"):
        provisioning.provision_operator(operator, hub)


def test_outdated_entry_does_not_replace_the_assembled_file(hub, north, tmp_path):
    (outdated_entry := tmp_path / "entry.toml").write_bytes(north.entry_file.read_bytes())
    rotation.revoke_certificates(north, "node-0")
    distribute_consortium(hub, north)
    with expect_refusal(hub, "is older than"):
        provisioning.write_consortium_file(hub, [outdated_entry], {})


@pytest.mark.parametrize("is_installed", [False, True])
def test_file_with_a_damaged_certificate_is_not_installed(hub, north, is_installed):
    consortium = load_config(provisioning.write_consortium_file(hub, [north.entry_file], {}), Consortium)
    if is_installed:
        provisioning.install_consortium(north, consortium)
    with expect_refusal(north, "not a PEM certificate"):
        provisioning.install_consortium(north, damage_certificate(consortium))


@pytest.mark.parametrize("is_site_damaged", [False, True])
def test_damaged_installed_certificate_hides_no_revocation(hub, north, is_site_damaged):
    outdated = distribute_consortium(hub, north)
    rotation.revoke_certificates(north, "node-0")
    current = distribute_consortium(hub, north)
    damaged = damage_certificate(current)
    if is_site_damaged:
        damaged = replace(current, sites=tuple(map(damage_certificate, current.sites)))
    (path := hub.kits_directory / "hub/consortium.toml").write_bytes(encode_config(damaged))
    with expect_refusal(hub, "is older than"):
        provisioning.install_consortium(hub, outdated)
    provisioning.install_consortium(hub, current)
    assert load_config(path, Consortium) == current
