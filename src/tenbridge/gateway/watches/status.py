"""Derives a watch's delays from the progress of its lanes."""

from collections.abc import Sequence

import msgspec

from tenbridge.gateway.watches.notices import explain_stored_wildcard
from tenbridge.protocol.watch_api import DelayReason, Watch, WatchDelay
from tenbridge.protocol.watches import (
    Lane,
    LaneProgress,
    LaneReport,
    StoredWatch,
    WatchPage,
    compute_poll_interval,
)

# A site whose poll is overdue by this much counts as delayed, although no call has failed yet.
MAX_OVERDUE_S = 8.0


def describe_watches(page: WatchPage, sites: Sequence[str]) -> list[Watch]:
    progress, reports = (
        {each.lane: each for each in page.progress},
        {each.lane: each for each in page.reports},
    )
    lanes = [
        (progress.get(lane) or LaneProgress(lane), reports.get(lane) or LaneReport(lane, 0.0))
        for site in sites
        for lane in (Lane(site, False), Lane(site, True))
    ]
    max_age_s = compute_poll_interval(len(sites)) + MAX_OVERDUE_S
    return [_describe_watch(watch, lanes, page.time, max_age_s) for watch in page.watches]


def _describe_watch(
    watch: StoredWatch, lanes: list[tuple[LaneProgress, LaneReport]], now: float, max_age_s: float
) -> Watch:
    delays = [
        delay
        for progress, report in lanes
        if watch.is_in_lane(progress.lane) and (delay := _find_delay(watch, progress, report, now, max_age_s))
    ]
    former_members = sorted((watch.sites or frozenset()) - {progress.lane.site for progress, _ in lanes})
    delays += [
        WatchDelay(site, "unreachable", round(now - watch.creation_time, 1)) for site in former_members
    ]
    search = msgspec.json.decode(watch.search)
    if notice := explain_stored_wildcard(watch):
        sites = [progress.lane.site for progress, _ in lanes if watch.is_in_lane(progress.lane)]
        delays = [WatchDelay(site, "incompatible", round(now - watch.creation_time, 1)) for site in sites]
        return Watch(watch.watch_id, search, watch.created_at, "delayed", delays, [notice])
    return Watch(watch.watch_id, search, watch.created_at, "delayed" if delays else "current", delays)


def _find_delay(
    watch: StoredWatch, progress: LaneProgress, report: LaneReport, now: float, max_age_s: float
) -> WatchDelay | None:
    checked_at = watch.creation_time
    reason: DelayReason | None
    if watch.number >= progress.next_number:
        reason = report.baseline_failure or "catching_up"
    elif watch.number in progress.broad_numbers:
        reason = "too_broad"
    elif report.released_fields is not None and not watch.filter_fields <= report.released_fields:
        reason = "withheld"
    else:
        checked_at = max(checked_at, progress.checked_at, report.checked_at)
        reason = report.failure or ("catching_up" if now - checked_at > max_age_s else None)
    return WatchDelay(progress.lane.site, reason, round(max(0.0, now - checked_at), 1)) if reason else None
