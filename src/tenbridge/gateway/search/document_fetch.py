"""Reads the own site's documents after the merge, which few of that site's hits survive."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.config import Consortium
from tenbridge.errors import CorruptionError
from tenbridge.fanout.driver import FanoutDriver, create_shard_routes
from tenbridge.fanout.routing import (
    MIN_SHARD_HEDGE_DELAY_S,
    REMOTE_COST_EXPONENT,
    BatchCostMeter,
    create_hedge_policy,
)
from tenbridge.fanout.state import Attempt, Subrequest
from tenbridge.gateway.search.outcome import Outcome
from tenbridge.gateway.search.scatter import Scatter
from tenbridge.index.hits import list_hit_rows, select_hits, split_hit_block
from tenbridge.limits import MAX_RESPONSE_DOCUMENT_BYTES
from tenbridge.protocol.search import READ_ROWS, CostClass
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

# A batch that takes longer fetches the documents of all own hits, without waiting for the merge.
PREFETCH_DELAY_S = 0.25
# With sites this far away, the documents that survive the nearer sites' hits are fetched meanwhile.
MIN_EARLY_FETCH_ROUND_TRIP_S = 0.01

# (shard, row) by document id
_Rows = dict[str, tuple[int, int]]


class EarlyFetch:
    """Holds a batch's fetch from before the merge, which may outlast the scatter."""

    fetch: "DocumentFetch | None" = None

    def stop_fetch(self) -> None:
        if self.fetch is not None:
            self.fetch.stop_fanout()


class DocumentFetcher:
    def __init__(self, network: Network, consortium: Consortium, tasks: TaskSet) -> None:
        self._network = network
        self._tasks = tasks
        self._site = consortium.get_site(network.identity.site)
        policy = create_hedge_policy(CostClass.SHORT, consortium.settings.max_hedges, MIN_SHARD_HEDGE_DELAY_S)
        site = network.get_site(self._site.name)

        def update_routes() -> None:
            self._routes = create_shard_routes(network, site.entry, policy)

        update_routes()
        site.watch_placement(update_routes)
        self._cost_meter = BatchCostMeter(REMOTE_COST_EXPONENT)

    def create_fetch(
        self, outcome: Outcome, early: EarlyFetch, deadline: float
    ) -> tuple[set[int], Awaitable[None] | None]:
        """Return the indexes of the queries that lack own documents, and the coroutine that adds those."""
        if self._site.name not in outcome.covered_sites:
            return set(), None
        site_index = outcome.covered_sites.index(self._site.name)
        if (documents := outcome.site_hits[site_index].documents) is None:
            documents = {}
        rows_by_query = {
            index: missing_rows
            for index, rows in _find_surviving_rows(outcome, site_index).items()
            if (missing_rows := {key: row for key, row in rows.items() if key not in documents})
        }
        if not rows_by_query:
            return set(), None
        # A reply that reaches its size limit then omits the documents of the largest queries.
        rows = {key: row for each in sorted(rows_by_query.values(), key=len) for key, row in each.items()}
        outcome.site_hits[site_index] = replace(outcome.site_hits[site_index], documents=documents)
        return set(rows_by_query), self._add_documents(rows, documents, early.fetch, deadline)

    async def _add_documents(
        self, rows: _Rows, documents: dict[str, bytes], early_fetch: "DocumentFetch | None", deadline: float
    ) -> None:
        """A new fetch would repeat the round trip of `early_fetch`, and its wait for a stalled node."""
        if early_fetch is not None and early_fetch.documents is documents and early_fetch.is_reading(rows):
            await early_fetch.wait_for_result()
        if rows := {key: row for key, row in rows.items() if key not in documents}:
            await self._fetch_rows(rows, documents, deadline).wait_for_result()

    def schedule_fetches(
        self, scatter: Scatter, limits: tuple[int, ...], round_trip_s: float, early: EarlyFetch
    ) -> Callable[[object], None]:
        """`round_trip_s` is that of the farthest site. Call the result when `scatter` has its own."""

        def start_early_fetch() -> None:
            if self._site.name in scatter.replies:
                early.fetch = self._start_early_fetch(scatter, limits)
            else:
                cancellations.append(self._tasks.spawn(fetch_after_reply(), "fetch documents early").cancel)

        async def fetch_after_reply() -> None:
            await scatter.wait_for_reply(self._site.name)
            if scatter.has_pending():
                start_early_fetch()

        def start_prefetch() -> None:
            task = self._tasks.spawn(self._prefetch_documents(scatter, limits), "prefetch documents")
            cancellations.append(task.cancel)

        def cancel_fetches(_: object) -> None:
            while cancellations:
                cancellations.pop()()

        loop = asyncio.get_running_loop()
        cancellations: list[Callable[[], object]] = [loop.call_later(PREFETCH_DELAY_S, start_prefetch).cancel]
        if round_trip_s >= MIN_EARLY_FETCH_ROUND_TRIP_S:
            cancellations.append(loop.call_later(round_trip_s, start_early_fetch).cancel)
        return cancel_fetches

    def _start_early_fetch(self, scatter: Scatter, limits: tuple[int, ...]) -> "DocumentFetch | None":
        """Add the documents of the own hits that survive the replies so far."""
        reply = scatter.replies[site := self._site.name]
        if reply.hits.documents is not None:
            return None
        other_blocks = [each.hits.block for each in scatter.replies.values() if each is not reply]
        try:
            rankings = select_hits([reply.hits.block, *filter(None, other_blocks)], limits)
        except CorruptionError:
            return None  # The merge reports that site.
        rows = {
            key: row
            for each in _find_rows(reply.hits.block, rankings, 0).values()
            for key, row in each.items()
        }
        if not rows:
            return None
        documents: dict[str, bytes] = {}
        scatter.set_reply(site, replace(reply, hits=replace(reply.hits, documents=documents)))
        return self._fetch_rows(rows, documents, scatter.deadline)

    async def fetch_documents(
        self, outcome: Outcome, query_index: int, document_ids: list[str], deadline: float
    ) -> bool:
        """Replace the own site's reduced records, as far as one reply has room. Return whether any was."""
        site_index = outcome.covered_sites.index(self._site.name)
        rows, hits = _find_surviving_rows(outcome, site_index)[query_index], outcome.site_hits[site_index]
        fetch = self._fetch_rows({key: rows[key] for key in document_ids}, {}, deadline)
        await fetch.wait_for_result()
        outcome.site_hits[site_index] = replace(hits, documents=(hits.documents or {}) | fetch.documents)
        return bool(fetch.documents)

    async def _prefetch_documents(self, scatter: Scatter, limits: tuple[int, ...]) -> None:
        """Add the documents to the own site's reply.

        A scatter may last until the deadline, which leaves no time to repeat a query whose hit has changed.
        """
        site = self._site.name
        reply = await scatter.wait_for_reply(site)
        rows: _Rows = {}
        for batch_block in filter(None, (reply.hits.block, reply.hits.identifier_block)):
            for block, hits in zip(
                split_hit_block(batch_block), select_hits([batch_block], limits), strict=True
            ):
                rows.update(zip([hit[1] for hit in hits], list_hit_rows(block), strict=False))
        if not rows:
            return
        documents = reply.hits.documents or {}
        scatter.set_reply(site, replace(reply, hits=replace(reply.hits, documents=documents)))
        # One reply may have room for only a part of the documents.
        while rows := {key: row for key, row in rows.items() if key not in documents}:
            fetch = self._fetch_rows(rows, documents, scatter.deadline)
            await fetch.wait_for_result()
            if fetch.has_dead_rows:
                await scatter.repeat_with_documents(site)
                return
            is_full = sum(map(len, documents.values())) > MAX_RESPONSE_DOCUMENT_BYTES
            if is_full or documents.keys().isdisjoint(rows):
                return

    def _fetch_rows(self, rows: _Rows, documents: dict[str, bytes], deadline: float) -> "DocumentFetch":
        subrequests = [
            Subrequest(route_rows, route)
            for shards, route in self._routes
            if (route_rows := {key: row for key, row in rows.items() if row[0] in shards})
        ]
        relative_cost = self._cost_meter.compute_relative_cost(len(rows))
        fetch = DocumentFetch(self._network, subrequests, relative_cost, deadline, documents)
        with self._network.flusher:
            fetch.start_fanout(read_clock())
        return fetch


