"""The steps of docs/how-to/deployment.md, with one directory per organisation."""

import shutil
import time
import tomllib
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from tenbridge import Client
from tenbridge.cluster import provisioning, rotation
from tenbridge.cluster.descriptions import OperatorDescription, SiteDescription
from tenbridge.cluster.organisation import OrganisationDirectory
from tenbridge.cluster.ports import PortReservation, is_port_listening
from tenbridge.cluster.preflight import run_checks
from tenbridge.cluster.processes import ProcessGroup, spawn_process, stop_groups
from tenbridge.config import Consortium, GatewayConfig, NodeEntry, Settings, load_config
from tenbridge.errors import ConfigurationError
from tests.support import wait_until
from tests.support.commands import COMMAND, run_command, run_json_command

SITE = """
name = "{name}"
shard_count = 2
replica_count = 1
data_directory = "data"
nodes = [{{ name = "{name}-node", address = "127.0.0.1:{0}" }}]
gateways = [{{ name = "{name}-gateway", address = "127.0.0.1:{1}" }}]
"""
OPERATOR = """
data_directory = "data"
coordinators = [{{ name = "hub-coordinator", address = "127.0.0.1:{0}", https_address = "127.0.0.1:{1}" }}]
"""


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    root = tmp_path_factory.mktemp("deployment")
    (root / "data").mkdir()
    with PortReservation() as reservation:
        ports = reservation.allocate_ports(8)
        (root / "north.toml").write_text(SITE.format(*ports[0:], name="north"))
        (root / "south.toml").write_text(SITE.format(*ports[2:], name="south"))
        (root / "hub.toml").write_text(OPERATOR.format(*ports[4:]))
        for command, name in [("site", "north"), ("site", "south"), ("operator", "hub")]:
            run_command("provision", command, root / f"{name}.toml", "--directory", root / name)
        entries = [root / name / "entry.toml" for name in ("north", "south")]
        run_command("provision", "assemble", *entries, "--directory", root / "hub", "--set", "min_coverage=1")
        for name in ("north", "south"):
            run_command("provision", "install", root / "hub/consortium.toml", "--directory", root / name)
        yield SimpleNamespace(
            root=root, ports=ports, consortium=load_config(root / "hub/consortium.toml", Consortium)
        )


@pytest.fixture
def north(deployment, tmp_path):
    """A copy of one bank's provisioning directory."""
    return OrganisationDirectory(shutil.copytree(deployment.root / "north", tmp_path / "north"))


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_findings(kit, contact_peers=False):
    results = run_checks(kit / "config.toml", contact_peers=contact_peers)
    return {item.check: item.result for item in results if item.result != "ok"}


def test_secrets_stay_with_their_owner(deployment):
    north = OrganisationDirectory(deployment.root / "north")
    secrets = [token.encode() for token in north.load_tokens().secrets.values()]
    secrets.append((north.path / "private/ca-key.pem").read_bytes().splitlines()[2])
    for path, content in read_files(deployment.root).items():
        if not path.is_relative_to(north.path / "private"):
            assert not any(secret in content for secret in secrets), path
        if b"PRIVATE KEY" in content:
            assert path.stat().st_mode & 0o077 == 0
    assert b"PRIVATE KEY" not in north.entry_file.read_bytes()


@pytest.mark.parametrize("change", [{"revision": 2**40}, {"revoked_serials": ("ab12",)}])
def test_outdated_consortium_file_is_not_installed(deployment, north, change):
    provisioning.install_consortium(north, msgspec.structs.replace(deployment.consortium, **change))
    files = read_files(north.path)
    with pytest.raises(ConfigurationError, match="is older than"):
        provisioning.install_consortium(north, deployment.consortium)
    assert read_files(north.path) == files


def test_consortium_file_of_an_earlier_rotation_step_is_not_installed(deployment, north, tmp_path):
    hub = OrganisationDirectory(shutil.copytree(deployment.root / "hub", tmp_path / "hub"))
    # A certificate's validity has a resolution of one second.
    time.sleep(1)
    earlier_files = [deployment.consortium]
    for steps in (
        [rotation.add_next_authority],
        [rotation.switch_authority, rotation.remove_previous_authority],
    ):
        for run_step in steps:
            run_step(hub)
        current = msgspec.structs.replace(deployment.consortium, ca_certificate=hub.ca_file.read_text())
        provisioning.install_consortium(north, current)
        for consortium in earlier_files:
            with pytest.raises(ConfigurationError, match="is older than"):
                provisioning.install_consortium(north, consortium)
        earlier_files.append(current)


