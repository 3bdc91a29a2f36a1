"""The records of which a lagging replica may still return a deleted or formerly shared chunk."""

import math
from collections import OrderedDict
from collections.abc import Iterable

from tenbridge.clock import read_clock
from tenbridge.protocol.chunk_ids import get_record_id


class HiddenRecords:
    """A later put of such a record also acknowledges what the earlier write hid, so it needs a barrier too.

    Every replica keeps this in memory, because any may lead next. `retention_s` is the longest barrier
    wait: that long after an entry is applied, no replica serves a read without it.
    """

    def __init__(self) -> None:
        self.retention_s = 0.0
        self._hiding_times: OrderedDict[str, float] = OrderedDict()
        self._unknown_time = -math.inf

    def add_ids(self, document_ids: Iterable[bytes]) -> None:
        now, times = read_clock(), self._hiding_times
        while times and now - next(iter(times.values())) >= self.retention_s:
            times.popitem(last=False)
        for document_id in document_ids:
            record_id = get_record_id(document_id.decode())
            times[record_id] = now
            times.move_to_end(record_id)

    def add_unknown_ids(self) -> None:
        """A database that was just opened or installed does not tell which records its last entries hid."""
        self._unknown_time = read_clock()

    def has_unknown_ids(self) -> bool:
        return read_clock() - self._unknown_time < self.retention_s

    def contains_any(self, document_ids: Iterable[str]) -> bool:
        """`document_ids` must include the first chunk of each record."""
        min_time = read_clock() - self.retention_s
        return self.has_unknown_ids() or any(
            self._hiding_times.get(each, min_time) > min_time for each in document_ids
        )
