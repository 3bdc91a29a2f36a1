"""A recovery deletes or overwrites a document only if its state is proven to be older."""

import asyncio
import json
from contextlib import contextmanager
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from tenbridge.node.documents.backup import BackupService
from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.documents import Document
from tenbridge.protocol.generations import get_first_term
from tenbridge.storage.commands import StartTermCommand, encode_command
from tenbridge.storage.database import open_database
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.origins import BackupOrigin, is_superseded, is_unordered, read_origin
from tenbridge.storage.shard_state import ShardState
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import GATEWAY, copy_disk, install_disk, reopen_closed_site
from tests.backup.test_newer_backup import NODE, create_clients, empty_nodes
from tests.loading.memory_site import create_text
from tests.process.support import create_cluster
from tests.support.commands import run_command
from tests.support.documents import read_texts

SINGLE_NODE = {"sites": 1, "replicas": 1, "nodes_per_site": 1}


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=2, **SINGLE_NODE) as cluster:
        yield cluster


def restore_from_nothing(cluster, backup):
    cluster.wipe(NODE)
    run_command("cluster", "restore", backup, "--directory", cluster.directory)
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


def test_documents_that_were_deleted_and_saved_again_survive_both_kinds_of_restore(cluster, tmp_path):
    admin, loader = create_clients(cluster)

    def load_row(text):
        options = ("--format", "jsonl", "--chunk-size", 400, "--directory", cluster.directory)
        run_command("load", "-", *options, stdin=json.dumps({"id": "row", "text": text}))

    loader.put_document("report", "text", {"case_id": "case"})
    load_row(create_text("secret", 12))
    ids = ["report", "row", *loader.find_chunk_ids(["row"])]
    expected_texts = read_texts(loader, *ids)
    admin.create_backup(tmp_path / "backup")
    loader.delete_cases(["case"])
    loader.put_document("report", "text", {"case_id": "case"})
    load_row("short")

    restore_from_nothing(cluster, tmp_path / "backup")
    assert read_texts(loader, *ids) == expected_texts
    empty_nodes(cluster, NODE)
    assert admin.restore_backup(tmp_path / "backup").restored_count == len(ids) > 2
    assert read_texts(loader, *ids) == expected_texts


@pytest.mark.parametrize("lost_election_count", [1, 4])
def test_restore_replaces_only_the_writes_that_precede_an_undetected_rollback(tmp_path, lost_election_count):
    with create_cluster(tmp_path / "cluster", shards=1, **SINGLE_NODE) as cluster:
        admin, loader = create_clients(cluster)
        ids = ("lost-edit", "lost-delete", "recreated", "edited", "deleted")
        loader.put_documents({"id": each, "text": "old"} for each in ids)
        stale_disk = copy_disk(cluster, NODE)
        for _ in range(lost_election_count):
            cluster.kill(NODE)
            cluster.start()
        loader.put_document("lost-edit", "new")
        loader.delete_documents(["lost-delete", "recreated"])
        admin.create_backup(tmp_path / "backup")
        with hide_rollback(cluster, stale_disk):
            # These puts use the backup's log index again.
            for _ in range(30):
                loader.put_documents({"id": each, "text": "newest"} for each in ("recreated", "edited"))
            loader.delete_document("deleted")
        result = run_command("backup", "restore", tmp_path / "backup", "--directory", cluster.directory)
        assert read_texts(loader, *ids) == ["new", None, "newest", "newest", None]
        assert "Of unknown order: 2." in result.stdout


def create_position(*entries):
    return BackupPosition(0, entries[-1][1], 0, [EntryId(*each) for each in entries])


