"""Cursors that exceed their size limit before the documented number of hits."""

import uuid
from types import SimpleNamespace

import msgspec
import pytest

from tenbridge._native import id_hashes
from tenbridge.errors import LimitExceededError
from tenbridge.gateway.search.paging import Page, create_next_cursor
from tenbridge.protocol.api import Hit, SearchRequest
from tenbridge.protocol.documents import Document
from tests.search.support import create_record

PAGE_SIZE, PAGE_COUNT = 1_000, 110


def create_outcome(hits):
    documents = {
        hit.id: msgspec.msgpack.encode(Document(hit.id, "", msgspec.json.encode(hit.metadata)))
        for hit in hits
    }
    site_hits = SimpleNamespace(documents=documents, is_ungrouped=False)
    return SimpleNamespace(record=create_record(1), covered_sites=["site-00"], site_hits=[site_hits])


def mark_as_known_issue(*values, reason):
    return pytest.param(
        *values, marks=pytest.mark.xfail(reason=reason, raises=LimitExceededError, strict=True)
    )


@pytest.mark.parametrize(
    ("group_by", "has_identifier"),
    [
        (None, False),
        mark_as_known_issue("case_id", False, reason="the cursor holds whole case ids"),
        mark_as_known_issue(None, True, reason="the cursor holds each holder twice"),
    ],
)
def test_cursor_lasts_for_110_000_hits(group_by, has_identifier):
    request, page = SearchRequest(query="cash", k=PAGE_SIZE, group_by=group_by), None
    for start in range(0, PAGE_COUNT * PAGE_SIZE, PAGE_SIZE):
        indexes = range(start, start + PAGE_SIZE)
        hits = [Hit("site-00", str(each), 1.0, {"case_id": str(uuid.UUID(int=each))}) for each in indexes]
        identifier_hits = hits if has_identifier else None
        page = Page(request, create_next_cursor(request, page, create_outcome(hits), hits, identifier_hits))
    assert id_hashes.hash_id("0") in page.cursor.positions[0].listed["site-00"].id_hashes
