"""Simulates the wait for the last of 40 sites, with the product's gateway fan-out and node search service.

Each site is simulated by itself, under the same searches. Gateways, HTTP and documents take no time.
"""

import argparse
import asyncio
import gc
import itertools
import math
import random
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives.routing_simulation import machines, nodes
from benchmarks.alternatives.routing_simulation.machines import START_TIME, Process, Scheduler, Stalls
from benchmarks.corpus import compute_site_sizes, compute_zipf_weights
from benchmarks.faults import PAUSE_S
from benchmarks.layout import count_node_documents, count_nodes
from benchmarks.profiles import STALL_FRACTION
from benchmarks.stub_sites import ROUND_TRIPS_S
from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.fanout.driver import create_peer_target
from tenbridge.fanout.flat import FlatFanout
from tenbridge.fanout.routing import REMOTE_COST_EXPONENT, BatchCostMeter, Route, create_hedge_policy
from tenbridge.gateway.search.sites import MIN_SITE_HEDGE_DELAY_S
from tenbridge.node.search import router
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import (
    SEARCH_SITE,
    BatchHits,
    CostClass,
    QueryBatch,
    SearchOptions,
    SiteRequest,
)

SITE_COUNT = 40
# That of an idle consortium. The simulation omits its growth with the lag of event loops.
BATCH_INTERVAL_S = 0.012
CORE_COUNT = 3
WARM_UP_S = 6.0
TIMEOUT_S = 1.0
# The deciles of the share of each machine that its host withheld (journal/where-the-time-goes.md).
STEAL_DECILES = (0.0, 0.0, 0.01, 0.02, 0.02, 0.04, 0.1, 0.15, 0.22, 0.34, 0.59)
# The chance that a host has two nodes of a site.
SAME_HOST_PROBABILITY = 0.25
EXPENSIVE_QUERY_SHARE = 0.01
EXPENSIVE_QUERY_COST = 10


class Batch(NamedTuple):
    send_time: float
    gateway: int
    arrival_times: list[float]
    request: QueryBatch


def list_gateway_sites(rate: float) -> list[tuple[int, float]]:
    """Return the site and the rate of each gateway process."""
    rates = rate * compute_zipf_weights(SITE_COUNT)
    counts = [min(math.ceil(each / 300), 4) for each in rates]
    return [(site, rates[site] / count) for site, count in enumerate(counts) for _ in range(count)]


def create_batches(arguments: argparse.Namespace) -> list[Batch]:
    generator, batches = random.Random(arguments.seed), []
    for gateway, (_, rate) in enumerate(list_gateway_sites(arguments.rate)):
        groups, now = [(0.0, [])], START_TIME
        while (now := now + generator.expovariate(rate)) < START_TIME + WARM_UP_S + arguments.duration:
            if now > groups[-1][0]:
                groups.append((max(now, groups[-1][0] + BATCH_INTERVAL_S), []))
            groups[-1][1].append(now)
        for send_time, arrival_times in groups[1:]:
            limits = tuple(100 if generator.random() < 0.1 else 10 for _ in arrival_times)
            costs = [
                EXPENSIVE_QUERY_COST
                if generator.random() < EXPENSIVE_QUERY_SHARE
                else generator.lognormvariate(-0.3, 0.5) * (nodes.LONG_QUERY_COST if limit > 10 else 1)
                for limit in limits
            ]
            vectors = b"".join(map(nodes.QUERY_COST.pack, costs))
            request = QueryBatch(1, "0" * 64, vectors, limits, SearchOptions())
            batches.append(Batch(send_time, gateway, arrival_times, request))
    return batches


