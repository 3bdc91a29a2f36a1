"""No row is shared whose input says that it may be private."""

import json

import pytest

from tenbridge.loading.rows import MalformedInputError
from tests.loading.memory_site import MemorySite
from tests.loading.support import get_structural_error, map_input, write_file


def write_fields(directory, fields):
    return write_file(directory / "a.jsonl", json.dumps({"id": "1", "text": "a", **fields}))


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
        {"metadata": ' {"a": "{\\"private\\": true}"}'},
        {"metadata": "{'kind': 'aml', 'private': True}"},
        {"metadata": '{"private": true, "note": "cut of'},
        {"attributes": {"access": {"Private": True}}},
        {"notes": [{"author": "x"}, [{"is_private": True}]]},
        {"notes": '[{"private": "yes"}]'},
    ],
    ids=str,
)
def test_misplaced_flag_is_refused(tmp_path, fields):
    assert "resembles 'private'" in get_structural_error(write_fields(tmp_path, fields)).cause


@pytest.mark.parametrize("column", ["metadata", "customer"])
@pytest.mark.parametrize(
    "value", [{"private": True}, '{"private": true}', [{"a": {"is_private": 1}}]], ids=str
)
def test_option_exempts_no_field_within_its_column(tmp_path, column, value):
    error = get_structural_error(write_fields(tmp_path, {column: value}), metadata_columns=(column,))
    assert "resembles 'private'" in error.cause


@pytest.mark.parametrize("fields", [{"private_count": "1"}, {"metadata": {"Private Count": "1"}}], ids=str)
def test_number_option_exempts_its_field(tmp_path, fields):
    (document,), _ = map_input(write_fields(tmp_path, fields), number_columns=("private_count",))
    assert list(document["metadata"].values()) == [1]


@pytest.mark.parametrize(
    "fields",
    [
        {"private_phone": "030 1234"},
        {"Private Client": "Y"},
        {"private": None, "is_private": False},
        {"is_private": "no"},
        {"is_private": None},
        {"customer": {"is_private": False}},
        {"metadata": "{'private': False, 'is_private': None}"},
        {"text": '{"private": true}'},
    ],
    ids=str,
)
def test_false_value_or_other_field_with_that_word_is_loaded(tmp_path, fields):
    (document,), _ = map_input(write_fields(tmp_path, fields))
    assert "private" not in document


def test_true_private_column_beside_an_empty_selected_one_is_refused(tmp_path):
    path = write_file(tmp_path / "a.csv", "id,text,sealed,private\n2,b,,false\n1,a,,true\n")
    assert get_structural_error(path, private_column="sealed").line == 3


def test_line_without_the_selected_flag_is_refused(tmp_path):
    path = write_file(tmp_path / "a.jsonl", '{"id":1,"text":"a","sar":null}\n{"id":2,"text":"b"}')
    assert get_structural_error(path, private_column="sar").line == 2


@pytest.mark.parametrize("rows", ["1,old,no\n1,new,yes\n", "1,old,no\n1,,yes\n", "1,,yes\n1,new,\n"])
def test_no_other_version_of_a_private_row_is_shared(tmp_path, rows):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "a.csv", "id,text,private\n" + rows), batch_size=1)
    assert not site.shared_texts


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("b.jsonl", '{"id": "7", "text": "secret", "private_flg": true}'),
        ("b.jsonl", '{"id": "7", "text": "secret", "private": null, "metadata": {"private": true}}'),
        ("b.jsonl", '{"id": "7", "text": "secret", "private": true'),
        ("b.jsonl", '{"text": "secret", "private": true, "i'),
        ("b.jsonl", '{"id": ["7"], "text": "secret", "private": true}'),
        ("b.jsonl", '{"id": "7", "text": "secret", "amount": NaN, "private": true}'),
        ("b.csv", "id,text,private\n7,secret,maybe\n"),
        ("b.csv", "id,text,private\n7E+00,secret,true\n"),
        ("b.csv", "id,text,private\n7,secret\nclosed,true\n"),
        ("b.csv", "id,text,private\n7,secret\n"),
        ("b.csv", "id,text,private\n7,secret,"),
        ("b.csv", "id,text,private\n7,secret, closed,true,\n"),
        ("b.csv", "id,private,text\n7,X,secret, closed\n"),
        ("b.csv", 'id,text,private\n7,"secret,true\n'),
        ("b.csv", 'id|text|private\nb|"first|false\n7|second"|true\n'),
        ("private=true/b.csv", "name,id,text\nDoe, Jo,7,secret\n"),
    ],
)
def test_malformed_private_version_saves_no_earlier_row(tmp_path, name, content):
    site = MemorySite()
    site.store_document("7", "stored", private=True)
    first_path = write_file(tmp_path / "a.csv", "id,text,private\n7,secret,false\n8,other,false\n")
    with pytest.raises(MalformedInputError, match=f"{name}:[12]: "):
        site.load_paths(first_path, write_file(tmp_path / name, content), batch_size=1)
    assert site.list_contents() == [("stored", True)] and not site.shared_texts
