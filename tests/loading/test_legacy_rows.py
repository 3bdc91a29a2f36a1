"""Rows that earlier releases stored as `ID#N` or under another id become records when they change."""

from decimal import Decimal

import pytest

from tenbridge.errors import InvalidRequestError
from tests.loading.memory_site import MemorySite, create_chunks, create_text

CASE = {"case_id": "A"}


def expect_contents(name, chunk_count, private):
    return [(chunk, private) for chunk in create_chunks(name, chunk_count)]


def refuse_load(site, *rows, **options):
    """Return the ids of the undecided documents."""
    documents = dict(site.documents)
    with pytest.raises(InvalidRequestError, match="--legacy-chunks") as error:
        site.load_rows(*rows, **options)
    assert site.documents == documents and all(repr(each.id) in str(error.value) for each in site.rejections)
    return [each.id for each in site.rejections]


@pytest.mark.parametrize(("case_id", "source"), [("A", None), (None, "row")])
@pytest.mark.parametrize(("flag", "is_private"), [(None, False), (None, True), (True, True)])
def test_unchanged_row_is_not_written(case_id, source, flag, is_private):
    site = MemorySite()
    site.store_legacy_row("r", create_chunks("old", 3), {"case_id": case_id or "r"}, is_private, source)
    documents = dict(site.documents)
    row = {"id": "r", "case_id": case_id, "text": create_text("old", 3), "private": flag}
    assert site.load_rows(row, replace_cases=True) == []
    assert site.documents == documents and site.summary.acknowledged == 3


@pytest.mark.parametrize("change", [{"private": True}, {"day": "2"}, {"case_id": "B"}, {"case_id": None}])
def test_changed_row_becomes_one_record(change):
    site = MemorySite()
    site.store_legacy_row("r", create_chunks("old", 3), CASE)
    assert site.load_rows({"id": "r", "text": create_text("old", 3), **CASE, **change}) == []
    assert sorted(site.documents) == ["r", "r#chunk=2", "r#chunk=3"]


def test_reload_takes_a_row_out_of_the_case_with_its_id():
    site = MemorySite()
    site.store_legacy_row("7", create_chunks("old", 2), {"case_id": "7"})
    site.load_rows({"id": "7", "text": create_text("old", 2)})
    assert [each.metadata for each in site.documents.values()] == [{}, {}]


@pytest.mark.parametrize("write_count", range(5))
@pytest.mark.parametrize(("name", "chunk_count"), [("new", 1), ("new", 5), ("old", 3), ("old", 5)])
@pytest.mark.parametrize("row_id", ["r1", Decimal("81.0000")], ids=["string", "decimal"])
@pytest.mark.parametrize("store", [MemorySite.store_legacy_row, MemorySite.store_unmarked_row])
def test_interrupted_migration_shares_nothing_and_is_completed(store, row_id, name, chunk_count, write_count):
    site = MemorySite()
    store(site, str(row_id), create_chunks("old", 3), CASE, private=True)
    row = {"id": row_id, "case_id": "B", "text": create_text(name, chunk_count)}
    site.interrupt_load(write_count, row, legacy_chunks="delete")
    assert site.load_rows(row, legacy_chunks="delete", resume=True) == [] and not site.shared_texts
    assert site.list_contents() == expect_contents(name, chunk_count, True)


@pytest.mark.parametrize("write_count", range(3))
@pytest.mark.parametrize("has_first_chunk", [False, True])
def test_row_without_a_flag_is_private_if_a_later_chunk_was(write_count, has_first_chunk):
    site = MemorySite()
    site.store_legacy_row("r", ["first", "secret"], CASE, private=True)
    del site.documents["r"]
    if has_first_chunk:
        site.store_document("r", "first", CASE)
    site.interrupt_load(write_count, {"id": "r", "text": "secret"})
    site.load_rows({"id": "r", "text": "secret"})
    assert site.list_contents() == [("secret", True)] and not site.shared_texts


@pytest.mark.parametrize("write_count", range(4))
@pytest.mark.parametrize("resume", [False, True])
def test_chunks_that_an_interrupted_earlier_load_left_without_their_row_are_deleted(write_count, resume):
    site, row = MemorySite(), {"id": "r", "text": create_text("old", 3), "private": True, **CASE}
    site.store_legacy_row("r", create_chunks("old", 3), CASE)
    del site.documents["r"]
    site.interrupt_load(write_count, row)
    assert site.load_rows(row, resume=resume) == []
    assert site.list_contents() == expect_contents("old", 3, True)


@pytest.mark.parametrize("other_case", ["A", "B", "INV"])
@pytest.mark.parametrize("dry_run", [False, True])
def test_unmarked_document_needs_a_decision(other_case, dry_run):
    site, rows = MemorySite(), [{"id": "other", "text": "other"}, {"id": "INV", "text": "new", **CASE}]
    site.store_unmarked_row("INV", ["old"], CASE)
    site.store_unmarked_row("INV#2", ["forged"], {"case_id": other_case})
    assert refuse_load(site, *rows, dry_run=dry_run, replace_cases=True) == ["INV#2"]
    assert site.load_rows(*rows, legacy_chunks="keep", replace_cases=True) == []
    assert sorted(site.documents) == ["INV", "INV#2", "other"]
    assert site.load_rows(*rows, legacy_chunks="delete", dry_run=dry_run) == []
    assert ("INV#2" in site.documents) == dry_run


def test_private_row_deletes_its_unmarked_chunk_in_another_case():
    site, row = MemorySite(), {"id": "note", "case_id": "B", "text": "Withdrawn", "private": True}
    site.store_unmarked_row("note", create_chunks("old", 2), CASE)
    site.store_unmarked_row("note", ["Withdrawn"], {"case_id": "B"}, private=True)
    assert refuse_load(site, row) == ["note#2"]
    assert site.load_rows(row, legacy_chunks="delete") == [] and site.list_contents() == [("Withdrawn", True)]


