"""A restore keeps a shard's state unless the backup proves that it is older."""

import pytest
from msgspec.structs import replace

from tenbridge.protocol.backup import encode_frame, read_frames
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import copy_disk, install_disk, reopen_closed_site
from tests.backup.test_newer_backup import NODE, create_clients, empty_nodes
from tests.backup.test_repeated_writes import send_request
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


@pytest.mark.xfail(reason="only the backup holds the idempotency key", raises=KnownIssueError, strict=True)
def test_retry_between_a_loss_and_its_restore_revives_no_delete(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    (admin, loader), secret = create_clients(cluster), cluster.state.get_site("site-00").tokens["loader"]
    request = (cluster, "PUT", "/v1/documents/report", secret, {"text": "first"})
    assert send_request(*request) == 200
    loader.delete_document("report")
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    send_request(*request)
    admin.restore_backup(tmp_path / "backup")
    with detect_known_issue():
        assert read_texts(loader, "report") == [None]