@pytest.mark.parametrize(
    ("origin", "backup", "expected_order"),
    [
        (2, create_position((1, 2, 11), (2, 9, 12)), "older"),
        (1, create_position((1, 5, 11), (7, 9, 99)), "older"),
        (0, create_position((2, 9, 12)), "older"),
        (2, create_position((1, 5, 11), (7, 9, 99)), "unknown"),
        (2, create_position((1, 2, 11), (2, 9, 99)), "unknown"),
        (2, create_position((1, 2, 11), (2, 3, 12), (3, 9, 99)), "unknown"),
        (0, BackupPosition(0, 100, 5), "unknown"),
        (2, create_position((1, 2, 11)), "current"),
        (get_first_term(5), BackupPosition(9, 100, 5), "current"),
        (BackupOrigin(0, 50, 4), BackupPosition(0, 100, 5), "older"),
        (BackupOrigin(0, 50, 4), BackupPosition(3, 100, 5), "unknown"),
        (BackupOrigin(0, 50, 6), BackupPosition(0, 100, 5), "unknown"),
        (BackupOrigin(0, 150, 4), BackupPosition(0, 100, 5), "unknown"),
        (BackupOrigin(0, 100, 5), BackupPosition(0, 100, 5), "current"),
    ],
)
def test_order_needs_a_common_history(tmp_path, origin, backup, expected_order):
    state = ShardState(tmp_path, is_replicated=False)
    for term, leader_id in ((1, 11), (2, 12), (get_first_term(5), 13)):
        for payload in (encode_command(StartTermCommand(leader_id)), b""):
            state.apply_entry(state.applied_index + 1, term, payload)
    assert is_superseded(state.store, origin, backup) == (expected_order == "older")
    assert is_unordered(state.store, origin, backup) == (expected_order == "unknown")


def test_put_before_a_second_restore_gets_the_private_flag_of_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(settings={"encoder_buckets": 4096}, shards=1, **SINGLE_NODE)
    admin, loader = create_clients(cluster)
    loader.put_document("report", "first")
    admin.create_backup(tmp_path / "first")
    wait_for_saved_position(cluster)
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "first")
    reopen_closed_site(cluster, "restored from a backup")
    loader.put_document("report", "second")
    stale_disk = copy_disk(cluster, NODE)
    cluster.restart(NODE)
    loader.put_document("report", "third", private=True)
    admin.create_backup(tmp_path / "newest")
    wait_for_saved_position(cluster)
    install_disk(cluster, NODE, stale_disk)
    cluster.restart(NODE)
    reopen_closed_site(cluster, "may have lost")
    loader.put_document("report", "fourth")
    admin.restore_backup(tmp_path / "newest")
    assert loader.get_document("report").private


def test_document_of_an_earlier_release_is_counted_as_unordered(tmp_path):
    database = open_database(tmp_path)
    database.put(b"c" + bytes(8), msgspec.msgpack.encode([b"report"]))
    database.close()
    store, service = DocumentStore(tmp_path), AsyncMock(_shards=Mock())
    store.commit(1, get_first_term(5))
    service._shards.get_replica.return_value = Mock(log=AsyncMock(), state=Mock(store=store))
    service._restore_documents.return_value = 0
    backup = BackupPosition(0, 100, 5)
    request = Mock(
        backup=backup,
        documents=[Document("report", "new")],
        pairs=[],
        idempotency_keys=[],
        deleted_digests=[],
    )
    assert is_unordered(store, read_origin(store, b"report"), backup)
    response = asyncio.run(BackupService._restore_entries(service, Mock(), request))
    assert response.unordered_count == 1


@pytest.mark.parametrize(
    ("generation", "origin", "expected"),
    [
        (0, BackupOrigin(0, 50, 4), True),
        (0, BackupOrigin(0, 100, 5), False),
        (0, BackupOrigin(0, 150, 6), False),
        (0, 0, False),
        (5, BackupOrigin(0, 50, 4), False),
    ],
)
def test_backup_of_the_current_generation_supersedes_only_an_older_one_of_it(
    tmp_path, generation, origin, expected
):
    """A shard that was emptied under an earlier release keeps generation 0, like that release's backups."""
    state, backup = ShardState(tmp_path, is_replicated=False), BackupPosition(generation, 100, 5)
    state.apply_entry(1, get_first_term(generation), b"")
    assert is_superseded(state.store, origin, backup) == expected
    assert not is_unordered(state.store, origin, backup)
