"""The names in a directory never decide between the versions of a row."""

from itertools import permutations

import pytest

from tenbridge.errors import InvalidRequestError
from tests.loading.memory_site import MemorySite
from tests.loading.support import map_input, write_file

HEADER = "id,text,private\n"


def write_versions(directory, names):
    """Return the older and the newer export. Only the row `a` differs."""
    return [
        write_file(directory / f"{name}.csv", f"{HEADER}a,{values}\nb,same,false\n")
        for name, values in zip(names, ("old,false", "new,true"), strict=True)
    ]


@pytest.mark.parametrize(
    "names",
    [
        ("part-9999", "part-10000"),
        ("2024/run=9/a", "2024/run=100/a"),
        ("v1.5", "v1.25"),
        ("15-03-2024", "01-04-2024"),
        ("jan", "feb"),
        ("a", "a (1)"),
    ],
)
def test_differing_versions_in_a_directory_need_a_list_of_files(tmp_path, names):
    paths, site = write_versions(tmp_path, names), MemorySite()
    with pytest.raises(InvalidRequestError, match="list the files") as error:
        site.load_paths(tmp_path)
    assert all(f"{path}:2" in error.value.detail for path in paths) and not site.documents
    assert site.load_paths(*paths) == []
    assert site.list_contents() == [("new", True), ("same", False)] and site.shared_texts == {"same"}
    assert site.load_paths(*paths[::-1]) == []
    assert site.list_contents() == [("old", False), ("same", False)]


@pytest.mark.parametrize("flag", ["true", "maybe"])
def test_no_order_of_files_shares_a_row_that_one_may_make_private(tmp_path, flag):
    for flags in permutations([flag, "false", ""]):
        for index, each in enumerate(flags):
            write_file(tmp_path / f"{index}.csv", f"{HEADER}a,text,{each}\n")
        site = MemorySite()
        with pytest.raises(InvalidRequestError):
            site.load_paths(tmp_path, batch_size=1)
        assert not site.documents, flags


@pytest.mark.parametrize("stored_id", ["a", "a  "])
@pytest.mark.parametrize("flags", [("false", "true"), ("true", "false")])
def test_differing_versions_of_a_padded_id_are_refused(tmp_path, stored_id, flags):
    site = MemorySite()
    site.store_document(stored_id, "stored", private=True)
    for name, flag in zip(("v1.5", "v1.25"), flags, strict=True):
        write_file(tmp_path / f"{name}.csv", f"{HEADER}a  ,{name},{flag}\n")
    with pytest.raises(InvalidRequestError, match="list the files"):
        site.load_paths(tmp_path)
    assert site.list_contents() == [("stored", True)]


def test_last_version_of_each_file_counts(tmp_path):
    write_file(tmp_path / "1.csv", f"{HEADER}a,first,true\na,second,false\n")
    write_file(tmp_path / "2.csv", f"{HEADER}a,second,false\n")
    site = MemorySite()
    assert site.load_paths(tmp_path) == [] and site.list_contents() == [("second", False)]


@pytest.mark.parametrize("contents", [["A,first\nA,second\n"], ["A,first\n", "B,second\n"]])
def test_id_directory_with_several_rows_is_rejected(tmp_path, contents):
    for index, content in enumerate(contents):
        write_file(tmp_path / f"id=7/part={index}/a.csv", "case_id,text\n" + content)
    site = MemorySite()
    first, second = site.load_paths(tmp_path)
    assert "'id=7'" in second.detail and first.id == "7" and not site.documents


def test_dataset_that_is_partitioned_by_id_is_loaded(tmp_path):
    for name in ("day=1/id=7", "day=1/id=8", "day=2/id=7"):
        write_file(tmp_path / name / "a.csv", f"text\n{name}\n")
    write_file(tmp_path / "day=2/id=7/b.csv", "id,text\n1,own\n2,own\n")
    site = MemorySite()
    assert site.load_paths(tmp_path / "day=1", tmp_path / "day=2") == []
    assert sorted(site.documents) == ["1", "2", "7", "8"] and site.documents["7"].text == "day=2/id=7"


def test_training_pairs_share_the_id_of_their_directory(tmp_path):
    write_file(tmp_path / "document_id=7/a.csv", "query\nfirst\nsecond\n")
    assert len(map_input(tmp_path, training_pairs=True)[0]) == 2