def test_restarted_rotation_is_installed(deployment, north, tmp_path):
    for name in ("first", "second"):
        hub = OrganisationDirectory(shutil.copytree(deployment.root / "hub", tmp_path / name))
        rotation.add_next_authority(hub)
        consortium = msgspec.structs.replace(deployment.consortium, ca_certificate=hub.ca_file.read_text())
        assert provisioning.install_consortium(north, consortium)


@pytest.mark.parametrize("damaged_text", ["=", "MII"])
def test_damaged_consortium_file_is_replaced(deployment, north, damaged_text):
    path = north.kits_directory / "north-node/consortium.toml"
    path.write_text(path.read_text().replace(damaged_text, "?"))
    provisioning.install_consortium(north, deployment.consortium)
    assert load_config(path, type(deployment.consortium)) == deployment.consortium


def test_unit_file_names_the_installed_paths(north):
    unit = (north.kits_directory / "north-node/tenbridge-north-node.service").read_text()
    assert '"/opt/tenbridge/bin/tenbridge" "node" "--config" "/etc/tenbridge/north-node/config.toml"' in unit


def test_repeated_provisioning_keeps_keys_and_refuses_changes(deployment, north):
    site = load_config(deployment.root / "north.toml", SiteDescription)
    files = read_files(north.path)
    provisioning.provision_site(site, north)
    for changes, expected_message in [
        ({"shard_count": 3}, "shards cannot move"),
        ({"data_directory": Path("/elsewhere")}, "delete that kit"),
        ({"name": "south"}, "belongs to 'north'"),
    ]:
        with pytest.raises(ConfigurationError, match=expected_message):
            provisioning.provision_site(msgspec.structs.replace(site, **changes), north)
    assert read_files(north.path) == files


@pytest.mark.parametrize(
    "removed_names",
    [
        ["ca.pem"],
        ["entry.toml"],
        ["ca.pem", "entry.toml", "kits"],
        ["entry.toml", "private/issued/entry.toml"],
    ],
    ids=str,
)
def test_repeated_provisioning_restores_absent_public_files(deployment, north, tmp_path, removed_names):
    rotation.revoke_certificates(north, "north-node")
    paths = (
        north.ca_key_file,
        north.ca_file,
        north.entry_file,
        north.kits_directory / "north-node/entry.toml",
    )
    expected_contents = [path.read_bytes() for path in paths]
    for index, name in enumerate(removed_names):
        (north.path / name).rename(tmp_path / f"moved-{index}")
    provisioning.provision_site(load_config(deployment.root / "north.toml", SiteDescription), north)
    assert [path.read_bytes() for path in paths] == expected_contents


def test_outdated_entry_undoes_no_revocation(deployment, north):
    outdated_entry = north.entry_file.read_bytes()
    serials = rotation.revoke_certificates(north, "north-node")
    north.entry_file.write_bytes(outdated_entry)
    provisioning.provision_site(load_config(deployment.root / "north.toml", SiteDescription), north)
    assert list(north.load_entry().revoked_serials) == serials


@pytest.mark.parametrize("name", ["signing-key.pem", "tokens.toml", "entry.toml"])
def test_repeated_provisioning_refuses_to_replace_a_lost_file(deployment, tmp_path, name):
    hub = OrganisationDirectory(shutil.copytree(deployment.root / "hub", tmp_path / "hub"))
    for path in list(hub.path.rglob(name)):
        path.unlink()
    files = read_files(hub.path)
    with pytest.raises(ConfigurationError, match=f"{name} is missing"):
        provisioning.provision_operator(load_config(deployment.root / "hub.toml", OperatorDescription), hub)
    assert read_files(hub.path) == files


