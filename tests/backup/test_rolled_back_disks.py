"""Rolled-back disks use terms and indexes again. A gateway must still notice the entries that they lack."""

import pytest

from tenbridge.errors import UnavailableError
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import GATEWAY, NODES, copy_disk, install_disk, reopen_closed_site
from tests.process.support import create_cluster, create_texts, put_texts
from tests.support import wait_until
from tests.support.commands import run_command

COORDINATOR = "coordinator-0"
DETECTION_TIMEOUT_S = 8


@pytest.mark.parametrize(
    ("replica_count", "later_event"), [(3, "none"), (1, "none"), (3, "compaction"), (1, "election")]
)
def test_rollback_closes_the_site_although_new_entries_pass_the_gateways_position(
    tmp_path, replica_count, later_event
):
    topology = {"sites": 1, "shards": 1, "replicas": replica_count, "nodes_per_site": replica_count}
    with create_cluster(tmp_path / "cluster", gateways_per_site=2, **topology) as cluster:
        nodes, other_gateway = cluster.list_names("node"), cluster.list_names("gateway")[1]
        put_texts(cluster, create_texts("deleted", 1))
        cluster.kill(*nodes)
        old_disks = {name: copy_disk(cluster, name) for name in nodes}
        cluster.start()
        cluster.create_client(role="loader").delete_document("deleted-0")
        wait_for_saved_position(cluster)
        cluster.kill(GATEWAY, *nodes)
        cluster.wipe(other_gateway)
        for name, disk in old_disks.items():
            install_disk(cluster, name, disk)

        # The other gateway follows the new history to a higher position.
        cluster.restart(*nodes, other_gateway)
        loader = cluster.create_client(role="loader")
        for index in range(10):
            loader.put_document("new", f"text {index}")
        if later_event == "compaction":
            run_command("erase", "--directory", cluster.directory)
        elif later_event == "election":
            cluster.restart(*nodes)
        loader.put_document("new", "last text")
        assert cluster.create_client(role="admin").get_policy().closed_reason is None

        cluster.restart(GATEWAY)
        reopen_closed_site(cluster, "shard 0 may have lost acknowledged writes", accept_revived=True)


def test_rollback_of_every_disk_closes_the_site_if_the_gateway_starts_last(start_cluster):
    cluster = start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=1)
    loader, admin = (
        cluster.create_client(role="loader"),
        cluster.create_client(role="admin", read_retry_timeout_s=120),
    )
    loader.put_document("deleted", "text")
    wait_for_saved_position(cluster)
    cluster.kill(*NODES)
    old_disks = {name: copy_disk(cluster, name) for name in NODES}
    cluster.start()
    loader.delete_document("deleted")
    wait_for_saved_position(cluster)
    cluster.kill(GATEWAY, COORDINATOR, *NODES)
    for name, disk in old_disks.items():
        install_disk(cluster, name, disk)
    cluster.restart(*NODES, COORDINATOR)
    # The shard may have forgotten its votes too, so it gives none before a gateway has reported.
    with pytest.raises(UnavailableError, match="site-00"):
        cluster.create_coordinator_client(write_retry_timeout_s=15).roll_back_model(1)
    cluster.restart(GATEWAY)
    assert wait_until(lambda: admin.get_policy().closed_reason, DETECTION_TIMEOUT_S, "the closure")
