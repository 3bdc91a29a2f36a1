"""The native kernels of each instruction set against NumPy references."""

import numpy as np
import pytest

from tenbridge._native import scan
from tenbridge.index.codebook import Codebook, pad_dimension
from tenbridge.index.hits import list_hit_rows
from tests.index.support import IndexedShards, create_snapshot, create_vectors

pytestmark = pytest.mark.usefixtures("instruction_set")
DIMENSIONS = [5, 64, 128, 200, 1024]


def create_shard_view(vectors, ids):
    snapshot = create_snapshot(ids, np.ones(len(ids), bool))
    arrays = snapshot.liveness, snapshot.liveness, snapshot.id_offsets, snapshot.id_bytes
    return scan.ShardView(0, vectors.shape[1], len(ids), vectors, *arrays)


def encode_postings(codebook, vectors, lists):
    """Return (offsets, blocks, rows) for one shard whose vector i is row i."""
    offsets = np.r_[0, np.cumsum(np.bincount(lists.ravel(), minlength=codebook.list_count))].astype(np.uint32)
    blocks = np.zeros(-(-lists.size // 16) * 16 * (pad_dimension(codebook.dimension) // 8 + 2), np.uint8)
    rows, vector_rows = np.zeros(lists.size, np.uint32), np.arange(len(vectors), dtype=np.uint32)
    cursors = offsets[:-1].copy()
    scan.write_postings(
        codebook.dimension, codebook.centroids, vectors, vector_rows, lists, cursors, blocks, rows
    )
    return offsets, blocks, rows


def decode_postings(codebook, offsets, blocks):
    """Return each posting's (centroid, signs, weight, scale)."""
    fields = blocks.reshape(-1, pad_dimension(codebook.dimension) // 8 + 2, 16).swapaxes(1, 2)
    fields = fields.reshape(-1, fields.shape[2])[: offsets[-1]]
    signs = 2.0 * np.unpackbits(fields[:, :-2], axis=1, bitorder="little")[:, : codebook.dimension] - 1
    centroids = np.repeat(codebook.centroids, np.diff(offsets), axis=0).astype(np.float64)
    return centroids, signs, fields[:, -2] / 128 - 0.5, (fields[:, -1] / 255) ** 2


@pytest.mark.parametrize("dimension", DIMENSIONS)
@pytest.mark.parametrize("list_count", [16, 208])
def test_first_list_is_the_nearest_centroid(dimension, list_count):
    codebook = Codebook(create_vectors(list_count, dimension, 1))
    vectors = create_vectors(203, dimension, 2).astype(np.float16)
    lists = codebook.assign_lists(vectors, 2)
    scores = vectors.astype(np.float32) @ codebook.centroids.astype(np.float32).T
    np.testing.assert_allclose(scores[np.arange(len(vectors)), lists[:, 0]], scores.max(axis=1), atol=0.01)
    assert (lists[:, 0] != lists[:, 1]).all()
    assert (codebook.assign_lists(vectors, 1)[:, 0] == lists[:, 0]).all()


@pytest.mark.parametrize("dimension", DIMENSIONS)
def test_postings_match_reference_encoding(dimension):
    codebook = Codebook(create_vectors(32, dimension, 1))
    vectors = create_vectors(301, dimension, 2).astype(np.float16)
    offsets, blocks, rows = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2))
    centroids, signs, weights, scales = decode_postings(codebook, offsets, blocks)
    projections = np.sum(vectors[rows] * centroids, axis=1)
    residuals = vectors[rows] - projections[:, None] * centroids
    assert (signs * residuals > -2e-4).all()
    expected_scales = np.sum(residuals**2, axis=1) / np.abs(residuals).sum(axis=1)
    np.testing.assert_allclose(np.sqrt(scales), np.sqrt(expected_scales), atol=0.003)
    expected_weights = projections - scales * np.sum(centroids * signs, axis=1)
    np.testing.assert_allclose(weights, expected_weights.clip(-0.5, 255 / 128 - 0.5), atol=0.005)


@pytest.mark.parametrize("dimension", DIMENSIONS)
def test_scan_reranks_the_postings_whose_reference_bound_reaches_the_floor(dimension):
    """The column holds vectors that score below the floor, so the floor stays the threshold."""
    count, error_margin = 1500, 0.8
    codebook = Codebook(create_vectors(80, dimension, 1))
    vectors, query = create_vectors(count, dimension, 2).astype(np.float16), create_vectors(1, dimension, 3)
    offsets, blocks, rows = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2))
    centroids, signs, weights, scales = decode_postings(codebook, offsets, blocks)
    centroid_scores = centroids @ query[0]
    margins = error_margin * np.sqrt(np.maximum(1 - centroid_scores**2, 0.01))
    bounds = weights * centroid_scores + scales * (signs @ query[0] + margins)
    floor, tolerance = np.quantile(bounds, 0.7), 0.02

    shard = create_shard_view(np.tile(-query, (count, 1)).astype(np.float16), [""] * count)
    effort = (-1e6, 0, 0, error_margin)
    segment = scan.SegmentView(
        dimension, {0: count}, codebook.step, effort, codebook.groups, offsets, blocks, rows
    )
    block, scanned_count, reranked_count = scan.search((shard,), (segment,), query, dimension, (1,), (floor,))
    assert scanned_count == 2 * count
    assert len(list_hit_rows(block)) == 1
    # The first batch is reranked whatever its bounds, to fill the list.
    assert np.sum(bounds >= floor + tolerance) <= reranked_count <= np.sum(bounds >= floor - tolerance) + 32


