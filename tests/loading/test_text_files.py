"""A text file has an opaque id, and every later load finds its document."""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.documents import hash_path
from tenbridge.loading.options import InputFormat
from tests.loading.memory_site import MemorySite, create_chunks, create_text
from tests.loading.support import write_file

PATH = "Okafor 55817342/SAR filed.txt"


def hide_documents(site):
    site.documents = {key: replace(each, private=True) for key, each in site.documents.items()}


def write_notes(directory, **texts):
    return [write_file(directory / name / "notes.txt", text).parent for name, text in texts.items()]


def test_path_is_only_in_one_metadata_field(tmp_path):
    site = MemorySite()
    write_file(tmp_path / PATH, create_text("a", 60))
    assert site.load_paths(tmp_path) == [] and len(site.documents) == 3
    assert all(each.metadata == {"source_path": PATH} for each in site.documents.values())
    assert not any(part in each for each in site.documents for part in ("Okafor", "SAR"))


@pytest.mark.parametrize("event", [None, "new key", "put", "moved", "moved and new key", "named directly"])
def test_reload_finds_the_document_and_keeps_its_flag(tmp_path, event):
    site, directory = MemorySite(), tmp_path / "first"
    write_file(directory / PATH, "old")
    site.load_paths(directory)
    hide_documents(site)
    (document_id,) = site.documents
    if event == "put":
        site.store_document(document_id, "redacted", private=True)
    if "new key" in (event or ""):
        site.replace_pseudonym_key()
    if "moved" in (event or ""):
        directory = directory.rename(tmp_path / "second")
        assert site.load_paths(directory) == []
    path = write_file(directory / PATH, "new")
    assert site.load_paths(path if event == "named directly" else directory) == []
    assert list(site.documents) == [document_id] and site.list_contents() == [("new", True)]


@pytest.mark.parametrize("is_moved", [False, True])
def test_file_that_is_named_twice_is_one_document(tmp_path, is_moved):
    site, (directory,) = MemorySite(), write_notes(tmp_path, jan="text")
    if is_moved:
        site.load_paths(directory)
        directory = directory.rename(tmp_path / "moved")
    assert site.load_paths(directory, directory / "notes.txt") == [] and len(site.documents) == 1


def test_file_does_not_overwrite_one_that_has_moved_from_its_location(tmp_path):
    site, (directory,) = MemorySite(), write_notes(tmp_path, jan="first")
    site.load_paths(directory)
    moved = directory.rename(tmp_path / "archive")
    site.load_paths(moved)
    for text in ("second", "third"):
        assert site.load_paths(*write_notes(tmp_path, jan=text), moved) == []
        assert site.list_contents() == [("first", False), (text, False)]


@pytest.mark.parametrize("replace_cases", [False, True])
def test_files_with_one_name_are_both_kept(tmp_path, replace_cases):
    site = MemorySite()
    site.load_paths(*write_notes(tmp_path, jan="jan", feb="feb"), replace_cases=replace_cases)
    assert site.load_paths(*write_notes(tmp_path, feb="new", jan="jan"), replace_cases=replace_cases) == []
    assert site.load_paths(*write_notes(tmp_path, feb="newer"), replace_cases=replace_cases) == []
    assert site.list_contents() == [("jan", False), ("newer", False)]


def test_new_file_does_not_replace_an_absent_one_with_its_name(tmp_path):
    site = MemorySite()
    site.load_paths(*write_notes(tmp_path, jan="jan", feb="feb"))
    assert site.load_paths(*write_notes(tmp_path, jan="jan", mar="mar"), replace_cases=True) == []
    assert [text for text, _ in site.list_contents()] == ["feb", "jan", "mar"]


def test_many_files_with_one_name_are_found_in_a_new_export(tmp_path):
    site, texts = MemorySite(), {f"customer-{index:02}": f"note {index}" for index in range(40)}
    site.load_paths(*write_notes(tmp_path / "monday", **texts), default_flag=True)
    ids_by_text = {each.text: each.id for each in site.documents.values()}
    texts |= {"customer-00": "note 0, edited", "customer-30": "note 30, edited"}
    assert (
        site.load_paths(*write_notes(tmp_path / "tuesday", **texts), replace_cases=True, batch_size=7) == []
    )
    assert {each.text.removesuffix(", edited"): each.id for each in site.documents.values()} == ids_by_text
    assert not site.shared_texts and site.list_contents()[0] == ("note 0, edited", True)


