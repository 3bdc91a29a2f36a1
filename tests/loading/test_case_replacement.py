"""`--replace-cases` deletes only what the input is known to lack."""

import gzip

import pytest

from tenbridge.errors import ConflictError, InvalidRequestError
from tests.loading.memory_site import MemorySite, create_chunks, create_text
from tests.loading.support import write_file

HEADER = "id,case_id,text\n"


def create_row(row_id, case_id, **values):
    return {"id": row_id, "case_id": case_id, "text": "note", **values}


def test_row_whose_case_is_its_id_is_deleted_only_if_the_input_gave_that_case():
    site = MemorySite()
    site.store_document("55", "note", {"case_id": "55"})
    site.load_rows(create_row("56", "56", text=create_text("a", 2)), create_row("56#2", "56"))
    (rejection,) = site.load_rows(
        create_row("a", "55"), create_row("b", "56"), replace_cases=True, expected_row_count=2
    )
    assert (rejection.id, sorted(site.documents)) == ("55", ["55", "a", "b"])


@pytest.mark.parametrize("values", [{"case_id": "70"}, {"metadata": {"case_id": ""}}])
def test_row_without_the_selected_case_has_none(values):
    site = MemorySite()
    site.load_rows({"id": "1", "text": "a", "parent": None, **values}, case_column="parent")
    assert site.documents["1"].metadata == {}


@pytest.mark.parametrize("name", ["b.csv.bz2", "link.csv", "_temporary"])
def test_unreadable_file_changes_nothing(tmp_path, name):
    site = MemorySite()
    site.load_rows(create_row("2", "K"))
    path = write_file(tmp_path / "a.csv", HEADER + "1,K,a\n")
    (tmp_path / name).symlink_to(path if name != "link.csv" else "absent")
    paths = [path, tmp_path / name] if name == "_temporary" else [tmp_path]
    with pytest.raises(InvalidRequestError, match=name):
        site.load_paths(*paths, replace_cases=True)
    assert list(site.documents) == ["2"]


def test_empty_gzip_file_is_refused(tmp_path):
    with pytest.raises(InvalidRequestError, match="0 bytes"):
        MemorySite().load_paths(write_file(tmp_path / "a.csv.gz", b""))


@pytest.mark.parametrize("values", [{"text": ""}, {"id": "1E+15"}])
def test_rejection_keeps_the_documents_of_all_cases(values):
    site = MemorySite()
    site.load_rows(create_row("1", "A"), create_row("2", "A", text="word " * 50), create_row("3", "A"))
    ids = sorted(site.documents)
    assert len(site.load_rows(create_row("1", "A"), create_row("2", "B") | values, replace_cases=True)) == 1
    assert sorted(site.documents) == ids and site.summary.incomplete_case_count == 1


def test_dry_run_does_not_count_moved_rows():
    site = MemorySite()
    rows = [create_row(f"{case_id}{index}", case_id) for case_id in "AB" for index in range(2_600)]
    site.load_rows(*rows)
    site.load_rows(
        create_row("A0", "B"), *rows[2:], replace_cases=True, expected_row_count=5_199, dry_run=True
    )
    assert site.summary.deleted_count == 1


@pytest.mark.parametrize("replace_cases", [False, True])
def test_load_of_a_case_does_not_write_the_legacy_row_with_its_id(replace_cases):
    site = MemorySite()
    site.store_legacy_row("7", create_chunks("old", 2), {"case_id": "7"}, source="row")
    old_documents = dict(site.documents)
    assert site.load_rows(create_row("note", "7"), replace_cases=replace_cases) == []
    assert all(site.documents[each.id] is each for each in old_documents.values())