def _find_surviving_rows(outcome: Outcome, site_index: int) -> dict[int, _Rows]:
    hits = outcome.site_hits[site_index]
    rows_by_query = _find_rows(hits.block, outcome.rankings, site_index)
    for index, rows in _find_rows(hits.identifier_block, outcome.identifier_rankings, site_index).items():
        rows_by_query.setdefault(index, {}).update(rows)
    return rows_by_query


def _find_rows(
    block: bytes, rankings: Sequence[Sequence[tuple[Any, ...]]], site_index: int
) -> dict[int, _Rows]:
    """The survivors of a site's list are its first hits."""
    return {
        index: dict(zip(ids, list_hit_rows(query_block), strict=False))
        for index, query_block in enumerate(split_hit_block(block) if rankings else ())
        if (ids := [hit[1] for hit in rankings[index] if hit[0] == site_index])
    }


class DocumentFetch(FanoutDriver[_Rows, list[bytes | None]]):
    """Rows are immutable and equal on all replicas, so a score is never shown beside another revision's text.

    `documents` lacks a row that was overwritten or deleted since the scan, or did not fit in the reply.
    """

    def __init__(
        self,
        network: Network,
        subrequests: list[Subrequest[_Rows]],
        relative_cost: float,
        deadline: float,
        documents: dict[str, bytes],
    ) -> None:
        super().__init__(network, subrequests, relative_cost, deadline)
        self.documents = documents
        self.has_dead_rows = False
        self.finished = asyncio.Event()

    async def wait_for_result(self) -> None:
        """A cancellation stops the fetch."""
        try:
            await self.finished.wait()
        finally:
            self.stop_fanout()

    def is_reading(self, rows: _Rows) -> bool:
        return rows.keys() <= {key for subrequest in self.pending for key in subrequest.unit}

    def send_attempt(self, attempt: Attempt[_Rows]) -> Callable[[], object]:
        return self.call_target(attempt, READ_ROWS, list(attempt.subrequest.unit.values()))

    def record_reply(self, attempt: Attempt[_Rows], reply: list[bytes | None], now: float) -> None:
        records = zip(attempt.subrequest.unit, reply, strict=False)
        self.documents.update((document_id, record) for document_id, record in records if record is not None)
        self.has_dead_rows |= None in reply
        self.record_success(attempt, now)

    def is_complete(self, now: float) -> bool:
        return False

    def report_result(self) -> None:
        self.finished.set()
