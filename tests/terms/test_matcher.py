"""Identifiers in metadata, and possible matches, as the own site and another site see them."""

import random
import struct
import uuid

import msgspec
import pytest

from tenbridge.limits import MAX_FILTER_VALUES
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import Selection
from tenbridge.terms import matching
from tenbridge.terms.conditions import encode_identifier_ranges, encode_value_ranges
from tenbridge.terms.filters import create_selection
from tenbridge.terms.matching import RowMatcher, list_live_rows
from tenbridge.terms.release import NO_ROWS, restrict_selection
from tenbridge.terms.text import find_identifiers
from tests.search.support import run_steps

ACCOUNT = "161803398874"


def create_matcher(shard, released_fields=None, **options):
    selection = create_selection(SearchRequest("query", **options)) or Selection()
    views, readers = {0: shard.terms.get_view()}, {0: shard.open_reader()}
    fields = None if released_fields is None else frozenset(released_fields)
    return RowMatcher(selection, {0: shard.rows}, views, readers, fields)


def search_identifier(shard, query, released_fields=None, **options):
    """Return the number of holders, and whether a further document may be one."""
    matcher, identifiers = create_matcher(shard, released_fields, **options), find_identifiers(query)
    candidates = run_steps(matcher.select_candidates())
    holders = run_steps(matcher.select_holders(candidates, identifiers.hashes))
    is_possible = run_steps(matcher.has_possible_holder(candidates, holders, identifiers.possible_hashes))
    return len(list(list_live_rows(holders))), is_possible


def search_selection(shard, released_fields=None, **options):
    """Return the number of matches, and the indexes of the conditions with a possible match."""
    matcher, reader = create_matcher(shard, released_fields, **options), shard.open_reader()
    match_count = sum(
        matcher.verify_terms(shard_row, reader.read_documents([shard_row[1]])[0])
        for shard_row in list_live_rows(run_steps(matcher.select_candidates()))
    )
    run_steps(matcher.probe_conditions())
    return match_count, matcher.possible_conditions


@pytest.mark.parametrize(
    ("value", "query"),
    [
        (ACCOUNT, ACCOUNT),
        (int(ACCOUNT), "1618 0339 8874"),
        (-int(ACCOUNT), ACCOUNT),
        (float(ACCOUNT), ACCOUNT),
        (msgspec.Raw(b"1.618033988e11"), "161803398800"),
        (10**30 + 1, str(10**30 + 1)),
        (1250000.5, "$1,250,000.50"),
        (1250000.125, "1250000"),
        ("1618-0339-8874", ACCOUNT),
        ("1618\u200b03398874", ACCOUNT),
        (f"1\u200b{ACCOUNT}", ACCOUNT),
        ('paid "to"\\\n1618\t0339 8874\x01', ACCOUNT),
        ("\u0661\u0666\u0661\u0668\u0660\u0663", "161803"),
        (["none", 7, ACCOUNT], ACCOUNT),
        ([[int(ACCOUNT)], 50], ACCOUNT),
        ({"payee": {"accounts": [ACCOUNT]}}, ACCOUNT),
        ({"number": int(ACCOUNT)}, ACCOUNT),
        ({ACCOUNT: True}, ACCOUNT),
        ("GB29 NWBK 6016 1331 9268 19", "gb29nwbk60161331926819"),
        ("+44 7700 900123", "07700 900123"),
        ("10.0.0.1", "10.0.0.1"),
    ],
)
def test_identifier_is_found_in_visible_fields_only(shard, value, query):
    shard.put_text("a note", {"kind": "aml", "account": value, "branch": "north"})
    for released_fields, expected_count in ((None, 1), (["account"], 1), (["kind", "branch"], 0), ([], 0)):
        assert search_identifier(shard, query, released_fields) == (expected_count, False)
        assert search_selection(shard, released_fields, terms=[query]) == (expected_count, set())


