"""The native kernels of each instruction set against NumPy references."""

import numpy as np
import pytest

from tenbridge._native import scan
from tenbridge.index.codebook import Codebook, pad_dimension
from tenbridge.index.hits import join_hit_blocks, list_hit_rows
from tenbridge.index.segment import Effort
from tests.index.support import IndexedShards, create_snapshot, create_vectors

pytestmark = pytest.mark.usefixtures("instruction_set")
DIMENSIONS = [5, 64, 128, 200, 1024]


def create_codebook(list_count, dimension):
    return Codebook(0.3 * create_vectors(1, dimension, 4)[0], create_vectors(list_count, dimension, 1))


def create_segment_view(codebook, row_count, log_list_count, error_margin, arrays):
    effort = Effort(log_list_count, error_margin=error_margin)
    return scan.SegmentView(
        codebook.dimension, {0: row_count}, effort, codebook.mean, codebook.groups, *arrays
    )


def create_shard_view(vectors, ids):
    snapshot = create_snapshot(ids, np.ones(len(ids), bool))
    arrays = None, snapshot.liveness, snapshot.id_offsets, snapshot.id_bytes
    return scan.ShardView(0, vectors.shape[1], len(ids), vectors, *arrays)


def encode_postings(codebook, vectors, lists):
    """Return (offsets, blocks, rows) for one shard whose vector i is row i."""
    offsets = np.r_[0, np.cumsum(np.bincount(lists.ravel(), minlength=codebook.list_count))].astype(np.uint32)
    blocks = np.zeros(-(-lists.size // 16) * 16 * (pad_dimension(codebook.dimension) // 8 + 2), np.uint8)
    rows, vector_rows = np.zeros(lists.size, np.uint32), np.arange(len(vectors), dtype=np.uint32)
    cursors = offsets[:-1].copy()
    scan.write_postings(
        codebook.dimension,
        codebook.mean,
        codebook.centroids,
        vectors,
        vector_rows,
        lists,
        cursors,
        blocks,
        rows,
    )
    return offsets, blocks, rows


def count_work_after_first_hit(segment, column, queries):
    """Return the postings scanned and rows reranked in `segment`, after an earlier one has found row 0."""
    dimension = column.shape[1]
    codebook = create_codebook(16, dimension)
    arrays = encode_postings(codebook, column[:1], codebook.assign_lists(column[:1], 2).lists)
    first_segment = create_segment_view(codebook, len(column), 1e6, 1e6, arrays)
    shards, limits = (create_shard_view(column, [""] * len(column)),), (1,) * len(queries)
    first_counts = scan.search(shards, (first_segment,), queries, dimension, limits)[1:]
    counts = scan.search(shards, (first_segment, segment), queries, dimension, limits)[1:]
    return np.subtract(counts, first_counts)


def decode_postings(codebook, offsets, blocks):
    """Return each posting's (centroid, signs, weight, scale)."""
    fields = blocks.reshape(-1, pad_dimension(codebook.dimension) // 8 + 2, 16).swapaxes(1, 2)
    fields = fields.reshape(-1, fields.shape[2])[: offsets[-1]]
    signs = 2.0 * np.unpackbits(fields[:, :-2], axis=1, bitorder="little")[:, : codebook.dimension] - 1
    centroids = np.repeat(codebook.centroids, np.diff(offsets), axis=0).astype(np.float64)
    return centroids, signs, fields[:, -2] / 100 - 0.5, (fields[:, -1] / 255) ** 2


@pytest.mark.parametrize("dimension", DIMENSIONS)
@pytest.mark.parametrize("list_count", [16, 208])
def test_first_list_is_the_nearest_centroid(dimension, list_count):
    codebook = create_codebook(list_count, dimension)
    vectors = create_vectors(203, dimension, 2).astype(np.float16)
    lists = codebook.assign_lists(vectors, 2).lists
    scores = (vectors - codebook.mean) @ codebook.centroids.astype(np.float32).T
    np.testing.assert_allclose(scores[np.arange(len(vectors)), lists[:, 0]], scores.max(axis=1), atol=0.01)
    assert (lists[:, 0] != lists[:, 1]).all()
    assert (codebook.assign_lists(vectors, 1).lists[:, 0] == lists[:, 0]).all()


@pytest.mark.parametrize("dimension", DIMENSIONS[1:])
@pytest.mark.parametrize("lists_per_vector", [1, 2])
def test_weights_solve_the_least_squares_problem(dimension, lists_per_vector):
    codebook = create_codebook(48, dimension)
    vectors = create_vectors(70, dimension, 2).astype(np.float16)
    for vector, lists, weights in zip(
        vectors, *codebook.assign_lists(vectors, lists_per_vector), strict=True
    ):
        expected = np.linalg.lstsq(codebook.centroids[lists].T.astype(np.float32), vector - codebook.mean)[0]
        np.testing.assert_allclose(weights, expected, atol=0.005)


@pytest.mark.parametrize("dimension", DIMENSIONS)
@pytest.mark.parametrize("query_count", [1, 7, 35])
@pytest.mark.parametrize("reference_exponent", [0, 2])
def test_scan_reads_the_required_number_of_best_lists(dimension, query_count, reference_exponent):
    """A first segment fixes the threshold at zero, which counts as 0.001."""
    count, tolerance = 1500, 0.002 + 0.03 / np.sqrt(dimension)
    codebook = Codebook(np.zeros(dimension, np.float32), create_vectors(304, dimension, 1))
    vectors, queries = (
        create_vectors(count, dimension, 2).astype(np.float16),
        create_vectors(query_count, dimension, 3),
    )
    arrays = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2).lists)
    scores, sizes = queries @ codebook.centroids.T, np.diff(arrays[0])
    ordered = -np.sort(-scores)
    factors = ordered[:, 2] ** reference_exponent
    effort = Effort(np.log(0.1 / factors.max()), -1, reference_exponent, reference_rank=3)
    segment = scan.SegmentView(dimension, {0: count}, effort, codebook.mean, codebook.groups, *arrays)
    scanned_count, _ = count_work_after_first_hit(segment, np.zeros((count, dimension), np.float16), queries)
    list_counts = 100 * factors / factors.max()
    high, low = (
        ordered[np.arange(query_count), (share * list_counts).astype(int), None] for share in (0.95, 1.1)
    )
    tie_scores = np.cos(np.arccos(ordered[:, 2:3]) + 0.1)
    high, low = np.minimum(high, tie_scores + tolerance), np.minimum(low, tie_scores)
    assert np.sum((scores >= high + tolerance) * sizes) <= scanned_count
    assert scanned_count <= np.sum((scores >= np.minimum(low, ordered[:, :1] - 0.06) - tolerance) * sizes)


@pytest.mark.parametrize("dimension", DIMENSIONS)
def test_postings_match_reference_encoding(dimension):
    codebook = create_codebook(32, dimension)
    vectors = create_vectors(301, dimension, 2).astype(np.float16)
    offsets, blocks, rows = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2).lists)
    centroids, signs, weights, scales = decode_postings(codebook, offsets, blocks)
    centered = vectors[rows] - codebook.mean
    projections = np.sum(centered * centroids, axis=1)
    residuals = centered - projections[:, None] * centroids
    assert (signs * residuals > -2e-4).all()
    expected_scales = np.sum(residuals**2, axis=1) / np.abs(residuals).sum(axis=1)
    np.testing.assert_allclose(np.sqrt(scales), np.sqrt(expected_scales), atol=0.003)
    expected_weights = projections - scales * np.sum(centroids * signs, axis=1)
    np.testing.assert_allclose(weights, expected_weights.clip(-0.5, 255 / 100 - 0.5), atol=0.006)