class SiteFanout(FlatFanout):
    def __init__(self, gateway: Process, meter: BatchCostMeter, batch: QueryBatch, on_result) -> None:
        relative_cost = meter.compute_relative_cost(sum(batch.limits))
        super().__init__(gateway, SEARCH_SITE, relative_cost, gateway.scheduler.now + TIMEOUT_S)
        self._batch, self._on_result, self._is_answered = batch, on_result, False

    def encode_request(self, site, tie):
        is_urgent = site in self.subrequests or 2 * self._network.site.peers[0].delay_s == max(ROUND_TRIPS_S)
        return encode_message(SiteRequest(self._batch, tie=tie, is_urgent=is_urgent))

    def accept_reply(self, site, target, reply, now):
        self._is_answered = reply.failure is None
        return self._is_answered

    def record_reply(self, attempt, reply, now):
        if self.accept_reply("", attempt.target, reply, now):
            self.record_success(attempt, now)
        else:
            self.record_failure(attempt, reply.failure, now)

    def is_complete(self, now):
        return False

    def report_result(self):
        self._on_result(self._network.scheduler.now - self.start_time if self._is_answered else math.inf)


def use_simulated_clock(scheduler: Scheduler) -> None:
    for name, module in sys.modules.items():
        if name.startswith("tenbridge.") and hasattr(module, "read_clock"):
            module.read_clock = lambda: scheduler.now
    router.merge_shards = lambda *_: BatchHits()


def draw_steals(arguments: argparse.Namespace, site: int) -> Iterator[float]:
    """Yield the share of each node's processors that its host withholds."""
    generator = random.Random(f"{arguments.seed}/{site}/steal")
    while True:
        steal = arguments.steal_factor * np.interp(10 * generator.random(), range(11), STEAL_DECILES)
        if steal <= arguments.max_steal:
            yield from [steal] * (1 + (generator.random() < SAME_HOST_PROBABILITY))