@pytest.mark.parametrize(
    ("metadata", "query"),
    [
        ({"score": 0.161803398874}, ACCOUNT),
        ({"parts": [1618, "0339", 8874]}, ACCOUNT),
        ({"first": "161803", "second": "398874"}, ACCOUNT),
        ({ACCOUNT: 1}, ACCOUNT),
        ({"opened": "2024-03-31T10:30:00Z"}, "20240331"),
        ({"amount": 1234.56}, "123456"),
    ],
)
def test_other_metadata_is_no_identifier(shard, metadata, query):
    shard.put_text("a note", metadata)
    assert search_identifier(shard, query) == (0, False)


@pytest.mark.parametrize("value", ["ann.lee@example.com", ["Ann Lee <Ann.Lee@example.com>"]])
def test_email_address_is_found_in_visible_fields_only(shard, value):
    shard.put_text("a note", {"kind": "aml", "email": value})
    for released_fields, expected_count in ((None, 1), (["email"], 1), (["kind"], 0)):
        assert search_selection(shard, released_fields, terms=["ann.lee@example.com"])[0] == expected_count
    for term in ("lee@example.com", "ann", "example.com"):
        assert search_selection(shard, terms=[term]) == (0, set())


@pytest.mark.parametrize(("value", "query"), [("00481516", "481516"), (447700900123, "07700 900123")])
def test_prefixed_number_is_a_possible_match_in_visible_fields_only(shard, value, query):
    shard.put_text("a note", {"kind": "aml", "account": value})
    assert search_identifier(shard, query, ["account"]) == (0, True)
    assert search_identifier(shard, query, ["kind"]) == (0, False)


@pytest.mark.parametrize("private", [False, True])
def test_case_id_of_a_caseless_row_has_no_keys(shard, private):
    metadata = msgspec.json.encode({"case_id": ACCOUNT, "case_id_2": "kept"})
    sources = (OWN_CASE_SOURCE, None, "rows")
    shard.put_documents([Document(str(each), "", metadata, private, False, each) for each in sources])
    assert shard.find_ids(encode_value_ranges("case_id", [ACCOUNT])) == {"None", "rows"}
    assert search_identifier(shard, ACCOUNT) == (2, False)
    assert search_selection(shard, filter={"case_id_2": "kept"}) == (3, set())


def count_keys(shard):
    """Walk the entries of `terms_source/key_table.h`."""
    count = 0
    for content in shard.terms.get_view().get_segments():
        offset, (size,) = 0, struct.unpack_from("=Q", content, len(content) - 32)
        while offset < size:
            tag = content[offset]
            assert tag >> 5, "the key has a long list"
            offset, count = offset + 2 + (tag & 7) + (tag & 16) // 2 + (tag >> 5), count + 1
    return count


def test_uuid_is_found_as_a_whole_under_few_keys(shard):
    generator = random.Random(1)
    values = [str(uuid.UUID(int=generator.getrandbits(128))) for _ in range(200)]
    for value in values:
        shard.put_text("", {"reference": value}, value)
    assert count_keys(shard) < 4 * len(values)
    for value in values:
        for query in (value, value.upper(), value.replace("-", "")):
            assert search_identifier(shard, query)[0] == 1, query


def test_metadata_without_identifiers_has_no_identifier_keys(shard):
    metadata = {"kind": "money mule", "amount": 9500.25, "fee": "9,500.25", "opened": "2024-03-31", "n": 7}
    shard.put_text("", metadata)
    assert (
        count_keys(shard) == len(metadata) + 4
    )  # Both texts have an exact key, and both words one for names.


@pytest.mark.parametrize(("value", "word_count"), [("money mule", 2), ("3M Company Q42", 2)])
def test_only_the_words_that_a_name_can_have_get_keys_in_metadata(shard, value, word_count):
    shard.put_text("", {"note": value})
    assert count_keys(shard) == 2 + word_count


