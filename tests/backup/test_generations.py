"""After a loss of data, nothing of the earlier history is taken for the new one, and the site closes."""

import os
import shutil
from pathlib import Path

import msgspec
import pytest

from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.cluster.state import load_cluster_state
from tenbridge.errors import ConflictError
from tenbridge.storage.generation import read_clock_generation
from tests.backup.support import wait_for_saved_position
from tests.process.support import (
    Gateway,
    ScoreChecker,
    check_each_node,
    create_cluster,
    create_texts,
    get_data_directory,
    put_texts,
)
from tests.support import wait_until
from tests.support.commands import run_command
from tests.support.documents import read_texts

NODES = [f"site-00-node-{index}" for index in range(3)]
GATEWAY = "site-00-gateway-0"


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1) as cluster:
        yield cluster


def reopen_closed_site(cluster, expected_reason, accept_revived=False):
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    assert expected_reason in wait_until(lambda: admin.get_policy().closed_reason)
    cluster.wait_until_healthy("site-00")
    admin.change_policy(reopen=True, send_terms=True, accept_revived=accept_revived)


def replace_node(cluster, name, *options, expected_exit_code=0):
    arguments = ("cluster", "replace", name, "--directory", cluster.directory, *options)
    return run_command(*arguments, expected_exit_code=expected_exit_code).stderr


def copy_disk(cluster, name):
    cluster.kill(name)
    return shutil.copytree(get_data_directory(cluster, name), cluster.directory.parent / f"copy-of-{name}")


def install_disk(cluster, name, disk):
    cluster.wipe(name)
    disk.rename(get_data_directory(cluster, name))


def get_log_path(cluster, name):
    return max(get_data_directory(cluster, name).glob("log/shard-0/log/*.log"))


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def wait_for_reachable_nodes(cluster, node_count):
    client = cluster.create_client()
    wait_until(lambda: sum(node.reachable for node in client.get_status().nodes) == node_count)


def test_disk_from_before_a_loss_is_excluded(cluster):
    put_texts(cluster, create_texts("old", 20))
    # The former log has a higher term than the first election after the loss would have without generations.
    for _ in range(2):
        cluster.restart(*NODES)
        cluster.wait_until_healthy()
    old_disk = copy_disk(cluster, NODES[2])
    cluster.wipe(*NODES)
    cluster.restart(*NODES)
    reopen_closed_site(cluster, "shard 0 lost every copy")
    put_texts(cluster, texts := create_texts("new", 10))

    install_disk(cluster, NODES[2], old_disk)
    cluster.restart(NODES[2])
    admin = cluster.create_client(role="admin")
    problem = f"{NODES[2]}: its copy of shard 0 predates a loss of data; replace this node"
    wait_until(lambda: problem in admin.get_status().problems)
    assert (admin.get_status().healthy, admin.get_status().document_count) == (False, 10)
    ScoreChecker(cluster).check_site(Gateway(cluster), texts)

    replace_node(cluster, NODES[2])
    check_each_node(cluster, texts)
    assert admin.get_policy().closed_reason is None


def test_damaged_peer_blocks_a_replacement_and_keeps_no_index_of_lost_rows(cluster):
    dead_node, damaged_node, lagging_node = NODES
    put_texts(cluster, texts := create_texts("kept", 10))
    cluster.kill(lagging_node)
    # This many rows give the term index a file.
    put_texts(cluster, lost_texts := create_texts("lost", 1_100))
    wait_until(lambda: any(get_data_directory(cluster, damaged_node).glob("terms/shard-0/*")))
    lost_revision = cluster.create_client().get_document("lost-1099").revision
    # Only the damaged node itself knows of the loss.
    cluster.wipe(dead_node, GATEWAY)
    cluster.kill(damaged_node)
    path = get_log_path(cluster, damaged_node)
    flip_bit(path, min(path.read_bytes().index(text.encode()) for text in lost_texts.values()))
    cluster.restart(damaged_node)
    cluster.restart(damaged_node, lagging_node, GATEWAY)
    wait_for_reachable_nodes(cluster, 2)

    assert f"{damaged_node} has lost its copy" in replace_node(cluster, dead_node, expected_exit_code=1)
    replace_node(cluster, dead_node, "--accept-data-loss")
    reopen_closed_site(cluster, "shard 0 may have lost acknowledged writes")
    put_texts(cluster, new_texts := create_texts("new", 20) | {"marked": "xylophone"})
    assert cluster.create_client().get_document("new-0").revision > lost_revision
    check_each_node(cluster, texts | new_texts)
    for name in NODES:
        assert not any(get_data_directory(cluster, name).glob("terms/shard-0/*"))


