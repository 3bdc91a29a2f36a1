"""Recall of the segments against NumPy's exact search, on data that calibration did not see."""

import numpy as np
import pytest
from msgspec.structs import replace

from tenbridge.index.hits import select_hits
from tenbridge.index.segment import create_segment, get_segment_path, open_segment
from tests.index.support import IndexedShards, create_vectors, normalize_rows

DIMENSION = 128
QUERIES = create_vectors(200, DIMENSION, 2, noise=2)


@pytest.fixture(scope="module")
def shared_node(tmp_path_factory):
    node = IndexedShards(tmp_path_factory.mktemp("index"), DIMENSION)
    node.add_vectors(create_vectors(40_000, DIMENSION, 1))
    node.run_jobs(create_vectors(256, DIMENSION, 3, noise=2))
    return node


@pytest.fixture
def node(shared_node):
    for is_live in shared_node.is_live.values():
        is_live[:] = True
    return shared_node


@pytest.mark.parametrize("limit", [1, 10, 100, 1000])
def test_recall_holds_for_any_limit(node, limit):
    assert node.uses_segments()
    assert node.measure_recall(QUERIES, limit) >= 0.95


@pytest.mark.parametrize("shards", [(3,), (0, 5), (5, 3)])
def test_recall_holds_for_a_subset_of_shards(node, shards):
    assert node.uses_segments(shards)
    assert node.measure_recall(QUERIES, shards=shards) >= 0.95


@pytest.mark.parametrize("live_share", [0.6, 0.2, 0.03, 0.0001])
def test_recall_holds_under_deletes_and_filters(node, live_share):
    node.delete_share(1 - live_share)
    assert node.measure_recall(QUERIES) >= 0.95


def test_recall_holds_when_the_neighborhood_of_the_query_is_deleted(node):
    queries = normalize_rows(QUERIES[0] + 0.3 * QUERIES)
    for shard, vectors in node.vectors.items():
        scores = vectors.astype(np.float32) @ QUERIES[0]
        node.is_live[shard] &= scores < np.quantile(scores, 0.8)
    assert node.uses_segments()
    assert node.measure_recall(queries) >= 0.95


@pytest.mark.parametrize("norm", [0, 1e-3, 1e3])
def test_query_norm_does_not_matter(node, norm):
    results = node.search(QUERIES * np.float32(norm), 10)
    assert all(len(hits) == 10 for hits in results)
    if norm:
        overlaps = [
            len(dict(a).keys() & dict(b).keys())
            for a, b in zip(results, node.search(QUERIES, 10), strict=True)
        ]
        assert np.mean(overlaps) > 9.9


@pytest.mark.parametrize("mean_norm", [0, 0.3, 1])
def test_copy_of_the_query_is_found_at_the_lowest_effort(tmp_path, instruction_set, mean_norm):
    rare_vectors = normalize_rows(np.random.default_rng(4).standard_normal((200, DIMENSION)))
    vectors = np.concatenate([rare_vectors, create_vectors(4_000, DIMENSION, 1)])
    vectors = normalize_rows(vectors + mean_norm * QUERIES[0])
    node = IndexedShards(tmp_path, DIMENSION)
    node.add_vectors(vectors)
    node.run_jobs()
    segment = open_segment(get_segment_path(tmp_path, 0))
    # The passes then scan only the list with the best score.
    header = replace(segment.header, effort=segment.header.effort._replace(log_list_count=-1e6))
    scan = node.index.prepare_scan(node.get_snapshots(), exact=True)
    scan = scan._replace(segments=(create_segment(header, segment.arrays).view,))
    limits = (1,) * 400
    results = select_hits([scan.search(vectors[:400].data, limits)], limits)
    assert min(hits[0][2] for hits in results) > 0.999


def test_estimate_grows_with_the_limit_unless_the_scan_is_exact(node):
    approximate, exact = (node.index.prepare_scan(node.get_snapshots(), exact) for exact in (False, True))
    assert approximate.estimate_seconds((1, 10)) == 2 * approximate.seconds_per_query
    assert 3 < approximate.estimate_seconds((100,)) / approximate.seconds_per_query < 6
    assert exact.estimate_seconds((10, 100)) == 2 * exact.seconds_per_query


def test_result_does_not_depend_on_the_batch(node):
    assert [node.search(query[None], 10)[0] for query in QUERIES[:40]] == node.search(QUERIES[:40], 10)


def test_hits_in_a_small_later_segment_are_found_as_often_as_others(tmp_path):
    """The later segment has fewer lists than topics, and the first has already raised the k-th score."""
    random = np.random.default_rng(0)
    topics = random.standard_normal((1000, DIMENSION))

    def create_topical_vectors(count):
        return normalize_rows(
            topics[random.integers(1000, size=count)] + 0.7 * random.standard_normal((count, DIMENSION))
        )

    node = IndexedShards(tmp_path, DIMENSION)
    for level, count in enumerate((21_000, 2100)):
        node.add_vectors(create_topical_vectors(count))
        assert [job.level for job in node.run_jobs(create_topical_vectors(512))] == [level]
    later_ids = {document_id for ids in node.ids.values() for document_id in ids[7000:]}
    queries = create_topical_vectors(1000)
    is_found = [
        hit in hits
        for hits, exact_hits in zip(
            node.search(queries, 10), node.search(queries, 10, exact=True), strict=True
        )
        for hit in exact_hits
        if hit[0] in later_ids
    ]
    assert len(is_found) > 500
    assert np.mean(is_found) >= 0.95


def create_unusual_vectors(kind, count, seed):
    random = np.random.default_rng(seed)
    noise = random.standard_normal((count, DIMENSION))
    return normalize_rows(
        {
            "isotropic": noise,
            "common mean": noise + 3,
            "outlier component": noise * np.r_[12, np.ones(DIMENSION - 1)],
            "sparse": noise * (random.random(noise.shape) < 0.05) + 1e-4,
            "near duplicates": create_vectors(count, DIMENSION, seed, noise=0.01),
        }[kind]
    )


@pytest.mark.parametrize(
    "kind", ["isotropic", "common mean", "outlier component", "sparse", "near duplicates"]
)
@pytest.mark.parametrize("sample_count", [0, 256])
def test_recall_holds_on_unusual_distributions(tmp_path, kind, sample_count):
    node = IndexedShards(tmp_path, DIMENSION)
    node.add_vectors(create_unusual_vectors(kind, 12_000, 1))
    node.run_jobs(create_unusual_vectors(kind, sample_count, 2))
    assert node.measure_recall(create_unusual_vectors(kind, 200, 3)) >= 0.95


@pytest.mark.parametrize("value", [0, 1])
def test_segment_of_identical_vectors_returns_full_lists(tmp_path, value):
    node = IndexedShards(tmp_path, 16)
    node.add_vectors(np.full((1000, 16), value / 4, np.float32))
    node.run_jobs()
    assert node.measure_recall(create_vectors(3, 16, 1)) == 1
