"""Rows that the loader shares, loses or misreads."""

from contextlib import suppress
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from tenbridge.cli.documents import app
from tenbridge.client import Client
from tenbridge.errors import ConflictError, InvalidRequestError, UnavailableError
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite, create_text
from tests.loading.support import write_file


@pytest.mark.xfail(reason="only the input's cases are compared", raises=KnownIssueError, strict=True)
def test_private_row_that_moves_from_a_case_outside_the_input_is_not_shared():
    site = MemorySite()
    assert site.load_rows({"case_id": "A", "text": "secret", "private": True}) == []
    site.load_rows({"case_id": "B", "text": "secret"})
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="the row's case is decided at its load", raises=KnownIssueError, strict=True)
def test_row_without_a_case_is_not_grouped_with_a_later_case():
    site = MemorySite()
    site.load_rows({"id": "7", "text": "unrelated"})
    site.load_rows({"id": "note", "case_id": "7", "text": "other"})
    with detect_known_issue():
        assert site.documents["7"].metadata != site.documents["note"].metadata


@pytest.mark.xfail(reason="earlier releases did not mark such a row", raises=KnownIssueError, strict=True)
def test_case_deletion_keeps_a_caseless_row_of_an_earlier_release(start_cluster):
    client = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE).create_client(role="loader")
    client.put_documents({"id": each, "text": "text", "metadata": {"case_id": "7"}} for each in ("7", "note"))
    with suppress(ConflictError):
        client.delete_cases(["7"])
    with detect_known_issue():
        assert client.read_documents(["7"])


@pytest.mark.xfail(reason="a delete by id needs no read", raises=KnownIssueError, strict=True)
def test_delete_of_a_plain_id_fails_if_its_padded_copy_is_not_looked_up(start_cluster, monkeypatch):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    cluster.create_client(role="loader").put_document("q  ", "text")
    monkeypatch.setattr(Client, "read_documents", Mock(side_effect=UnavailableError("audit timeout")))
    result = CliRunner().invoke(app, ["delete", "q", "--directory", str(cluster.directory)])
    with detect_known_issue():
        assert result.exit_code


@pytest.mark.xfail(reason="the first reading finds no id or flag", raises=KnownIssueError, strict=True)
def test_unreadable_private_version_hides_an_earlier_row(tmp_path):
    site, start = MemorySite(), '{"id": "a", "text": "secret", '
    path = write_file(tmp_path / "a.jsonl", f'{start}"private": false}}\n{start}"private": true\n')
    assert len(site.load_paths(path)) == 1
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="each batch is compared with the stored row", raises=KnownIssueError, strict=True)
def test_assumed_flag_of_another_batch_hides_no_unchanged_row(tmp_path):
    site = MemorySite()
    site.store_document("a", "new")
    for index, text in enumerate(["old", "new"]):
        write_file(tmp_path / f"{index}.csv", f"id,text,private\na,{text},")
    assert site.load_paths(tmp_path, batch_size=1) == []
    with detect_known_issue():
        assert site.list_contents() == [("new", False)]


@pytest.mark.xfail(reason="the first reading finds no id or flag", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize(
    ("header", "first", "last"),
    [
        ("id,text,private", "a,secret,false", "a,secret\nclosed,true"),
        ("id,text,private", "a,secret,false", "a,secret"),
        ("id,text,private", "a,secret,false,", "a,secret, closed,true,"),
        ("id|text|private", "a|secret|false", 'b|"first|false\na|second"|true'),
    ],
)
def test_broken_private_csv_row_hides_an_earlier_row(tmp_path, header, first, last):
    site = MemorySite()
    site.store_document("a", "secret", {}, True)
    for index, row in enumerate([first, last]):
        write_file(tmp_path / f"{index}.csv", f"{header}\n{row}\n")
    assert site.load_paths(tmp_path)
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="the file equals a truncated one", raises=KnownIssueError, strict=True)
def test_complete_export_without_a_final_line_break_replaces_cases(tmp_path):
    site, header = MemorySite(), "case_id,text,private\n"
    assert site.load_paths(write_file(tmp_path / "0.csv", f"{header}K,old,\nK,withdrawn,\nL,last,\n")) == []
    path = write_file(tmp_path / "1.csv", f"{header}K,corrected,\nL,last,")
    rejections = site.load_paths(path, replace_cases=True)
    with detect_known_issue():
        assert rejections == [] and site.list_contents() == [("corrected", False), ("last", False)]


