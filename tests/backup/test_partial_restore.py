"""A restore yields whole records and all of the backup's state, or says what it lacks."""

from functools import partial

import pytest
from msgspec.structs import replace

from tenbridge.errors import ConflictError
from tenbridge.protocol.backup import ShardEntries, encode_frame, read_frames
from tenbridge.protocol.documents import compute_shard, decode_document
from tests.backup.test_running_restore import (
    IDS,
    NODE,
    SETTINGS,
    SINGLE_NODE,
    create_clients,
    empty_nodes,
    post_frames,
    read_state,
    rewrite_pages,
)
from tests.formats import content
from tests.formats.support import extract_archive, start_stored_cluster
from tests.process.support import Gateway, create_cluster
from tests.records.support import create_legacy_lines, list_chunk_ids
from tests.support import wait_until
from tests.support.commands import run_command
from tests.watches.support import create_watch, list_events

SUFFIXES = ("", "#chunk=2", "#chunk=3", "#chunk=4")
IMPORTED_CHUNKS = {"whole": (0, 1, 2, 3), "first": (0,), "start": (0, 1), "gap": (0, 1, 3), "end": (2, 3)}


def is_document_page(page):
    return isinstance(page.content, ShardEntries) and page.content.section == "documents"


def filter_documents(page, is_selected):
    if not is_document_page(page):
        return page
    entries = [entry for entry in page.content.entries if is_selected(decode_document(entry[1]).id)]
    return replace(page, content=replace(page.content, entries=entries))


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=1, **SINGLE_NODE) as cluster:
        yield cluster


@pytest.mark.parametrize("command", ["accept-loss", "restore"])
def test_abandoned_import_keeps_only_whole_records(cluster, tmp_path, command):
    (admin, loader), path = create_clients(cluster), tmp_path / "backup"
    admin.create_backup(tmp_path / "other")
    loader.put_documents({"id": each, "chunks": list("abcd")} for each in IMPORTED_CHUNKS)
    first_line, *chunk_lines = create_legacy_lines("legacy", "text", 2)
    loader.put_documents([first_line | {"chunk_count": 2}, *chunk_lines, {"id": "single", "text": "text"}])
    admin.create_backup(path)
    empty_nodes(cluster, NODE)
    other_ids = ["legacy", "legacy#2", "single"]
    ids = {key + SUFFIXES[index] for key, indexes in IMPORTED_CHUNKS.items() for index in indexes}
    ids.update(other_ids)
    with path.open("rb") as file:
        pages = [filter_documents(page, ids.__contains__) for page, _ in read_frames(file)][:2]
    assert post_frames(cluster, map(encode_frame, pages)) == [200, 200]
    assert read_state(loader, sorted(ids)).keys() == ids

    options = (tmp_path / "other", "--keep-shard", 0) if command == "restore" else ()
    output = run_command("backup", command, *options, "--directory", cluster.directory).stdout
    assert read_state(loader, sorted(ids)).keys() == {*other_ids, *(f"whole{each}" for each in SUFFIXES)}
    assert ("only a part of the backup" if command == "accept-loss" else "were kept") in output
    admin.change_policy(reopen=True)


