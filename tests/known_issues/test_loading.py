"""Rows that the loader shares, loses or misreads."""

import pytest

from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite
from tests.loading.support import map_input, write_file


@pytest.mark.xfail(reason="only the input's cases are compared", raises=KnownIssueError, strict=True)
def test_private_row_that_moves_from_a_case_outside_the_input_is_not_shared():
    site = MemorySite()
    assert site.load_rows({"case_id": "A", "text": "secret", "private": True}) == []
    site.load_rows({"case_id": "B", "text": "secret"})
    with detect_known_issue():
        assert not site.shared_texts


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


@pytest.mark.xfail(reason="the row's case is decided at its load", raises=KnownIssueError, strict=True)
def test_row_without_a_case_is_not_grouped_with_a_later_case():
    site = MemorySite()
    site.load_rows({"id": "7", "text": "unrelated"})
    site.load_rows({"id": "note", "case_id": "7", "text": "other"})
    with detect_known_issue():
        assert site.documents["7"].metadata != site.documents["note"].metadata
