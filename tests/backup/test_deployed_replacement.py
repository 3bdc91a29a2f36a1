"""Replaces a node of a provisioned site by one at another address."""

import shutil

import msgspec

from tenbridge import Client
from tenbridge.cluster import provisioning
from tenbridge.cluster.descriptions import (
    CoordinatorDescription,
    GatewayDescription,
    NodeDescription,
    OperatorDescription,
    SiteDescription,
)
from tenbridge.cluster.organisation import OrganisationDirectory
from tenbridge.cluster.ports import PortReservation
from tenbridge.cluster.processes import ProcessGroup, spawn_process, stop_groups
from tenbridge.config import Settings, SiteEntry, encode_config, load_config
from tenbridge.security.certificates import format_serial
from tests.support import wait_until
from tests.support.commands import COMMAND, run_command


def test_node_is_replaced_at_a_new_address(tmp_path):
    north, hub = OrganisationDirectory(tmp_path / "north"), OrganisationDirectory(tmp_path / "hub")
    children = {}

    def start_process(role, name, organisation=north):
        command = [*COMMAND, role, "--config", str(organisation.kits_directory / name / "config.toml")]
        children[name] = spawn_process(command, f"{name}@{tmp_path}", tmp_path / f"{name}.log")

    def stop_processes(*names):
        stop_groups([ProcessGroup(children[name].pid, f"{name}@{tmp_path}") for name in names], 0)
        for name in names:
            children.pop(name).wait()

    def is_healthy():
        return client.get_status().healthy

    with PortReservation() as reservation:
        addresses = [f"127.0.0.1:{port}" for port in reservation.allocate_ports(7)]
        nodes = [NodeDescription(name=f"node-{index}", address=addresses.pop()) for index in range(3)]
        gateway = GatewayDescription(name="gateway", address=addresses.pop())
        coordinator = CoordinatorDescription(
            name="hub", address=addresses.pop(), https_address=addresses.pop()
        )
        data_directory = tmp_path / "data"
        site = SiteDescription(
            name="north",
            shard_count=2,
            data_directory=data_directory,
            nodes=tuple(nodes),
            gateways=(gateway,),
        )
        operator = OperatorDescription(data_directory=data_directory, coordinators=(coordinator,))
        consortium = provisioning.assemble_consortium(
            provisioning.provision_operator(operator, hub),
            [provisioning.provision_site(site, north)],
            Settings(encoder_buckets=4096),
        )
        for organisation in (north, hub):
            provisioning.install_consortium(organisation, consortium)
        kit = north.kits_directory / "node-0"
        (kit / "config.toml").write_text("train = false\n" + (kit / "config.toml").read_text())
        former_key = (kit / "key.pem").read_bytes()
        former_serials = tuple(map(format_serial, north.list_issued_certificates("node-0")))
        client = Client(gateway.url, north.load_tokens().secrets["loader"], north.ca_file)
        try:
            start_process("coordinator", "hub", hub)
            for process in site.processes:
                start_process(process.role, process.name)
            wait_until(is_healthy)
            client.put_document("a", "saved")
            stop_processes("node-0")
            shutil.rmtree(data_directory / "node-0")
            nodes[0] = NodeDescription(name="node-0", address=addresses.pop())
            description = tmp_path / "north.toml"
            description.write_bytes(encode_config(msgspec.structs.replace(site, nodes=tuple(nodes))))

            output = run_command(
                "provision", "replace", description, "node-0", "--directory", north.path
            ).stdout

            assert "to the operator" in output
            assert (kit / "key.pem").read_bytes() != former_key
            for process in site.processes:
                entry = load_config(north.kits_directory / process.name / "entry.toml", SiteEntry)
                assert entry.revoked_serials == former_serials
            assert "train = false" in (kit / "config.toml").read_text()
            start_process("node", "node-0")
            for process in (*nodes[1:], gateway):
                stop_processes(process.name)
                start_process(process.role, process.name)
            wait_until(is_healthy)
            stop_processes("node-1")
            wait_until(lambda: client.put_document("b", "written through the replacement"))
            assert client.get_document("a").text == "saved"
        finally:
            client.close()
            stop_processes(*children)
