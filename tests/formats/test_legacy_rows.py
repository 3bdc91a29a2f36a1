"""A put or delete of a row that an earlier release split across shards covers or names all of its chunks."""

import msgspec
import pytest
from msgspec.structs import replace

from tenbridge.errors import ConflictError
from tenbridge.protocol.backup import ShardEntries
from tenbridge.protocol.documents import compute_shard, decode_document
from tests.backup.test_running_restore import empty_nodes, rewrite_pages
from tests.formats import content
from tests.formats.support import extract_archive, start_stored_cluster
from tests.process.support import Gateway
from tests.records.support import create_chunks, find_hit_ids, list_chunk_ids, read_chunks
from tests.support.commands import run_command


@pytest.fixture(scope="module")
def stored_directory(tmp_path_factory):
    return extract_archive("restored-3.tar.xz", tmp_path_factory.mktemp("stored"))


def restore_backup(start_cluster, stored_directory, **topology):
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY | topology)
    admin = cluster.create_client(role="admin")
    admin.restore_backup(stored_directory / content.BACKUP_FILE)
    if admin.get_policy().closed_reason:
        admin.change_policy(reopen=True)
    return cluster


@pytest.mark.parametrize("is_restored", [False, True])
def test_write_covers_the_marked_chunks(start_cluster, stored_directory, is_restored):
    if is_restored:
        cluster = restore_backup(start_cluster, stored_directory, shards=3)
    else:
        cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY)
        start_stored_cluster(cluster, stored_directory)
    loader, analyst = cluster.create_client(role="loader"), cluster.create_client()

    assert loader.list_case_documents(["shared-row"]) == []
    loader.delete_cases(["shared-row"])
    assert len(find_hit_ids(analyst, "sharedword")) == 4
    loader.put_document("shared-row", "replaced", private=True)
    assert find_hit_ids(analyst, "sharedword") == []

    loader.put_documents([{"id": "private-row", "chunks": create_chunks("privateword", 2)}])
    assert find_hit_ids(analyst, "privateword") == list_chunk_ids("private-row", 2)
    assert [each.private for each in read_chunks(loader, "private-row")] == [True, True]

    loader.delete_document("case-row")
    loader.delete_documents(["taken-row", "INV"])
    run_command("delete", "notes", "--directory", cluster.directory)
    assert [find_hit_ids(analyst, each) for each in ("caseword", "takenword", "fileword")] == [[], [], []]
    assert sorted(loader.find_chunk_ids(["taken-row", "INV"])) == ["INV#2", "taken-row#2"]


def test_retry_with_a_new_key_finds_the_chunks_that_a_failed_write_left(start_cluster, stored_directory):
    """The row is in shard 0, because an update of a restored row needs that shard."""
    cluster = restore_backup(start_cluster, stored_directory, nodes_per_site=2)
    loader, analyst, gateway = cluster.create_client(role="loader"), cluster.create_client(), Gateway(cluster)
    shard, old_ids = compute_shard("case-row", 2), find_hit_ids(analyst, "caseword")
    assert {compute_shard(each, 2) for each in old_ids} == {0, 1} and shard == 0
    new_id = next(each for each in map(str, range(100)) if compute_shard(each, 2) == shard)
    body = {"text": "replaced", "private": True}

    cluster.kill(f"site-00-node-{1 - shard}")
    assert gateway.send("PUT", f"/v1/documents/{new_id}", "loader", body).status_code == 200
    # The second put replaces a new row, and must still need the other shard.
    for _ in range(2):
        assert gateway.send("PUT", "/v1/documents/case-row", "loader", body).status_code == 503
    cluster.restart(*cluster.list_names("node"), *cluster.list_names("gateway"))
    cluster.wait_until_healthy()
    assert loader.get_document("case-row").text == "replaced"
    loader.put_document("case-row", **body)
    assert loader.find_chunk_ids(["case-row"]) == []

    # The record is now whole, so it needs no other shard.
    cluster.kill(f"site-00-node-{1 - shard}")
    assert gateway.send("DELETE", "/v1/documents/case-row", "loader").status_code == 200


def store_unmarked_documents(cluster, backup_path, documents, get_mark=lambda document_id: None):
    """Only a restore stores a document without `is_chunk`, as release 0.1.0 did, or an unlinked chunk."""
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    loader.put_documents(documents)
    admin.create_backup(backup_path)

    def remove_marks(page):
        if not isinstance(section := page.content, ShardEntries) or section.section != "documents":
            return page
        stored = [(key, decode_document(value)) for key, value in section.entries]
        entries = [
            (key, msgspec.msgpack.encode(replace(each, is_chunk=get_mark(each.id)))) for key, each in stored
        ]
        return replace(page, content=replace(section, entries=entries))

    rewrite_pages(backup_path, remove_marks)
    empty_nodes(cluster, *cluster.list_names("node"))
    admin.restore_backup(backup_path)
    admin.change_policy(reopen=True)


