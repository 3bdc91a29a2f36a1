"""Lookups in built and merged segments, against the keys that each row was given."""

import random
from array import array
from itertools import pairwise

import msgspec
import numpy as np
import pytest

from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table
from tenbridge.protocol.documents import Document
from tenbridge.terms.conditions import encode_bound_range, encode_identifier_ranges, encode_word_ranges
from tenbridge.terms.text import contains_phrases, hash_term

ROW_COUNT = 6_000
# Forms of one stem, stop words, and words whose stem is another word.
FREQUENT_WORDS = ["the", "pay", "pays", "paying", "of", "company", "companies", "Rossi", "rate", "rated"]
WORDS = [*FREQUENT_WORDS, *(f"w{first}{second}o" for first in "bcdfghklmnp" for second in "bcdfghklmnp")]
VALUES = ["O'Dwyer", "odwyer", "1,250.00", "EUR950", "EUR 950", "4417 1234", "44171234", "7", "pay\u200brate"]


def create_segments(documents, liveness, is_merged):
    bounds, segments = [0, 1, 70, 2_500, 2_500, len(documents)], []
    for start, stop in pairwise(bounds):
        rows = tuple(row for row in range(start, stop) if row % 7 or liveness[row // 8] >> row % 8 & 1)
        records = tuple(msgspec.msgpack.encode(documents[row]) for row in rows)
        segments.append(
            memoryview(native.build_segment(start, stop, rows, records, get_folding_table(), False))
        )
    if not is_merged:
        return tuple(segments)
    chunks = []
    native.merge_segments(tuple(segments), liveness, 0, chunks.append)
    return (memoryview(b"".join(chunks)),)


@pytest.fixture(params=[False, True])
def index_documents(request):
    """Returns the live rows of `documents`, and a function that runs a lookup."""

    def create_index(documents):
        is_live = np.random.default_rng(1).random(len(documents)) < 0.9
        liveness = np.packbits(is_live, bitorder="little")
        segments = create_segments(documents, liveness, request.param)
        mask = np.full_like(liveness, 255) if request.param else liveness

        def find_rows(select, values):
            bitmap, count = select(segments, values, mask, len(documents)) or (b"", 0)
            rows = np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")).tolist()
            assert len(rows) == count
            return rows

        return np.flatnonzero(is_live).tolist(), find_rows

    return create_index


def create_texts(words):
    generator, weights = random.Random(1), [1 / (rank + 1) ** 1.3 for rank in range(len(words))]
    return [" ".join(generator.choices(words, weights, k=generator.randrange(14))) for _ in range(ROW_COUNT)]


def test_a_word_finds_exactly_the_rows_with_that_form(index_documents):
    texts = create_texts(WORDS)
    live_rows, find_rows = index_documents([Document("id", text) for text in texts])
    for word in [*WORDS, "compani", "paid"]:
        expected_rows = [row for row in live_rows if word in texts[row].split()]
        assert find_rows(native.select_rows, encode_word_ranges(hash_term(word))) == expected_rows


def test_ranges_and_identifiers_are_found_across_blocks(index_documents):
    generator = random.Random(2)
    amounts = [generator.randrange(-500, 3_000) for _ in range(ROW_COUNT)]
    accounts = [str(10**9 + 7919 * generator.randrange(4_000)) for _ in range(ROW_COUNT)]
    documents = [
        Document("id", "", msgspec.json.encode({"amount": amount, generator.choice("ab"): account}))
        for amount, account in zip(amounts, accounts, strict=True)
    ]
    live_rows, find_rows = index_documents(documents)
    for account in [*accounts[:150], "999999999"]:
        expected_rows = [row for row in live_rows if accounts[row] == account]
        assert find_rows(native.select_rows, encode_identifier_ranges(hash_term(account))) == expected_rows
        low = generator.randrange(-600, 3_100)
        high = low + generator.choice([0, 3, 900])
        ranges = encode_bound_range("amount", [("gte", low), ("lte", high)])
        assert find_rows(native.select_rows, ranges) == [
            row for row in live_rows if low <= amounts[row] <= high
        ]


def test_word_sequences_keep_every_row_with_the_phrase(index_documents):
    words = [*FREQUENT_WORDS[:5], *VALUES]
    generator, texts = random.Random(3), create_texts(words)[:3_000]
    live_rows, find_rows = index_documents([Document("id", text) for text in texts])
    match_count = 0
    for _ in range(40):
        term = hash_term(" ".join(generator.choices(words, k=generator.randint(2, 3))))
        expected_rows = {row for row in live_rows if contains_phrases(texts[row], [term])}
        assert expected_rows <= set(find_rows(native.select_phrase_rows, array("Q", term).tobytes()))
        match_count += len(expected_rows)
    assert match_count > 500


def test_word_sequences_keep_the_phrases_of_long_rows_whose_codes_collide(index_documents):
    generator = random.Random(4)
    words = [generator.choices(WORDS, k=300) for _ in range(2_600)]
    live_rows, find_rows = index_documents([Document("id", " ".join(each)) for each in words])
    pairs = [set(pairwise(each)) for each in words]
    for _ in range(20):
        pair = tuple(generator.choices(WORDS, k=2))
        expected_rows = {row for row in live_rows if pair in pairs[row]}
        assert expected_rows <= set(
            find_rows(native.select_phrase_rows, array("Q", hash_term(" ".join(pair))).tobytes())
        )


@pytest.mark.parametrize("phrase", ["review case", "was review case", "may the"])
def test_word_sequences_exclude_nearly_all_rows_without_the_phrase(index_documents, phrase):
    _, find_rows = index_documents([Document("id", "the case was sent for review on 5 May")] * ROW_COUNT)
    rows = find_rows(native.select_phrase_rows, array("Q", hash_term(phrase)).tobytes())
    assert len(rows) <= 0.001 * ROW_COUNT
