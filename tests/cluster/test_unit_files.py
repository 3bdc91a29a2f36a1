import pytest

from tenbridge.cluster import provisioning
from tenbridge.cluster.descriptions import (
    CoordinatorDescription,
    GatewayDescription,
    NodeDescription,
    OperatorDescription,
    SiteDescription,
)
from tenbridge.cluster.organisation import OrganisationDirectory
from tenbridge.cluster.preflight import Preflight
from tenbridge.config import Settings

SITE = SiteDescription(
    name="north",
    replica_count=1,
    nodes=(NodeDescription(name="node", address="127.0.0.1:1"),),
    gateways=(GatewayDescription(name="gateway", address="127.0.0.1:2"),),
)
OPERATOR = OperatorDescription(
    coordinators=(CoordinatorDescription(name="hub", address="127.0.0.1:3", https_address="127.0.0.1:4"),)
)


@pytest.fixture
def north(tmp_path):
    north = OrganisationDirectory(tmp_path / "north")
    entry = provisioning.provision_site(SITE, north)
    operator = provisioning.provision_operator(OPERATOR, OrganisationDirectory(tmp_path / "operator"))
    provisioning.install_consortium(north, provisioning.assemble_consortium(operator, [entry], Settings()))
    return north


def set_audit_directory(kit, directory):
    with (kit / "config.toml").open("a") as file:
        file.write(f'\n[audit]\ndirectory = "{directory}"\n')


@pytest.mark.parametrize("name", ["node", "gateway"])
@pytest.mark.parametrize(
    ("audit_directory", "expected_addition"),
    [
        ("/mnt/audit log", ' "/mnt/audit log"'),
        ("../../../srv/audit", ' "/srv/audit"'),
        ("/var/lib/tenbridge/a", ""),
    ],
)
def test_unit_permits_the_audit_directory_and_outlives_a_killed_child(
    north, name, audit_directory, expected_addition
):
    set_audit_directory(north.kits_directory / name, audit_directory)
    provisioning.provision_site(SITE, north)
    lines = (north.kits_directory / name / f"tenbridge-{name}.service").read_text().splitlines()
    assert {f'ReadWritePaths="/var/lib/tenbridge"{expected_addition}', "OOMPolicy=continue"} <= set(lines)
    assert f'RequiresMountsFor="/var/lib/tenbridge"{expected_addition}' in lines[: lines.index("[Service]")]


def test_gateway_outweighs_a_node_on_its_machine(north):
    for name, weight in (("node", 100), ("gateway", 1_000)):
        unit = (north.kits_directory / name / f"tenbridge-{name}.service").read_text()
        assert f"CPUWeight={weight}" in unit.splitlines()


def test_preflight_fails_until_the_unit_can_write_the_audit_directory(north, tmp_path):
    kit, audit_directory = north.kits_directory / "node", tmp_path / "100% audit"

    def run_check():
        return dict(Preflight(kit / "config.toml").list_checks(contact_peers=False))["audit directory"]()

    set_audit_directory(kit, audit_directory)
    assert "ReadWritePaths" in run_check()[1]
    provisioning.provision_site(SITE, north)
    assert "does not exist" in run_check()[1]
    audit_directory.mkdir()
    assert run_check()[0] == "ok"
