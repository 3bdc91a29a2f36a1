"""An erasure removes the queries and ids of dead rows, and frees their space."""

import random

import pytest

from tenbridge.storage.chunk_index import ChunkIndex, PaddingIndex
from tenbridge.storage.commands import DeleteCommand
from tenbridge.storage.row_table import RowTable
from tests.erasure.test_erasure import create_canary, find_files
from tests.process.support import count_embedded_rows, create_texts, get_data_directory, put_texts
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents, read_all_documents

NODE = "site-00-node-0"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=1, replicas=1, nodes_per_site=1)


def test_erasure_removes_the_training_query_of_an_overwritten_document(cluster):
    loader, query = cluster.create_client(role="loader"), create_canary()
    loader.put_document("case", "original text")
    assert loader.put_training_pairs([{"query": query, "document_id": "case"}]).errors == []
    assert find_files(cluster, query)
    loader.put_document("case", "redacted")
    cluster.create_client(role="admin").erase_deleted_documents()
    assert find_files(cluster, query) == []


def test_index_size_does_not_grow_with_unchanged_puts(cluster):
    kept_texts = {}

    def measure_index_bytes(put_count):
        for _ in range(put_count):
            put_texts(cluster, create_texts("case", 2_000))
            # These live rows lie between the runs of dead ones.
            put_texts(cluster, texts := create_texts(f"kept-{len(kept_texts)}", 1))
            kept_texts.update(texts)
        cluster.create_client(role="admin").erase_deleted_documents()
        cluster.terminate(NODE)
        paths = (get_data_directory(cluster, NODE) / "indexes").rglob("*")
        byte_count = sum(path.stat().st_blocks * 512 for path in paths)
        cluster.start()
        return byte_count

    initial_bytes, final_bytes = measure_index_bytes(1), measure_index_bytes(20)
    assert final_bytes <= 2 * initial_bytes
    client = cluster.create_client()
    assert [client.search(text, k=1, exact=True).hits[0].id for text in kept_texts.values()] == list(
        kept_texts
    )
    assert count_embedded_rows(client) == 0


def test_erased_ids_leave_live_rows_and_lookups_intact(tmp_path):
    state = create_state(tmp_path / "state")
    put_documents(state, b"1", [("a#1", "old"), (" b", "kept"), ("c", "deleted")])
    put_documents(state, b"2", [("a#1", "new"), ("d#1", "deleted")])
    apply_command(state, DeleteCommand(b"3", [b"c", b"d#1"]))
    state.store.erase_ids([0, 2, 4])
    state.create_snapshot(tmp_path / "copy")
    state.install_snapshot(tmp_path / "copy")
    rows = state.store.rows
    assert list(map(rows.get_id, range(rows.row_count))) == [b"", b" b", b"", b"a#1", b""]
    assert read_all_documents(state) == [(" b", "kept"), ("a#1", "new")]
    assert ChunkIndex().find_ids(rows, ["a", "d"]) == ["a#1"]
    assert PaddingIndex().find_ids(rows, ["b"]) == [" b"]


def test_row_table_releases_dead_ids_between_writes():
    generator, table, expected = random.Random(1), RowTable(), {}
    all_ids = [b"case-%04d" % number for number in range(2_000)]

    def put_ids(ids):
        first_row = table.row_count
        table.append_rows(ids)
        table.remove_rows([expected[each] for each in ids if each in expected])
        expected.update(zip(ids, range(first_row, table.row_count), strict=True))

    for _ in range(20):
        put_ids(all_ids)
    earlier_snapshot = table.create_snapshot()
    for _ in table.release_dead_ids():
        put_ids(generator.sample(all_ids, 30))
        table.remove_rows([expected.pop(generator.choice(list(expected)))])
    assert table.find_live_rows(all_ids) == list(map(expected.get, all_ids))
    assert table.create_snapshot().id_offsets[table.row_count] <= 2 * sum(map(len, all_ids))
    assert earlier_snapshot.get_id(0) == all_ids[0]