def test_rolled_back_peer_blocks_a_replacement(cluster):
    dead_node, rolled_back_node, lagging_node = NODES
    put_texts(cluster, create_texts("deleted", 1))
    old_disk = copy_disk(cluster, rolled_back_node)
    cluster.start()
    cluster.kill(lagging_node)
    cluster.create_client(role="loader").delete_document("deleted-0")
    wait_for_saved_position(cluster)
    cluster.wipe(dead_node)
    install_disk(cluster, rolled_back_node, old_disk)
    cluster.restart(rolled_back_node, lagging_node, GATEWAY)
    client = cluster.create_client()
    wait_until(
        lambda: (
            sum(each.lacks_committed_entry for node in client.get_status().nodes for each in node.replicas)
            == 2
        )
    )

    assert "no other node has the last writes" in replace_node(cluster, dead_node, expected_exit_code=1)
    # The accepted loss closes the site even if no gateway remembers it.
    cluster.wipe(GATEWAY)
    cluster.restart(GATEWAY)
    wait_for_reachable_nodes(cluster, 2)
    replace_node(cluster, dead_node, "--accept-data-loss")
    reopen_closed_site(cluster, "shard 0 may have lost acknowledged writes")


def test_harmless_replacement_ignores_an_earlier_accepted_loss(cluster):
    put_texts(cluster, texts := create_texts("kept", 5))
    # The state after `replace --accept-data-loss`, if the node's original disk has returned instead.
    process = next(each for each in load_cluster_state(cluster.directory).processes if each.name == NODES[0])
    path = Path(process.kit_directory) / CONFIG_FILE
    config = msgspec.toml.decode(path.read_text()) | {"min_generation": read_clock_generation() + 1}
    path.write_bytes(msgspec.toml.encode(config))
    cluster.kill(NODES[0])
    wait_for_reachable_nodes(cluster, 2)
    replace_node(cluster, NODES[0])
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    wait_until(lambda: admin.get_status().replicas_healthy)
    assert admin.get_policy().closed_reason is None
    assert admin.get_status().document_count == len(texts)


def test_rollback_of_every_disk_closes_the_site(cluster):
    put_texts(cluster, create_texts("deleted", 1))
    old_disks = {name: copy_disk(cluster, name) for name in NODES}
    cluster.start()
    cluster.create_client(role="loader").delete_document("deleted-0")
    put_texts(cluster, create_texts("lost", 1))
    wait_for_saved_position(cluster)
    for name, disk in old_disks.items():
        install_disk(cluster, name, disk)
    cluster.restart(*NODES)
    reopen_closed_site(cluster, "shard 0 may have lost acknowledged writes", accept_revived=True)


@pytest.mark.parametrize(("shard", "damage_log"), [(0, flip_bit), (1, os.truncate)])
def test_only_replica_with_a_damaged_tail_closes_the_site(tmp_path, shard, damage_log):
    with create_cluster(tmp_path, sites=1, shards=2, replicas=1, nodes_per_site=1) as cluster:
        put_texts(cluster, texts := create_texts("kept", 10))
        path = max(get_data_directory(cluster, NODES[0]).glob(f"log/shard-{shard}/log/*.log"))
        previous_size = path.stat().st_size
        cluster.create_client(role="loader").delete_documents(list(texts))
        cluster.wipe(GATEWAY)
        cluster.kill(NODES[0])
        damage_log(path, previous_size)
        cluster.restart(NODES[0], GATEWAY)
        reopen_closed_site(cluster, f"shard {shard} may have lost acknowledged writes")


