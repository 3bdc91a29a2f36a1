"""A restore keeps a shard's state unless the backup proves that it is older."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from tenbridge.node.documents.backup import BackupService
from tenbridge.protocol.backup import BackupPosition, encode_frame, read_frames
from tenbridge.protocol.documents import Document
from tenbridge.protocol.generations import get_first_term
from tenbridge.storage.database import open_database
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.origins import BackupOrigin, is_superseded, is_unordered, read_origin
from tenbridge.storage.shard_state import ShardState
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import copy_disk, install_disk, reopen_closed_site
from tests.backup.test_newer_backup import NODE, create_clients, empty_nodes
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.support.documents import read_texts


@pytest.mark.xfail(reason="the backup does not name its history", raises=KnownIssueError, strict=True)
def test_backup_without_a_term_history_replaces_a_stale_document(start_cluster, tmp_path):
    cluster, path = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE), tmp_path / "backup"
    admin, loader = create_clients(cluster)
    loader.put_document("report", "old")
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_document("report", "new")
    admin.create_backup(path)
    with path.open("rb") as file:
        pages = [replace(page, next_cursor=page.next_cursor and "earlier") for page, _ in read_frames(file)]
    path.write_bytes(b"".join(map(encode_frame, pages)))
    wait_for_saved_position(cluster)
    install_disk(cluster, NODE, stale_disk)
    cluster.restart(NODE)
    reopen_closed_site(cluster, "may have lost")
    assert admin.restore_backup(path).unordered_count == 1
    with detect_known_issue():
        assert read_texts(loader, "report") == ["new"]


@pytest.mark.xfail(reason="the flag's mark names the first backup", raises=KnownIssueError, strict=True)
def test_put_before_a_second_restore_gets_the_private_flag_of_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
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
    with detect_known_issue():
        assert loader.get_document("report").private


@pytest.mark.xfail(reason="the state counts as up to date", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("generation", "origin"),
    [(0, BackupOrigin(0, 50, 4)), (5, BackupOrigin(3, 50, 6))],
    ids=["loss_before_the_upgrade", "later_backup_of_stale_state"],
)
def test_outdated_state_of_another_backup_is_replaced_or_reported(tmp_path, generation, origin):
    state, backup = ShardState(tmp_path, is_replicated=False), BackupPosition(0, 100, 5)
    state.apply_entry(1, get_first_term(generation), b"")
    assert is_superseded(state.store, origin, backup) or is_unordered(state.store, origin, backup)


@pytest.mark.xfail(reason="the count omits origin 0", raises=KnownIssueError, strict=True)
def test_document_of_an_earlier_release_is_counted_as_unordered(tmp_path):
    database = open_database(tmp_path)
    database.put(b"c" + bytes(8), msgspec.msgpack.encode([b"report"]))
    database.close()
    store, service = DocumentStore(tmp_path), AsyncMock(_shards=Mock())
    store.commit(1, get_first_term(5))
    service._shards.get_replica.return_value = Mock(log=AsyncMock(), state=Mock(store=store))
    service._restore_documents.return_value = 0
    backup = BackupPosition(0, 100, 5)
    request = Mock(backup=backup, documents=[Document("report", "new")], pairs=[], deleted_digests=[])
    assert is_unordered(store, read_origin(store, b"report"), backup)
    response = asyncio.run(BackupService._restore_entries(service, Mock(), request))
    with detect_known_issue():
        assert response.unordered_count == 1
