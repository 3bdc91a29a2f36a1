"""The tail is indexed while larger segments are being merged."""

import random

import numpy as np

from tenbridge.index import planning
from tenbridge.index.jobs import run_index_job
from tenbridge.index.planning import Rebuild, SegmentUsage, choose_rebuild
from tests.index.support import IndexedShards, create_vectors

NO_QUERIES = np.zeros((0, 8), np.float32)


def create_usages(*row_counts):
    return [SegmentUsage(count, count) for count in row_counts]


def test_only_a_rebuild_far_larger_than_the_tail_is_a_merge():
    segments = create_usages(1_000_000, 250_000, 50_000)
    assert choose_rebuild(segments, 20_000) == Rebuild(0, is_merge=True)
    assert choose_rebuild(segments, 20_000, first_level=3, merge_count=1) == Rebuild(3)
    assert choose_rebuild(segments, 20_000, first_level=1, merge_count=2) == Rebuild(2)
    assert choose_rebuild(segments, 400_000) == Rebuild(0)
    assert choose_rebuild([SegmentUsage(1_000_000, 500_000)], 0, first_level=1, merge_count=1) is None


def test_jobs_that_end_in_any_order_keep_the_chain_and_its_files(tmp_path, monkeypatch):
    for name, value in (("MIN_MERGE_ROWS", 0), ("_MIN_SEGMENT_ROWS", 0), ("_MIN_TAIL_LIMIT", 30)):
        monkeypatch.setattr(planning, name, value)
    node, generator = IndexedShards(tmp_path, 8), random.Random(0)
    jobs, concurrent_counts, moved_count = [], set(), 0
    for step in range(80):
        node.add_vectors(create_vectors(generator.randrange(20, 60), 8, step))
        node.delete_share(0.005, step)
        while all(each.merged_count for each in jobs) and (
            job := node.index.plan_job(node.get_snapshots(), merges=jobs)
        ):
            run_index_job(job, NO_QUERIES)
            jobs.append(job)
        concurrent_counts.add(len(jobs))
        for job in [each for each in jobs if generator.random() < (0.1 if each.merged_count else 0.7)]:
            jobs.remove(job)
            tail_count, _ = node.index.measure_tail(node.get_snapshots())
            node.index.install_job(job)
            if job.merged_count:
                moved_count += (tmp_path / f"level-{job.level + 1}.segment").exists()
                assert node.index.measure_tail(node.get_snapshots())[0] == tail_count
            else:
                covered_count = sum(item.stop for item in job.ranges)
                row_count = sum(map(len, node.ids.values()))
                assert node.index.measure_tail(node.get_snapshots())[0] == row_count - covered_count
        live_count = sum(int(each.sum()) for each in node.is_live.values())
        snapshots = node.get_snapshots()
        assert node.index.indexed_row_count + node.index.measure_tail(snapshots)[0] >= live_count
    assert max(concurrent_counts) == 1 + planning.MAX_RUNNING_MERGES
    assert moved_count
    indexed_row_count = node.index.indexed_row_count
    node.reopen_index()
    assert node.index.indexed_row_count == indexed_row_count
    assert node.measure_recall(create_vectors(20, 8, 99)) >= 0.95