def test_file_from_another_directory_replaces_other_text_only_on_request(tmp_path):
    site = MemorySite()
    site.load_paths(*write_notes(tmp_path, first="old"))
    (rejection,) = site.load_paths(*write_notes(tmp_path, second="new"))
    assert "--replace-cases" in rejection.detail and site.list_contents() == [("old", False)]
    assert site.load_paths(tmp_path / "second", replace_cases=True) == []
    assert site.list_contents() == [("new", False)]


def test_two_files_that_may_be_versions_of_a_private_one_are_rejected(tmp_path):
    site = MemorySite()
    site.load_paths(*write_notes(tmp_path, first="secret"), default_flag=True)
    assert (
        len(site.load_paths(*write_notes(tmp_path, jan="a", feb="secret, edited"), replace_cases=True)) == 2
    )
    assert site.list_contents() == [("secret", True)]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("default_flag", [False, True])
def test_files_with_one_name_neither_replace_nor_share_a_private_document(tmp_path, step, default_flag):
    site, directories = MemorySite(), write_notes(tmp_path, jan="jan", feb="feb")[::step]
    site.store_document("notes", "feb", private=True)
    for _ in range(2):
        (rejection,) = site.load_paths(*directories)
        assert rejection.file.endswith("jan/notes.txt") and "--default-flag" in rejection.detail
        assert site.list_contents() == [("feb", True)]
    assert site.load_paths(*directories, default_flag=default_flag) == site.load_paths(*directories) == []
    assert site.list_contents() == [("feb", True), ("jan", default_flag)]
    assert site.documents["notes"].text == "feb"


@pytest.mark.parametrize("has_source", [False, True])
def test_stored_files_keep_their_ids(tmp_path, has_source):
    site, directories = MemorySite(), write_notes(tmp_path, jan=create_text("jan", 2), feb="feb")
    sources = [hash_path(str(each / "notes.txt")) if has_source else None for each in directories]
    site.store_legacy_row("notes", create_chunks("jan", 2), {"case_id": "notes"}, True, sources[0])
    site.store_legacy_row("feb/notes.txt", ["feb"], {"case_id": "feb/notes.txt"}, True, sources[1])
    assert site.load_paths(*directories, chunk_size=100) == []
    assert ("notes#2" in site.documents) == has_source
    assert site.load_paths(*write_notes(tmp_path, feb="new feb", jan="new jan")) == []
    assert {key: (each.text, each.private, each.metadata) for key, each in site.documents.items()} == {
        "notes": ("new jan", True, {"source_path": "notes.txt"}),
        "feb/notes.txt": ("new feb", True, {"source_path": "feb/notes.txt"}),
    }


@pytest.mark.parametrize("step", [1, -1])
def test_file_and_the_case_with_its_name_do_not_replace_each_other(tmp_path, step):
    site = MemorySite()
    paths = [
        write_file(tmp_path / "810.txt", "a"),
        write_file(tmp_path / "a.csv", "id,case_id,text\n1,810,b\n"),
    ]
    site.store_legacy_row("810", ["a"], {"case_id": "810"}, source=hash_path(str(paths[0])))
    for path in paths[::step]:
        assert site.load_paths(path, replace_cases=True) == []
    assert sorted(site.documents) == ["1", "810"]


def test_files_with_one_name_keep_the_cases_of_their_directories(tmp_path):
    site = MemorySite()
    site.load_paths(*(write_file(tmp_path / f"case_id={each}/notes.txt", each).parent for each in "AB"))
    assert [each.metadata["case_id"] == each.text for each in site.documents.values()] == [True, True]


@pytest.mark.parametrize("text", ["first", "second"])
def test_file_does_not_replace_that_of_another_case(tmp_path, text):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "case_id=A/notes.txt", "first"))
    assert len(site.load_paths(write_file(tmp_path / "case_id=B/notes.txt", text), replace_cases=True)) == 1
    assert [each.metadata["case_id"] for each in site.documents.values()] == ["A"]


def test_file_does_not_replace_a_row(tmp_path):
    site = MemorySite()
    site.store_document("81", "row")
    assert len(site.load_paths(write_file(tmp_path / "81.txt", "file"), replace_cases=True)) == 1
    assert site.list_contents() == [("row", False)]


def test_rejected_file_keeps_its_copy(tmp_path):
    site = MemorySite()
    write_file(tmp_path / "case_id=K/a.txt", "a")
    for content in (b"b", b"\xff"):
        write_file(tmp_path / "case_id=K/b.txt", content)
        site.load_paths(tmp_path, replace_cases=True)
    assert site.list_contents() == [("a", False), ("b", False)]