@pytest.mark.parametrize("term", ["mule", "money mule", f"mule account {ACCOUNT}", "$500", "$1,250,000.00"])
def test_term_matches_metadata_only_as_one_identifier(shard, term):
    metadata = {"note": f"money mule account {ACCOUNT}", "fee": "$500", "amount": 1250000.5}
    shard.put_text("an account with the phone number 202-500-0143", metadata)
    assert search_selection(shard, terms=[term])[0] == 0


def test_terms_may_be_in_the_text_and_in_metadata(shard):
    shard.put_text("a money mule", {"amount": 1250000})
    assert search_selection(shard, terms=["money mule", "$1,250,000.00"]) == (1, set())


def test_hidden_field_does_not_verify_a_term(shard):
    shard.put_text("a note", {"shown": 1250000.5, "hidden": 1250000})
    assert search_selection(shard, terms=["$1,250,000.00"])[0] == 1
    assert search_selection(shard, ["shown"], terms=["$1,250,000.00"])[0] == 0


@pytest.mark.parametrize("query", [f"ACC{ACCOUNT}", f"{ACCOUNT}X"])
def test_possible_holder_is_no_holder_and_is_reported_beside_others(shard, query):
    shard.put_text(f"paid to {query}", {"kind": "aml"}, "exact")
    assert search_identifier(shard, query) == (1, False)
    shard.put_text("a note", {"kind": "fraud", "account": ACCOUNT}, "possible")
    assert search_identifier(shard, query) == search_identifier(shard, query, ["account"]) == (1, True)
    assert search_selection(shard, terms=[query]) == (1, {0})
    assert search_identifier(shard, query, ["kind"]) == (1, False)
    assert search_selection(shard, ["kind"], terms=[query]) == (1, set())
    assert search_identifier(shard, query, filter={"kind": "aml"}) == (1, False)
    assert search_identifier(shard, query, terms=["note a"]) == (0, False)
    shard.delete_documents(["possible"])
    assert search_identifier(shard, query) == (1, False)


@pytest.mark.parametrize(
    ("query", "text"), [("07700900123", "0044 7700 900123"), ("2025550179", "0012025550179")]
)
def test_domestic_number_is_possible_in_its_spelling_with_00(shard, query, text):
    shard.put_text(f"call {text} today")
    assert search_identifier(shard, query) == (0, True)
    assert search_selection(shard, terms=["today", query]) == (0, {1})
    assert search_selection(shard, terms=["absent", query]) == (0, set())


def test_undecided_probe_counts_as_a_possible_match(shard, monkeypatch):
    for index in range(3):
        # The word sequences cannot exclude a row in which "mule" is also a key of two words.
        shard.put_text(f"mu'le mule money {ACCOUNT}", document_id=str(index))
    assert search_identifier(shard, f"ACC{ACCOUNT}", terms=["money mule"]) == (0, False)
    monkeypatch.setattr(matching, "MAX_PROBE_READ_COUNT", 2)
    assert search_identifier(shard, f"ACC{ACCOUNT}", terms=["money mule"]) == (0, True)


@pytest.mark.parametrize(
    ("stored_value", "condition"),
    [
        ("8", ["A2", 8]),
        ("008", 8),
        ("8\u200b", 8.0),
        ("9,000.00", 9000),
        ("True", ["yes", True]),
        (8, "8"),
        (8, ["A2", " 008"]),
        (12.5, "12.50"),
        (False, "false"),
        ("fraud", "aml, fraud"),
        ("Fraud", "aml;fraud"),
        (["fraud"], "aml | fraud"),
        ("fraud", "aml OR fraud"),
        ("fraud", '["aml", "fraud"]'),
        (81, "5,81"),
        ("aml, fraud", "aml"),
        ("aml;Card Fraud", ["kyc", "card fraud"]),
        (["aml | fraud"], "fraud"),
        ('["aml", "fraud"]', "fraud"),
        ("aml\nfraud", "fraud"),
        ("4417,5512", 5512),
        ("2024-03-31", ["2024-01-15", "2024-03-31,2024-04-01"]),
    ],
)
def test_other_reading_of_a_filter_value_is_a_possible_match(shard, stored_value, condition):
    shard.put_text("a note", {"code": stored_value, "branch": "north"})
    assert search_selection(shard, terms=["note"], filter={"code": condition, "branch": "north"}) == (0, {2})
    assert search_selection(shard, filter={"code": condition, "branch": "south"}) == (0, set())
    assert search_selection(shard, terms=["absent"], filter={"code": condition}) == (0, set())


