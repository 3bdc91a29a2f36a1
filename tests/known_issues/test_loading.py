"""Rows that the loader shares, loses or misreads."""

import pytest

from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite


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
