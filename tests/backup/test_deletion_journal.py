"""The gateways repeat the deletes that a shard has lost."""

from contextlib import contextmanager

import pytest

from tenbridge.gateway.deletion_journal import JOURNAL_FILE
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import GATEWAY, copy_disk, install_disk, reopen_closed_site
from tests.backup.test_newer_backup import NODE, create_clients, empty_nodes
from tests.process.support import create_cluster, get_data_directory
from tests.support.commands import run_command
from tests.support.documents import read_texts

SINGLE_NODE = {"sites": 1, "replicas": 1, "nodes_per_site": 1}


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=2, **SINGLE_NODE) as cluster:
        yield cluster


def restore_from_nothing(cluster, backup, *options):
    cluster.wipe(NODE)
    run_command("cluster", "restore", backup, "--directory", cluster.directory, *options)
    reopen_closed_site(cluster, "restored from nothing")


@contextmanager
def hide_rollback(cluster, stale_disk):
    """Roll the node back. An emptied gateway accepts writes until its disk returns at the end."""
    wait_for_saved_position(cluster)
    gateway_disk = copy_disk(cluster, GATEWAY)
    cluster.wipe(GATEWAY)
    install_disk(cluster, NODE, stale_disk)
    cluster.start()
    yield
    install_disk(cluster, GATEWAY, gateway_disk)
    cluster.restart(GATEWAY)
    reopen_closed_site(cluster, "may have lost")


def test_deletes_after_the_backup_survive_both_kinds_of_restore(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    bulk_ids = [f"bulk-{index}" for index in range(3_000)]
    loader.put_documents({"id": each, "text": "first"} for each in [*bulk_ids, "single", "recreated"])
    loader.put_documents({"id": each, "text": "first", "metadata": {"case_id": 7}} for each in ("a", "b"))
    loader.delete_document("recreated")
    loader.put_document("recreated", "second")
    loader.put_training_pairs([{"query": "query", "document_id": "recreated"}])
    admin.create_backup(tmp_path / "backup")
    loader.delete_documents(bulk_ids)
    loader.delete_cases(["7"], except_ids=["b"])
    loader.delete_document("single")
    cluster.kill(NODE, GATEWAY)
    cluster.restart(GATEWAY)

    restore_from_nothing(cluster, tmp_path / "backup")
    assert read_texts(loader, "single", "a", "b", "recreated") == [None, None, "first", "second"]
    assert admin.get_status().document_count == 2

    empty_nodes(cluster, NODE)
    assert admin.restore_backup(tmp_path / "backup").restored_count == 2
    admin.change_policy(reopen=True)
    summary = admin.create_backup(tmp_path / "last")
    assert (summary.document_count, summary.pair_count) == (2, 1)


def test_restore_undoes_deletes_only_on_request(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_documents({"id": each, "text": "text"} for each in ("mistake", "later"))
    admin.create_backup(tmp_path / "first")
    loader.delete_document("mistake")
    restore_from_nothing(cluster, tmp_path / "first", "--undo-deletes")
    assert read_texts(loader, "mistake") == ["text"]

    admin.create_backup(tmp_path / "second")
    loader.delete_document("later")
    restore_from_nothing(cluster, tmp_path / "second")
    assert read_texts(loader, "mistake", "later") == ["text", None]


def test_emptied_gateway_copies_earlier_deletes_and_repeats_them_after_a_rollback(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=1, **SINGLE_NODE) as cluster:
        _, loader = create_clients(cluster)
        loader.put_documents({"id": each, "text": "text"} for each in ("first", "second", "kept"))
        stale_disk = copy_disk(cluster, NODE)
        cluster.start()
        loader.delete_document("first")
        cluster.wipe(GATEWAY)
        cluster.start()
        loader.delete_document("second")
        wait_for_saved_position(cluster)
        install_disk(cluster, NODE, stale_disk)
        cluster.restart(NODE)
        reopen_closed_site(cluster, "may have lost")
        assert read_texts(loader, "first", "second", "kept") == [None, None, "text"]


def test_rolled_back_node_that_reuses_log_indexes_gets_its_deletes_and_documents_back(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=1, **SINGLE_NODE) as cluster:
        admin, loader = create_clients(cluster)
        loader.put_documents({"id": each, "text": "old"} for each in ("deleted", "edited", "recreated"))
        loader.delete_document("recreated")
        loader.put_document("recreated", "new")
        stale_disk = copy_disk(cluster, NODE)
        cluster.start()
        loader.put_document("edited", "new")
        admin.create_backup(tmp_path / "backup")
        loader.delete_document("deleted")
        with hide_rollback(cluster, stale_disk):
            for index in range(20):
                loader.put_document(f"later-{index}", "text")
        assert read_texts(loader, "deleted", "recreated") == [None, "new"]
        admin.restore_backup(tmp_path / "backup")
        assert read_texts(loader, "deleted", "edited", "later-0") == [None, "new", "text"]


def test_writes_after_an_undetected_rollback_survive_the_journal_and_a_restore(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=1, **SINGLE_NODE) as cluster:
        admin, loader = create_clients(cluster)
        ids = ("recreated", "edited", "deleted")
        loader.put_documents({"id": each, "text": "old"} for each in ids)
        stale_disk = copy_disk(cluster, NODE)
        cluster.start()
        admin.create_backup(tmp_path / "backup")
        loader.delete_document("recreated")
        with hide_rollback(cluster, stale_disk):
            loader.put_documents({"id": each, "text": "new"} for each in ids[:2])
            loader.delete_document("deleted")
        admin.restore_backup(tmp_path / "backup")
        assert read_texts(loader, *ids) == ["new", "new", None]


def test_emptied_gateway_copies_the_deletes_of_erased_rows(cluster, tmp_path):
    admin, loader = create_clients(cluster)
    loader.put_documents({"id": each, "text": "first"} for each in ("erased", "recreated"))
    loader.delete_document("recreated")
    loader.put_document("recreated", "second")
    admin.create_backup(tmp_path / "backup")
    loader.delete_document("erased")
    admin.erase_deleted_documents()
    cluster.kill(NODE)
    cluster.wipe(GATEWAY)
    cluster.start()
    # A case deletion updates the journal from every shard.
    loader.delete_cases(["unknown"])
    restore_from_nothing(cluster, tmp_path / "backup")
    assert read_texts(loader, "erased", "recreated") == [None, "second"]


def test_corrupt_journal_stops_no_delete(cluster):
    _, loader = create_clients(cluster)
    loader.put_document("report", "text")
    (get_data_directory(cluster, GATEWAY) / JOURNAL_FILE).write_bytes(b"corrupt" * 1_000)
    loader.delete_document("report")
    assert read_texts(loader, "report") == [None]
