"""A shard keeps only a digest of a deleted id."""

import tarfile
from pathlib import Path

import msgspec
import pytest

from tenbridge.protocol.documents import compute_digest_shard, compute_shard, hash_document_id
from tenbridge.storage.database import open_database
from tenbridge.storage.document_store import DocumentStore
from tests.erasure.test_erasure import create_canary, find_files
from tests.formats import content
from tests.formats.test_stored_cluster import install_stored_data
from tests.process.support import get_data_directory


def test_erasure_removes_deleted_ids_from_all_but_the_audit_logs(start_cluster):
    cluster = start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=2)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    ids = deleted_id, case_member_id, unknown_id = [create_canary() for _ in range(3)]
    loader.put_documents({"id": each, "text": "first"} for each in ("kept", deleted_id, case_member_id))
    for _ in range(2):
        loader.put_documents({"id": f"overwritten-{index}", "text": "text"} for index in range(20))
    loader.put_document(case_member_id, "second", {"case_id": "case"})
    loader.put_training_pairs([{"query": "query", "document_id": deleted_id}])
    admin.erase_deleted_documents()
    assert ".sst" in {path.suffix for path in find_files(cluster, deleted_id)}
    loader.delete_documents([deleted_id, unknown_id])
    loader.delete_cases(["case"])

    admin.erase_deleted_documents()

    admin.create_backup(cluster.directory / "site.backup")
    assert [
        path for each in ids for path in find_files(cluster, each) if path.suffix not in (".audit", ".copy")
    ] == []
    # Without this file, a node checks that its stored ids belong to their shards.
    for name in cluster.list_names("node"):
        (get_data_directory(cluster, name) / "placement.json").unlink()
    cluster.restart(*cluster.list_names("node"))
    cluster.wait_until_healthy()
    assert loader.get_document("kept").text == "first"


@pytest.mark.parametrize("archive_name", ["cluster-1.tar.xz", "cluster-2.tar.xz"])
def test_erasure_removes_the_ids_that_an_earlier_release_deleted(
    start_cluster, tmp_path_factory, archive_name
):
    directory, deleted_id = tmp_path_factory.mktemp("stored"), create_canary()
    with tarfile.open(Path(content.__file__).with_name(archive_name)) as archive:
        archive.extractall(directory, filter="data")
    # The other site's shards have no dead row. RocksDB's info log gets the key in hexadecimal.
    for path in directory.glob("data/*/documents/shard-*/0"):
        database, key = open_database(path), b"t" + deleted_id.encode()
        database.put(key, b"")
        database.compact_range(key, key)
        database.put(key, b"")
        database.close()
    cluster = start_cluster(settings=content.SETTINGS, **content.TOPOLOGY)
    install_stored_data(cluster, directory)

    def list_file_names():
        spellings = (deleted_id, deleted_id.encode().hex().upper())
        return {path.name[:8] for each in spellings for path in find_files(cluster, each)}

    assert list_file_names() >= {"MANIFEST", "LOG"}
    cluster.restart(*cluster.list_names("node"), *cluster.list_names("gateway"))
    cluster.wait_until_healthy()
    for site in cluster.state.sites:
        cluster.create_client(site.name, "admin").erase_deleted_documents()
    assert list_file_names() == set()


def test_tombstones_of_an_earlier_release_are_converted(tmp_path):
    database = open_database(tmp_path)
    ids = [b"deleted", b"recreated", b"overwritten", b"recreated", b"overwritten"]
    database.put(b"c" + bytes(8), msgspec.msgpack.encode(ids))
    database.put(b"x" + (5).to_bytes(8), msgspec.msgpack.encode([0, 1]))
    database.put(b"x" + (6).to_bytes(8), msgspec.msgpack.encode([2]))
    database.put(b"tdeleted", b"")
    database.put(b"trecreated", b"")
    database.close()
    store = DocumentStore(tmp_path)
    assert (store.read_tombstone(hash_document_id(b"deleted")), store.read_entry(b"tdeleted")) == (b"", None)
    assert (store.read_tombstone(hash_document_id(b"recreated")), store.find_row("recreated")) == (b"", 3)


@pytest.mark.parametrize("shard_count", [1, 3, 8])
def test_digest_leads_to_the_shard_of_its_id(shard_count):
    for document_id in (f"ä-{number}" for number in range(100)):
        digest = hash_document_id(document_id.encode())
        assert compute_digest_shard(digest, shard_count) == compute_shard(document_id, shard_count)