@pytest.mark.parametrize(
    ("is_kit_deleted", "expected_roles"), [(False, {"admin", "auditor"}), (True, {"admin"})]
)
def test_new_gateway_kit_omits_removed_tokens(deployment, north, is_kit_deleted, expected_roles):
    site = load_config(deployment.root / "north.toml", SiteDescription)
    config_file = north.kits_directory / "north-gateway/config.toml"
    table = tomllib.loads(config_file.read_text())
    table["tokens"] = [token for token in table["tokens"] if token["role"] in ("admin", "auditor")]
    config_file.write_bytes(msgspec.toml.encode(table))
    if is_kit_deleted:
        shutil.rmtree(config_file.parent)
    gateway = msgspec.structs.replace(site.gateways[0], name="new-gateway", address="127.0.0.1:1")
    provisioning.provision_site(msgspec.structs.replace(site, gateways=(*site.gateways, gateway)), north)
    config = load_config(north.kits_directory / "new-gateway/config.toml", GatewayConfig)
    assert {token.role for token in config.tokens} == expected_roles


def test_new_gateway_kit_has_the_settings_that_gateways_share(deployment, north):
    site = load_config(deployment.root / "north.toml", SiteDescription)
    config_file = north.kits_directory / "north-gateway/config.toml"
    oidc = {"issuer": "issuer", "audience": "tenbridge", "jwks_url": "https://localhost/keys", "roles": {}}
    webhook = {"url": "https://localhost/events", "secret": "s" * 32, "ca_file": "roots/webhook.pem"}
    shared_settings = {"oidc": oidc, "webhook": webhook, "record_query_text": True}
    config_file.write_bytes(msgspec.toml.encode(tomllib.loads(config_file.read_text()) | shared_settings))
    (config_file.parent / "roots").mkdir()
    (config_file.parent / webhook["ca_file"]).write_text("certificate")
    gateway = msgspec.structs.replace(site.gateways[0], name="new-gateway", address="127.0.0.1:1")
    provisioning.provision_site(msgspec.structs.replace(site, gateways=(*site.gateways, gateway)), north)
    kit = north.kits_directory / "new-gateway"
    assert tomllib.loads((kit / "config.toml").read_text()).items() >= shared_settings.items()
    assert (kit / webhook["ca_file"]).read_text() == "certificate"


def test_retired_gateway_kit_restores_no_token(deployment, north):
    site = load_config(deployment.root / "north.toml", SiteDescription)
    gateway = msgspec.structs.replace(site.gateways[0], name="new-gateway")
    provisioning.provision_site(msgspec.structs.replace(site, gateways=(gateway,)), north)
    config = load_config(north.kits_directory / "new-gateway/config.toml", GatewayConfig)
    assert {token.role for token in config.tokens} == {"admin"}


def test_outdated_operator_entry_is_not_published(deployment, north, tmp_path):
    hub = OrganisationDirectory(shutil.copytree(deployment.root / "hub", tmp_path / "hub"))
    outdated_entry = hub.entry_file.read_bytes()
    serials = rotation.revoke_certificates(hub, hub.list_kits()[0].name)
    rotation.add_next_authority(hub)
    hub.entry_file.write_bytes(outdated_entry)
    consortium = load_config(provisioning.write_consortium_file(hub, [north.entry_file], {}), Consortium)
    assert (list(consortium.revoked_serials), consortium.ca_certificate) == (serials, hub.ca_file.read_text())
    provisioning.install_consortium(hub, consortium)
    with pytest.raises(ConfigurationError, match="differs"):
        provisioning.install_consortium(hub, deployment.consortium)


def test_outdated_entry_restores_no_removed_authority(deployment, north):
    rotation.add_next_authority(north)
    rotation.switch_authority(north)
    outdated_entry = north.entry_file.read_bytes()
    rotation.remove_previous_authority(north)
    expected_entry = north.entry_file.read_bytes()
    north.entry_file.write_bytes(outdated_entry)
    north.ca_file.unlink()
    provisioning.provision_site(load_config(deployment.root / "north.toml", SiteDescription), north)
    assert north.entry_file.read_bytes() == expected_entry


def test_bank_refuses_a_consortium_file_that_alters_its_entry(deployment, north):
    own, other = deployment.consortium.sites
    extra_node = NodeEntry(name="extra", address="extra.example:1", shards=(0,))
    for changes in ({"nodes": (*own.nodes, extra_node)}, {"ca_certificate": other.ca_certificate}):
        sites = (msgspec.structs.replace(own, **changes), other)
        with pytest.raises(ConfigurationError, match="entry for 'north' differs"):
            provisioning.install_consortium(
                north, msgspec.structs.replace(deployment.consortium, sites=sites)
            )


