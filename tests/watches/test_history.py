"""The time at which a record matched again, from its replaced versions."""

import math

import pytest

from tenbridge.protocol.admin_api import encode_share_filters
from tenbridge.protocol.documents import Document
from tenbridge.protocol.watches import PastVisibility, Visibility
from tenbridge.storage import put_history
from tenbridge.terms.watch_history import MatchHistory, WalkCache
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.terms.support import TermShard
from tests.watches.test_scan import create_query

OPEN = Visibility(frozenset(), ())
HIDING = Visibility(frozenset(), encode_share_filters({"*": {"risk": "high"}})["*"])


def put_text(shard, time_ms, text, document_id="old"):
    put_history.record_put(shard.store, [document_id.encode()], [], time_ms)
    shard.put_documents([Document(document_id, text)])


def find_restart_time(shard, history=(), deadline=math.inf):
    query, walks, match = create_query(1, {"terms": ["heron"]}), WalkCache(), None
    while match is None:
        match_history = MatchHistory(shard.store, query, OPEN, history, walks)
        match = match_history.create_match("old", [shard.store.find_row("old")], deadline)
    return match.start_time_ms


@pytest.mark.parametrize("deadline", [0, math.inf])
def test_match_has_the_time_of_its_restart_and_not_of_its_end(tmp_path, deadline):
    """A baseline may hold a version whose successor has an earlier time, because a put commits later."""
    shard = TermShard(tmp_path)
    for time_ms, text in enumerate(["heron", "closed", "closed again", *["heron"] * 20], 1):
        put_text(shard, time_ms, text)
    assert find_restart_time(shard, deadline=deadline) == 4


@pytest.mark.parametrize(("first_text", "expected_time"), [("heron", 0), ("closed", 120)])
def test_version_whose_put_has_expired_is_judged_from_the_oldest_known_put(
    tmp_path, monkeypatch, first_text, expected_time
):
    monkeypatch.setattr(put_history, "RETAINED_ROW_COUNT", 4)
    monkeypatch.setattr(put_history, "EXPIRY_INTERVAL_ROWS", 1)
    shard = TermShard(tmp_path)
    put_text(shard, 1, first_text)
    for time_ms in range(2, 12):
        put_text(shard, time_ms, "note", f"other-{time_ms}")
    assert put_history.find_record_put(shard.store, 0) is None
    put_text(shard, 110, "heron")
    history = PastVisibility(OPEN, 1, 100), PastVisibility(HIDING, 2, 120)
    assert find_restart_time(shard, history) == expected_time


def test_restart_is_found_after_many_further_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(put_history, "RETAINED_ROW_COUNT", 4)
    monkeypatch.setattr(put_history, "EXPIRY_INTERVAL_ROWS", 1)
    shard = TermShard(tmp_path)
    shard.store.raise_feature_level(2)
    for time_ms, text in enumerate(["heron", "closed", "heron"], 1):
        put_text(shard, time_ms, text)
    for time_ms in range(4, 14):
        put_text(shard, time_ms, "note", f"other-{time_ms}")
    assert find_restart_time(shard) == 3


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the version that ended the match has expired")
def test_restart_is_found_after_many_further_overwrites(tmp_path, monkeypatch):
    monkeypatch.setattr(put_history, "PERIOD_BYTES", 1)
    monkeypatch.setattr(put_history, "EXPIRY_INTERVAL_ROWS", 1)
    shard = TermShard(tmp_path)
    shard.store.raise_feature_level(2)
    for time_ms, text in enumerate(["heron", "closed", "heron"], 1):
        put_text(shard, time_ms, text)
    for time_ms in range(4, 30):
        put_text(shard, time_ms, "note", "other")
    with detect_known_issue():
        assert find_restart_time(shard) == 3
