"""A chunk boundary hides no identifier or name, and creates no identifier."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.loading.chunking import split_text
from tenbridge.loading.options import DEFAULT_CHUNK_SIZE, MIN_CHUNK_SIZE
from tenbridge.terms.text import find_identifiers

FILLERS = ["the refund was sent on ", "It failed. He left.\n", "\u5ba2\u6237\u8f6c\u8d26", "note;case;"]
NAMES = ["Ada K. Brennholt", "Tomas Ferreira\nLind", "Maria del Carmen Fernandez de la Vega"]
IDENTIFIERS = [
    "DE80 7009 0010\n0048 2133 77",
    "RU03 0445 2522 5407 0281 0400 0000 1234 5",
    "4417 1234\n\n5678 9113",
    "38.104.762/0001-55",
    "0x" + "3f9a0c41" * 8,
]


def split_at_every_offset(value, filler, chunk_size):
    padding = filler * chunk_size
    for offset in range(chunk_size - 100, chunk_size + 100):
        yield split_text(f"{padding[:offset]}:{value};{padding[:chunk_size]}", chunk_size)


@pytest.mark.parametrize("chunk_size", [MIN_CHUNK_SIZE, DEFAULT_CHUNK_SIZE])
@pytest.mark.parametrize("filler", FILLERS)
class TestEveryOffset:
    @pytest.mark.parametrize("name", NAMES)
    def test_name_is_whole_in_some_chunk(self, name, filler, chunk_size):
        for chunks in split_at_every_offset(name, filler, chunk_size):
            assert any(name in chunk for chunk in chunks), chunks

    @pytest.mark.parametrize("identifier", IDENTIFIERS)
    def test_chunks_have_exactly_the_identifier_of_the_text(self, identifier, filler, chunk_size):
        for chunks in split_at_every_offset(identifier, filler, chunk_size):
            assert {each for chunk in chunks for each in find_identifiers(chunk).spellings} == {identifier}


@given(st.text("aaa111. \n", min_size=1, max_size=300), st.integers(2, 40))
def test_chunks_are_bounded_and_lose_only_whitespace(text, chunk_size):
    chunks = split_text(text, chunk_size)
    assert all(0 < len(chunk) <= chunk_size for chunk in chunks)
    # In repetitive text, a chunk can be at several positions. Each must extend the covered prefix.
    stops = {0}
    for chunk in chunks:
        starts = [start for start in range(len(text)) if text.startswith(chunk, start)]
        stops = {
            start + len(chunk)
            for start in starts
            if any(stop < start + len(chunk) and not text[stop:start].strip() for stop in stops)
        }
    assert any(not text[stop:].strip() for stop in stops)


def test_spaced_account_number_stays_in_one_chunk():
    assert any("0012 3456 7890" in chunk for chunk in split_text("funds were sent to the 0012 3456 7890", 32))


def test_paragraphs_do_not_overlap():
    paragraphs = [" ".join([word] * 14) for word in ("wire", "card", "loan")]
    assert split_text("\n\n".join(paragraphs), 100) == paragraphs


@pytest.mark.parametrize("filler", [*FILLERS, "4417 ", "x", "7"])
def test_overlap_adds_little_text_at_the_default_size(filler):
    text = filler * (50_000 // len(filler))
    assert sum(map(len, split_text(text, DEFAULT_CHUNK_SIZE))) < 1.1 * len(text)
