import numpy as np
import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.index.hits import compute_score_floors, merge_hit_blocks, select_hits
from tests.index.support import IndexedShards, create_vectors

QUERIES = create_vectors(200, 32, seed=2)
LIMITS = (10, 1, 100, 10) * 50


@pytest.fixture(scope="module")
def shards(tmp_path_factory):
    shards = IndexedShards(tmp_path_factory.mktemp("floors"), 32)
    shards.add_vectors(create_vectors(60_000, 32, seed=1))
    shards.run_jobs(create_vectors(300, 32, seed=3))
    shards.add_vectors(create_vectors(90, 32, seed=4))
    return shards


def search_in_two_steps(shards, queries, limits, exact):
    """Return the merged block, and that of the last shard under the floors of the others."""
    first, second = (shards.index.prepare_scan(shards.get_snapshots(each), exact) for each in ((0, 3), (5,)))
    assert bool(second.segments) != exact
    block = first.search(queries.tobytes(), limits)
    floored_block = second.search(queries.tobytes(), limits, compute_score_floors(block, limits))
    return merge_hit_blocks([block, floored_block], limits), floored_block


@pytest.mark.parametrize("queries", [QUERIES, np.zeros_like(QUERIES[:4])], ids=["distinct", "ties"])
def test_floors_do_not_change_an_exact_result(shards, queries):
    limits = LIMITS[: len(queries)]
    expected = shards.index.search(shards.get_snapshots(), queries, limits, True)
    assert search_in_two_steps(shards, queries, limits, True)[0] == expected


def test_floors_shorten_the_lists_and_keep_the_recall(shards):
    merged_block, floored_block = search_in_two_steps(shards, QUERIES, LIMITS, False)
    exact_block = shards.index.search(shards.get_snapshots(), QUERIES, LIMITS, True)
    pairs = zip(select_hits([merged_block], LIMITS), select_hits([exact_block], LIMITS), strict=True)
    assert np.mean([len(set(hits) & set(expected)) / len(expected) for hits, expected in pairs]) >= 0.95
    assert sum(map(len, select_hits([floored_block], LIMITS))) < 0.6 * sum(LIMITS)


def test_floors_do_not_lower_the_estimate_for_unindexed_rows(shards):
    prepared = shards.index.prepare_scan(shards.get_snapshots(), False)
    assert (
        0
        < prepared.exact_seconds_per_query
        == prepared.estimate_seconds((10,), 0)
        < prepared.seconds_per_query
    )


@pytest.mark.parametrize("floors", [[np.nan], [np.inf], [0, 0]])
def test_malformed_floors_are_refused(shards, floors):
    prepared = shards.index.prepare_scan(shards.get_snapshots(), False)
    with pytest.raises(InvalidRequestError, match="floors"):
        prepared.search(QUERIES[0].tobytes(), (10,), np.float32(floors).tobytes())
