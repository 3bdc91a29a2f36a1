"""Rows that the loader shares or keeps although they were private or deleted."""

import pytest

from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite, create_text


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
