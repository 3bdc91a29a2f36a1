"""Reads the own site's documents for a batch's hits after the merge, which few of them survive."""

import asyncio
import contextlib
import math
from collections import defaultdict
from functools import partial

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import READ_ROWS
from tenbridge.search.driver import FanoutTimer
from tenbridge.search.hedging import Attempt, Fanout
from tenbridge.search.sites import SiteRoutes

# A row that most replicas lack was probably removed, so a silent replica is awaited only for this long.
MINORITY_TIMEOUT_S = 0.03
# The part of the engine's deadline margin that a partial answer may spend on its documents.
FETCH_GRACE_S = 0.035

_encode = msgspec.msgpack.Encoder().encode


class DocumentFetch:
    """Adds the documents of `rows`, which maps ids to (shard, row), to `documents`.

    Rows are immutable and equal on all replicas, so any that has caught up may answer. It ends when each
    row was read, or no responsive replica has it, or at `deadline`.
    """

    def __init__(
        self,
        routes: SiteRoutes,
        rows: dict[str, tuple[int, int]],
        documents: dict[str, Document],
        deadline: float,
    ) -> None:
        self._finished = asyncio.Event()
        self._routes = routes
        self.documents = documents
        self._deadline = deadline
        self._missing_rows: defaultdict[int, dict[str, int]] = defaultdict(dict)
        for document_id, (shard, row) in rows.items():
            self._missing_rows[shard][document_id] = row
        self._timer = FanoutTimer(self._handle_timer)
        now = read_clock()
        self._start_fanout(now)
        self._timer.schedule(min(now + routes.row_policy.min_delay_s, deadline), now)

    async def wait(self, deadline: float) -> None:
        """Return at the end of the fetch, or at an earlier `deadline`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(deadline - read_clock()):
                await self._finished.wait()

    def _start_fanout(self, now: float) -> None:
        self._shards = [shard for shard, rows in self._missing_rows.items() if rows]
        self._initial_count = len(self.documents)
        self._incomplete_reply_counts = [0] * len(self._shards)
        self._minority_deadline = math.inf
        routes = [self._routes.row_routes[shard] for shard in self._shards]
        self._fanout = Fanout(routes, self._routes.row_policy, self, 1)
        self._fanout.start(now)

    def send_attempt(self, attempt: Attempt) -> None:
        shards = [self._shards[unit] for unit in attempt.units]
        attempt.call_id = self._routes.peers[attempt.target.name].start_call(
            READ_ROWS,
            _encode({shard: list(self._missing_rows[shard].values()) for shard in shards}),
            self._deadline - attempt.send_time,
            partial(self._handle_reply, attempt),
        )

    def cancel_attempt(self, attempt: Attempt) -> None:
        self._routes.peers[attempt.target.name].cancel_call(attempt.call_id)

    def _handle_reply(self, attempt: Attempt, reply: list[Document] | TenbridgeError) -> None:
        now, fanout = read_clock(), self._fanout
        received = {} if isinstance(reply, TenbridgeError) else {each.id: each for each in reply}
        complete_units = []
        for unit in attempt.units:
            rows = self._missing_rows[self._shards[unit]]
            for document_id in rows.keys() & received.keys():
                self.documents[document_id] = received[document_id]
                del rows[document_id]
            if not rows:
                complete_units.append(unit)
            elif not isinstance(reply, TenbridgeError):
                self._record_incomplete_reply(unit, now)
        fanout.record_success(attempt, complete_units, now)
        if attempt.units:
            fanout.record_failure(attempt, attempt.units, "incomplete", now)
        if not fanout.pending:
            self._end_fanout(now)

    def _record_incomplete_reply(self, unit: int, now: float) -> None:
        self._incomplete_reply_counts[unit] += 1
        if 2 * self._incomplete_reply_counts[unit] > len(self._routes.row_routes[self._shards[unit]].targets):
            self._minority_deadline = min(self._minority_deadline, now + MINORITY_TIMEOUT_S)

    def _end_fanout(self, now: float) -> None:
        self._fanout.cancel()
        if any(self._missing_rows.values()) and len(self.documents) > self._initial_count:
            # The replies may have been at their size limit.
            self._start_fanout(now)
        if not self._fanout.pending:
            self._finish()

    def _handle_timer(self, now: float) -> None:
        if now >= self._deadline:
            self._finish()
        elif now >= self._minority_deadline:
            self._end_fanout(now)
        if not self._finished.is_set():
            self._timer.schedule(min(self._fanout.send_hedges(now), self._deadline), now)

    def _finish(self) -> None:
        self._timer.cancel()
        self._fanout.cancel()
        self._finished.set()