def test_installed_backup_links_a_legacy_chunk_that_precedes_its_row(start_cluster, tmp_path):
    """Shards are read one after another, so a backup can hold a put and the chunk that it deleted."""
    cluster, path = start_cluster(settings=SETTINGS, shards=1, **SINGLE_NODE), tmp_path / "backup"
    admin, loader = create_clients(cluster)
    loader.put_documents(create_legacy_lines("row", "text", 2))
    admin.create_backup(path)

    def remove_links(page):
        if not isinstance(page.content, ShardEntries):
            return page
        entries = [entry for entry in page.content.entries if not entry[0].startswith(b"X")]
        return replace(page, content=replace(page.content, entries=entries))

    rewrite_pages(path, remove_links)
    cluster.kill(NODE)
    run_command("cluster", "restore", path, "--discard-data", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    loader.put_document("row", "withdrawn", private=True)
    assert read_state(loader, ["row", "row#2"]) == {"row": ("withdrawn", True)}


def test_discard_replaces_the_watches_and_continues_the_events(cluster, tmp_path):
    (admin, loader), analyst, path = create_clients(cluster), cluster.create_client(), tmp_path / "backup"
    watch = create_watch(analyst, terms=["saved"])
    loader.put_document("first", "saved")
    wait_until(lambda: list_events(analyst, watch))
    admin.create_backup(path)
    empty_nodes(cluster, NODE)
    admin.accept_data_loss()
    admin.change_policy(reopen=True)
    other_watch = create_watch(analyst, terms=["other"])
    # A watch alone makes the shard diverge.
    with pytest.raises(ConflictError, match="documents and watches"):
        admin.restore_backup(path)
    loader.put_document("discarded", "other")
    wait_until(lambda: list_events(analyst, other_watch))
    cursor = analyst.list_watch_events().next_cursor

    assert not admin.restore_backup(path, discard_shards=[0]).omits_watches
    admin.change_policy(reopen=True)
    assert [each.watch_id for each in analyst.list_watches()] == [watch.watch_id]
    loader.put_document("second", "saved")
    assert [each.id for each in wait_until(lambda: analyst.list_watch_events(cursor).events)] == ["second"]
    assert [each for _, each in list_events(analyst, watch, other_watch)] == ["first", "second"]


def test_restore_before_the_finalisation_says_that_it_omits_the_watches(start_cluster, tmp_path):
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY)
    stored_directory = extract_archive("restored-3.tar.xz", tmp_path / "stored")
    start_stored_cluster(cluster, stored_directory)
    analyst = cluster.create_client()
    watch = analyst.create_watch(terms=["word"])
    path = stored_directory / content.BACKUP_FILE
    # Without positions, the shards count as diverged.
    rewrite_pages(path, lambda page: replace(page, next_cursor=page.next_cursor and "earlier"))
    arguments = (path, "--discard-shard", 0, "--discard-shard", 1)
    output = run_command("backup", "restore", *arguments, "--directory", cluster.directory).stdout
    assert "kept its own watches and events, and LACKS" in output
    assert [each.watch_id for each in analyst.list_watches()] == [watch.watch_id]


def test_import_gives_each_record_consecutive_rows(cluster, tmp_path):
    """The small entries would overtake the large ones."""
    admin, loader = create_clients(cluster)
    texts = {f"record-{index}": "word " * (400 if index % 2 else 1) for index in range(12)}
    loader.put_documents({"id": key, "chunks": [text] * 300} for key, text in texts.items())
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "backup")
    for record_id in texts:
        ids = list_chunk_ids(record_id, 300)
        revisions = {each.id: each.revision for each in loader.read_documents(ids)}
        assert [revisions[each] - revisions[record_id] for each in ids] == list(range(300))


def test_retry_under_a_restored_key_deletes_the_legacy_chunks(start_cluster, tmp_path):
    cluster, path = start_cluster(settings=SETTINGS, shards=2, **SINGLE_NODE), tmp_path / "backup"
    admin, loader = create_clients(cluster)
    row_id = next(each for each in IDS if (compute_shard(each, 2), compute_shard(f"{each}#2", 2)) == (0, 1))
    loader.put_documents(create_legacy_lines(row_id, "text", 2))
    admin.create_backup(tmp_path / "earlier")
    delete_row = partial(Gateway(cluster).send, "DELETE", f"/v1/documents/{row_id}", "loader", key="key")
    assert delete_row().is_success
    admin.create_backup(path)
    with (tmp_path / "earlier").open("rb") as file:
        earlier_contents = [page.content for page, _ in read_frames(file)]

    def read_shard_1_before_the_delete(page):
        is_earlier = isinstance(page.content, ShardEntries) and page.content.shard == 1
        return replace(page, content=earlier_contents[page.number]) if is_earlier else page

    rewrite_pages(path, read_shard_1_before_the_delete)
    empty_nodes(cluster, NODE)
    admin.restore_backup(path)
    assert loader.find_chunk_ids([row_id]) == [f"{row_id}#2"]
    assert delete_row().is_success
    assert loader.find_chunk_ids([row_id]) == []