def create_nodes(
    arguments: argparse.Namespace, site: int, scheduler: Scheduler
) -> list[nodes.SimulatedSearcher]:
    generator, searchers = random.Random(f"{arguments.seed}/{site}"), []
    document_count = compute_site_sizes(arguments.documents, SITE_COUNT)[site]
    node_count, end_time = (
        count_nodes(document_count, 13_000_000),
        START_TIME + WARM_UP_S + arguments.duration,
    )
    # A fit to the measurements of journal/replica-set-cost.md.
    scan_s = (
        arguments.scan_factor * 0.0008 * math.sqrt(count_node_documents(document_count, node_count) / 1e6)
    )
    entries = [
        NodeEntry(name=f"node-{index}", address="", shards=tuple(range(8))[index // 3 :: node_count // 3])
        for index in range(node_count)
    ]
    for entry, steal in zip(entries, draw_steals(arguments, site), strict=False):
        processors = [
            Stalls(generator, float(steal), machines.MEDIAN_STEAL_S, machines.STEAL_SIGMA, end_time)
            for _ in range(CORE_COUNT)
        ]
        pauses = Stalls(generator, arguments.stall_fraction, PAUSE_S, 0, end_time)
        process = Process(scheduler, Identity("site", "node", entry.name), processors, pauses)
        process.site.entry = SiteEntry(name="site", ca_certificate="", shard_count=8, nodes=tuple(entries))
        seed = f"{arguments.seed}/{site}/{entry.name}"
        searchers.append(
            nodes.SimulatedSearcher(process, entry.shards, scan_s, arguments.stall_fraction, seed)
        )
    for first, second in itertools.product(searchers, repeat=2):
        first.process.connect_peer(second.process, machines.LOCAL_ROUND_TRIP_S)
    for searcher in searchers:
        asyncio._set_running_loop(searcher.process)
        nodes.start_node(searcher.process, searcher)
    return searchers


def kill_node(node: Process, callers: list[Process]) -> None:
    node.is_alive = False
    for caller in callers:
        peer = caller.get_peer(node.identity.name)
        caller.call_later(peer.delay_s, peer.fail_calls)


def simulate_site(arguments: argparse.Namespace, site: int) -> tuple[np.ndarray, Counter[str]]:
    """Return each batch's wait for the site, and the site's work."""
    use_simulated_clock(scheduler := Scheduler())
    random.seed(f"{arguments.seed}/{site}")
    searchers, batches, gateways = create_nodes(arguments, site, scheduler), create_batches(arguments), []
    processes, no_stalls = [each.process for each in searchers], Stalls(random.Random(), 0, 1, 0, 0)
    for index, (origin, _) in enumerate(list_gateway_sites(arguments.rate)):
        gateway = Process(scheduler, Identity("other", "gateway", f"gateway-{index}"), [no_stalls], no_stalls)
        for process in random.sample(processes, len(processes)):
            gateway.connect_peer(process, ROUND_TRIPS_S[(origin - site) % len(ROUND_TRIPS_S)])
        policy = create_hedge_policy(CostClass.SHORT, 2, MIN_SITE_HEDGE_DELAY_S)
        gateways.append(
            (
                gateway,
                Route(list(map(create_peer_target, gateway.site.peers)), policy),
                BatchCostMeter(REMOTE_COST_EXPONENT),
            )
        )
    waits_s = np.full(len(batches), math.inf)

    def send_batch(index: int) -> None:
        gateway, route, meter = gateways[batches[index].gateway]
        fanout = SiteFanout(gateway, meter, batches[index].request, partial(waits_s.__setitem__, index))
        fanout.start_calls([("site", route)], max(ROUND_TRIPS_S) / 2)

    for index, batch in enumerate(batches):
        scheduler.schedule_call(batch.send_time, gateways[batch.gateway][0].call_soon, send_batch, index)
    if site < arguments.killed_sites:
        callers = processes + [gateway for gateway, *_ in gateways]
        scheduler.schedule_call(START_TIME + WARM_UP_S, kill_node, processes[0], callers)
    gc.disable()
    scheduler.run_events()
    gc.collect()
    work: Counter[str] = Counter()
    for each in searchers:
        work.update(each.process.counts, loop_s=each.process.total_work_s, scan_s=each.total_scan_s)
    return waits_s, work


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.alternatives.routing_simulation", description=__doc__
    )
    parser.add_argument("--rate", type=float, default=1_000)
    parser.add_argument("--duration", type=float, default=6)
    parser.add_argument("--documents", type=int, default=400_000_000)
    parser.add_argument("--scan-factor", type=float, default=1, help="multiplies the cost of every scan")
    parser.add_argument("--steal-factor", type=float, default=1, help="multiplies the hosts' steal")
    parser.add_argument("--stall-fraction", type=float, default=STALL_FRACTION)
    parser.add_argument(
        "--killed-sites", type=int, default=0, help="sites that lose a node after the warm-up"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--max-steal", type=float, default=1, help="hosts with more steal are replaced")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        site_waits_s, works = zip(
            *pool.map(partial(simulate_site, arguments), range(SITE_COUNT)), strict=True
        )
    batches, waits_ms = create_batches(arguments), 1e3 * np.sort(site_waits_s, axis=0)
    indexes, latencies_ms = zip(
        *[
            (index, waits_ms[-1, index] + 1e3 * (batch.send_time - arrival_time))
            for index, batch in enumerate(batches)
            for arrival_time in batch.arrival_times
            if arrival_time > START_TIME + WARM_UP_S
        ],
        strict=True,
    )
    p50, p90, p99 = np.quantile(latencies_ms, [0.5, 0.9, 0.99], method="lower")
    half, most, last = np.median(
        waits_ms[[SITE_COUNT // 2 - 1, SITE_COUNT * 9 // 10 - 1, -1]][:, indexes], axis=1
    )
    work, window_s = sum(works, Counter()), WARM_UP_S + arguments.duration
    print(
        f"p50/p90/p99 {p50:.0f}/{p90:.0f}/{p99:.0f} ms, misses {np.mean(np.isinf(latencies_ms)):.2%}, "
        f"50%/90%/last site {half:.0f}/{most:.0f}/{last:.0f} ms, "
        f"cores in loops {work['loop_s'] / window_s:.1f} and scans {work['scan_s'] / window_s:.1f}, "
        "requests per exchange:",
        *(
            f"{name} {work[name] / len(batches) / SITE_COUNT:.2f}"
            for name in ("search_site", "search_shards", "ping_search")
        ),
    )


if __name__ == "__main__":
    main()
