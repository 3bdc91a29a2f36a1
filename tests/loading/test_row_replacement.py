"""A loaded row replaces its own documents, and no others."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.loading.memory_site import MemorySite, create_chunks, create_text

ROWS = st.tuples(
    st.sampled_from(["a", "a#2", "a#02", "a#3", "a#2#2", "b"]), st.integers(1, 4), st.none() | st.booleans()
)


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.lists(st.lists(ROWS, max_size=5), max_size=4), st.integers(1, 20), st.booleans())
def test_site_holds_exactly_the_last_version_of_each_row(loads, batch_size, resume):
    site, expected = MemorySite(), {}
    for load_number, load in enumerate(loads):
        rows = []
        for row_id, chunk_count, private in load:
            chunks = create_chunks(f"{load_number}-{len(rows)}", chunk_count)
            rows.append({"id": row_id, "text": "\n\n".join(chunks), "private": private})
            expected[row_id] = (chunks, expected.get(row_id, ([], False))[1] if private is None else private)
        assert site.load_rows(*rows, batch_size=batch_size, resume=resume) == []
        assert site.list_contents() == sorted(
            (each, flag) for chunks, flag in expected.values() for each in chunks
        )
        assert all(site.documents[row_id].text == chunks[0] for row_id, (chunks, _) in expected.items())


@pytest.mark.parametrize("write_count", range(3))
def test_interrupted_load_leaves_one_version_of_each_row(write_count):
    site = MemorySite()
    site.load_rows(*({"id": each, "text": create_text(f"{each} old", 3)} for each in "rs"))
    site.interrupt_load(write_count, *({"id": each, "text": create_text(f"{each} new", 2)} for each in "rs"))
    assert len({tuple(text.split()[:2]) for text, _ in site.list_contents()}) == 2


@pytest.mark.parametrize("step", [1, -1])
def test_row_without_a_case_is_in_no_case(step):
    site, rows = (
        MemorySite(),
        [{"id": "7", "text": create_text("a", 2)}, {"id": "n", "case_id": "7", "text": "b"}],
    )
    for row in rows[::step]:
        assert site.load_rows(row, replace_cases=True) == []
    assert {key: each.metadata for key, each in site.documents.items()} == {
        "7": {},
        "7#chunk=2": {},
        "n": {"case_id": "7"},
    }


@pytest.mark.parametrize("private", [False, True])
def test_loaded_row_that_is_named_like_a_chunk_is_unrelated(private):
    site = MemorySite()
    site.load_rows({"id": "INV#2", "case_id": "INV", "text": "note"})
    assert site.load_rows({"id": "INV", "text": "a note", "private": private}, replace_cases=True) == []
    assert site.list_contents() == [("a note", private), ("note", False)]


@pytest.mark.parametrize(
    ("values", "detail"),
    [
        ({"id": "a#chunk=2"}, "reserved"),
        ({"id": "a#2", "is_chunk": True}, "whole row"),
        ({"text": create_text("a", 4_097)}, "4096"),
        ({"text": create_text("a", 600), "note": "x" * 16_000}, "8388608"),
    ],
    ids=["reserved id", "marked chunk", "chunk count", "record size"],
)
def test_record_that_the_gateway_would_refuse_is_rejected_before_any_write(values, detail):
    (rejection,) = MemorySite().load_rows({"id": "a", "text": "text", **values}, dry_run=True)
    assert detail in rejection.detail
