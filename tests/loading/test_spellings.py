"""Every format and command means the same row by an id, and the same case by a case id."""

import json
from contextlib import suppress
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from tenbridge.cli.documents import app
from tenbridge.client import Client
from tenbridge.errors import InvalidRequestError, UnavailableError
from tenbridge.protocol.documents import compute_shard
from tests.loading.memory_site import MemorySite
from tests.loading.support import map_input, write_file
from tests.support.commands import run_command
from tests.support.documents import read_texts


def test_padding_is_part_of_a_typed_id_or_case():
    site = MemorySite()
    site.load_rows({"id": "N1  ", "case_id": "P ", "text": "a"})
    assert site.documents["N1  "].metadata == {"case_id": "P "}


def test_padded_id_does_not_overwrite_the_stripped_one():
    site = MemorySite()
    site.load_rows({"id": "w", "text": "a"})
    rejections = site.load_rows(
        {"id": "w", "text": "secret"}, {"id": "w ", "text": "secret", "private": True}
    )
    assert ["may be one row" in each.detail for each in rejections] == [True, True]
    assert site.list_contents() == [("a", False)]


def test_spellings_that_are_both_stored_are_separate_rows():
    site = MemorySite()
    for row_id in ("w", "w "):
        site.store_document(row_id, "old")
    assert site.load_rows({"id": "w", "text": "a"}, {"id": "w ", "text": "b"}) == []
    assert site.list_contents() == [("a", False), ("b", False)]


@pytest.mark.parametrize("stored_id", ["q  ", " q", "q\t", "q\u00a0"])
@pytest.mark.parametrize("row_id", ["q", "q "])
def test_trimmed_export_does_not_share_a_padded_private_row(stored_id, row_id):
    site = MemorySite()
    site.store_document(stored_id, "secret", private=True)
    (rejection,) = site.load_rows({"id": row_id, "text": "secret"})
    assert repr(stored_id) in rejection.detail and not site.shared_texts
    assert site.load_rows({"id": stored_id, "text": "new"}) == []


@pytest.mark.parametrize("batch_size", [1, 10])
def test_one_input_does_not_store_an_id_with_two_paddings(batch_size):
    site, rows = MemorySite(), [{"id": each, "text": "secret"} for each in ("q  ", "q", "q ", "q  ")]
    rejections = site.load_rows(rows[0] | {"private": True}, *rows[1:], batch_size=batch_size)
    assert [each.id for each in rejections] == ["q", "q ", "q  "] and not site.shared_texts


@pytest.mark.parametrize("flags", [(True, None), (False, True)])
def test_numbered_row_gets_no_second_copy_in_its_trimmed_case(flags):
    site = MemorySite()
    site.load_rows({"case_id": "P  ", "text": "secret", "private": flags[0]})
    assert len(site.load_rows({"case_id": "P", "text": "secret", "private": flags[1]})) == 1
    assert list(site.documents) == ["P  /1"]


def test_private_row_of_a_padded_case_is_not_shared_at_another_position():
    site = MemorySite()
    site.store_document("P  /2", "secret", {"case_id": "P  "}, private=True)
    with pytest.raises(InvalidRequestError, match="--default-flag"):
        site.load_rows({"case_id": "P", "text": "secret, edited"})
    assert not site.shared_texts


@pytest.mark.parametrize(("stored_case", "case_id"), [("P", "P  "), ("P  ", "P"), ("P  ", "P ")])
def test_replacement_names_the_case_with_other_padding(stored_case, case_id):
    site = MemorySite()
    rows = [{"id": each, "case_id": stored_case, "text": each} for each in "ab"]
    site.load_rows(*rows)
    rows[0]["case_id"] = case_id
    (rejection,) = site.load_rows(rows[0], replace_cases=True)
    assert rejection.id == stored_case and sorted(site.documents) == ["a", "b"]
    assert site.load_rows(*rows, replace_cases=True) == []