@pytest.mark.parametrize("dimension", DIMENSIONS)
def test_scan_reranks_the_postings_whose_reference_bound_reaches_the_threshold(dimension):
    """All vectors of the column have the same score, which therefore stays the threshold."""
    count, error_margin = 1500, 0.8
    codebook = create_codebook(80, dimension)
    vectors, query = create_vectors(count, dimension, 2).astype(np.float16), create_vectors(1, dimension, 3)
    offsets, blocks, rows = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2).lists)
    centroids, signs, weights, scales = decode_postings(codebook, offsets, blocks)
    centroid_scores = centroids @ query[0]
    margins = error_margin * np.sqrt(np.maximum(1 - centroid_scores**2, 0.01))
    bounds = codebook.mean @ query[0] + weights * centroid_scores + scales * (signs @ query[0] + margins)
    threshold, tolerance = np.quantile(bounds, 0.7), 0.02

    segment = create_segment_view(codebook, count, 1e6, error_margin, (offsets, blocks, rows))
    column = np.tile(threshold * query, (count, 1)).astype(np.float16)
    scanned_count, reranked_count = count_work_after_first_hit(segment, column, query)
    assert scanned_count == 2 * count
    assert (
        np.sum(bounds >= threshold + tolerance) <= reranked_count <= np.sum(bounds >= threshold - tolerance)
    )


