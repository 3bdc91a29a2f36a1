"""No row is shared whose input says that it may be private."""

import json
from itertools import permutations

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


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize(
    "line",
    [
        '{"id": "7", "text": "secret", "private_flg": true}',
        '{"id": "7", "text": "secret", "private": null, "metadata": {"private": true}}',
    ],
)
def test_malformed_private_version_rejects_the_earlier_row(tmp_path, line, is_stored):
    site = MemorySite()
    if is_stored:
        site.store_document("7", "secret", private=True)
    lines = ['{"id": "7", "text": "secret", "private": false}', '{"id": "8", "text": "other"}', line]
    rejections = site.load_paths(write_file(tmp_path / "a.jsonl", "\n".join(lines)), batch_size=1)
    assert [each.line for each in rejections] == [1, 3] and "a.jsonl:3" in rejections[0].detail
    assert "a.jsonl:3" not in rejections[1].detail and site.shared_texts == {"other"}


@pytest.mark.parametrize("damage", [", x", ",x,z"])
@pytest.mark.parametrize("damaged_column", ["text", "name"])
def test_broken_private_csv_row_shares_no_earlier_version(tmp_path, damaged_column, damage):
    first_path = write_file(tmp_path / "0.csv", "id,text,private\na,earlier,false\nb,other,false\n")
    values = {"id": "a", "name": "Doe", "text": "secret", "private": "true"}
    values[damaged_column] += damage
    for columns in permutations(values):
        content = f"{','.join(columns)}\n{','.join(map(values.get, columns))}\n"
        site = MemorySite()
        assert site.load_paths(first_path, write_file(tmp_path / "1.csv", content)), content
        assert "earlier" not in site.shared_texts and "other" in site.shared_texts, content


def test_long_row_of_a_private_partition_shares_no_earlier_version(tmp_path):
    site, first_path = MemorySite(), write_file(tmp_path / "0.csv", "id,text,private\na,secret,false\n")
    last_path = write_file(tmp_path / "private=true/1.csv", "name,id,text\nDoe, Jo,a,secret\n")
    assert site.load_paths(first_path, last_path) and not site.shared_texts


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", "type|id|text|private\nD|3|valid|false\nT|3\n"),
        ("a.csv", "type|id|text|private\nD|3|valid|false\nT|3|2024-03-15|250|end\n"),
        ("a.jsonl", '{"id": 1, "text": "valid"}\n{"id": 2, "author": {"id": 1}, "amount": NaN}\n'),
        ("id=1/a.csv", "text,private\nvalid,false\nsecond,false\n"),
    ],
)
def test_rejected_line_without_a_true_flag_rejects_no_valid_row(tmp_path, name, content):
    site = MemorySite()
    write_file(tmp_path / name, content)
    assert len(site.load_paths(tmp_path)) == 1 and site.shared_texts == {"valid"}


@pytest.mark.parametrize("flag", ["", "false"])
def test_only_a_false_flag_shares_a_row_after_its_malformed_private_version(tmp_path, flag):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "a.csv", f"id,text,private\na,old, late,true\na,new,{flag}\n"))
    assert site.shared_texts == ({"new"} if flag else set())
