"""Readers see each record whole while its shard's leader is killed, and so do backups and erasure."""

import random
from itertools import count

import pytest

from tenbridge.limits import MAX_RECORD_BYTES, MAX_RECORD_CHUNKS
from tests.erasure.test_erasure import create_canary, find_files
from tests.process.support import (
    SEARCH_TIMEOUT_MS,
    create_cluster,
    list_replica_nodes,
    repeat_in_background,
)
from tests.records.support import find_hit_ids, list_chunk_ids, read_chunks
from tests.support import wait_until

RECORD_IDS = [f"record-{index}" for index in range(6)]


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("records"), sites=1) as cluster:
        yield cluster


def get_chunk_count(edition):
    return random.Random(edition).randint(1, 12)


def check_whole_records(documents, min_editions):
    """`documents` has each chunk's id and edition. `min_editions` were acknowledged before they were read."""
    for record_id, min_edition in min_editions.items():
        editions = {each: edition for each, edition in documents if each.partition("#")[0] == record_id}
        edition = editions[record_id]
        assert editions == dict.fromkeys(list_chunk_ids(record_id, get_chunk_count(edition)), edition)
        assert edition >= min_edition


def test_records_stay_whole_while_their_leader_is_killed(cluster):
    writer, reader = (cluster.create_client(role="loader") for _ in range(2))
    analyst = cluster.create_client(read_retry_timeout_s=60)
    editions, acknowledged_editions, read_counts = count(), {}, {"lookup": 0, "search": 0}

    def replace_records():
        for record_id in RECORD_IDS:
            edition = next(editions)
            chunks = [f"ledger {edition}"] * get_chunk_count(edition)
            writer.put_document(record_id, chunks=chunks, private=edition % 5 == 0)
            acknowledged_editions[record_id] = edition

    def look_up_records():
        min_editions = dict(acknowledged_editions)
        chunks = reader.read_documents(each for name in RECORD_IDS for each in list_chunk_ids(name, 12))
        documents = [(each.id, int(each.text.split()[1])) for each in chunks]
        check_whole_records(documents, min_editions)
        assert [each.private for each in chunks] == [edition % 5 == 0 for _, edition in documents]
        read_counts["lookup"] += 1

    def search_records():
        hits = analyst.search("ledger", 100, terms=["ledger"], timeout_ms=SEARCH_TIMEOUT_MS).hits
        documents = [(each.id, int(each.text.split()[1])) for each in hits]
        check_whole_records(documents, dict.fromkeys(RECORD_IDS, 0))
        read_counts["search"] += 1

    def wait_for_progress():
        counts, edition = dict(read_counts), max(acknowledged_editions.values())
        wait_until(lambda: all(read_counts[name] >= counts[name] + 10 for name in counts))
        wait_until(lambda: min(acknowledged_editions.values()) > edition)

    replace_records()
    with repeat_in_background(replace_records, look_up_records, search_records, interval_s=0.001):
        for shard in (0, 1):
            wait_for_progress()
            cluster.kill(leader := list_replica_nodes(analyst, shard)[0])
            wait_for_progress()
            cluster.restart(leader)
            cluster.wait_until_healthy()
    look_up_records()
    writer.delete_documents(RECORD_IDS)


def test_largest_record_is_replicated(cluster):
    loader, analyst = cluster.create_client(role="loader"), cluster.create_client()
    ids = list_chunk_ids("largest", MAX_RECORD_CHUNKS)
    text_bytes = MAX_RECORD_BYTES // MAX_RECORD_CHUNKS - len(ids[-1]) - len("{}")
    chunks = [f"chunk{index}x ".ljust(text_bytes, "-") for index in range(MAX_RECORD_CHUNKS)]
    loader.put_document("largest", chunks=chunks)
    cluster.kill(list_replica_nodes(analyst, 0)[0])
    assert {each.id: each.text for each in loader.read_documents(ids)} == dict(zip(ids, chunks, strict=True))
    assert find_hit_ids(analyst, "chunk4095x") == ids[-1:]
    loader.delete_document("largest")
    assert loader.read_documents(ids) == []


def test_erasure_covers_removed_chunks(cluster):
    loader, canaries = cluster.create_client(role="loader"), [create_canary() for _ in range(2)]
    for record_id, canary in zip(("shortened", "erased-record"), canaries, strict=True):
        loader.put_document(record_id, chunks=["first", "second", canary])
        assert find_files(cluster, canary.encode())
    loader.put_document("shortened", chunks=["first", "second"])
    loader.delete_document("erased-record")
    cluster.create_client(role="admin").erase_deleted_documents()
    assert [find_files(cluster, each) for each in canaries] == [[], []]
    assert find_files(cluster, b"erased-record#chunk=") == []
    loader.delete_document("shortened")


def test_records_are_restored_whole_with_another_shard_count(cluster, start_cluster, tmp_path):
    loader, ids = cluster.create_client(role="loader"), [f"saved-{index}" for index in range(12)]
    loader.put_documents({"id": each, "chunks": ["saved"] * 5, "private": each == ids[0]} for each in ids)
    loader.put_documents({"id": each, "chunks": ["saved"] * 3} for each in ids)
    cluster.create_client(role="admin").create_backup(tmp_path / "site.backup")

    target = start_cluster(
        settings={"encoder_buckets": 4096}, sites=1, shards=3, replicas=1, nodes_per_site=1
    )
    admin, loader = target.create_client(role="admin"), target.create_client(role="loader")
    admin.restore_backup(tmp_path / "site.backup")
    if admin.get_policy().closed_reason:
        admin.change_policy(reopen=True)
    for record_id in ids:
        states = [(each.chunk_count, each.private) for each in read_chunks(loader, record_id)]
        assert states == [(3, record_id == ids[0])] * 3
    loader.put_documents({"id": each, "text": "replaced"} for each in ids[:6])
    loader.delete_documents(ids[6:])
    assert find_hit_ids(target.create_client(), "saved") == []
