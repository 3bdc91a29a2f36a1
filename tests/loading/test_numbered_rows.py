"""Rows whose ids are derived from their positions."""

from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import ConflictError, InvalidRequestError
from tests.loading.memory_site import MemorySite, create_chunks, create_text


def create_row(text, private=None, case_id="K"):
    return {"case_id": case_id, "text": text, "private": private}


def refuse_load(site, *rows, match="--default-flag", **options):
    documents = dict(site.documents)
    with pytest.raises(InvalidRequestError, match=match):
        site.load_rows(*rows, **options)
    assert site.documents == documents


def test_numbered_row_overwrites_only_itself():
    site, text = MemorySite(), create_text("first", 3)
    site.load_rows({"case_id": "K", "text": text, "day": "1"}, {"case_id": "K", "text": "second"})
    contents = site.list_contents()
    for delta in ({"text": "third"}, {"text": text, "day": "2"}):
        (rejection,) = site.load_rows({"case_id": "K", **delta})
        assert "--replace-cases" in rejection.detail and site.list_contents() == contents
    assert site.load_rows({"case_id": "K", "text": text, "day": "1", "private": True}, chunk_size=None) == []
    assert site.list_contents() == [(text, True), ("second", False)]


@pytest.mark.parametrize("first_text", ["", "open"])
@pytest.mark.parametrize("case_id", ["K", "another case"])
def test_private_row_is_not_shared_at_another_position(first_text, case_id):
    site = MemorySite()
    site.load_rows(create_row(first_text), create_row("secret", True))
    refuse_load(site, create_row("secret, edited", case_id=case_id), replace_cases=True, expected_row_count=1)


def test_private_row_is_not_shared_when_the_export_drops_its_ids():
    site = MemorySite()
    site.load_rows({"id": "n1", **create_row("secret", True)})
    refuse_load(site, create_row("secret"), replace_cases=True, expected_row_count=1)


def test_private_row_is_not_shared_when_the_export_gains_ids():
    site = MemorySite()
    site.load_rows(create_row("secret", True))
    refuse_load(site, {"id": "n1", **create_row("secret")}, replace_cases=True, expected_row_count=1)
    assert site.load_rows({"id": "K/1", **create_row("secret")}, replace_cases=True) == []
    assert site.list_contents() == [("secret", True)]


@pytest.mark.parametrize("default_flag", [False, True])
def test_default_flag_replaces_the_flag_of_the_position(default_flag):
    site = MemorySite()
    site.load_rows(create_row("old", not default_flag), create_row("same", True))
    rows = [create_row("new"), create_row("same") | {"day": "2"}, create_row("added")]
    assert site.load_rows(*rows, replace_cases=True, default_flag=default_flag) == []
    assert site.list_contents() == [("added", default_flag), ("new", default_flag), ("same", True)]


def test_unchanged_rows_keep_their_flags():
    site = MemorySite()
    site.load_rows(create_row("open"), create_row("secret", True))
    assert site.load_rows(create_row("open"), create_row("secret")) == []
    assert site.list_contents() == [("open", False), ("secret", True)]


@pytest.mark.parametrize("rejected_row", [create_row("old") | {"note": "x" * 20_000}, {"text": "(1 row)"}])
@pytest.mark.parametrize("private", [None, True])
def test_row_that_may_be_the_only_copy_of_a_rejected_row_is_not_overwritten(rejected_row, private):
    site = MemorySite()
    site.load_rows(create_row("old"))
    refuse_load(
        site, create_row("new", private), rejected_row, match="a.csv:2.*only copy", replace_cases=True
    )


@pytest.mark.parametrize("step", [1, -1])
def test_numbered_row_does_not_replace_the_row_with_that_id(step):
    site, rows = MemorySite(), [{"id": "K/1", **create_row("wire")}, create_row("call")][::step]
    assert len(site.load_rows(*rows)) == 1
    assert site.list_contents() == [("wire", False)]