@pytest.mark.parametrize("dimension", [24, 128, 384])
def test_built_segment_reaches_recall_target(tmp_path, dimension):
    node = IndexedShards(tmp_path, dimension)
    node.add_vectors(create_vectors(6000, dimension, 1))
    node.run_jobs(create_vectors(256, dimension, 2))
    assert node.uses_segments()
    assert node.measure_recall(create_vectors(101, dimension, 3)) >= 0.95


def test_ties_beyond_the_queue_capacity_are_all_reranked():
    count = 70_000
    codebook = create_codebook(16, 8)
    query = create_vectors(1, 8, 2)
    vectors = np.repeat(query, count, axis=0).astype(np.float16)
    arrays = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2).lists)
    segment = create_segment_view(codebook, count, 2, 2, arrays)
    shard = create_shard_view(vectors, [f"{count - row:05}" for row in range(count)])
    block, _, _ = scan.search((shard,), (segment,), query, 8, (3,))
    assert list_hit_rows(block) == [(0, count - 1), (0, count - 2), (0, count - 3)]


def test_inconsistent_arrays_are_refused():
    codebook = create_codebook(16, 8)
    vectors = create_vectors(4, 8, 2).astype(np.float16)
    offsets, blocks, rows = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2).lists)
    arguments = 8, codebook.mean, codebook.groups, codebook.centroids, vectors, 1
    with pytest.raises(ValueError, match="lists has size=12"):
        scan.assign_lists(*arguments, np.zeros(3, np.uint32), np.zeros(4, np.float32))
    with pytest.raises(ValueError, match="weights has size=12"):
        scan.assign_lists(*arguments, np.zeros(4, np.uint32), np.zeros(3, np.float32))
    with pytest.raises(ValueError, match="mean has size=28"):
        scan.SegmentView(8, {0: 4}, Effort(0), codebook.mean[:7], codebook.groups, offsets, blocks, rows)
    with pytest.raises(ValueError, match="out of range"):
        scan.write_postings(
            8,
            codebook.mean,
            codebook.centroids,
            vectors,
            rows[:4].copy(),
            rows + 16,
            offsets[:-1],
            blocks,
            rows,
        )
    with pytest.raises(ValueError, match="offsets does not ascend"):
        create_segment_view(codebook, 4, 0, 0, (offsets + 1, blocks, rows))
    with pytest.raises(ValueError, match="row_count=5"):
        scan.ShardView(0, 8, 5, vectors, blocks, blocks, np.zeros(6, np.uint64), blocks)


@pytest.mark.parametrize("dimension", DIMENSIONS)
@pytest.mark.parametrize("spread", [1, 1e-3])
def test_exact_search_of_many_queries_equals_single_searches(dimension, spread):
    """With the small `spread`, most scores are within the rounding error of the k-th."""
    vectors = (create_vectors(1, dimension, 1) + spread * create_vectors(2_000, dimension, 2)) / 2
    shards = (create_shard_view(vectors.astype(np.float16), [f"{-row % 2_000:04}" for row in range(2_000)]),)
    queries = create_vectors(41, dimension, 3) * np.geomspace(1e-3, 1e3, 41, dtype=np.float32)[:, None]
    queries[7] = 0
    block = scan.search(shards, (), queries, dimension, (3,) * len(queries))[0]
    assert block == join_hit_blocks([scan.search(shards, (), each, dimension, (3,))[0] for each in queries])