def test_delete_command_names_the_unmarked_chunks_of_the_first_release(start_cluster, tmp_path):
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY)
    cases = {"row": "A", "row#2": "A", "row#3": "A", "INV": "A", "INV#2": "B", "INV#3": None}
    documents = (
        {"id": each, "text": "word", "metadata": {"case_id": case_id}} for each, case_id in cases.items()
    )
    store_unmarked_documents(cluster, tmp_path / "backup", documents)
    analyst, arguments = cluster.create_client(), ("delete", "--directory", cluster.directory)

    # The repetition no longer finds the row, and must not report a success either.
    for _ in range(2):
        error = run_command(*arguments, "row", expected_exit_code=1).stderr
        assert "may be an unmarked chunk of id='row'" in error and "Not deleted: 2;" in error
        assert find_hit_ids(analyst, "word") == ["INV", "INV#2", "INV#3", "row#2", "row#3"]
    run_command(*arguments, "row", "row#2", "row#3")
    run_command(*arguments, "INV")
    assert find_hit_ids(analyst, "word") == ["INV#2", "INV#3"]


def test_finalisation_hides_the_documents_with_a_flag_in_their_metadata(start_cluster, tmp_path):
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY)
    flags = [{"private": True}, {"Private": "YES"}, {"PRIVATE": [1]}, {"private": "1.0"}]
    metadata_by_id = {"row": flags[0]} | {f"row#{index}": flags[index % 4] for index in range(2, 600)}
    documents = [
        {"id": each, "text": "word", "metadata": metadata, "private": False}
        for each, metadata in (metadata_by_id | {"shared": {"private": "no"}}).items()
    ]
    record = {"id": "record", "chunks": ["word", "word"], "metadata": flags[0], "private": False}
    store_unmarked_documents(cluster, tmp_path / "backup", documents)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    loader.put_documents([record, documents[0] | {"id": "explicit"}])
    assert admin.finalize_upgrade().hidden_document_count == len(metadata_by_id)
    assert admin.finalize_upgrade().hidden_document_count == 0
    assert {each.id for each in loader.iterate_documents(private_only=True)} == metadata_by_id.keys()
    stored = {
        each.id: (each.text, each.metadata, each.is_chunk)
        for each in loader.read_documents(list(metadata_by_id))
    }
    assert stored == {each: ("word", metadata, None) for each, metadata in metadata_by_id.items()}


def test_finalisation_keeps_the_rows_of_the_split_records_that_it_hides(start_cluster, tmp_path):
    """A new row would start the deletion of the record's chunks, and escape a concurrent one."""
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY)
    ids = [f"note-{row}{suffix}" for suffix in ("", "#2") for row in range(20)]
    documents = [
        {"id": each, "text": "word", "metadata": {"private": True}, "private": False} for each in ids
    ]
    store_unmarked_documents(cluster, tmp_path / "backup", documents, lambda each: "#" in each)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    revisions = {each: loader.get_document(each).revision for each in ids}
    assert admin.finalize_upgrade().hidden_document_count == len(ids)
    for name in cluster.list_names("node"):
        cluster.kill(name)
    cluster.start()
    cluster.wait_until_healthy("site-00")
    stored = {each.id: each for each in map(loader.get_document, ids)}
    assert all(each.private and each.revision > revisions[key] for key, each in stored.items())
    edit = {"id": "note-2", "text": "edited", "private": False}
    with pytest.raises(ConflictError, match="if_revision"):
        loader.put_documents([edit | {"if_revision": revisions["note-2"]}])
    loader.put_documents([edit | {"private": True, "if_revision": stored["note-2"].revision}])
    assert loader.get_document("note-2").revision > stored["note-2"].revision
    # No put has replaced the other records, which would have deleted their chunks.
    assert len(loader.read_documents(ids)) == len(ids) - 1
    assert len(list(loader.iterate_documents(private_only=True))) == len(ids) / 2
    loader.delete_document("note-0")
    assert [each.id for each in loader.read_documents(["note-0#2", "note-1#2"])] == ["note-1#2"]


def test_api_acknowledges_no_write_that_leaves_an_unmarked_chunk(start_cluster, tmp_path):
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY)
    cases = {"row": "A", "row#2": "A", "INV": "A", "INV#2": "B", "note": "A", "note#2": None}
    documents = (
        {"id": each, "text": "word", "metadata": {"case_id": case_id}} for each, case_id in cases.items()
    )
    store_unmarked_documents(cluster, tmp_path / "backup", documents)
    loader = cluster.create_client(role="loader")
    loader.delete_document("note")
    cluster.create_client(role="loader", keep_unmarked_chunks=True).put_document("row", "kept")
    for write in (
        lambda: loader.put_document("row", "withdrawn", private=True),
        lambda: loader.put_documents([{"id": "row", "text": "new"}]),
        lambda: loader.delete_documents(["row", "note"]),
        lambda: loader.delete_document("row"),
    ):
        with pytest.raises(ConflictError, match="the write is applied") as refusal:
            write()
        assert refusal.value.fields["unmarked_ids"] == ["row#2"]
    loader.delete_documents(["row", "row#2"])
    # A put marks a document as a record of its own.
    loader.put_documents(
        {"id": each, "text": "word", "metadata": {"case_id": "B"}} for each in ("INV", "INV#2")
    )
    assert find_hit_ids(cluster.create_client(), "word") == ["INV", "INV#2", "note#2"]
