"""Which values of a document a read may return, given the intervals of the recorded writes."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from tests.faults.corpus import is_private

SEARCHABLE_WITHIN_S = 30
WRITE_KINDS = ("put", "delete", "bulk_put", "bulk_delete", "case_delete")


@dataclass(eq=False, slots=True)
class Write:
    """A put, or with `text=None` a delete, which takes effect once between `start` and `end`.

    The interval runs from the first attempt to the first acknowledgement, so a late duplicate does not extend
    it. `deleted_at` and `overwritten_at` are the earliest acknowledgements of writes sent after `end`,
    and `hidden_at` is that of a private put.
    """

    document_id: str
    text: str | None
    start: float
    end: float
    deleted_at: float = math.inf
    overwritten_at: float = math.inf
    hidden_at: float = math.inf

    @property
    def is_private(self):
        return self.text is not None and is_private(self.document_id, self.text)

    def is_shared(self, start):
        """Whether another site's search that is sent at `start` may return this value, if it is visible."""
        return not self.is_private and start <= self.hidden_at

    def is_visible(self, start, end, staleness_s=0):
        """Whether a read in [start, end] may return this value, if it may miss puts for `staleness_s`."""
        return self.start <= end and start <= self.deleted_at and start <= self.overwritten_at + staleness_s


def get_write_intervals(history):
    """Return {idempotency key: (first attempt, time of the first acknowledgement)}.

    An attempt that was refused with 429 has no effect, so it does not start the interval.
    """
    intervals = {}
    for record in history.select(*WRITE_KINDS):
        if record.status == 429:
            continue
        first_attempt, end = intervals.get(record.request["key"], (record, math.inf))
        intervals[record.request["key"]] = (
            first_attempt,
            min(end, record.end) if record.status == 200 else end,
        )
    return intervals


def build_registers(history):
    """Return {document id: writes by start time}. The first write is the initial absence."""
    registers = defaultdict(list)
    for record, end in get_write_intervals(history).values():
        for document_id, text in record.request["texts"].items():
            registers[document_id].append(Write(document_id, text, record.start, end))
    for document_id, writes in registers.items():
        writes.append(Write(document_id, None, -math.inf, -math.inf))
        writes.sort(key=lambda write: write.start)
        starts = [write.start for write in writes]
        delete_ends = get_suffix_minima([math.inf if write.text else write.end for write in writes])
        put_ends = get_suffix_minima([write.end if write.text else math.inf for write in writes])
        private_ends = get_suffix_minima([write.end if write.is_private else math.inf for write in writes])
        for write in writes:
            successor_index = bisect.bisect_right(starts, write.end)
            write.deleted_at, write.overwritten_at = delete_ends[successor_index], put_ends[successor_index]
            write.hidden_at = private_ends[successor_index]
    return dict(registers)


def get_suffix_minima(values):
    return list(itertools.accumulate(reversed(values), min, initial=math.inf))[::-1]


def pair_with_highest_predecessor(observations):
    """For each (record, value), yield it with the highest (record, value) answered before it was sent."""
    answered = sorted(observations, key=lambda observation: observation[0].end)
    ends = [record.end for record, _ in answered]
    highest = list(itertools.accumulate(answered, lambda best, other: other if other[1] > best[1] else best))
    for observation in observations:
        if answered_count := bisect.bisect_left(ends, observation[0].start):
            yield observation, highest[answered_count - 1]