@pytest.mark.parametrize(
    ("stored_value", "condition", "expected_count"),
    [
        ("A1", ["A2", 8], 0),
        ("REVIEWED", "NOT REVIEWED", 0),
        ("Smith, Ann", "Smith, John", 0),
        ("Miller, John", "Smith, John", 0),
        ("aml fraud", "aml", 0),
        ("9,500.00", "500", 0),
        ({"kind": "aml, fraud"}, "aml", 0),
        (["aml", "aml, fraud"], "aml", 1),
        ("8", [8, "8"], 1),
        ([8, "8"], 8, 1),
        ("aml, fraud", "aml, fraud", 1),
    ],
)
def test_filter_without_a_further_match_has_no_possible_match(shard, stored_value, condition, expected_count):
    shard.put_text(metadata={"code": stored_value})
    assert search_selection(shard, filter={"code": condition}) == (expected_count, set())


def test_long_lists_leave_a_short_one_its_possible_match(shard):
    shard.put_text(metadata={"a": 1, "b": 1, "c": 1, "d": "8"})
    conditions = {name: list(range(MAX_FILTER_VALUES)) for name in "abc"} | {"d": ["A2", 8]}
    assert search_selection(shard, filter=conditions) == (0, {3})


@pytest.mark.parametrize("stored_value", ["999", "5, 999"])
def test_list_beyond_the_probed_values_has_a_possible_match(shard, stored_value):
    shard.put_text(metadata={"a": 1, "b": 1, "c": stored_value})
    conditions = {name: list(range(MAX_FILTER_VALUES)) for name in "abc"}
    assert search_selection(shard, filter=conditions) == (0, {2})
    assert search_selection(shard, filter=conditions | {"d": "absent"}) == (0, set())


def test_value_with_more_parts_than_are_probed_has_a_possible_match(shard):
    shard.put_text(metadata={"kind": "fraud"})
    assert search_selection(shard, filter={"kind": "aml," * 2 * MAX_FILTER_VALUES + "fraud"}) == (0, {0})


def test_long_lists_of_plain_texts_have_no_possible_match(shard):
    shard.put_text(metadata={"a": "v1", "b": "v1", "c": "other"})
    conditions = {name: [f"v{index}" for index in range(MAX_FILTER_VALUES)] for name in "abc"}
    assert search_selection(shard, filter=conditions) == (0, set())


def test_damaged_metadata_is_indexed_without_an_error(shard):
    generator = random.Random(2)
    pieces = [*'{}[]":,\\-.e0 ', "\\u", "12345678", "1e39", "0.001", "\u200b", "\u20ac", "+44", "deadbeef-"]
    contents = ["".join(generator.choices(pieces, k=generator.randrange(20))) for _ in range(5_000)]
    shard.put_documents([Document(str(index), "", each.encode()) for index, each in enumerate(contents)])
    assert 0 < search_identifier(shard, "12345678")[0] < len(contents)


def test_another_site_cannot_probe_an_unreleased_field():
    clause, released_fields = encode_value_ranges("kind", ["aml"]), frozenset({"kind"})
    identifier_ranges = encode_identifier_ranges(find_identifiers(ACCOUNT).hashes)
    for ranges in (encode_value_ranges("account", [ACCOUNT]), identifier_ranges, b"short"):
        selection = Selection(clauses=(clause,), possible_clauses=(ranges,))
        assert restrict_selection(selection, released_fields) is NO_ROWS
        assert restrict_selection(Selection(clauses=(ranges,)), released_fields) is NO_ROWS
