"""No row is shared whose input says that it may be private."""

import json

import pytest

from tenbridge.errors import InvalidRequestError
from tests.loading.memory_site import MemorySite
from tests.loading.support import map_input, write_file


def map_fields(directory, fields):
    return map_input(write_file(directory / "a.jsonl", json.dumps({"id": "1", "text": "a", **fields})))


@pytest.mark.parametrize(
    "fields",
    [
        {"metadata.private": "true"},
        {"private": None, "metadata": {"private": True}},
        {"private": "", "is_private": "X"},
        {"PRIVATE_FLG": "X"},
        {"Private Flag (Y/N)": "Y"},
        {"note_private": 1},
        {"noteIsPrivate": True},
        {"metadata": '{"private": true}'},
        {"attributes": {"access": {"Private": True}}},
    ],
    ids=str,
)
def test_misplaced_flag_rejects_its_row(tmp_path, fields):
    documents, (rejection,) = map_fields(tmp_path, fields)
    assert documents == [] and "resembles 'private'" in rejection.detail


@pytest.mark.parametrize(
    "fields", [{"private_phone": "030 1234"}, {"Private Client": "Y"}, {"private": None, "is_private": False}]
)
def test_other_column_with_that_word_is_metadata(tmp_path, fields):
    assert map_fields(tmp_path, fields)[1] == []


@pytest.mark.parametrize(
    "rows", ["1,old,no\n1,new,yes\n", "1,old,no\n1,,yes\n", "1,old,\n1,new,maybe\n", "1,,yes\n1,new,\n"]
)
def test_no_other_version_of_a_private_row_is_shared(tmp_path, rows):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "a.csv", "id,text,private\n" + rows), batch_size=1)
    assert not site.shared_texts


def test_rows_before_unreadable_input_are_saved_and_stay_private(tmp_path):
    site = MemorySite()
    site.store_document("1", "old", private=True)
    with pytest.raises(InvalidRequestError, match="line=5"):
        path = write_file(tmp_path / "a.csv", "id,text,private\n1,a,no\n")
        site.load_paths(
            path, write_file(tmp_path / "b.csv", 'id,text,private\n\n\n\n1,"b,yes\n'), batch_size=1
        )
    assert site.list_contents() == [("a", True)]


@pytest.mark.parametrize(
    ("text", "is_moved", "expected"),
    [("a", True, [("a", True)]), ("b", True, [("a", False)]), ("b", False, [("a", False), ("b", True)])],
    ids=["moved", "edited and rejected", "another file"],
)
def test_text_file_that_moves_to_the_private_partition(tmp_path, text, is_moved, expected):
    site, path = MemorySite(), write_file(tmp_path / "private=False/report.txt", "a")
    site.load_paths(tmp_path)
    if is_moved:
        path.unlink()
    write_file(tmp_path / "private=True/report.txt", text)
    assert len(site.load_paths(tmp_path)) == ((text, True) not in expected)
    assert site.list_contents() == expected


def test_true_private_column_beside_an_empty_selected_one_rejects_its_row(tmp_path):
    path = write_file(tmp_path / "a.csv", "id,text,sealed,private\n1,a,,true\n2,b,,false\n")
    assert [each["id"] for each in map_input(path, private_column="sealed")[0]] == ["2"]