@pytest.mark.parametrize("write_count", range(4))
def test_interrupted_first_load_is_completed(write_count):
    site, names = MemorySite(), "abc"
    rows = [create_row(create_text(name, 3), name == "b" or None) for name in names]
    site.interrupt_load(write_count, *rows, batch_size=1)
    assert site.load_rows(*rows, resume=True) == []
    assert site.list_contents() == [(text, name == "b") for name in names for text in create_chunks(name, 3)]


CHUNK_COUNTS = {"secret-a": 1, "secret-b": 3, "open-a": 1, "open-b": 2, "open-c": 3}
NAMES = st.lists(st.sampled_from(list(CHUNK_COUNTS)), unique=True)


@settings(max_examples=500, deadline=None, derandomize=True)
@given(NAMES, NAMES, NAMES, st.integers(0, 6), st.integers(1, 8), st.booleans(), st.booleans())
def test_interrupted_and_repeated_load_equals_one_load_and_shares_nothing_private(
    old_names, new_names, flagged_names, write_count, batch_size, replace_cases, resume
):
    def create_rows(names, flagged_names):
        """The rows are divided between two cases by their positions."""
        return [
            create_row(
                create_text(name, CHUNK_COUNTS[name]),
                "secret" in name if name in flagged_names else None,
                "KKKLL"[index],
            )
            for index, name in enumerate(names)
        ]

    def load_rows(site, **extra_options):
        with suppress(InvalidRequestError):
            return site.load_rows(*rows, **options, **extra_options)

    new_secrets = [name for name in new_names if "secret" in name and name not in old_names]
    rows = create_rows(new_names, flagged_names + new_secrets)
    options = {"batch_size": batch_size, "replace_cases": replace_cases, "expected_row_count": len(rows)}
    clean_site, site = MemorySite(), MemorySite()
    for each in (clean_site, site):
        assert each.load_rows(*create_rows(old_names, old_names)) == []
    expected_rejections = load_rows(clean_site)
    with suppress(InvalidRequestError):
        site.interrupt_load(write_count, *rows, **options)
    assert load_rows(site, resume=resume) == expected_rejections
    assert site.get_unversioned_documents() == clean_site.get_unversioned_documents()
    assert not any("secret" in text for text in site.shared_texts | clean_site.shared_texts)


@pytest.mark.parametrize(("chunk_count", "other_chunk_count"), [(1, 1), (1, 3), (3, 1), (3, 3)])
def test_row_of_a_concurrent_load_is_not_overwritten(chunk_count, other_chunk_count):
    site, row = MemorySite(), create_row(create_text("call", chunk_count))
    site.run_before_write(lambda: site.load_rows(create_row(create_text("letter", other_chunk_count))))
    with pytest.raises(ConflictError):
        site.load_rows(row)
    assert len(site.load_rows(row, resume=True)) == 1
    assert [text for text, _ in site.list_contents()] == create_chunks("letter", other_chunk_count)


def test_row_that_changes_after_its_validation_is_not_overwritten():
    site = MemorySite()
    site.load_rows(create_row("secret", True))
    site.run_before_write(lambda: site.store_document("K/1", "corrected", {"case_id": "K"}))
    with pytest.raises(ConflictError):
        site.load_rows(create_row("secret"))
    assert site.list_contents() == [("corrected", False)]


def test_rejected_row_keeps_its_number_in_the_case():
    site = MemorySite()
    assert len(site.load_rows(create_row("", False), create_row("second", True))) == 1
    assert [(each.id, each.private) for each in site.documents.values()] == [("K/2", True)]


def test_row_with_further_text_between_the_stored_chunks_is_another_row():
    site, chunks = MemorySite(), create_chunks("first", 2)
    site.load_rows({"case_id": "K", "text": "\n\n".join(chunks)})
    contents = site.list_contents()
    assert [text.strip() for text, _ in contents] == chunks
    (rejection,) = site.load_rows({"case_id": "K", "text": "\n\nAnother finding.\n\n".join(chunks)})
    assert "--replace-cases" in rejection.detail and site.list_contents() == contents
