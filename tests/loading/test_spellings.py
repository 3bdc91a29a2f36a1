"""Every format and command means the same row by an id, and the same case by a case id."""

import json

import pytest

from tenbridge.errors import InvalidRequestError
from tests.loading.memory_site import MemorySite
from tests.loading.support import map_input, write_file
from tests.support.commands import run_command
from tests.support.documents import read_texts


def test_padding_is_no_part_of_an_id_or_a_case():
    site = MemorySite()
    site.load_rows({"id": "N1  ", "case_id": "81.0 ", "text": "a"})
    assert site.documents["N1"].metadata == {"case_id": "81"}


def test_stored_padded_id_is_replaced(tmp_path):
    site = MemorySite()
    site.store_document("N1  ", "old")
    assert site.load_paths(write_file(tmp_path / "a.csv", "id,text,private\nN1  ,new,yes\n")) == []
    assert site.list_contents() == [("new", True)]


@pytest.mark.parametrize("ids", [(901.0, "901.0"), ("901.0", "901")])
@pytest.mark.parametrize("load_count", [1, 2])
def test_number_is_not_stored_in_two_spellings(ids, load_count):
    site, rows = MemorySite(), [{"id": each, "text": "a"} for each in ids]
    site.load_rows(*rows[: load_count - 1])
    (rejection,) = site.load_rows(*rows[load_count - 1 :])
    assert "may be one row" in rejection.detail and len(site.documents) == 1


@pytest.mark.parametrize(("separator", "expected"), [(None, []), ("point", ["12"]), ("comma", ["12.000"])])
def test_case_in_thousands_needs_a_decimal_separator(tmp_path, separator, expected):
    path = write_file(tmp_path / "a.csv", "id;case_id;text\n1;12.000;a\n")
    documents, _ = map_input(path, decimal_separator=separator)
    assert [each["metadata"]["case_id"] for each in documents] == expected


@pytest.mark.parametrize(
    "fields", [{"metadata.case_id": "K"}, {"metadata": {"Case ID": "K"}}, {"metadata": '{"case_id": "K"}'}]
)
def test_nested_case_overrides_that_of_the_path(tmp_path, fields):
    write_file(tmp_path / "case_id=L/a.jsonl", json.dumps({"id": "1", "text": "a", **fields}))
    assert map_input(tmp_path)[0][0]["metadata"]["case_id"] == "K"


@pytest.mark.parametrize(
    "settings",
    [
        {"text_columns": ("text", "b")},
        {"case_column": "b"},
        {"metadata_columns": ("b",)},
    ],
)
def test_named_field_must_be_in_some_json_line(tmp_path, settings):
    first_line = '{"id": 1, "text": "a"}\n'
    with pytest.raises(InvalidRequestError, match="no valid line has a field named 'b'"):
        map_input(write_file(tmp_path / "a.jsonl", first_line), **settings)
    path = write_file(tmp_path / "a.jsonl", first_line + '{"id": 2, "text": "a", "b": null}\n' + first_line)
    assert [each["id"] for each in map_input(path, **settings)[0]] == ["1", "2", "1"]


def test_converted_field_may_be_absent_but_not_misspelled(tmp_path):
    path = write_file(tmp_path / "a.jsonl", '{"id": 1, "text": "a", "amount": "5"}')
    assert map_input(path, date_columns=("closed",))[1] == []
    with pytest.raises(InvalidRequestError, match="'amont'"):
        map_input(path, number_columns=("amont",))


def test_ids_file_in_utf_16_is_refused(tmp_path):
    path = write_file(tmp_path / "ids.txt", "n1".encode("utf-16-le"))
    assert "not UTF-8" in run_command("delete", "--ids-file", path, expected_exit_code=1).stderr


def test_excerpt_is_not_repeatable():
    arguments = ("access", "approve", "r1", "--revision", 1, "--excerpt", "a", "--excerpt", "b")
    assert "expected one" in run_command(*arguments, expected_exit_code=2).stderr


def test_delete_reads_ids_and_cases_as_load_does(cluster, client, load_csv, tmp_path):
    load_csv("id,case_id,text\nN1  ,,a\nN2,77.0,b\nN3,,c\nN4,,d\n")
    client.put_document("N4 ", "another document")
    files = [write_file(tmp_path / "a.txt", "N1  \n"), write_file(tmp_path / "b.txt", '"N3"\nN4 \n')]
    arguments = ["--ids-file", files[0], "--ids-file", files[1], "--case", "77.0"]
    run_command("delete", *arguments, "--directory", cluster.directory)
    assert read_texts(client, "N1", "N2", "N3", "N4 ", "N4") == [None, None, None, None, "d"]


@pytest.mark.parametrize(
    ("arguments", "expected_message"), [(["901.0"], "id='901' is"), (["--case", "901"], "'row:901'")]
)
def test_delete_that_may_mean_another_document_fails(cluster, client, load_csv, arguments, expected_message):
    load_csv("id,text\n901,a\n", "--chunk-size", 100)
    result = run_command("delete", *arguments, "--directory", cluster.directory, expected_exit_code=1)
    assert expected_message in result.stderr and read_texts(client, "901") == ["a"]


@pytest.mark.parametrize("option", ["--id", "--case-id", "--private"])
def test_option_for_one_column_is_not_repeatable(option):
    assert "expected one" in run_command("load", "-", option, "a", option, "b", expected_exit_code=2).stderr
