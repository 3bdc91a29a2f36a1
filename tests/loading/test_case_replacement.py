"""`--replace-cases` deletes only what the input is known to lack."""

import pytest

from tenbridge.errors import InvalidRequestError
from tests.loading.memory_site import MemorySite, create_text
from tests.loading.support import write_file

HEADER = "id,case_id,text\n"


def create_row(row_id, case_id, **values):
    return {"id": row_id, "case_id": case_id, "text": "note", **values}


@pytest.mark.parametrize(
    "step",
    [pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="a row's case is decided at its load")), -1],
)
def test_row_without_a_case_is_not_in_the_case_with_its_id(step):
    site = MemorySite()
    for row in [create_row("81", None), create_row("9001", "81")][::step]:
        assert site.load_rows(row, replace_cases=True) == []
    assert [site.documents[each].metadata["case_id"] for each in ("81", "9001")] == ["row:81", "81"]


@pytest.mark.parametrize("step", [1, -1])
def test_row_without_a_case_is_kept_and_leaves_the_case_at_its_next_load(step):
    site = MemorySite()
    for row in [create_row("81", None), create_row("9001", "81")][::step]:
        assert site.load_rows(row, replace_cases=True) == []
    assert sorted(site.documents) == ["81", "9001"]
    assert site.documents["81"].metadata["case_id"] == ("81" if step == 1 else "row:81")
    assert site.load_rows(create_row("81", None), replace_cases=True) == []
    assert [site.documents[each].metadata["case_id"] for each in ("81", "9001")] == ["row:81", "81"]


def test_row_whose_case_is_its_id_is_deleted_only_if_the_input_gave_that_case():
    site = MemorySite()
    site.store_document("55", "note", {"case_id": "55"})
    site.load_rows(create_row("56", "56"))
    (rejection,) = site.load_rows(create_row("a", "55"), create_row("b", "56"), replace_cases=True)
    assert (rejection.id, sorted(site.documents)) == ("55", ["55", "a", "b"])


@pytest.mark.parametrize("values", [{"case_id": "70"}, {"metadata": {"case_id": ""}}])
def test_row_without_the_selected_case_has_none(values):
    site = MemorySite()
    site.load_rows({"id": "1", "text": "a", "parent": None, **values}, case_column="parent", chunk_size=None)
    assert site.documents["1"].metadata == {}


@pytest.mark.parametrize("step", [1, -1])
def test_text_file_and_the_case_with_its_name_do_not_replace_each_other(tmp_path, step):
    site = MemorySite()
    paths = [write_file(tmp_path / "810.txt", "a"), write_file(tmp_path / "a.csv", HEADER + "1,810,b\n")]
    for path in paths[::step]:
        assert site.load_paths(path, replace_cases=True) == []
    assert sorted(site.documents) == ["1", "810"]


@pytest.mark.parametrize("name", ["b.csv.bz2", "link.csv", "_temporary"])
def test_rejected_file_keeps_the_documents_of_all_cases(tmp_path, name):
    site = MemorySite()
    site.load_rows(create_row("2", "K"))
    path = write_file(tmp_path / "a.csv", HEADER + "1,K,a\n")
    (tmp_path / name).symlink_to(path if name != "link.csv" else "absent")
    paths = [path, tmp_path / name] if name == "_temporary" else [tmp_path]
    assert len(site.load_paths(*paths, replace_cases=True)) == 1
    assert sorted(site.documents) == ["1", "2"]


def test_empty_gzip_file_stops_the_load(tmp_path):
    with pytest.raises(InvalidRequestError, match="0 bytes"):
        MemorySite().load_paths(write_file(tmp_path / "a.csv.gz", b""))


@pytest.mark.parametrize("values", [{"text": ""}, {"id": "1E+15"}])
def test_rejected_row_keeps_its_copy_in_its_former_case(values):
    site = MemorySite()
    site.load_rows(create_row("1", "A"), create_row("2", "A", text="word " * 50))
    ids = sorted(site.documents)
    assert len(site.load_rows(create_row("1", "A"), create_row("2", "B") | values, replace_cases=True)) == 1
    assert sorted(site.documents) == ids


def test_rejected_text_file_keeps_its_copy(tmp_path):
    site = MemorySite()
    write_file(tmp_path / "case_id=K/a.txt", "a")
    for content in (b"b", b"\xff"):
        write_file(tmp_path / "case_id=K/b.txt", content)
        site.load_paths(tmp_path, replace_cases=True)
    assert site.list_contents() == [("a", False), ("b", False)]


def test_dry_run_does_not_count_moved_rows():
    site = MemorySite()
    rows = [create_row(f"{case_id}{index}", case_id) for case_id in "AB" for index in range(2_600)]
    site.load_rows(*rows)
    site.load_rows(create_row("A0", "B"), *rows[2:], replace_cases=True, dry_run=True)
    assert site.summary.deleted_count == 1


def test_text_files_with_one_name_keep_the_cases_of_their_directories(tmp_path):
    site = MemorySite()
    site.load_paths(*(write_file(tmp_path / f"case_id={each}/notes.txt", each).parent for each in "AB"))
    assert [each.metadata["case_id"] == each.text for each in site.documents.values()] == [True, True]


