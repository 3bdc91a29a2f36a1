"""Rows that the loader shares, loses or misreads."""

from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from tenbridge.cli.documents import app
from tenbridge.client import Client
from tenbridge.errors import UnavailableError
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite, create_text
from tests.loading.support import map_input, write_file
from tests.support.commands import run_command


@pytest.mark.xfail(reason="only the input's cases are compared", raises=KnownIssueError, strict=True)
def test_private_row_that_moves_from_a_case_outside_the_input_is_not_shared():
    site = MemorySite()
    assert site.load_rows({"case_id": "A", "text": "secret", "private": True}) == []
    site.load_rows({"case_id": "B", "text": "secret"})
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="shards delete a case at different times", raises=KnownIssueError, strict=True)
def test_case_deletion_that_spans_the_move_of_a_chunk_deletes_the_copy():
    """The deletion reaches the copy's shard before the move, and the original's after its second read."""
    site = MemorySite()
    site.load_rows({"id": "INV", "case_id": "K", "text": create_text("old", 2)})
    site.run_before_write(lambda: site.delete_documents(["INV", "INV#2"]), write_index=1)
    site.load_rows({"id": "INV#2", "text": "real"})
    assert "INV" not in site.documents
    with detect_known_issue():
        assert site.list_case_documents(["K"]) == []


@pytest.mark.xfail(reason="the same bytes are a row with an empty flag", raises=KnownIssueError, strict=True)
def test_csv_that_is_truncated_before_its_last_flag_shares_nothing(tmp_path):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "a.csv", "id,text,private\na,first,true\nb,second,"))
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="the directory supplies one id to all rows", raises=KnownIssueError, strict=True)
def test_rows_below_an_id_directory_are_saved_or_rejected(tmp_path):
    site = MemorySite()
    rejections = site.load_paths(write_file(tmp_path / "id=7" / "a.csv", "case_id,text\nA,first\nA,second\n"))
    with detect_known_issue():
        assert rejections or len(site.documents) == 2


@pytest.mark.xfail(reason="a hyphen may precede a time", raises=KnownIssueError, strict=True)
def test_utc_offset_of_a_date_is_not_read_as_a_time(tmp_path):
    path = write_file(tmp_path / "a.csv", "id,text,day\na,text,2024-03-15-05:00\n")
    documents, _ = map_input(path, date_columns=("day",))
    with detect_known_issue():
        assert [each["metadata"]["day"] for each in documents] != ["2024-03-15T05:00:00"]


@pytest.mark.xfail(reason="an edited chunk stays in the former case", raises=KnownIssueError, strict=False)
def test_edited_chunk_of_a_moved_row_is_replaced():
    site = MemorySite()
    site.load_rows({"id": "9", "text": create_text("old", 3)})
    site.store_document("9#2", "edited", {"case_id": "9"})
    site.load_rows({"id": "note", "case_id": "9", "text": "other"})
    rejections = site.load_rows({"id": "9", "text": "withdrawn", "private": True}, replace_cases=True)
    with detect_known_issue():
        assert rejections or ("edited", False) not in site.list_contents()


@pytest.mark.xfail(reason="the move checks only existence", raises=KnownIssueError, strict=False)
def test_move_of_a_row_keeps_a_concurrent_put():
    site = MemorySite()
    site.load_rows({"id": "7", "text": "old"})
    put_correction = Mock(side_effect=lambda: site.store_document("7", "corrected"))
    site.run_before_write(put_correction, write_index=1)
    site.load_rows({"id": "note", "case_id": "7", "text": "other"})
    put_correction.assert_called_once()
    with detect_known_issue():
        assert site.documents["7"].text == "corrected"


@pytest.mark.xfail(reason="only a load moves the row", raises=KnownIssueError, strict=False)
def test_row_without_a_case_stays_out_of_a_case_that_is_put():
    site = MemorySite()
    site.load_rows({"id": "7", "text": "unrelated"})
    site.store_document("note", "other", {"case_id": "7"})
    site.delete_cases(["7"], set())
    with detect_known_issue():
        assert "7" in site.documents


@pytest.mark.xfail(reason="only CSV drops the padding", raises=KnownIssueError, strict=False)
def test_padded_case_replaces_its_csv_rows(tmp_path):
    site = MemorySite()
    assert site.load_paths(write_file(tmp_path / "a.csv", "id,case_id,text\na,P  ,one\nb,P  ,two\n")) == []
    rejections = site.load_rows({"id": "a", "case_id": "P  ", "text": "one"}, replace_cases=True)
    with detect_known_issue():
        assert rejections or "b" not in site.documents


@pytest.mark.xfail(reason="numbers after a year get two digits", raises=KnownIssueError, strict=False)
def test_export_100_is_read_after_export_99(tmp_path):
    write_file(tmp_path / "export_2024_99.csv", "id,text,private\na,old,false\n")
    write_file(tmp_path / "export_2024_100.csv", "id,text,private\na,new,true\n")
    site = MemorySite()
    assert site.load_paths(tmp_path) == []
    with detect_known_issue():
        assert site.list_contents() == [("new", True)]


@pytest.mark.xfail(reason="`250` is taken for the id after `101`", raises=KnownIssueError, strict=False)
def test_fragment_before_a_line_that_starts_with_a_number_is_not_shared(tmp_path):
    site = MemorySite()
    site.load_paths(
        write_file(tmp_path / "a.csv", "id,text,private\n101,secret,no\n250,000 moved,late,true\n")
    )
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="`row:ID` is named only if `ID` is empty", raises=KnownIssueError, strict=False)
def test_case_deletion_deletes_or_names_a_moved_row(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    path = write_file(tmp_path / "a.csv", "id,case_id,text\nC-100,,report\nnote,C-100,other\n")
    run_command("load", path, "--chunk-size", 100, "--directory", cluster.directory)
    result = run_command("delete", "--case", "C-100", "--directory", cluster.directory)
    documents = cluster.create_client(role="loader").read_documents(["C-100"])
    with detect_known_issue():
        assert not documents or "row:C-100" in result.stderr


@pytest.mark.xfail(reason="a failed lookup is only a warning", raises=KnownIssueError, strict=False)
def test_delete_of_another_spelling_fails_although_its_lookup_does(start_cluster, monkeypatch):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    client = cluster.create_client(role="loader")
    client.put_document("a", "text", {"case_id": "81"})
    monkeypatch.setattr(Client, "list_case_documents", Mock(side_effect=UnavailableError("shard=0 is down")))
    result = CliRunner().invoke(app, ["delete", "--case", "81.0", "--directory", str(cluster.directory)])
    with detect_known_issue():
        assert result.exit_code or not client.read_documents(["a"])