@pytest.mark.parametrize("options", [{}, {"replace_cases": True, "expected_row_count": 1}])
def test_private_file_is_not_shared_under_another_name(tmp_path, options):
    site, path = MemorySite(), write_file(tmp_path / "case_id=K/old.txt", "secret")
    site.load_paths(tmp_path, default_flag=True)
    path.rename(path.with_name("new.txt"))
    with pytest.raises(InvalidRequestError, match="--default-flag"):
        site.load_paths(tmp_path, **options)
    assert site.list_contents() == [("secret", True)]


@pytest.mark.parametrize(
    ("text", "is_moved", "expected"),
    [("a", True, [("a", True)]), ("b", True, [("b", True)]), ("b", False, [("a", False), ("b", True)])],
    ids=["moved", "moved and edited", "another file"],
)
@pytest.mark.parametrize("is_legacy", [False, True])
def test_file_that_moves_to_the_private_partition(tmp_path, text, is_moved, expected, is_legacy):
    site, path = MemorySite(), write_file(tmp_path / "private=False/report.txt", "a")
    if is_legacy:
        row_id = "private=False/report"
        site.store_legacy_row(row_id, ["a"], {"case_id": row_id}, source=hash_path(str(path)))
    else:
        site.load_paths(tmp_path)
    if is_moved:
        path.unlink()
    write_file(tmp_path / "private=True/report.txt", text)
    for _ in range(2):
        assert site.load_paths(tmp_path) == []
        assert site.list_contents() == expected


def test_edited_file_replaces_its_shared_copy_if_each_partition_is_loaded_alone(tmp_path):
    site, path = MemorySite(), write_file(tmp_path / "private=false/report.txt", "a")
    site.load_paths(path.parent)
    path.unlink()
    assert site.load_paths(write_file(tmp_path / "private=true/report.txt", "a b").parent) == []
    assert site.list_contents() == [("a b", True)]


def test_private_file_keeps_the_shared_namesake_of_another_directory(tmp_path):
    site, path = MemorySite(), write_file(tmp_path / "jan/private=false/report.txt", "a")
    site.load_paths(tmp_path / "jan")
    path.unlink()
    write_file(tmp_path / "feb/private=true/report.txt", "a b")
    assert len(site.load_paths(tmp_path / "feb")) == 1
    assert site.list_contents() == [("a", False)]


@pytest.mark.parametrize("argument", ["", "files", "files/a/b", "files/a/b/notes.txt"])
@pytest.mark.parametrize("origin", ["b/notes", "b/notes.txt", "new key", "moved"])
def test_stored_file_is_found_through_any_of_its_directories(tmp_path, origin, argument):
    site, path = MemorySite(), write_file(tmp_path / "files/a/b/notes.txt", "old")
    if origin.startswith("b/"):
        site.store_legacy_row(origin, ["old"], {"case_id": origin}, source=hash_path(str(path)))
    else:
        if origin == "moved":
            former_path = write_file(tmp_path / "former/b/notes.txt", "old")
            site.load_paths(tmp_path / "former")
            former_path.unlink()
        site.load_paths(tmp_path / "files/a")
        if origin == "new key":
            site.replace_pseudonym_key()
    write_file(path, "new")
    assert site.load_paths(tmp_path / argument, default_flag=True) == []
    assert site.list_contents() == [("new", True)]


@pytest.mark.parametrize("suffixes", [(".txt", ".md"), (".md", ".txt")])
@pytest.mark.parametrize("text", ["secret", "secret, edited"])
def test_private_file_is_not_shared_under_another_suffix(tmp_path, suffixes, text):
    site, path = MemorySite(), write_file(tmp_path / f"notes{suffixes[0]}", "secret")
    site.load_paths(tmp_path, default_flag=True)
    path.unlink()
    write_file(path.with_suffix(suffixes[1]), text)
    assert len(site.load_paths(tmp_path)) == (text != "secret")
    assert site.list_contents() == [("secret", True)]


def test_files_that_differ_in_their_suffix_are_both_kept(tmp_path):
    site = MemorySite()
    for suffix in ("txt", "md"):
        assert site.load_paths(write_file(tmp_path / f"notes.{suffix}", suffix)) == []
    assert site.list_contents() == [("md", False), ("txt", False)]


def test_pipe_or_descriptor_is_no_text_file(tmp_path):
    os.mkfifo(tmp_path / "pipe.txt")
    with write_file(tmp_path / "a.txt", "text").open() as file:
        for path in (tmp_path / "pipe.txt", Path(f"/dev/fd/{file.fileno()}"), Path("/dev/stdin")):
            with pytest.raises(InvalidRequestError, match="cannot be stdin or a pipe"):
                MemorySite().load_paths(path, input_format=InputFormat.TEXT)
