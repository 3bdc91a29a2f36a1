"""The status of a watch that an earlier release has stored."""

from tenbridge.gateway.watches.status import describe_watches
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.watches import Lane, LaneProgress, StoredWatch, WatchPage


def test_stored_watch_with_a_wildcard_is_delayed_with_a_notice():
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
    assert (listed.status, [notice.code for notice in listed.notices]) == ("delayed", ["wildcard_ignored"])
