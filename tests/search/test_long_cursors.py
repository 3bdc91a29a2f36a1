"""Cursors last for the documented number of hits."""

import uuid
from types import SimpleNamespace

import msgspec
import pytest

from tenbridge._native import id_hashes
from tenbridge.gateway.search.paging import Page, create_next_cursor
from tenbridge.protocol.api import Hit, SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.terms.listed_hits import remove_listed_rows
from tests.search.support import create_record, run_steps
from tests.terms.support import TermShard

PAGE_SIZE, PAGE_COUNT = 10_000, 11


def create_outcome(hits, feature_level=2):
    documents = {
        hit.id: msgspec.msgpack.encode(Document(hit.id, "", msgspec.json.encode(hit.metadata)))
        for hit in hits
    }
    site_hits = SimpleNamespace(documents=documents, is_ungrouped=False)
    record = msgspec.structs.replace(create_record(1), feature_level=feature_level)
    return SimpleNamespace(record=record, covered_sites=["site-00"], site_hits=[site_hits])


@pytest.mark.parametrize(
    ("group_by", "has_identifier", "create_case_id"),
    [
        (None, False, str),
        (None, True, str),
        ("case_id", True, lambda index: str(uuid.UUID(int=index)) * 3),
        ("case_id", False, lambda index: 10**18 + index),
    ],
)
def test_cursor_lasts_for_110_000_hits(group_by, has_identifier, create_case_id):
    request, page = SearchRequest(query="cash", k=1_000, group_by=group_by), None
    for start in range(0, PAGE_COUNT * PAGE_SIZE, PAGE_SIZE):
        indexes = range(start, start + PAGE_SIZE)
        hits = [Hit("site-00", str(each), 1.0, {"case_id": create_case_id(each)}) for each in indexes]
        identifier_hits = hits if has_identifier else None
        page = Page(request, create_next_cursor(request, page, create_outcome(hits), hits, identifier_hits))
    assert id_hashes.hash_id("0") in page.cursor.positions[0].listed["site-00"].id_hashes


@pytest.mark.parametrize("feature_level", [1, 2])
def test_cursor_removes_all_rows_of_the_listed_cases_without_reading_them(tmp_path, feature_level):
    listed_ids = ["a" * 512, "é", "081", "81", 82, 10**18 + 1, 10**30, "2024-01-31", "2024-01-31T10:00Z"]
    other_ids = ["A" * 512, "e", "0081", 10**18 + 2, "2024-01-31T00:00Z", ["é"]]
    shard = TermShard(tmp_path)
    for index, case_id in enumerate([*other_ids, *listed_ids, 81, "82"]):
        shard.put_text("", {"case_id": case_id}, str(index))
    request = SearchRequest(query="cash", k=1, group_by="case_id")
    hits = [Hit("site-00", f"hit {each}", 1.0, {"case_id": each}) for each in listed_ids]
    cursor = create_next_cursor(request, None, create_outcome(hits, feature_level), hits, None)
    listed = Page(request, cursor).cursor.positions[0].listed["site-00"]
    assert (("é", False) in listed.cases) == (feature_level == 1)
    remainder = run_steps(remove_listed_rows({0: shard.rows}, {0: shard.terms.get_view()}, listed, True))
    assert remainder[0].find_live_rows().tolist() == list(range(len(other_ids)))
