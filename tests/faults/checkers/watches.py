"""Each document that starts to match a watch has exactly one event, and no other document has any."""

import math
import statistics
from collections import Counter, defaultdict
from itertools import pairwise, zip_longest
from typing import NamedTuple

from tests.faults.history import NO_RESPONSE, Record

EVENT_WITHIN_S = 60
# With up to four sites, a watch shows a delay once its last complete poll is 9 s old.
# That poll may have read under a lease, which lags by up to 2.75 s.
STATUS_WITHIN_S = 12
KINDS = ("write", "creation", "deletion", "list", "events", "final_events", "policy")


class Operation(NamedTuple):
    """It takes effect between its first attempt's `start` and its acknowledgement's `end`."""

    start: float
    end: float
    last: Record
    attempt_count: int


def list_operations(history, kind):
    attempts = defaultdict(list)
    for record in history.select(kind):
        attempts[record.request["key"]].append(record)
    return [
        Operation(first.start, last.end if last.status in (200, 201) else math.inf, last, len(records))
        for records in attempts.values()
        for first, last in [(records[0], records[-1])]
    ]


def list_events(history, kind):
    """Return (watch id, site, document id) of each event, with the record that holds it."""
    return [
        ((event["watch_id"], event["site"], event["id"]), record)
        for record in history.select_successes(kind)
        for event in record.response["events"]
    ]


class WatchHistory:
    """`required` has the write from which each due event is certain. `allowed` has all possible events."""

    def __init__(self, history):
        self.history = history
        creations = [each for each in list_operations(history, "watch_creation") if each.end < math.inf]
        self.creations = {each.last.response["watch_id"]: each for each in creations}
        self.deletions = {
            each.last.request["watch_id"]: each for each in list_operations(history, "watch_deletion")
        }
        self.events = list_events(history, "watch_events")
        self.required, self.allowed = {}, {}
        self._erasing_sites = {record.site for record in history.select("erasure_request")}
        writes_by_document = defaultdict(list)
        for write in list_operations(history, "watch_write"):
            writes_by_document[write.last.site, write.last.request["id"]].append(write)
        for watch_id, creation in self.creations.items():
            for document, writes in writes_by_document.items():
                self._classify_document((watch_id, *document), creation, writes)

    def _classify_document(self, key, creation, writes):
        watch_id, site, _ = key
        topic, is_own = creation.last.request["topic"], site == creation.last.site
        matches = [
            topic in each.last.request["topics"] and (is_own or not each.last.request["private"])
            for each in writes
        ]
        # The states that the document may have had at some moment of the creation.
        initial = [
            is_match
            for is_match, write, later in zip_longest(matches, writes, writes[1:])
            if write.start < creation.end and (later is None or later.end > creation.start)
        ]
        is_initial_match = writes[0].end < creation.start and all(initial)
        later_writes = [
            each
            for each, is_match in zip(writes, matches, strict=True)
            if is_match and each.end > creation.start
        ]
        deletion = self.deletions.get(watch_id)
        later_writes = [each for each in later_writes if deletion is None or each.start < deletion.end]
        # An erasure removes the versions that tell a rewrite from a new start. No fault may do so.
        has_history = site not in self._erasing_sites
        restarts = [
            each
            for each, was_match in zip(writes[1:], matches, strict=False)
            if not was_match and each in later_writes
        ]
        if later_writes and (not (is_initial_match and has_history) or later_writes[0].start < creation.end):
            self.allowed[key] = later_writes[0]
        elif restarts:
            self.allowed[key] = restarts[0]
        has_stopped = has_history and any(
            not is_match and write.start > creation.end
            for is_match, write in zip(matches, writes, strict=True)
        )
        if (
            matches[-1]
            and (has_stopped or not any(initial))
            and deletion is None
            and writes[-1].end < math.inf
        ):
            run_start = len(matches) - ([*matches[::-1], False]).index(False)
            self.required[key] = writes[run_start]

    def list_last_watches(self):
        """Return the last list of each site."""
        return {record.site: record for record in self.history.select_successes("watch_list")}.values()

    def is_settled(self):
        is_current = not any(
            watch["delays"] for each in self.list_last_watches() for watch in each.response["watches"]
        )
        return is_current and self.required.keys() <= {key for key, _ in self.events}


