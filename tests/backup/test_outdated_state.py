"""State from before a restore must not be served after it."""

import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.cluster.ports import PortReservation
from tenbridge.cluster.processes import ProcessGroup, spawn_process, stop_groups
from tenbridge.config import Consortium, NodeConfig, encode_config, load_config
from tenbridge.errors import PermissionDeniedError
from tests.operations.support import reload_processes
from tests.process.support import SEARCH_TIMEOUT_MS, create_cluster
from tests.support import wait_until
from tests.support.commands import COMMAND, run_command

NODE, GATEWAY = "site-00-node-0", "site-00-gateway-0"


@pytest.fixture
def cluster(request, tmp_path):
    topology = {"sites": getattr(request, "param", 2), "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with create_cluster(tmp_path / "cluster", {"min_coverage": 0.5}, **topology) as cluster:
        yield cluster


@pytest.fixture
def admin(cluster):
    return cluster.create_client(role="admin", read_retry_timeout_s=60)


@pytest.mark.parametrize(
    ("cluster", "misses_record"),
    [
        (2, False),
        # The restored site reopens only while a majority of intact sites answers.
        pytest.param(
            5,
            True,
            marks=pytest.mark.xfail(
                reason="nothing tells the other site of the restore",
                raises=pytest.fail.Exception,
                strict=True,
            ),
        ),
    ],
    indirect=["cluster"],
)
def test_previous_host_serves_no_other_site_after_a_restore_at_a_new_address(
    cluster, admin, tmp_path, misses_record
):
    loader, backup, plan = cluster.create_client(role="loader"), tmp_path / "backup", tmp_path / "plan.json"
    loader.put_document("deleted", "case file")
    requester, approver = cluster.create_client("site-01"), cluster.create_client(role="approver")
    request_id = requester.request_access("site-00", "deleted", "reason").request_id
    approver.approve_access_request(request_id, loader.get_document("deleted").revision, full_text=True)
    admin.create_backup(backup)
    absent_names = ["site-01-node-0", "site-01-gateway-0"] if misses_record else []
    cluster.kill(NODE, GATEWAY, *absent_names)
    gateway = cluster.get_process(GATEWAY)
    former_directories = {
        directory: shutil.copytree(directory, tmp_path / f"former-gateway-{index}")
        for index, directory in enumerate((gateway.data_directory, gateway.kit_directory))
    }

    def search_previous_host():
        response = cluster.create_client("site-01").search("case file", timeout_ms=SEARCH_TIMEOUT_MS)
        return response if all(each.reason == "refused" for each in response.missing_sites) else None

    with PortReservation() as reservation:
        address = f"127.0.0.1:{reservation.allocate_ports(1)[0]}"
        consortium_file = Path(cluster.state.consortium_file)
        consortium = load_config(consortium_file, Consortium)
        site, *other_sites = consortium.sites
        moved_site = replace(site, nodes=(replace(site.nodes[0], address=address),))
        kit = shutil.copytree(cluster.get_process(NODE).kit_directory, tmp_path / "kit")
        for directory in (kit, Path(cluster.get_process(GATEWAY).kit_directory)):
            (directory / "entry.toml").write_bytes(encode_config(moved_site))
        config = load_config(Path(cluster.get_process(NODE).kit_directory) / CONFIG_FILE, NodeConfig)
        config = replace(
            config, listen_address=address, data_directory=tmp_path / "data", entry_file=kit / "entry.toml"
        )
        (config_file := kit / CONFIG_FILE).write_bytes(encode_config(config))
        run_command("backup", "plan", backup, "--config", config_file, "--output", plan)
        run_command("backup", "install", backup, "--config", config_file, "--plan", plan)
        consortium_file.write_bytes(encode_config(replace(consortium, sites=(moved_site, *other_sites))))
        reload_processes(cluster, cluster.list_names("coordinator"))
        consortium_file.write_bytes(encode_config(consortium))
        child = spawn_process([*COMMAND, "node", "--config", str(config_file)], str(kit), kit / "node.log")
        try:
            cluster.restart(GATEWAY)
            cluster.wait_until_healthy("site-00")
            admin.change_policy(reopen=True)
            loader.delete_document("deleted")
            if misses_record:
                informed_names = [
                    name for each in other_sites[1:] for name in cluster.list_names(site=each.name)
                ]
                cluster.kill(*cluster.list_names("coordinator"), GATEWAY, *informed_names)
                # A restarted node serves only after a gateway's report, so the former gateway starts too.
                for directory, copy in former_directories.items():
                    shutil.rmtree(directory)
                    shutil.copytree(copy, directory)
                absent_names.append(GATEWAY)
            cluster.restart(NODE, *absent_names)
            # Without the informed sites, too few confirm a search's version.
            assert misses_record or wait_until(search_previous_host).hits == []
            # A node that has just started may refuse for another reason, so the refusal must last.
            for _ in range(300 if misses_record else 1):
                with pytest.raises(PermissionDeniedError):
                    requester.get_access_request(request_id)
                time.sleep(0.1)
        finally:
            stop_groups([ProcessGroup(child.pid, str(kit))], 0)
            child.wait()