def test_operator_refuses_inconsistent_entries(deployment):
    north, south = deployment.consortium.sites
    for changes, expected_message in [
        ({"name": "north"}, "site='north' occurs 2 times"),
        ({"nodes": north.nodes}, "name='north-node' occurs 2 times"),
        ({"ca_certificate": north.ca_certificate}, "belongs to 'north'"),
        ({"shard_count": 3}, "shard_count=3"),
    ]:
        sites = [north, msgspec.structs.replace(south, **changes)]
        with pytest.raises(ConfigurationError, match=expected_message):
            provisioning.assemble_consortium(deployment.consortium, sites, Settings())


def test_preflight_finds_a_damaged_kit(north):
    kit = north.kits_directory / "north-gateway"
    run_command("provision", "renew", kit.name, "--directory", north.path, "--days", 5)
    assert list_findings(kit)["validity"] == "warning"
    (kit / "key.pem").chmod(0o644)
    assert list_findings(kit)["private key"] == "failed"
    shutil.copy(north.kits_directory / "north-node/certificate.pem", kit)
    result = run_command("preflight", "--config", kit / "config.toml", "--offline", expected_exit_code=1)
    assert "is for 'north-node', not 'north-gateway'" in result.stdout


def test_kits_form_a_consortium_and_survive_a_renewal(deployment, tmp_path):
    kits = {kit.name: kit for kit in deployment.root.glob("*/kits/*")}
    processes = {}

    def start_process(name):
        command = [*COMMAND, name.partition("-")[2], "--config", str(kits[name] / "config.toml")]
        processes[name] = spawn_process(command, str(tmp_path), tmp_path / f"{name}.log")

    def stop_process(name):
        stop_groups([ProcessGroup(processes[name].pid, str(tmp_path))], grace_period_s=10)
        return processes.pop(name).wait()

    def create_client(name, port, role):
        tokens = tomllib.loads((deployment.root / name / "private/tokens.toml").read_text())["secrets"]
        return Client(f"https://127.0.0.1:{port}", tokens[role], deployment.root / name / "ca.pem")

    assert all(list_findings(kit) == {} for kit in kits.values())
    assert set(list_findings(kits["north-gateway"], contact_peers=True).values()) == {"warning"}
    try:
        for name in kits:
            start_process(name)
        wait_until(lambda: all(map(is_port_listening, deployment.ports[:6])))
        results = run_json_command("preflight", "--config", kits["north-gateway"] / "config.toml")
        assert [item["result"] for item in results if item["check"].startswith("peer")] == ["ok"] * 3
        with (
            create_client("south", deployment.ports[3], "loader") as loader,
            create_client("north", deployment.ports[1], "analyst") as analyst,
        ):
            wait_until(lambda: loader.get_status().active_version)
            loader.put_document("case-1", "forged invoice")
            assert wait_until(lambda: analyst.search("forged invoice").hits)[0].site == "south"

            certificate = (kits["south-node"] / "certificate.pem").read_bytes()
            run_command("provision", "renew", "south-node", "--directory", deployment.root / "south")
            assert (kits["south-node"] / "certificate.pem").read_bytes() != certificate
            assert stop_process("south-node") == 0
            start_process("south-node")
            assert wait_until(lambda: analyst.search("forged invoice").hits)[0].id == "case-1"

        # A bank that the running members do not know yet is refused by them.
        (tmp_path / "east.toml").write_text(SITE.format(*deployment.ports[6:], name="east"))
        east = OrganisationDirectory(tmp_path / "east")
        entry = provisioning.provision_site(load_config(tmp_path / "east.toml", SiteDescription), east)
        sites = (*deployment.consortium.sites, entry)
        provisioning.install_consortium(east, msgspec.structs.replace(deployment.consortium, sites=sites))
        findings = list_findings(east.kits_directory / "east-node", contact_peers=True)
        assert findings["peer hub-coordinator"] == "failed"
    finally:
        for name in list(processes):
            stop_process(name)
