"""Rows that the loader shares, loses or misreads."""

import pytest

from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite, create_text
from tests.loading.support import map_input, write_file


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
