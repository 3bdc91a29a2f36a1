import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import InvalidVectorError, VersionIndex
from tests.index.support import IndexedShards, create_snapshot, create_vectors


@pytest.mark.parametrize("dimension", [1, 7, 48, 128, 1024])
def test_exact_search_matches_reference(tmp_path, instruction_set, dimension):
    node = IndexedShards(tmp_path, dimension)
    node.add_vectors(create_vectors(1000, dimension, 1))
    node.delete_share(0.3)
    for limit in (1, 10, 1000):
        assert node.measure_recall(create_vectors(5, dimension, 2), limit, exact=True) == 1


@pytest.mark.parametrize("exact", [True, False])
def test_identical_documents_are_ordered_by_id(tmp_path, instruction_set, exact):
    node = IndexedShards(tmp_path, 40)
    vector = create_vectors(1, 40, 1)
    node.add_vectors(np.repeat(vector, 500, axis=0))
    expected_ids = sorted(document_id for ids in node.ids.values() for document_id in ids)[:20]
    assert [document_id for document_id, _ in node.search(vector, 20, exact)[0]] == expected_ids


@pytest.mark.parametrize("dimension", [33, 128])
def test_segments_reach_recall_target_through_writes_deletes_and_restart(tmp_path, dimension):
    node = IndexedShards(tmp_path, dimension)
    queries = create_vectors(100, dimension, 2, noise=1.5)
    node.add_vectors(create_vectors(30_000, dimension, 1))
    assert not node.index.is_indexed(node.get_snapshots())
    assert node.run_jobs()
    assert node.index.is_indexed(node.get_snapshots())
    assert node.uses_segments()
    assert node.measure_recall(queries) >= 0.95
    node.add_vectors(create_vectors(6600, dimension, 3, topic_seed=9))
    assert [job.level for job in node.run_jobs()] == [1]
    assert node.measure_recall(create_vectors(100, dimension, 5, noise=1.5, topic_seed=9)) >= 0.95
    node.add_vectors(create_vectors(100, dimension, 4))
    node.delete_share(0.15)
    assert node.measure_recall(queries) >= 0.95
    expected = node.search(queries, 10)
    node.reopen_index()
    assert not node.run_jobs()
    assert node.search(queries, 10) == expected


def test_pages_of_the_rows_of_a_new_segment_are_mapped_before_the_first_search(tmp_path):
    node = IndexedShards(tmp_path, 128)
    node.add_vectors(create_vectors(12_000, 128, 1))
    node.run_jobs()
    for thread in threading.enumerate():
        if thread.name == "update mappings":
            thread.join()
    resident_bytes = sum(
        1024 * int(re.search(r"Rss: +(\d+)", mapping)[1])
        for mapping in Path("/proc/self/smaps").read_text().split(str(tmp_path))[1:]
    )
    assert resident_bytes >= 12_000 * 256


def test_purge_rebuilds_segments_with_dead_rows_until_none_is_left(tmp_path):
    node = IndexedShards(tmp_path, 16)
    node.add_vectors(create_vectors(9000, 16, 1))
    node.run_jobs()
    node.is_live[3][5] = False
    assert not node.run_jobs()
    assert len(node.run_jobs(purge=True)) == 1
    node.delete_share(1)
    assert node.run_jobs(purge=True)
    assert node.search(create_vectors(1, 16, 2), 10) == [[]]
    node.add_vectors(create_vectors(9000, 16, 3))
    assert node.measure_recall(create_vectors(20, 16, 2)) >= 0.95


def test_corrupt_segment_is_discarded_and_rebuilt(tmp_path):
    node = IndexedShards(tmp_path, 16)
    node.add_vectors(create_vectors(9000, 16, 1))
    node.run_jobs()
    for path in tmp_path.glob("*.segment"):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    node.reopen_index()
    assert not list(tmp_path.glob("*.segment"))
    assert node.measure_recall(create_vectors(5, 16, 2)) == 1
    assert node.run_jobs()