@pytest.mark.xfail(reason="the line may belong to any id", raises=KnownIssueError, strict=True)
def test_private_version_without_a_readable_id_hides_an_earlier_row(tmp_path):
    site, start = MemorySite(), '{"text": "secret", "private": '
    path = write_file(tmp_path / "a.jsonl", f'{start}false, "id": "a"}}\n{start}true, "i')
    assert len(site.load_paths(path)) == 1
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="the input after an error is not read", raises=KnownIssueError, strict=True)
def test_private_version_that_stops_the_load_hides_a_new_row(tmp_path):
    site, content = MemorySite(), "id,text,private\na,secret,false\n"
    write_file(tmp_path / "1.csv", content)
    write_file(tmp_path / "2.csv", content.replace("secret,false", '"secret,true'))
    with pytest.raises(InvalidRequestError):
        site.load_paths(tmp_path, batch_size=1)
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="the file equals a complete one", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize("end", ["false", "false\n"])
def test_file_that_is_truncated_after_a_valid_row_deletes_nothing(tmp_path, end):
    site = MemorySite()
    site.store_document("b", "second", {"case_id": "K"})
    site.load_paths(
        write_file(tmp_path / "a.csv", f"id,case_id,text,private\na,K,first,{end}"), replace_cases=True
    )
    with detect_known_issue():
        assert "b" in site.documents


@pytest.mark.xfail(reason="the file equals a truncated one", raises=KnownIssueError, strict=True)
def test_new_last_row_with_an_empty_flag_and_no_line_break_is_shared(tmp_path):
    site = MemorySite()
    assert site.load_paths(write_file(tmp_path / "a.csv", "id,text,private\na,last,")) == []
    with detect_known_issue():
        assert site.shared_texts == {"last"}


@pytest.mark.xfail(reason="an edited chunk equals a row ID#N", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize("reload_count", [0, 1])
def test_edited_chunk_beside_a_real_case_is_replaced_with_its_row(reload_count):
    site, row = MemorySite(), {"id": "9", "text": create_text("old", 3)}
    site.load_rows(row)
    site.store_document("9#2", "edited", {"case_id": "9"})
    site.load_rows({"id": "note", "case_id": "9", "text": "note"}, *[row] * reload_count)
    rejections = site.load_rows({"id": "9", "text": "withdrawn", "private": True}, replace_cases=True)
    with detect_known_issue():
        assert site.list_contents() == [("note", False), ("withdrawn", True)] and rejections == []


@pytest.mark.xfail(reason="an edited chunk equals a row ID#N", raises=KnownIssueError, strict=True)
def test_loaded_row_that_is_named_like_a_chunk_is_not_reported():
    site = MemorySite()
    site.load_rows({"id": "INV#2", "case_id": "INV", "text": "note"})
    rejections = site.load_rows({"id": "INV", "text": "summary"}, replace_cases=True)
    assert site.documents.keys() == {"INV", "INV#2"}
    with detect_known_issue():
        assert rejections == []


@pytest.mark.xfail(reason="the order of the names selects the text", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize("names", [("jan", "feb"), ("15-03-2024", "01-04-2024")])
def test_flag_conflict_keeps_the_text_of_the_newer_file(tmp_path, names):
    for name, row in zip(names, ["a,old,false", "a,new,true"], strict=True):
        write_file(tmp_path / f"{name}.csv", f"id,text,private\n{row}\n")
    site = MemorySite()
    assert len(site.load_paths(tmp_path)) == 1 and not site.shared_texts
    with detect_known_issue():
        assert site.list_contents() == [("new", True)]


@pytest.mark.xfail(reason="the trailer ends like a private row", raises=KnownIssueError, strict=True)
def test_trailer_with_a_row_count_of_one_rejects_no_valid_row(tmp_path):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "a.csv", "type|id|text|private\nD|a|valid|false\nT|1\n"))
    with detect_known_issue():
        assert site.shared_texts == {"valid"}
