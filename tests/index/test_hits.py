import contextlib
import math
import struct

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import CorruptionError
from tenbridge.index.hits import (
    check_hit_block,
    list_hit_rows,
    merge_hit_blocks,
    select_hits,
    split_hit_block,
)

QUERY_COUNT = 2
hits = st.tuples(st.sampled_from([-1.5, 0.0, 0.25, 1.0]), st.text(max_size=3), st.integers(0, 3))
hit_lists = st.lists(hits, max_size=6).map(lambda items: sorted(items, key=get_rank))
blocks = st.lists(hit_lists, min_size=QUERY_COUNT, max_size=QUERY_COUNT)
limit_lists = st.lists(st.integers(0, 12), min_size=QUERY_COUNT, max_size=QUERY_COUNT)


def get_rank(hit):
    return -hit[0], hit[1]


def encode_block(queries):
    content = struct.pack("<I", len(queries))
    for query_hits in queries:
        content += struct.pack("<I", len(query_hits))
        for score, document_id, row in query_hits:
            encoded = document_id.encode(errors="surrogateescape")
            content += struct.pack("<ffIHHH", score, 0.5, row, 7, 3, len(encoded)) + encoded
    return content


@settings(deadline=None)
@given(st.lists(blocks, max_size=4), limit_lists)
def test_merge_orders_by_score_then_id(inputs, limits):
    expected = [
        sorted((hit for block in inputs for hit in block[query]), key=get_rank)[:limit]
        for query, limit in enumerate(limits)
    ]
    assert merge_hit_blocks(list(map(encode_block, inputs)), limits) == encode_block(expected)


@settings(deadline=None)
@given(st.lists(blocks, max_size=4), limit_lists)
def test_selection_orders_by_score_then_block_then_id(inputs, limits):
    expected = [
        sorted(
            ((index, hit[1], hit[0]) for index, block in enumerate(inputs) for hit in block[query]),
            key=lambda hit: (-hit[2], hit[0], hit[1]),
        )[:limit]
        for query, limit in enumerate(limits)
    ]
    assert select_hits(list(map(encode_block, inputs)), limits) == expected


def test_rows_are_distinct():
    block = encode_block([[(1.0, "a", 4), (0.5, "b", 2)], [(0.5, "a", 4)]])
    assert list_hit_rows(block) == [(7, 4), (7, 2)]


@pytest.mark.parametrize(
    ("block", "message"),
    [
        (b"", "truncated"),
        (encode_block([[], []]), "query_count differs"),
        (encode_block([[(math.nan, "a", 0)]]), "not finite"),
        (encode_block([[(math.inf, "a", 0)]]), "not finite"),
        (encode_block([[(0.0, "a", 0), (1.0, "b", 0)]]), "out of order"),
        (encode_block([[(0.0, "\udcff", 0)]]), "not UTF-8"),
        (encode_block([[(0.0, "abc", 0)]])[:-1], "truncated"),
        (encode_block([[]]) + b"x", "follow the last query"),
    ],
)
def test_malformed_block_is_refused(block, message):
    with pytest.raises(CorruptionError, match=message):
        check_hit_block(block, 1)
    with pytest.raises(CorruptionError, match=message):
        select_hits([block], [10])


@settings(deadline=None, max_examples=500)
@given(blocks, st.integers(0, 200), st.binary(max_size=6), st.integers(0, 6))
def test_mutated_block_is_refused_or_usable(queries, offset, inserted, removed_count):
    original = encode_block(queries)
    offset %= len(original)
    block = original[:offset] + inserted + original[offset + removed_count :]
    try:
        check_hit_block(block, QUERY_COUNT)
    except CorruptionError:
        with pytest.raises(CorruptionError):
            merge_hit_blocks([block], [100] * QUERY_COUNT)
        with contextlib.suppress(CorruptionError):
            list_hit_rows(block)
    else:
        assert merge_hit_blocks([block], [100] * QUERY_COUNT) == block
        assert len(select_hits([block], [100] * QUERY_COUNT)) == QUERY_COUNT


@settings(deadline=None)
@given(blocks, st.integers(1, 20))
def test_block_is_split_by_query_and_truncated_blocks_are_refused(block, missing_byte_count):
    content = encode_block(block)
    assert split_hit_block(content) == [encode_block([query_hits]) for query_hits in block]
    with pytest.raises(CorruptionError):
        split_hit_block(content[:-missing_byte_count])