@pytest.mark.parametrize(("stored_case", "case_id"), [("12", "12.000"), ("M  ", "M  "), ("7.0", "7.0")])
@pytest.mark.parametrize("template", ["case_id;text\n{};changed\n", "id;case_id;text\nn1;{};secret\n"])
def test_private_numbered_row_is_not_shared_in_a_respelled_case(tmp_path, stored_case, case_id, template):
    site = MemorySite()
    site.store_document(f"{stored_case}/1", "secret", {"case_id": stored_case}, private=True)
    path = write_file(tmp_path / "a.csv", template.format(case_id))
    with suppress(InvalidRequestError):
        site.load_paths(path, decimal_separator="comma", replace_cases=True, expected_row_count=1)
    assert [private for _, private in site.list_contents()] == [True]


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
    rejections = site.load_rows(*rows[load_count - 1 :])
    assert ["may be one row" in each.detail for each in rejections] == [True] * (3 - load_count)
    assert len(site.documents) == load_count - 1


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
    with pytest.raises(InvalidRequestError, match="no line has a field named 'b'"):
        map_input(write_file(tmp_path / "a.jsonl", first_line), **settings)
    path = write_file(tmp_path / "a.jsonl", first_line + '{"id": 2, "text": "a", "b": null}\n' + first_line)
    assert [each["id"] for each in map_input(path, **settings)[0]] == ["1", "2", "1"]


def test_converted_field_must_be_in_some_json_line(tmp_path):
    path = write_file(tmp_path / "a.jsonl", '{"id": 1, "text": "a", "amount": "5"}')
    with pytest.raises(InvalidRequestError, match="'closed'"):
        map_input(path, date_columns=("closed",))
    with pytest.raises(InvalidRequestError, match="'amont'"):
        map_input(path, number_columns=("amont",))


def test_ids_file_in_utf_16_is_refused(tmp_path):
    path = write_file(tmp_path / "ids.txt", "n1".encode("utf-16-le"))
    assert "not UTF-8" in run_command("delete", "--ids-file", path, expected_exit_code=1).stderr


def test_excerpt_is_not_repeatable():
    arguments = ("access", "approve", "r1", "--revision", 1, "--excerpt", "a", "--excerpt", "b")
    assert "expected one" in run_command(*arguments, expected_exit_code=2).stderr


def test_delete_reads_every_ids_file(cluster, client, load_csv, tmp_path):
    load_csv("id,text\nN1,a\nN2,b\n")
    files = [write_file(tmp_path / "a.txt", "N1\n"), write_file(tmp_path / "b.txt", "N2\n")]
    run_command("delete", "--ids-file", files[0], "--ids-file", files[1], "--directory", cluster.directory)
    assert read_texts(client, "N1", "N2") == [None, None]


@pytest.mark.parametrize(
    "arguments",
    [["901.0"], ["901  "], ['"901"'], ["--case", "901.0"], ["--case", "901 "], ["--case", "row:901"]],
)
def test_delete_that_may_mean_another_document_fails(cluster, client, load_csv, arguments):
    load_csv("id,text\n901,a\n" if "row:901" in arguments else "id,case_id,text\n901,901,a\n")
    spelling = arguments[-1]
    client.put_document(spelling, "b", {"case_id": spelling})
    # The case may be stored in both paddings.
    exit_code = int(arguments == ["--case", "901 "])
    run_command("delete", *arguments, "--directory", cluster.directory, expected_exit_code=exit_code)
    result = run_command("delete", *arguments, "--directory", cluster.directory, expected_exit_code=1)
    assert "id='901' is" in result.stderr and read_texts(client, "901", spelling) == ["a", None]


def test_delete_is_applied_and_fails_without_the_lookup_of_other_spellings(cluster, client, monkeypatch):
    client.put_document("81", "a")
    with monkeypatch.context() as patch:
        patch.setattr(Client, "read_documents", Mock(side_effect=UnavailableError("shard=1 is down")))
        result = CliRunner().invoke(app, ["delete", "81", "--directory", str(cluster.directory)])
    assert result.exit_code == 1 and read_texts(client, "81") == [None]