@pytest.mark.parametrize("text", ["first", "second"])
def test_text_file_does_not_replace_that_of_another_case(tmp_path, text):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "case_id=A/notes.txt", "first"))
    assert len(site.load_paths(write_file(tmp_path / "case_id=B/notes.txt", text), replace_cases=True)) == 1
    assert site.documents["notes"].metadata == {"case_id": "A"}


def test_text_file_does_not_replace_a_row(tmp_path):
    site = MemorySite()
    site.store_document("81", "row")
    assert len(site.load_paths(write_file(tmp_path / "81.txt", "file"), replace_cases=True)) == 1
    assert site.list_contents() == [("row", False)]


def test_rejected_text_file_leaves_its_id_to_the_stored_one(tmp_path):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "notes.txt", "old"))
    write_file(tmp_path / "notes.txt", "new")
    write_file(tmp_path / "notes.md", "other")
    assert len(site.load_paths(tmp_path)) == 1
    assert site.list_contents() == [("new", False)]


def test_private_text_file_is_not_shared_under_another_name(tmp_path):
    site = MemorySite()
    site.store_document("case_id=K/old", "secret", {"case_id": "K"}, private=True)
    write_file(tmp_path / "case_id=K/new.txt", "secret")
    assert len(site.load_paths(tmp_path, replace_cases=True)) == 1
    assert site.list_contents() == [("secret", True)]


def test_text_files_with_one_name_neither_replace_nor_share_a_private_document(tmp_path):
    site = MemorySite()
    site.store_document("notes", "feb", private=True)
    paths = [write_file(tmp_path / each / "notes.txt", each).parent for each in ("jan", "feb")]
    (rejection,) = site.load_paths(*paths)
    assert rejection.file.endswith("jan/notes.txt") and site.list_contents() == [("feb", True)]


@pytest.mark.parametrize("step", [1, -1])
def test_own_case_has_a_prefix_only_beside_a_real_case(step):
    site = MemorySite()
    rows = [create_row("81", None), create_row("82", None), create_row("9001", "81")]
    assert site.load_rows(*rows[::step], batch_size=1) == []
    assert [site.documents[each].metadata["case_id"] for each in ("81", "82")] == ["row:81", "82"]


@pytest.mark.parametrize("dry_run", [False, True])
def test_edited_chunk_is_deleted_with_the_own_case_of_its_row(dry_run):
    site = MemorySite()
    site.load_rows(create_row("c", None))
    site.store_document("c#2", "edited", {"case_id": "c"})
    site.store_document("c#3", "another row")
    assert site.load_rows(create_row("c", None), replace_cases=True, dry_run=dry_run) == []
    assert (site.summary.deleted_count, "c#2" in site.documents) == (1, dry_run)


@pytest.mark.parametrize("replace_cases", [False, True])
def test_load_of_a_case_does_not_write_the_row_with_its_id(replace_cases):
    site = MemorySite()
    site.load_rows({"id": "7", "text": create_text("old", 2)})
    old_documents = dict(site.documents)
    assert site.load_rows(create_row("note", "7"), replace_cases=replace_cases) == []
    assert all(site.documents[each.id] is each for each in old_documents.values())


@pytest.mark.parametrize("reload_count", [0, 1])
def test_edited_chunk_beside_a_real_case_is_kept_and_reported(reload_count):
    site, row = MemorySite(), {"id": "9", "text": create_text("old", 3)}
    site.load_rows(row)
    site.store_document("9#2", "edited", {"case_id": "9"})
    site.load_rows(create_row("note", "9"), *[row] * reload_count)
    (rejection,) = site.load_rows({"id": "9", "text": "withdrawn", "private": True}, replace_cases=True)
    assert rejection.id == "9#2" and site.documents.pop("9#2")
    assert site.list_contents() == [("note", False), ("withdrawn", True)]


@pytest.mark.parametrize("other_ids", [[], ["INV"], ["note"], ["INV", "note"]])
@pytest.mark.parametrize("is_stored", [False, True])
def test_row_without_a_case_keeps_a_loaded_row_that_is_named_like_its_chunk(other_ids, is_stored):
    site, row = MemorySite(), create_row("INV", None)
    site.load_rows(*[row] * is_stored)
    site.load_rows(*(create_row(each, "INV") for each in ("INV#2", *other_ids)))
    for _ in range(2):
        assert [each.id for each in site.load_rows(row, replace_cases=True)] == ["INV#2"]
        assert site.documents.keys() == {"INV", "INV#2", *other_ids}
        assert site.documents["INV"].metadata == {"case_id": "row:INV"}


def test_row_without_a_case_keeps_the_put_documents_of_a_real_case():
    site = MemorySite()
    for document_id in ("INV", "INV#2", "note"):
        site.store_document(document_id, "text", {"case_id": "INV"})
    for _ in range(2):
        (rejection,) = site.load_rows(create_row("INV", None), replace_cases=True)
        assert rejection.id == "INV#2" and "INV#2" in site.documents
        site.delete_documents(["note"])
