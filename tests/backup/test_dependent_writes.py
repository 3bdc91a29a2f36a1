"""Writes whose effect depends on the documents of another shard, which has lost data."""

import json
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE, Popen

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.protocol.data_loss import PositionReport
from tenbridge.protocol.documents import compute_shard
from tests.backup.support import read_gateway_file, wait_for_policy_copy
from tests.backup.test_generations import copy_disk, install_disk
from tests.backup.test_running_restore import (
    create_clients,
    empty_nodes,
    list_frames,
    post_frames,
    read_state,
    wait_for_closure,
)
from tests.process.support import apply_patches, create_cluster
from tests.records.support import create_legacy_lines
from tests.support import wait_until
from tests.support.commands import COMMAND, run_command

SHARD_COUNT, LOST_SHARD = 2, 1
LOST_NODE = f"site-00-node-{LOST_SHARD}"


@pytest.fixture
def cluster(tmp_path):
    topology = {"sites": 1, "shards": SHARD_COUNT, "replicas": 1, "nodes_per_site": SHARD_COUNT}
    with create_cluster(tmp_path / "cluster", **topology) as cluster:
        wait_for_policy_copy(cluster)
        yield cluster


def select_split_ids(first_suffix, second_suffix):
    """Return the ids that are in the intact shard with `first_suffix`, and in the lost one with the other."""
    ids = (f"row-{index}" for index in range(100))
    return [
        each
        for each in ids
        if compute_shard(each + first_suffix, SHARD_COUNT)
        != compute_shard(each + second_suffix, SHARD_COUNT)
        == LOST_SHARD
    ]


def wait_for_lost_shard_position(cluster, admin):
    (node,) = (each for each in admin.get_status().nodes if each.name == LOST_NODE)
    wait_until(
        lambda: (
            read_gateway_file(cluster, "positions", PositionReport).positions[LOST_SHARD][1]
            >= node.replicas[0].applied_index
        )
    )


def check_refused_writes(cluster, private_id, deleted_id):
    """An acknowledgement would claim that the recovering shard no longer holds their chunks."""
    client = cluster.create_client(role="loader", write_retry_timeout_s=0)
    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(client.put_document, private_id, "secret", private=True),
            pool.submit(client.delete_document, deleted_id),
            pool.submit(client.delete_cases, ["case"]),
        ]
    assert all(isinstance(each.exception(), UnavailableError) for each in futures)


@pytest.mark.parametrize("recovery", ["restore", "keep", "accept", "reopen"])
def test_repeated_write_deletes_the_legacy_chunk_that_a_loss_has_revived(cluster, tmp_path, recovery):
    admin, loader = create_clients(cluster)
    private_id, deleted_id = row_ids = select_split_ids("", "#2")[:2]
    all_ids = [*row_ids, *(f"{each}#2" for each in row_ids)]
    loader.put_documents(line for each in row_ids for line in create_legacy_lines(each, "secret", 2))
    # Like an upgrade, a restore leaves rows whose chunks are looked up at their first write only.
    admin.create_backup(tmp_path / "first")
    empty_nodes(cluster, *cluster.list_names("node"))
    admin.restore_backup(tmp_path / "first")
    admin.change_policy(reopen=True)
    cluster.terminate(LOST_NODE)
    stale_disk = copy_disk(cluster, LOST_NODE)
    cluster.start()

    def write_rows():
        loader.put_document(private_id, "secret", private=True)
        loader.delete_document(deleted_id)
        assert read_state(loader, all_ids) == {private_id: ("secret", True)}

    if recovery == "restore":
        admin.create_backup(tmp_path / "second")
    write_rows()
    if recovery == "restore":
        empty_nodes(cluster, LOST_NODE)
        assert set(post_frames(cluster, list_frames(tmp_path / "second")[:-1])) == {200}
        check_refused_writes(cluster, *row_ids)
        admin.restore_backup(tmp_path / "second")
    else:
        admin.create_backup(tmp_path / "second")
        wait_for_lost_shard_position(cluster, admin)
        install_disk(cluster, LOST_NODE, stale_disk)
        with apply_patches(*["delay_parent_scan"] if recovery != "keep" else []):
            cluster.restart(LOST_NODE)
        wait_for_closure(cluster)
    if recovery == "keep":
        admin.restore_backup(tmp_path / "second", keep_shards=[LOST_SHARD])
    elif recovery == "accept":
        check_refused_writes(cluster, *row_ids)
        admin.accept_data_loss()
    elif recovery == "reopen":
        admin.change_policy(reopen=True, accept_revived=True)
    assert len(read_state(loader, all_ids)) == 3
    write_rows()

    # The links have ended with the repeated write.
    cluster.kill(LOST_NODE)
    loader.put_document(private_id, "new text")


def test_load_does_not_take_a_lost_private_row_for_an_absent_one(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    case_id, path = select_split_ids("/2", "/1")[0], tmp_path / "rows.jsonl"
    arguments = ["load", str(path), "--directory", str(cluster.directory)]

    def write_rows(*rows):
        path.write_text("".join(json.dumps({"case_id": case_id, **row}) + "\n" for row in rows))

    write_rows({"text": "secret", "private": True})
    run_command(*arguments)
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, LOST_NODE)

    client = cluster.create_client(role="loader", read_retry_timeout_s=0, write_retry_timeout_s=0)
    lookups = [client.find_chunk_ids, client.find_padded_ids, client.list_file_documents]
    write_rows({"text": "inserted"}, {"text": "secret"})
    with ThreadPoolExecutor() as pool, Popen([*COMMAND, *arguments], stderr=PIPE, text=True) as load:
        futures = [pool.submit(each, [case_id]) for each in lookups]
        futures.append(pool.submit(client.count_private_documents))
        errors = [each.exception() for each in futures]
        assert "refuses writes" in load.stderr.readline()
        admin.restore_backup(tmp_path / "backup")
        output = load.stderr.read()
    assert read_state(loader, [f"{case_id}/1", f"{case_id}/2"]) == {f"{case_id}/1": ("secret", True)}
    assert "neither an id nor a flag" in output
    assert all(isinstance(each, UnavailableError) and "has lost data" in each.detail for each in errors)