def test_torn_writes_on_every_replica_close_nothing(cluster):
    put_texts(cluster, texts := create_texts("kept", 10))
    cluster.kill(*NODES)
    for name in NODES:
        with get_log_path(cluster, name).open("ab") as file:
            file.write(b"half of a record")
    cluster.start()
    ScoreChecker(cluster).check_site(Gateway(cluster), texts)
    assert cluster.create_client(role="admin").get_policy().closed_reason is None


@pytest.mark.parametrize("installed_index", [0, 1])
def test_shard_that_a_restore_omitted_does_not_serve(tmp_path, installed_index):
    with create_cluster(tmp_path / "cluster", sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        admin, backup, plan = cluster.create_client(role="admin"), tmp_path / "backup", tmp_path / "plan"
        installed_node, omitted_node = NODES[installed_index], NODES[1 - installed_index]
        configs = {name: Path(cluster.get_process(name).kit_directory, "config.toml") for name in NODES[:2]}

        def install_backup(name):
            cluster.kill(name)
            run_command(
                "backup", "install", backup, "--config", configs[name], "--plan", plan, "--discard-data"
            )
            cluster.restart(name)

        put_texts(cluster, texts := create_texts("case", 10))
        admin.create_backup(backup)
        put_texts(cluster, dict.fromkeys(texts, "overwritten by mistake"))
        cluster.kill(*configs)
        # Without a gateway's positions, only the nodes can notice the omission.
        cluster.wipe(GATEWAY)
        run_command("backup", "plan", backup, "--config", configs[installed_node], "--output", plan)
        install_backup(installed_node)
        cluster.restart(omitted_node, GATEWAY)

        wait_until(lambda: any(f"{omitted_node}: ignores" in each for each in admin.get_status().problems))
        status = admin.get_status()
        assert not status.healthy
        assert not status.nodes[1 - installed_index].replicas[0].caught_up
        install_backup(omitted_node)
        reopen_closed_site(cluster, "restored from nothing")
        assert read_texts(cluster.create_client(), *texts) == list(texts.values())


def test_revision_from_before_a_restore_approves_no_other_text(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=2, shards=1, replicas=1, nodes_per_site=1) as cluster:
        loader, approver = cluster.create_client(role="loader"), cluster.create_client(role="approver")
        loader.put_document("report", "first draft")
        request_id = cluster.create_client("site-01").request_access("site-00", "report", "reason").request_id
        cluster.create_client(role="admin").create_backup(tmp_path / "backup")
        loader.put_document("report", "reviewed text")
        reviewed_revision = loader.get_document("report").revision
        cluster.wipe(NODES[0])
        run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
        reopen_closed_site(cluster, "restored from nothing")
        loader.put_document("report", "unreviewed text")

        with pytest.raises(ConflictError, match="review it again"):
            approver.approve_access_request(request_id, reviewed_revision, full_text=True)
        revision = loader.get_document("report").revision
        assert reviewed_revision < revision < 2**53
        approved = approver.approve_access_request(request_id, revision, full_text=True)
        assert approved.content.text == "unreviewed text"


def test_returned_disk_is_not_discarded_while_the_site_is_closed(cluster):
    put_texts(cluster, create_texts("only-copy", 1))
    old_disk = copy_disk(cluster, NODES[0])
    cluster.wipe(*NODES)
    cluster.restart(*NODES)
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    wait_until(lambda: admin.get_policy().closed_reason)
    cluster.wait_until_healthy()
    install_disk(cluster, NODES[0], old_disk)
    cluster.restart(NODES[0])
    wait_until(lambda: any("predates a loss" in each for each in admin.get_status().problems))
    assert "the only copy" in replace_node(cluster, NODES[0], expected_exit_code=1)
