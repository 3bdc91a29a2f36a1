"""Sketches spare most reads of vectors, and lose few hits whatever the vectors' distribution is."""

import numpy as np
import pytest

from tenbridge._native import scan
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.index.codebook import Codebook
from tenbridge.index.hits import select_detailed_hits
from tenbridge.index.hybrid import LexicalSearch
from tenbridge.index.segment import Effort, create_segment, get_segment_path, open_segment
from tests.index.support import IndexedShards, create_vectors, normalize_rows
from tests.index.test_hybrid_properties import build_postings
from tests.index.test_kernels import create_shard_view

ROW_COUNT, QUERY_COUNT, LIMIT = 4_000, 60, 10
MISS_SHARE = 0.025


def create_isotropic_vectors(random, shape):
    return random.standard_normal(shape)


def create_sparse_vectors(random, shape):
    return random.standard_normal(shape) * (random.random(shape) < 0.03) + 1e-3 * random.random(shape)


def create_decaying_vectors(random, shape):
    return random.standard_normal(shape) / (1 + np.arange(shape[1]))


def create_vectors_with_a_large_mean(random, shape):
    return 0.4 * random.standard_normal(shape) + 1


@pytest.fixture(scope="module")
def lexical():
    """All rows have the same lexical score, which exceeds every inner product."""
    postings = build_postings(["payment"] * ROW_COUNT, 0, ROW_COUNT)
    return LexicalSearch(((postings,),), (LexicalModel(8).parse_query("payment").content,), (LIMIT,))


def create_sketch_view(vectors, sketch_count):
    """The segment has no postings, so only a search that never runs could miss a row."""
    dimension = vectors.shape[1]
    codebook = Codebook(np.zeros(dimension, np.float32), create_vectors(16, dimension, 1))
    lists = np.zeros(17, np.uint32), np.zeros(0, np.uint8), np.zeros(0, np.uint32)
    sketches = scan.encode_sketches(dimension, vectors[len(vectors) - sketch_count :])
    arrays = codebook.mean, codebook.groups, *lists, sketches
    return scan.SegmentView(dimension, {0: len(vectors)}, Effort(0), *arrays, {0: sketch_count})


def measure_searches(vectors, queries, lexical, sketch_count=ROW_COUNT, miss_share=MISS_SHARE):
    """Return the recall, and the share of the vectors that a search reads."""
    vectors = vectors.astype(np.float16)
    views = (
        (create_shard_view(vectors, list(map(str, range(ROW_COUNT)))),),
        (create_sketch_view(vectors, sketch_count),),
    )
    recalls, read_counts = [], []
    for query, scores in zip(queries, queries @ vectors.astype(np.float32).T, strict=True):
        block, _, read_count = scan.search(*views, query, len(query), (LIMIT,), lexical, 1e3, 0, miss_share)
        (hits,) = select_detailed_hits([block], (LIMIT,))
        assert len(hits) == LIMIT
        recalls += [scores[int(hit[1])] >= np.sort(scores)[-LIMIT] - 1e-5 for hit in hits]
        read_counts.append(read_count)
    return np.mean(recalls), np.mean(read_counts) / ROW_COUNT


def create_data(create_rows, dimension):
    rows = normalize_rows(create_rows(np.random.default_rng(1), (ROW_COUNT + QUERY_COUNT, dimension)))
    return rows[:ROW_COUNT], rows[ROW_COUNT:]


@pytest.mark.parametrize("dimension", [5, 128, 200, 1024])
def test_few_vectors_are_read(lexical, instruction_set, dimension):
    recall, read_share = measure_searches(*create_data(create_isotropic_vectors, dimension), lexical)
    assert recall >= 0.99
    assert read_share < 0.1


@pytest.mark.parametrize("dimension", [128, 384])
@pytest.mark.parametrize(
    "create_rows", [create_sparse_vectors, create_decaying_vectors, create_vectors_with_a_large_mean]
)
def test_recall_holds_for_skewed_vectors(lexical, create_rows, dimension):
    assert measure_searches(*create_data(create_rows, dimension), lexical)[0] >= 0.98


def test_short_and_zero_vectors_can_be_hits_of_a_long_query(lexical):
    vectors, queries = create_data(create_vectors_with_a_large_mean, 128)
    vectors[::500], vectors[1::500] = 0, 0.01 * vectors[1::500]
    assert measure_searches(vectors, -1.5 * queries, lexical)[0] == 1


def test_rows_without_a_sketch_are_read(lexical):
    recall, read_share = measure_searches(*create_data(create_isotropic_vectors, 128), lexical, 1_000)
    assert recall >= 0.99
    assert 0.75 <= read_share < 0.85


def test_search_without_a_miss_share_ignores_sketches(lexical):
    assert measure_searches(*create_data(create_isotropic_vectors, 128), lexical, miss_share=0) == (1, 1)


def test_mostly_dead_rows_get_no_sketches(tmp_path):
    node = IndexedShards(tmp_path, 16, shards=(0, 3, 5))
    node.add_vectors(create_vectors(3_000, 16, 1))
    node.is_live[0][:900] = np.arange(900) % 100 == 0
    node.is_live[3][:] = False
    node.run_jobs()
    segment = open_segment(get_segment_path(tmp_path, 0))
    assert segment.header.sketch_counts == {0: 200, 3: 0, 5: 1_000}
    expected = [
        np.frombuffer(scan.encode_sketches(16, node.vectors[shard][-count:]), np.uint8).reshape(count, -1)
        * node.is_live[shard][-count:, None]
        for shard, count in ((0, 200), (5, 1_000))
    ]
    np.testing.assert_array_equal(segment.arrays.sketches, np.concatenate(expected).ravel())
    for sketches in (segment.arrays.sketches[1:], np.tile(segment.arrays.sketches, 2)):
        with pytest.raises(ValueError, match="sketches has size="):
            create_segment(segment.header, segment.arrays._replace(sketches=sketches))


def test_stored_sketches_keep_their_meaning():
    vector = np.cos(np.arange(128) ** 2).astype(np.float16)
    assert (
        scan.encode_sketches(128, vector).hex()
        == "aa34495288d6a5a62db257257a616eb19615d6b5cd7656d7208a7595bbe3e241"
    )