def check_watches(analysis):
    history = analysis.history
    watches = WatchHistory(history)
    for record in history.select(*(f"watch_{kind}" for kind in KINDS)):
        if record.status not in (200, 201, 429, 503, NO_RESPONSE):
            yield f"kind={record.kind} got status={record.status}", [record]
    for record in history.select("unexpected_exit"):
        yield f"names={record.response['names']} exited without a fault", [record]
    for record in history.select("stage"):
        if not record.response["is_complete"]:
            yield f"stage={record.request['name']} has timed out", [record]
    yield from _check_events(watches)
    yield from _check_lists(watches)
    read_times = {key: record.end for key, record in reversed(watches.events)}
    yield from _check_statuses(watches, read_times)
    delays = sorted(
        read_times[key] - write.end for key, write in watches.required.items() if key in read_times
    )
    analysis.figures["watches"] = {
        "watches": len(watches.creations),
        "events": len(watches.events),
        "required_events": len(watches.required),
        "median_delay_s": round(statistics.median(delays or [0]), 1),
        "max_delay_s": round(max(delays, default=0), 1),
    }
    if not watches.required:
        yield "no document has started to match a watch", []


def _check_events(watches):
    counts = Counter(key for key, _ in watches.events)
    for key, record in watches.events:
        if counts[key] > 1:
            yield f"event={key} was returned {counts[key]} times", [record]
        elif key not in watches.allowed or record.end < watches.allowed[key].start:
            yield f"event={key} is of no document that started to match", [record]
        elif record.site != watches.creations[key[0]].last.site:
            yield f"event={key} reached another site", [record]
    for key, write in watches.required.items():
        if key not in counts:
            yield f"event={key} is missing", [watches.creations[key[0]].last, write.last]
    final_events = list_events(watches.history, "watch_final_events")
    for site in {each.last.site for each in watches.creations.values()}:
        followed, final = (
            [key for key, record in each if record.site == site] for each in (watches.events, final_events)
        )
        if final[: len(followed)] != followed or len(set(final)) < len(final):
            yield f"the events of site={site} differ when they are read from the start", []


def _check_lists(watches):
    for record in watches.history.select_successes("watch_list"):
        listed_ids = {watch["watch_id"] for watch in record.response["watches"]}
        for watch_id in listed_ids - watches.creations.keys():
            yield f"watch_id={watch_id} was returned by no creation", [record]
        for watch_id, creation in watches.creations.items():
            deletion = watches.deletions.get(watch_id)
            if watch_id in listed_ids:
                if deletion is not None and deletion.end < record.start:
                    yield f"watch_id={watch_id} is listed after its deletion", [deletion.last, record]
            elif creation.last.site == record.site and creation.end < record.start:  # noqa: SIM102
                if deletion is None or deletion.start > record.end:
                    yield f"watch_id={watch_id} is lost", [creation.last, record]
    for record in watches.list_last_watches():
        if any(watch["delays"] for watch in record.response["watches"]):
            yield f"a watch of site={record.site} is still delayed after the recovery", [record]


def _check_statuses(watches, read_times):
    """A site without a delay has no event that is much older than the list. A site's reader is sequential."""
    required = defaultdict(list)
    for key, write in watches.required.items():
        required[key[0]].append((key, write))
    lists = watches.history.select_successes("watch_list")
    for site in {record.site for record in lists}:
        site_lists = [record for record in lists if record.site == site]
        for record, following in pairwise(site_lists):
            for watch in record.response["watches"]:
                delays = {each["site"]: each["delay_s"] for each in watch["delays"]}
                for key, write in required[watch["watch_id"]]:
                    is_claimed = write.end < record.start - delays.get(key[1], 0) - STATUS_WITHIN_S
                    if is_claimed and read_times.get(key, math.inf) > following.start:
                        yield f"event={key} was late, and the status did not show it", [write.last, record]
