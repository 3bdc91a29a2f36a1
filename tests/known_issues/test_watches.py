"""Watches that misjudge a rewritten document, or show a wrong status."""

import pytest

from tenbridge.gateway.watches.status import describe_watches
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.watches import Lane, LaneProgress, StoredWatch, WatchPage
from tenbridge.storage import put_history
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.terms.support import TermShard
from tests.watches.test_history import find_restart_time, put_text


@pytest.mark.xfail(reason="the version that ended the match has expired", raises=KnownIssueError, strict=True)
def test_record_that_matches_again_before_a_large_load_gives_an_event(tmp_path, monkeypatch):
    monkeypatch.setattr(put_history, "RETAINED_ROW_COUNT", 4)
    monkeypatch.setattr(put_history, "EXPIRY_INTERVAL_ROWS", 1)
    shard = TermShard(tmp_path)
    for time_ms, text in enumerate(["heron", "closed", "heron"], 1):
        put_text(shard, time_ms, text)
    assert find_restart_time(shard) == 3
    for time_ms in range(4, 14):
        put_text(shard, time_ms, "note", f"other-{time_ms}")
    with detect_known_issue():
        assert find_restart_time(shard) == 3


@pytest.mark.xfail(reason="only a creation checks for wildcards", raises=KnownIssueError, strict=True)
def test_stored_watch_with_a_wildcard_is_not_current_without_a_notice():
    watch = StoredWatch(
        watch_id="old",
        owner="ana",
        search=b'{"terms": ["launder*"]}',
        origin=QueryOrigin(b"request", b"user", None),
        sites=None,
        filter_fields=frozenset(),
    )
    progress = [LaneProgress(Lane("north", has_purpose), next_number=1) for has_purpose in (False, True)]
    (listed,) = describe_watches(WatchPage([watch], None, progress, [], 0.0), ["north"])
    with detect_known_issue():
        assert listed.status != "current" or listed.notices