@pytest.mark.parametrize(
    ("other_id", "metadata"), [("INV#2", {}), ("INV#2", {"case_id": "INV#2"}), ("INV#1", CASE)]
)
def test_unmarked_document_that_no_release_stored_as_a_chunk_is_kept(other_id, metadata):
    site = MemorySite()
    site.store_unmarked_row(other_id, ["real"], metadata)
    assert site.load_rows({"id": "INV", "text": "new", **CASE}, legacy_chunks="delete") == []
    assert site.list_contents() == [("new", False), ("real", False)]


@pytest.mark.parametrize("step", [1, -1])
def test_unmarked_rows_that_resemble_chunks_are_reloaded_together(step):
    site, texts = MemorySite(), create_chunks("row", 2)
    site.store_unmarked_row("INV", texts, CASE)
    rows = [{"id": each, "text": text, **CASE} for each, text in zip(("INV", "INV#2"), texts, strict=True)]
    assert site.load_rows(*rows[::step], batch_size=1) == []
    assert site.load_rows(rows[0]) == []
    assert site.list_contents() == [(text, False) for text in texts]


@pytest.mark.parametrize("store", [MemorySite.store_legacy_row, MemorySite.store_unmarked_row])
@pytest.mark.parametrize("write_count", range(4))
def test_row_takes_the_id_of_a_chunk_only_together_with_its_row(store, write_count):
    site, row = MemorySite(), {"id": "INV#2", "text": "real"}
    store(site, "INV", create_chunks("old", 2), CASE)
    for other_rows in ([], [{"id": "INV", "text": ""}]):
        assert "load both rows" in site.load_rows(row, *other_rows)[0].detail
        assert site.list_contents() == expect_contents("old", 2, False)
    rows = [row, {"id": "INV", "text": create_text("old", 2), **CASE}]
    site.interrupt_load(write_count, *rows)
    assert set(site.list_contents()) >= set(expect_contents("old", 2, False))
    assert site.load_rows(*rows) == []
    assert site.list_contents() == [*expect_contents("old", 2, False), ("real", False)]


@pytest.mark.parametrize("write_count", range(4))
@pytest.mark.parametrize("has_first_chunk", [False, True])
def test_edited_chunk_does_not_stay_shared_when_its_row_becomes_private(write_count, has_first_chunk):
    site, row = MemorySite(), {"id": "9", "text": "withdrawn", "private": True}
    site.store_legacy_row("9", create_chunks("old", 3), {"case_id": "9"}, source="row")
    site.store_document("9#2", "edited", {"case_id": "9"})
    site.store_document("note", "note", {"case_id": "9"})
    if not has_first_chunk:
        del site.documents["9"]
    assert refuse_load(site, row) == ["9#2"]
    site.interrupt_load(write_count, row, legacy_chunks="delete")
    assert site.load_rows(row, legacy_chunks="delete") == []
    assert site.list_contents() == [("note", False), ("withdrawn", True)]


def test_separate_document_needs_one_decision():
    site, row = MemorySite(), {"id": "INV", "text": "secret", "private": True}
    site.store_document("INV#2", "real")
    assert refuse_load(site, row) == ["INV#2"]
    assert site.load_rows(row, legacy_chunks="keep") == site.load_rows(row) == []
    assert site.list_contents() == [("real", False), ("secret", True)]


@pytest.mark.parametrize("is_chunk_private", [False, True])
def test_row_and_its_overwritten_chunk_are_private_together(is_chunk_private):
    site, row, chunks = MemorySite(), {"id": "a", "text": create_text("a", 2), **CASE}, create_chunks("a", 2)
    site.store_legacy_row("a", chunks, CASE, private=not is_chunk_private)
    site.store_document("a#2", chunks[1], private=is_chunk_private)
    assert refuse_load(site, row) == ["a#2"]
    site.load_rows(row, legacy_chunks="delete")
    assert site.list_contents() == expect_contents("a", 2, True) and not site.shared_texts


@pytest.mark.parametrize("write_count", range(3))
@pytest.mark.parametrize(
    ("former_id", "row", "options", "expected_id"),
    [
        ("81.00", {"id": Decimal("81.00")}, {}, "81.00"),
        ("81.0/1", {"case_id": "81.0"}, {}, "81/1"),
        ("81.0/1", {"case_id": "81.0", "text": "new", "private": True}, {"replace_cases": True}, "81/1"),
        ("c1/1", {"id": "n1", "case_id": "c1"}, {"encoding": "utf-8"}, "n1"),
    ],
)
def test_copy_under_a_former_id_is_replaced(former_id, row, options, expected_id, write_count):
    site = MemorySite()
    metadata = {"case_id": row.get("case_id"), **({"\ufeffid": "n1"} if "encoding" in options else {})}
    site.store_unmarked_row(former_id, ["note"], metadata, private=True)
    site.interrupt_load(write_count, {"text": "note", **row}, **options)
    assert site.load_rows({"text": "note", **row}, **options) == []
    assert [(each.id, each.private) for each in site.documents.values()] == [(expected_id, True)]


@pytest.mark.parametrize("is_marked", [False, True])
def test_encoding_option_keeps_another_row_with_the_same_text(is_marked):
    site = MemorySite()
    site.store_unmarked_row("K/1", ["Reviewed."], {"case_id": "K"})
    if is_marked:
        site.load_rows({"id": "K/1", "case_id": "K", "text": "Reviewed."})
    assert site.load_rows({"id": "K/3", "case_id": "K", "text": "Reviewed."}, encoding="cp1252") == []
    assert sorted(site.documents) == ["K/1", "K/3"]
