"""Spellings of one string whose keys of release 0.2.0 are equal."""

import struct
from itertools import combinations

import msgspec
import pytest

from tenbridge.protocol.admin_api import encode_share_filters
from tenbridge.terms.conditions import (
    encode_hashed_case_ranges,
    encode_proven_case_ranges,
    encode_value_ranges,
    exclude_cases,
    hash_text_case,
    select_rows,
)
from tenbridge.terms.filters import encode_filter
from tenbridge.terms.sharing import match_metadata, select_shared_rows
from tests.terms.support import TermShard


@pytest.fixture(scope="module")
def spellings():
    texts_by_key = {}
    for missed in combinations(range(36), 4):
        text = "".join("X" if month in missed else "-" for month in range(36))
        if (other := texts_by_key.setdefault(encode_value_ranges("case_id", [text])[:24], text)) != text:
            return other, text
    raise AssertionError("no two spellings share a key")


@pytest.fixture
def shard(tmp_path, spellings):
    shard = TermShard(tmp_path)
    for row, text in enumerate(spellings):
        shard.put_text("", {"case_id": text, "history": [text, "other"]}, str(row))
    return shard


@pytest.mark.parametrize("field", ["case_id", "history"])
def test_filter_and_share_filter_match_only_their_own_spelling(shard, spellings, field):
    view, conditions = shard.terms.get_view(), {field: spellings[0]}
    assert select_rows(view, shard.rows, *encode_filter(conditions)).find_live_rows().tolist() == [0]
    share_filter = encode_share_filters({"*": [conditions]})["*"]
    assert select_shared_rows(shard.rows, view, share_filter).find_live_rows().tolist() == [0]
    metadata_list = [msgspec.json.encode({field: each}) for each in spellings]
    assert match_metadata(metadata_list, share_filter) == [True, False]


def test_listed_case_excludes_only_its_own_spelling(shard, spellings):
    hashed_ranges = encode_hashed_case_ranges(hash_text_case(spellings[0]))
    assert hashed_ranges == encode_proven_case_ranges(spellings[:1])
    assert exclude_cases(shard.terms.get_view(), shard.rows, hashed_ranges).find_live_rows().tolist() == [1]


def test_filter_of_an_earlier_gateway_still_finds_its_value(shard, spellings):
    (clause,) = encode_filter({"history": spellings[0]})
    assert select_rows(shard.terms.get_view(), shard.rows, clause[:24]).is_live(0)


def test_exact_key_is_part_of_the_protocol():
    assert struct.unpack("=6Q", encode_value_ranges("branch", ["North"]))[4] == 0x34939B5068C48E54
