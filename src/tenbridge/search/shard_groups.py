"""A gateway's direct route to its own site, if the nodes form groups with equal shards.

Asking one node of each group saves the hop from an entry node to its peers (journal/gateway-cost.md).
"""

import itertools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec

from tenbridge.clock import read_clock
from tenbridge.config import SiteEntry
from tenbridge.errors import CorruptionError, DeadlineExceededError, TenbridgeError
from tenbridge.index.hits import merge_hit_blocks
from tenbridge.protocol.method import Method
from tenbridge.protocol.search import SEARCH_GROUP, SiteReply, SiteRequest
from tenbridge.search.driver import FanoutTimer
from tenbridge.search.hedging import LATE_POLL_INTERVAL_S, Attempt, AttemptKind, Fanout, classify_error
from tenbridge.search.latency_ranking import LatencyRanking
from tenbridge.search.routing import HedgePolicy, Route, Target
from tenbridge.transport.network import Peer

# These hedges also replace those of the nodes, which hide the stalls of single shards.
GROUP_HEDGE_BUDGET_RATIO, GROUP_HEDGE_BUDGET_DEPTH = 0.2, 1_024
# The groups of a batch have equal work. While all are slow, the cause is load, which a hedge would double.
# So a hedge waits for this multiple of the first reply's latency, or without a reply of the minimum delay.
FIRST_REPLY_FACTOR, NO_REPLY_FACTOR = 1.6, 3
LATENCY_SMOOTHING = 0.1
LATENCY_DECAY = 0.998

_decode_request = msgspec.msgpack.Decoder(SiteRequest).decode

ReplyCallback = Callable[[SiteReply | TenbridgeError], None]


def find_shard_groups(site: SiteEntry) -> list[list[str]]:
    """Return the node names of each group, that of shard 0 first. Without such a division, return none."""
    groups: dict[tuple[int, ...], list[str]] = {}
    for node in site.nodes:
        groups.setdefault(tuple(sorted(node.shards)), []).append(node.name)
    if len(groups) < 2 or sum(map(len, groups)) != site.shard_count:
        return []
    return [groups[shards] for shards in sorted(groups) if shards]


class GroupedSite:
    """Stands in for a `Peer` that answers `SEARCH_SITE`, and for that peer's `Link`."""

    def __init__(
        self,
        site: SiteEntry,
        groups: Sequence[Sequence[Target]],
        peers: Mapping[str, Peer],
        policy: HedgePolicy,
        count_attempt: Callable[[AttemptKind], None],
    ) -> None:
        self.name = f"{site.name}/groups"
        self.shard_count = site.shard_count
        self.count_attempt = count_attempt
        self.peers = peers
        self.policy = replace(
            policy, budget_ratio=GROUP_HEDGE_BUDGET_RATIO, budget_depth=GROUP_HEDGE_BUDGET_DEPTH
        )
        self.target = Target(self.name, self, self._send_pings)
        self.routes = [Route(targets, self.policy) for targets in groups]
        self.targets = [target for targets in groups for target in targets]
        self.open_call_counts = dict.fromkeys(self.targets, 0)
        self.searches: dict[int, _GroupSearch] = {}
        self.ranking = LatencyRanking(self.targets, LATENCY_SMOOTHING, LATENCY_DECAY)
        self._call_ids = itertools.count(1)

    @property
    def is_connected(self) -> bool:
        return all(any(target.link.is_connected for target in route.targets) for route in self.routes)

    @property
    def last_receive_time(self) -> float:
        return min([max([each.link.last_receive_time for each in route.targets]) for route in self.routes])

    @property
    def round_trip_s(self) -> float:
        return max([route.targets[0].link.round_trip_s for route in self.routes])

    def connect(self) -> None:
        for peer in self.peers.values():
            peer.connect()

    def _send_pings(self) -> None:
        # No reply would clear this flag, and the routes of the groups avoid the nodes that catch up.
        self.target.is_catching_up = False
        for target in self.targets:
            target.send_ping()

    def start_call(
        self,
        method: Method[Any, Any],
        body: bytes,
        timeout_s: float,
        callback: Callable[[Any], None],
        is_timed: bool = True,
    ) -> int:
        for route in self.routes:
            route.targets.sort(key=self._draw_rank)
        call_id = next(self._call_ids)
        self.searches[call_id] = search = _GroupSearch(self, call_id, body, timeout_s, callback)
        search.start()
        return call_id

    def cancel_call(self, call_id: int) -> None:
        if (search := self.searches.get(call_id)) is not None:
            search.cancel()

    def _draw_rank(self, target: Target) -> float:
        return self.ranking.draw_rank(target, self.open_call_counts[target])


