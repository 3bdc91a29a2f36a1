"""Provisioning steps restore no removed trust."""

import shutil

import pytest

from tenbridge.cluster import provisioning, rotation
from tenbridge.cluster.descriptions import SiteDescription
from tenbridge.cluster.organisation import OrganisationDirectory
from tenbridge.config import load_config

SITE = """
name = "north"
shard_count = 1
replica_count = 1
nodes = [{ name = "node", address = "127.0.0.1:7001" }]
gateways = [{ name = "gateway", address = "127.0.0.1:7002" }]
"""


@pytest.mark.parametrize("step", ["revoke", "provision", "upgrade"])
def test_outdated_ca_file_restores_no_removed_authority(tmp_path, step):
    (tmp_path / "north.toml").write_text(SITE)
    north = OrganisationDirectory(tmp_path / "north")
    provisioning.provision_site(load_config(tmp_path / "north.toml", SiteDescription), north)
    rotation.add_next_authority(north)
    outdated_bundle = north.ca_file.read_bytes()
    rotation.switch_authority(north)
    rotation.remove_previous_authority(north)
    north.ca_file.write_bytes(outdated_bundle)
    if step == "upgrade":
        (north.path / "private/issued/entry.toml").unlink()
    if step == "revoke":
        rotation.revoke_certificates(north, "node")
    else:
        shutil.rmtree(north.kits_directory / "node")
        provisioning.provision_site(load_config(tmp_path / "north.toml", SiteDescription), north)
        assert north.ca_file.read_bytes() != outdated_bundle
    for path in (north.entry_file, north.kits_directory / "node" / "ca.pem"):
        assert path.read_text().count("BEGIN CERTIFICATE") == 1
    rotation.add_next_authority(north)
    assert north.entry_file.read_text().count("BEGIN CERTIFICATE") == 2