@pytest.mark.parametrize("dimension", [24, 128, 384])
def test_built_segment_reaches_recall_target(tmp_path, dimension):
    node = IndexedShards(tmp_path, dimension)
    node.add_vectors(create_vectors(6000, dimension, 1))
    node.run_jobs(create_vectors(256, dimension, 2))
    assert node.uses_segments()
    assert node.measure_recall(create_vectors(101, dimension, 3)) >= 0.95


def test_ties_beyond_the_queue_capacity_are_all_reranked():
    count = 70_000
    codebook = Codebook(create_vectors(16, 8, 1))
    query = create_vectors(1, 8, 2)
    vectors = np.repeat(query, count, axis=0).astype(np.float16)
    arrays = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2))
    segment = scan.SegmentView(8, {0: count}, codebook.step, (0.5, 0, 0, 2), codebook.groups, *arrays)
    shard = create_shard_view(vectors, [f"{count - row:05}" for row in range(count)])
    block, _, _ = scan.search((shard,), (segment,), query, 8, (3,), ())
    assert list_hit_rows(block) == [(0, count - 1), (0, count - 2), (0, count - 3)]


def test_inconsistent_arrays_are_refused():
    codebook = Codebook(create_vectors(16, 8, 1))
    vectors = create_vectors(4, 8, 2).astype(np.float16)
    offsets, blocks, rows = encode_postings(codebook, vectors, codebook.assign_lists(vectors, 2))
    with pytest.raises(ValueError, match="lists has size=12"):
        scan.assign_lists(8, codebook.groups, codebook.centroids, vectors, 1, np.zeros(3, np.uint32))
    with pytest.raises(ValueError, match="out of range"):
        scan.write_postings(
            8, codebook.centroids, vectors, rows[:4].copy(), rows + 16, offsets[:-1], blocks, rows
        )
    with pytest.raises(ValueError, match="offsets does not ascend"):
        scan.SegmentView(8, {0: 4}, 1, (0, 0, 0, 0), codebook.groups, offsets + 1, blocks, rows)
    with pytest.raises(ValueError, match="row_count=5"):
        scan.ShardView(0, 8, 5, vectors, blocks, blocks, np.zeros(6, np.uint64), blocks)