class _GroupSearch:
    """One batch, hedged over the nodes of every group. Calls `callback` once, unless it is cancelled."""

    def __init__(
        self, site: GroupedSite, call_id: int, body: bytes, timeout_s: float, callback: ReplyCallback
    ) -> None:
        self._site = site
        self._call_id = call_id
        self._body = body
        self._batch = batch = _decode_request(body).batch
        self._start_time = read_clock()
        self._deadline = self._start_time + timeout_s
        self._callback = callback
        self._replies: list[SiteReply] = []
        self._active_version = 0
        self._timer = FanoutTimer(self._handle_timer)
        # Shard 0 alone answers a version probe.
        routes = site.routes if batch.limits else site.routes[:1]
        self._min_hedge_delay_s = NO_REPLY_FACTOR * site.policy.min_delay_s if len(routes) > 1 else 0.0
        self._is_timed = bool(batch.limits) and batch.options.selection is None
        self._fanout = Fanout(routes, site.policy, self, len(batch.limits), is_timed=self._is_timed)

    def start(self) -> None:
        now = read_clock()
        self._fanout.start(now)
        self._timer.schedule(min(now + self._site.policy.min_delay_s, self._deadline), now)

    def cancel(self) -> None:
        self._site.searches.pop(self._call_id, None)
        self._timer.cancel()
        self._fanout.cancel()

    def send_attempt(self, attempt: Attempt) -> None:
        site = self._site
        site.open_call_counts[attempt.target] += 1
        if attempt.kind is not AttemptKind.FIRST:
            site.count_attempt(attempt.kind)
        attempt.call_id = site.peers[attempt.target.name].start_call(
            SEARCH_GROUP, self._body, self._deadline - attempt.send_time, partial(self._handle_reply, attempt)
        )

    def cancel_attempt(self, attempt: Attempt) -> None:
        self._site.peers[attempt.target.name].cancel_call(attempt.call_id)
        self._close_attempt(attempt, attempt.kind is AttemptKind.FIRST)

    def _close_attempt(self, attempt: Attempt, shows_latency: bool) -> None:
        self._site.open_call_counts[attempt.target] -= 1
        if shows_latency and self._is_timed:
            self._site.ranking.record_latency(attempt.target, read_clock() - attempt.send_time)

    def _handle_reply(self, attempt: Attempt, reply: SiteReply | TenbridgeError) -> None:
        fanout, units, now = self._fanout, list(attempt.units), read_clock()
        if isinstance(reply, TenbridgeError):
            reply = SiteReply(0, failure=classify_error(reply))
        else:
            attempt.target.is_catching_up = reply.is_catching_up
        self._close_attempt(attempt, reply.failure is None)
        self._active_version = max(self._active_version, reply.active_version)
        if reply.record is not None:
            attempt.units.clear()
            self._finish(reply)
            return
        if reply.failure is not None:
            fanout.record_failure(attempt, units, reply.failure, now)
        elif fanout.record_success(attempt, units, now):
            self._replies.append(reply)
            self._min_hedge_delay_s = min(
                self._min_hedge_delay_s, FIRST_REPLY_FACTOR * (now - self._start_time)
            )
        if failed_units := fanout.failures.keys() - fanout.pending.keys():
            self._finish(SiteReply(self._active_version, failure=fanout.failures[min(failed_units)]))
        elif not fanout.pending:
            self._finish(self._merge_replies())

    def _handle_timer(self, now: float) -> None:
        if now >= self._deadline:
            self._finish(DeadlineExceededError(f"no node of a group answered: target={self._site.name}"))
        elif now < (hedge_time := self._start_time + self._min_hedge_delay_s):
            self._timer.schedule(min(hedge_time, now + LATE_POLL_INTERVAL_S, self._deadline), now)
        else:
            self._timer.schedule(min(self._fanout.send_hedges(now), self._deadline), now)

    def _merge_replies(self) -> SiteReply | TenbridgeError:
        replies, limits, selection = self._replies, self._batch.limits, self._batch.options.selection
        if not limits:
            return SiteReply(self._active_version)
        if selection is not None and selection.group_by_case:
            # A case can be in every shard. The repetitions are removed before the list is truncated.
            limits = tuple(limit * self._site.shard_count for limit in limits)
        try:
            block = merge_hit_blocks([reply.block for reply in replies], limits)
        except CorruptionError as error:
            return error
        return SiteReply(self._active_version, block, [each for reply in replies for each in reply.documents])

    def _finish(self, reply: SiteReply | TenbridgeError) -> None:
        self.cancel()
        self._callback(reply)