def test_corrupt_and_truncated_rows_are_missing_until_rewritten(tmp_path):
    node = IndexedShards(tmp_path, 16, shards=(0,))
    node.add_vectors(create_vectors(100, 16, 1))
    with (tmp_path / "shard-0.vectors").open("r+b") as file:
        file.seek(7 * 32)
        file.write(b"corrupt")
        file.truncate(98 * 32 + 5)
    node.reopen_index()
    snapshot = node.get_snapshots()[0]
    missing = node.index.find_missing_rows(0, snapshot, 0, 1000)
    assert missing.tolist() == [7, 98, 99]
    assert node.index.find_missing_rows(0, snapshot, 8, 99).tolist() == [98]
    assert node.index.count_missing_rows(0, snapshot) == 3
    assert not node.index.is_complete(0, snapshot)
    node.index.write_vectors(0, missing, node.vectors[0][missing])
    assert node.index.is_complete(0, snapshot)


def test_completeness_follows_later_and_earlier_snapshots(tmp_path):
    index = VersionIndex(tmp_path, 4, [0], 0.95)
    index.write_vectors(0, np.arange(1, 21), np.ones((20, 4), np.float16))

    def count_missing_rows(row_count, dead_rows):
        is_live = ~np.isin(np.arange(row_count), dead_rows)
        snapshot = create_snapshot(["id"] * row_count, is_live)
        count = index.count_missing_rows(0, snapshot)
        assert index.is_complete(0, snapshot) == (count == 0)
        return count

    assert count_missing_rows(19, [0]) == 0
    assert count_missing_rows(19, []) == count_missing_rows(10, []) == 1
    assert count_missing_rows(24, [0, 22]) == 2
    assert count_missing_rows(21, [0]) == 0
    index.erase_vectors(0, np.array([3]))
    assert count_missing_rows(21, [0]) == 1


def test_damage_after_opening_is_found_in_present_rows_only(tmp_path):
    index = VersionIndex(tmp_path, 4, [0], 0.95)
    index.write_vectors(0, np.array([1, 2, 5]), np.ones((3, 4), np.float16))
    assert index.find_corrupt_rows(0, 0, 1 << 20).tolist() == []
    with (tmp_path / "shard-0.vectors").open("r+b") as file:
        file.seek(2 * 8)
        file.write(b"\x01" * 2 * 8)
    assert index.find_corrupt_rows(0, 0, 1 << 20).tolist() == [2]
    assert index.find_corrupt_rows(0, 2, 3).tolist() == [2]
    assert index.find_corrupt_rows(0, 3, 8).tolist() == []
    assert index.find_corrupt_rows(0, 1 << 20, 1 << 21).tolist() == []
    # A scrubbing thread may still hold an index that a cutover has closed.
    index.close()
    assert index.find_corrupt_rows(0, 2, 3).tolist() == []


@pytest.mark.parametrize("ending", ["written", "deleted"])
def test_large_backfill_is_complete_only_with_its_last_missing_row(tmp_path, ending):
    row_count = 40_003
    index, ids = VersionIndex(tmp_path, 4, [0], 0.95), [str(row) for row in range(row_count)]
    is_live, vectors = np.ones(row_count, bool), np.ones((row_count, 4), np.float16)
    index.write_vectors(0, np.array([0]), vectors[:1])
    for rows in (np.arange(30_000, row_count), np.arange(8, 30_000), np.arange(1, 8)):
        assert not index.is_complete(0, create_snapshot(ids, is_live))
        if ending == "written":
            index.write_vectors(0, rows, vectors[rows])
        else:
            is_live[rows] = False
    assert index.is_complete(0, create_snapshot(ids, is_live))


def test_row_keeps_its_first_vector_and_zero_vector_is_present(tmp_path):
    node = IndexedShards(tmp_path, 4, shards=(0,))
    node.index.write_vectors(0, np.array([2, 50_000]), np.zeros((2, 4), np.float16))
    node.index.write_vectors(0, np.array([2, 3]), np.ones((2, 4), np.float16))
    node.reopen_index()
    rows, vectors = node.index.read_vectors(0, np.array([1, 2, 3, 50_000, 10**9]))
    assert rows.tolist() == [2, 3, 50_000]
    assert vectors[:, 0].tolist() == [0, 1, 0]