def test_absent_rows_are_deleted_with_all_chunks():
    site, row = MemorySite(), create_row("kept", "K", text=create_text("kept", 2))
    site.store_legacy_row("legacy", create_chunks("legacy", 2), {"case_id": "K"})
    site.store_legacy_row("kept", create_chunks("kept", 2), {"case_id": "K"})
    site.load_rows(create_row("record", "K", text=create_text("record", 3)))
    assert site.load_rows(row, replace_cases=True, expected_row_count=1) == []
    assert sorted(site.documents) == ["kept", "kept#2"] and site.summary.deleted_count == 5


def test_row_without_a_case_keeps_the_documents_of_the_case_with_its_id():
    site = MemorySite()
    for document_id in ("INV", "INV#2", "note"):
        site.store_document(document_id, "text", {"case_id": "INV"})
    assert site.load_rows(create_row("INV", None), replace_cases=True) == []
    assert sorted(site.documents) == ["INV", "INV#2", "note"]


def test_withdrawn_row_that_is_named_like_a_chunk_is_deleted():
    site, rows = MemorySite(), [create_row("INV", None), create_row("INV#1", "INV")]
    site.load_rows(*rows, create_row("INV#2", "INV"))
    assert site.load_rows(*rows, replace_cases=True, expected_row_count=2) == []
    assert site.documents.keys() == {"INV", "INV#1"}


@pytest.mark.parametrize("dry_run", [False, True])
@pytest.mark.parametrize("end", ["", "\n"])
@pytest.mark.parametrize("private", [False, True])
def test_file_that_may_be_truncated_deletes_no_document(tmp_path, private, end, dry_run):
    site, path = MemorySite(), write_file(tmp_path / "a.csv", f"{HEADER}a,K,first{end}")
    site.store_document("b", "second", {"case_id": "K"}, private=private)
    for options in ({}, {"expected_row_count": 2}):
        with pytest.raises(InvalidRequestError, match="--expect-rows"):
            site.load_paths(path, replace_cases=True, dry_run=dry_run, **options)
        assert list(site.documents) == ["b"]
    assert site.load_paths(path, replace_cases=True, expected_row_count=1) == []
    assert list(site.documents) == ["a"]


@pytest.mark.parametrize("private", [False, True])
def test_document_that_is_saved_during_the_load_is_not_deleted(private):
    site = MemorySite()
    site.run_before_write(lambda: site.store_document("b", "note", {"case_id": "K"}, private=private))
    with pytest.raises(ConflictError, match="--expect-rows"):
        site.load_rows(create_row("a", "K"), replace_cases=True)
    assert sorted(site.documents) == ["a", "b"]


@pytest.mark.parametrize("private", [False, True])
def test_compressed_file_needs_a_row_count_too(tmp_path, private):
    """An export that fails in a pipe leaves a valid gzip file."""
    site, content = MemorySite(), f"{HEADER}a,K,first\n"
    site.store_document("b", "second", {"case_id": "K"}, private=private)
    path = write_file(tmp_path / "input/a.csv.gz", gzip.compress(content.encode()))
    for paths in ([path], [path.parent], [path, write_file(tmp_path / "b.csv", content)]):
        with pytest.raises(InvalidRequestError, match="would delete id='b'"):
            site.load_paths(*paths, replace_cases=True)
    assert site.load_paths(path, replace_cases=True, expected_row_count=1) == []
    assert list(site.documents) == ["a"]


def test_truncated_case_id_deletes_no_other_case(tmp_path):
    site, path = MemorySite(), write_file(tmp_path / "a.csv", "id,text,case_id\na,first,K12\nb,second,K1")
    site.load_rows(create_row("c", "K1"))
    with pytest.raises(InvalidRequestError, match="end it with a line break"):
        site.load_paths(path, replace_cases=True, expected_row_count=2)
    assert list(site.documents) == ["c"]


def test_private_row_that_moves_to_another_case_needs_no_row_count():
    site = MemorySite()
    site.load_rows(create_row("a", "K"), create_row("b", "K", private=True, text=create_text("b", 2)))
    assert site.load_rows(create_row("a", "K"), create_row("b", "L"), replace_cases=True) == []
    assert site.documents["b"].private
