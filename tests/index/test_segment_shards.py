"""A node keeps its segments when it gains or loses shards."""

import shutil

import pytest

from tenbridge.index.segment import get_segment_path, open_segment
from tenbridge.index.segment_shards import open_segment_for_shards
from tests.index.support import IndexedShards, create_vectors

DIMENSION = 48


@pytest.fixture
def site(tmp_path):
    """Two segments and a tail, over the shards 0, 3 and 5."""
    site = IndexedShards(tmp_path, DIMENSION)
    for seed, row_count in enumerate((30_000, 1_001)):
        site.add_vectors(create_vectors(row_count, DIMENSION, seed))
        site.run_jobs()
    site.add_vectors(create_vectors(100, DIMENSION, 2))
    return site


def search_segments(site, shards):
    scan = site.index.prepare_scan(site.get_snapshots(shards), exact=False)
    assert len(scan.segments) == 2
    return site.search(create_vectors(50, DIMENSION, 3), 10, shards=shards)


@pytest.mark.parametrize("shards", [(0, 5), (3,), (0, 1, 3, 5, 7), (2, 3, 5)])
def test_kept_shards_have_the_same_hits(site, shards):
    kept_shards = [shard for shard in shards if shard in site.shards]
    expected_hits = search_segments(site, kept_shards)
    site.shards = shards
    for _ in range(2):
        site.reopen_index()
        assert search_segments(site, kept_shards) == expected_hits
    segment = open_segment(get_segment_path(site.directory, 0))
    assert len(segment.arrays.rows) == 2 * 10_000 * len(kept_shards)


def test_codebook_of_a_removed_shard_is_replaced(site):
    site.shards = (0, 5)
    site.reopen_index()
    assert site.index.is_indexed(site.get_snapshots())
    assert site.index.holds_dead_rows(site.get_snapshots())
    assert site.run_jobs()[0].level == 0
    assert not site.index.holds_dead_rows(site.get_snapshots())


@pytest.mark.parametrize("shards", [(), (1, 2)])
def test_segments_without_a_kept_shard_are_deleted(site, shards):
    site.shards = shards
    site.reopen_index()
    assert list(site.directory.glob("*.segment*")) == []


def test_peers_segment_continues_the_own_ones_with_a_new_shard(site, tmp_path_factory):
    peer_path = shutil.copy(get_segment_path(site.directory, 0), tmp_path_factory.mktemp("peer"))
    for shards in ((0, 5), (0, 3, 5)):
        site.shards = shards
        site.reopen_index()
    expected_hits = search_segments(site, [0, 5])
    assert [site.index.has_segment(shard) for shard in site.shards] == [True, False, True]

    job = site.index.plan_new_shards(site.get_snapshots([3]))
    shutil.copy(peer_path, job.output_path)
    indexed_row_counts = {item.shard: item.start for item in job.ranges if item.shard != 3}
    site.index.install_job(job, open_segment_for_shards(job.output_path, site.shards, indexed_row_counts))
    for _ in range(2):
        assert site.index.indexed_row_count == 30_000 + 667
        assert site.index.is_indexed(site.get_snapshots())
        assert site.search(create_vectors(50, DIMENSION, 3), 10, shards=[0, 5]) == expected_hits
        assert site.measure_recall(create_vectors(50, DIMENSION, 3), shards=[3]) > 0.95
        site.reopen_index()