def test_erased_vector_is_zero_on_disk_and_fails_a_search_of_an_older_snapshot(tmp_path):
    node = IndexedShards(tmp_path, 16, shards=(0,))
    node.add_vectors(create_vectors(5, 16, 1))
    node.index.erase_vectors(0, np.array([2]))
    assert (tmp_path / "shard-0.vectors").read_bytes()[64:96] == bytes(32)
    with pytest.raises(InvalidVectorError, match="shard=0 and row=2"):
        node.search(create_vectors(1, 16, 2), 10)


def test_invalid_vectors_and_queries_are_refused(tmp_path):
    node = IndexedShards(tmp_path, 4)
    with pytest.raises(InvalidRequestError, match="not finite"):
        node.index.write_vectors(0, np.array([0]), np.full((1, 4), np.nan, np.float16))
    with pytest.raises(InvalidRequestError, match=r"shape=\(1, 5\)"):
        node.index.write_vectors(0, np.array([0]), np.zeros((1, 5), np.float16))
    with pytest.raises(InvalidRequestError, match="not finite"):
        node.search(np.full((1, 4), np.inf, np.float32), 10)
    with pytest.raises(InvalidRequestError, match="queries has"):
        node.search(np.zeros((1, 5), np.float32), 10)
    with pytest.raises(InvalidRequestError, match="limit=0"):
        node.search(np.zeros((1, 4), np.float32), 0)


def test_shard_omitted_from_a_rebuild_is_searched_as_tail_and_indexed_later(tmp_path):
    node = IndexedShards(tmp_path, 64)
    queries = create_vectors(50, 64, 2)
    node.add_vectors(create_vectors(6000, 64, 1))
    node.run_jobs()
    node.add_vectors(create_vectors(6000, 64, 3))
    assert [job.level for job in node.run_jobs(shards=(0, 5))] == [0]
    assert node.measure_recall(queries, shards=(3,)) == 1
    assert not node.index.is_indexed(node.get_snapshots())
    node.run_jobs()
    assert node.index.is_indexed(node.get_snapshots())
    assert node.measure_recall(queries) >= 0.95


def test_snapshot_older_than_the_segment_hides_the_newer_rows(tmp_path):
    node = IndexedShards(tmp_path, 64, shards=(0,))
    node.add_vectors(create_vectors(9000, 64, 1))
    node.run_jobs()
    node.ids[0], node.is_live[0], node.vectors[0] = (
        node.ids[0][:8001],
        node.is_live[0][:8001],
        node.vectors[0][:8001],
    )
    assert node.uses_segments()
    assert node.measure_recall(create_vectors(50, 64, 2)) >= 0.95
    assert not node.run_jobs(purge=True)


@pytest.mark.parametrize(("is_renamed", "expected_segment_count"), [(False, 2), (True, 1)])
def test_crash_during_install_leaves_no_overlapping_segment(tmp_path, is_renamed, expected_segment_count):
    node = IndexedShards(tmp_path, 64)
    for count in (6000, 600):
        node.add_vectors(create_vectors(count, 64, count))
        node.run_jobs()
    node.add_vectors(create_vectors(3000, 64, 1))
    job = node.index.plan_job(node.get_snapshots())
    run_index_job(job, create_vectors(300, 64, 2))
    assert (job.level, len(list(tmp_path.glob("*.segment")))) == (0, 2)
    if is_renamed:
        job.output_path.replace(tmp_path / "level-0.segment")
    node.reopen_index()
    assert len(list(tmp_path.glob("*.segment"))) == expected_segment_count
    assert not job.output_path.exists()
    assert node.measure_recall(create_vectors(50, 64, 3)) >= 0.95


def test_concurrent_searches_agree_while_the_index_grows(tmp_path):
    node = IndexedShards(tmp_path, 64)
    node.add_vectors(create_vectors(3000, 64, 1))
    node.run_jobs()
    snapshots, queries, limits = node.get_snapshots(), create_vectors(40, 64, 2), [10] * 40
    expected = node.index.search(snapshots, queries, limits, False)
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(node.index.search, snapshots, queries, limits, False) for _ in range(200)]
        for seed in range(10):
            node.add_vectors(create_vectors(3000, 64, seed))
        assert {future.result() for future in futures} == {expected}