def test_delete_with_another_shard_down_is_applied_and_fails(start_cluster):
    cluster = start_cluster(sites=1, shards=2, replicas=1, nodes_per_site=2)
    client = cluster.create_client(role="loader")
    stored_id, missing_id, *_ = (
        each for each in map(str, range(100)) if [compute_shard(each + end, 2) for end in ("", " ")] == [0, 1]
    )
    client.put_documents({"id": each, "text": "a"} for each in (stored_id, f"{missing_id} "))
    cluster.pause("site-00-node-1")
    try:
        assert invoke_delete(cluster, stored_id).exit_code == 1 and read_texts(client, stored_id) == [None]
        assert f"id={missing_id!r} may be stored" in str(invoke_delete(cluster, missing_id).exception)
    finally:
        cluster.resume("site-00-node-1")


@pytest.mark.parametrize("option", ["--id", "--case-id", "--private"])
def test_option_for_one_column_is_not_repeatable(option):
    assert "expected one" in run_command("load", "-", option, "a", option, "b", expected_exit_code=2).stderr


def invoke_delete(cluster, *arguments):
    return CliRunner().invoke(app, ["delete", *arguments, "--directory", str(cluster.directory)])


@pytest.mark.parametrize("options", [[], ["--case"]])
def test_delete_names_the_padded_spelling(cluster, client, options):
    client.put_document("T5  ", "a", {"case_id": "T5  "})
    assert "id='T5  ' is stored" in str(invoke_delete(cluster, *options, "T5").exception)
    assert invoke_delete(cluster, *options, "T5", *options, "T5  ").exit_code == 0
    assert read_texts(client, "T5  ") == [None]


@pytest.mark.parametrize(("lookup", "options"), [("list_case_documents", ["--case"]), ("read_documents", [])])
def test_delete_of_another_spelling_fails_although_its_lookup_does(
    cluster, client, monkeypatch, lookup, options
):
    client.put_document("83", "text", {"case_id": "83"})
    monkeypatch.setattr(Client, lookup, Mock(side_effect=UnavailableError("shard=0 is down")))
    assert isinstance(invoke_delete(cluster, *options, "83.0").exception, UnavailableError)


def test_lookup_that_failed_during_a_stall_is_repeated(cluster, client, monkeypatch):
    client.put_document("84.0", "text")
    monkeypatch.setattr(Client, "find_padded_ids", Mock(side_effect=[UnavailableError("timeout"), []]))
    assert "id='84.0' is stored" in str(invoke_delete(cluster, "84").exception)


def test_repeated_lookup_knows_that_the_given_id_was_stored(cluster, client, monkeypatch):
    client.put_documents({"id": each, "text": "text"} for each in ("85", "85.0"))
    monkeypatch.setattr(Client, "find_padded_ids", Mock(side_effect=[UnavailableError("timeout"), []]))
    assert invoke_delete(cluster, "85").exit_code == 0 and read_texts(client, "85", "85.0") == [None, "text"]


@pytest.mark.parametrize("arguments", [["Rossi/letter"], ["Rossi/letter.md"], ["--case", "Rossi/letter"]])
def test_delete_of_a_path_fails_and_names_the_id_of_its_file(cluster, client, tmp_path, arguments):
    write_file(tmp_path / "Rossi/letter.md", "text")
    run_command("load", tmp_path, "--directory", cluster.directory)
    (document,) = client.list_file_documents(["Rossi/letter.md"])
    assert f"id={document.id!r} is stored" in str(invoke_delete(cluster, *arguments).exception)
    assert read_texts(client, document.id) == ["text"]
    assert invoke_delete(cluster, *arguments, document.id).exit_code == 0
    assert invoke_delete(cluster, *arguments).exit_code == 0


def test_delete_of_a_stored_id_or_case_ignores_a_file_with_its_name(cluster, client):
    client.put_document("file-86", "text", {"source_path": "86.txt"})
    for options in ([], ["--case"]):
        client.put_document("86", "text", {"case_id": "86"})
        assert invoke_delete(cluster, *options, "86").exit_code == 0
        assert read_texts(client, "86", "file-86") == [None, "text"]
