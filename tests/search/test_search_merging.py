import struct
from types import SimpleNamespace

import pytest

from tenbridge.index.hits import join_hit_blocks, select_hits
from tenbridge.node import search_pacing
from tenbridge.node.scan_pool import _divide_batch
from tenbridge.node.search_merging import Member, MergedSearch
from tenbridge.node.search_pacing import READ_INTERVAL_S, SearchPacer
from tenbridge.protocol.search import QueryBatch, SearchOptions, ShardRequest

CALL = SimpleNamespace(caller=SimpleNamespace(site="other"))


def create_batch(rows, identifiers=()):
    """Each row's vector is one letter."""
    return QueryBatch(1, "digest", rows.encode(), (1,) * len(rows), SearchOptions(), identifiers)


def create_block(vectors):
    """Each query has one hit, whose id is its vector."""
    return join_hit_blocks([struct.pack("<IIfIHHB", 1, 1, 0.5, 0, 0, 1, letter) for letter in vectors])


def test_identifier_rows_return_to_their_batches():
    batches = [create_batch("abB", ((2,),)), create_batch("c"), create_batch("deDE", ((4,), (5,)))]
    search = MergedSearch([Member(CALL, ShardRequest(batch, [0], False)) for batch in batches])
    merged = search.request.batch
    assert (merged.vectors, merged.identifiers) == (b"abcdeBDE", ((2,), (4,), (5,)))
    for batch, (_, block, _) in zip(
        batches, search.split_result(create_block(merged.vectors), [], "own"), strict=True
    ):
        assert "".join(hits[0][1] for hits in select_hits([block], batch.limits)).encode() == batch.vectors


@pytest.mark.parametrize("part_count", range(1, 8))
@pytest.mark.parametrize("rows", ["abcde", "abcdeBDE", "abAB"])
def test_parts_of_a_batch_are_well_formed_and_in_order(rows, part_count):
    batch = create_batch(rows, ((1,),) * sum(map(str.isupper, rows)))
    parts = _divide_batch(batch, part_count)
    assert b"".join(part.vectors for part in parts) == batch.vectors
    assert parts[-1].identifiers == batch.identifiers
    assert all(len(part.identifiers) <= part.query_count > 0 for part in parts)
    assert len(parts) <= part_count


@pytest.mark.parametrize(
    ("batch_rate", "caller_count", "seconds_per_query", "expected_interval_s"),
    [(800, 39, 1e-4, READ_INTERVAL_S), (50, 39, 1e-4, 0), (800, 2, 1e-4, 0), (800, 39, 2e-3, 0)],
)
def test_only_frequent_cheap_searches_of_many_gateways_wait(
    monkeypatch, batch_rate, caller_count, seconds_per_query, expected_interval_s
):
    clock, reader = SimpleNamespace(now=0.0), SimpleNamespace(interval_s=None)
    monkeypatch.setattr(search_pacing, "read_clock", lambda: clock.now)
    pacer = SearchPacer(reader)
    for index in range(batch_rate):
        clock.now += 1 / batch_rate
        pacer.record_batches([f"gateway-{index % caller_count}"], seconds_per_query)
    assert reader.interval_s == expected_interval_s
