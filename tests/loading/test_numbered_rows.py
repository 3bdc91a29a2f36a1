"""Rows whose ids are derived from their positions."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import ConflictError
from tests.loading.memory_site import MemorySite, create_chunks, create_text


def create_row(text, private=None):
    return {"case_id": "K", "text": text, "private": private}


@pytest.mark.parametrize("gap_size", [1, 200])
def test_private_row_is_not_shared_at_an_empty_position(gap_size):
    site = MemorySite()
    site.load_rows(*[create_row("")] * gap_size, create_row("secret", True))
    (rejection,) = site.load_rows(create_row("secret"))
    assert "private rows" in rejection.detail and not site.shared_texts


def test_private_row_is_not_shared_when_the_export_drops_its_ids():
    site = MemorySite()
    site.load_rows({"id": "n1", **create_row("secret", True)})
    assert len(site.load_rows(create_row("secret"), replace_cases=True)) == 1
    assert site.list_contents() == [("secret", True)]


@pytest.mark.parametrize("batch_size", [1, 10])
def test_repeated_load_keeps_rejecting_a_moved_private_row(batch_size):
    site = MemorySite()
    site.load_rows(create_row("secret", True))
    for _ in range(2):
        assert site.load_rows(
            create_row("new"), create_row("secret"), replace_cases=True, batch_size=batch_size
        )
        assert site.list_contents() == [("secret", True)]


def test_moved_row_that_is_rejected_keeps_its_stored_copy():
    site = MemorySite()
    site.load_rows(create_row("old"))
    site.load_rows(create_row("new"), create_row("old", "maybe"), replace_cases=True, batch_size=1)
    assert site.list_contents() == [("old", False)]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("batch_size", [1, 10])
def test_numbered_row_and_row_with_that_id_do_not_replace_each_other(step, batch_size):
    site, rows = MemorySite(), [{"id": "K/1", **create_row("wire")}, create_row("call")][::step]
    assert len(site.load_rows(*rows, batch_size=batch_size)) == 1
    assert site.list_contents() == [(rows[0]["text"], False)]


@pytest.mark.parametrize("write_count", range(6))
def test_interrupted_first_load_is_completed(write_count):
    site, rows = MemorySite(), [create_row(create_text("a", 3)), create_row(create_text("b", 3), True)]
    site.interrupt_load(write_count, *rows)
    assert site.load_rows(*rows, resume=True) == []
    assert site.list_contents() == [(text, name == "b") for name in "ab" for text in create_chunks(name, 3)]


CHUNK_COUNTS = {"secret-a": 1, "secret-b": 3, "open-a": 1, "open-b": 2, "open-c": 3}
NAMES = st.lists(st.sampled_from(list(CHUNK_COUNTS)), unique=True)


@settings(max_examples=500, deadline=None, derandomize=True)
@given(NAMES, NAMES, NAMES, st.integers(0, 12), st.integers(1, 8), st.booleans(), st.booleans())
def test_interrupted_and_repeated_load_equals_one_load_and_shares_nothing_private(
    old_names, new_names, flagged_names, write_count, batch_size, replace_cases, resume
):
    def create_rows(names, flagged_names):
        """The rows are divided between two cases by their positions."""
        return [
            create_row(
                create_text(name, CHUNK_COUNTS[name]), "secret" in name if name in flagged_names else None
            )
            | {"case_id": "KKKLL"[index]}
            for index, name in enumerate(names)
        ]

    new_secrets = [name for name in new_names if "secret" in name and name not in old_names]
    rows = create_rows(new_names, flagged_names + new_secrets)
    options = {"batch_size": batch_size, "replace_cases": replace_cases}
    clean_site, site = MemorySite(), MemorySite()
    for each in (clean_site, site):
        assert each.load_rows(*create_rows(old_names, old_names)) == []
    expected_rejections = clean_site.load_rows(*rows, **options)
    site.interrupt_load(write_count, *rows, **options)
    assert site.load_rows(*rows, **options, resume=resume) == expected_rejections
    assert site.get_unversioned_documents() == clean_site.get_unversioned_documents()
    assert not any("secret" in text for text in site.shared_texts | clean_site.shared_texts)


def test_private_row_is_not_shared_when_the_export_gains_ids():
    site = MemorySite()
    site.load_rows(create_row("secret", True))
    assert len(site.load_rows({"id": "n1", **create_row("secret")}, replace_cases=True)) == 1
    assert site.load_rows({"id": "K/1", **create_row("secret")}, replace_cases=True) == []
    assert site.list_contents() == [("secret", True)]


@pytest.mark.parametrize(("chunk_count", "other_chunk_count"), [(1, 1), (1, 3), (3, 1), (3, 3)])
def test_row_of_a_concurrent_load_is_not_overwritten(chunk_count, other_chunk_count):
    site, row = MemorySite(), create_row(create_text("call", chunk_count))
    site.run_before_write(lambda: site.load_rows(create_row(create_text("letter", other_chunk_count))))
    with pytest.raises(ConflictError):
        site.load_rows(row)
    assert len(site.load_rows(row, resume=True)) == 1
    assert {text for text, _ in site.list_contents()} >= set(create_chunks("letter", other_chunk_count))


@pytest.mark.parametrize("dry_run", [False, True])
def test_rejected_private_row_hides_the_row_at_its_position(dry_run):
    site = MemorySite()
    site.load_rows({"case_id": "N", "text": "old"})
    rows = [{"case_id": "N", "text": "old and more", "private": True}, {"text": "(1 row)"}]
    assert len(site.load_rows(*rows, replace_cases=True, dry_run=dry_run)) == 2
    assert site.list_contents() == [("old", not dry_run)]
