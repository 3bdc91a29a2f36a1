"""Overlapping pauses of two nodes at one real site, behind real gateways, hedging clients and stub sites.

Every search waits for the real site, so its backlog makes all gateways and clients hedge. The processes use
the `tenbridge` of the running interpreter, so another build is measured with its interpreter and this
repository on PYTHONPATH. The nodes get the first cores, and all other processes the remaining ones.
"""

import argparse
import asyncio
import gc
import itertools
import math
import multiprocessing
import os
import random
import resource
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import uvloop

from benchmarks import gateway_load, stub_sites
from benchmarks.api import ClusterApi
from benchmarks.cluster import Cluster
from benchmarks.corpus import get_corpus
from benchmarks.faults import PAUSE_S
from benchmarks.gateway_load import STARTUP_TIMEOUT_S, Search, read_counters, read_cpu_time
from benchmarks.hedged_client import Attempt, HedgedClient
from benchmarks.http_client import ConnectionPool
from benchmarks.profiles import STALL_FRACTION
from benchmarks.stub_delays import REPLICA_COUNT, SiteModel
from tenbridge.cluster.layout import Topology
from tenbridge.cluster.services import PROCESS_ENVIRONMENT
from tenbridge.cluster.state import SiteAccess
from tenbridge.config import GatewayConfig, prepare_process
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.versions import ADOPT_RECORD, Signed
from tenbridge.transport.network import Network

GATEWAYS_PER_BANK = 2
WARM_UP_S = 3.0
RESPONSE_TIMEOUT_S = 6.0
SLOT_S = 0.1
# The site has recovered once the searches of every slot have at most this multiple of the median before.
RECOVERY_FACTOR = 2
LINES_PER_REQUEST = 5_000


class Bank(NamedTuple):
    """An origin of searches. `share` is its part of the rate."""

    site: SiteAccess
    searches: list[Search]
    share: float


class Response(NamedTuple):
    """`due_s` counts from the end of the warm-up."""

    due_s: float
    latency_s: float
    kind: str


def classify_response(search: Search, stub_count: int, status: int, body: bytes) -> str:
    """The stubs' hits must be their best ones, in order. The real site's hits may stand between them."""
    if status != 200:
        return "refused" if status == 429 else f"status_{status}"
    answer = msgspec.json.decode(body, type=gateway_load.Answer)
    if answer.missing_sites:
        return "partial"
    hits = [hit for hit in answer.hits if hit.site != f"site-{stub_count:02}"]
    expected_hits = gateway_load.list_expected_hits(stub_count, search.ranking, search.k)[: len(hits)]
    return "correct" if len(answer.hits) == search.k and hits == expected_hits else "wrong"


async def send_searches(
    arguments: argparse.Namespace, banks: list[Bank], ca_file: Path, rate: float, barrier, client_index: int
) -> tuple[list[Response], int]:
    """Send Poisson arrivals from one client per bank. Return the responses, and the number of hedges."""
    context, generator = ssl.create_default_context(cafile=ca_file), random.Random(f"{rate}/{client_index}")
    bank_pools = [[ConnectionPool(url, context, 2_048) for url in bank.site.gateway_urls] for bank in banks]
    for bank, pools in zip(banks, bank_pools, strict=True):
        await asyncio.gather(*(pool.open_connections(4 + int(bank.share * rate / 4)) for pool in pools))
    clients, weights = list(map(HedgedClient, bank_pools)), [bank.share for bank in banks]
    results, hedge_count = [], 0

    def record_attempt(search: Search, due_time: float, attempt: Attempt) -> None:
        nonlocal hedge_count
        hedge_count += attempt.is_hedge and due_time >= start_time
        if attempt.is_result:
            results.append((search, due_time, time.monotonic(), attempt))

    gc.disable()
    barrier.wait(STARTUP_TIMEOUT_S)
    due_time = time.monotonic()
    start_time = due_time + WARM_UP_S
    end_time = start_time + arguments.pause_count * arguments.pause_interval
    while (due_time := due_time + generator.expovariate(rate)) < end_time:
        if (delay_s := due_time - time.monotonic()) > 0:
            await asyncio.sleep(max(delay_s, 0.001))
        [index] = generator.choices(range(len(banks)), weights)
        search = generator.choice(banks[index].searches)
        clients[index].send_search(
            lambda _, search=search: search.message,
            due_time + RESPONSE_TIMEOUT_S,
            partial(record_attempt, search, due_time),
        )
    all_pools = [pool for pools in bank_pools for pool in pools]
    while any(client.open_attempt_count for client in clients):
        await asyncio.sleep(0.05)
        for pool in all_pools:
            pool.expire_requests()
    for pool in all_pools:
        pool.close()
    return [
        Response(
            due_time - start_time,
            end_time - due_time,
            classify_response(search, arguments.sites - 1, attempt.status, attempt.body),
        )
        for search, due_time, end_time, attempt in results
        if due_time >= start_time
    ], hedge_count


def run_client(*arguments) -> tuple[list[Response], int]:
    return uvloop.run(send_searches(*arguments))


def start_process(stack: ExitStack, command: list, log_file: Path, cores: set[int]) -> int:
    process = subprocess.Popen(
        [sys.executable, *command],
        env=PROCESS_ENVIRONMENT | dict(os.environ),
        stdout=stack.enter_context(log_file.open("w")),
        stderr=subprocess.STDOUT,
        preexec_fn=partial(os.sched_setaffinity, 0, cores),
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process.pid


def start_stubs(stack: ExitStack, arguments: argparse.Namespace, directory: Path) -> None:
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(arguments.stub_processes + 1)
    for part in range(arguments.stub_processes):
        indexes = range(part, arguments.sites - 1, arguments.stub_processes)
        stub = context.Process(target=stub_sites.serve_sites, args=(directory, indexes, SiteModel(), barrier))
        stub.start()
        stack.callback(stub.kill)
    barrier.wait(STARTUP_TIMEOUT_S)


async def send_records(config_file: Path, records: list[Signed]) -> None:
    """Send each record to all nodes of the site of the gateway with `config_file`."""
    network, deadline = Network(*prepare_process(config_file, GatewayConfig)), time.monotonic() + 30
    for signed, peer in itertools.product(records, network.get_site(network.identity.site).peers):
        while True:
            try:
                await peer.call(ADOPT_RECORD, signed, RESPONSE_TIMEOUT_S)
                break
            except TenbridgeError:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(SLOT_S)
    network.close()


def load_documents(cluster: Cluster, arguments: argparse.Namespace) -> None:
    site, corpus = cluster.sites[-1], get_corpus(arguments.seed)
    with ClusterApi(cluster) as api:
        for start in range(0, arguments.documents, LINES_PER_REQUEST):
            indexes = range(start, min(start + LINES_PER_REQUEST, arguments.documents))
            texts = zip(indexes, corpus.generate_texts(0, indexes), strict=True)
            api.post_lines(site, "/v1/documents", [{"id": str(index), "text": text} for index, text in texts])


def pause_nodes(pids: list[int]) -> None:
    """Two pauses overlap by half of `PAUSE_S`, which is the mean overlap of random ones."""
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        for pid in pids:
            os.kill(pid, signal_number)
            time.sleep(PAUSE_S / len(pids))


def measure_recovery_times(due_s: np.ndarray, latencies_s: np.ndarray, interval_s: float) -> list[float]:
    """Each interval has one pause, after a fifth of it. A recovery counts from the start of that pause."""
    offsets_s, pause_indexes = due_s % interval_s - interval_s / 5, due_s // interval_s
    limit_s = RECOVERY_FACTOR * np.median(latencies_s[(pause_indexes == 0) & (offsets_s < -SLOT_S)])
    recovery_times_s = []
    for index in np.unique(pause_indexes):
        is_selected = (pause_indexes == index) & (offsets_s >= 0)
        slots = (offsets_s[is_selected] / SLOT_S).astype(int)
        is_slow = 2 * np.bincount(slots, latencies_s[is_selected] > limit_s) > np.bincount(slots)
        recovery_times_s.append(SLOT_S * (np.flatnonzero(is_slow).max(initial=-1) + 1))
    return recovery_times_s


def format_responses(responses: list[Response], interval_s: float) -> str:
    due_s = np.array([each.due_s for each in responses])
    latencies_s = np.array([each.latency_s if each.kind == "correct" else math.inf for each in responses])
    p50, p90, p99 = 1_000 * np.quantile(latencies_s, [0.5, 0.9, 0.99], method="lower")
    misses = Counter(each.kind for each in responses if each.kind != "correct")
    recovery_times_s = measure_recovery_times(due_s, latencies_s, interval_s)
    return (
        f"p50={p50:.0f} p90={p90:.0f} p99={p99:.0f} misses={misses.total() / len(responses):.2%}"
        + "".join(f" {kind}={count}" for kind, count in misses.items())
        + f" recovery_s={'/'.join(f'{each:.1f}' for each in recovery_times_s)}"
    )


def measure_rate(
    arguments: argparse.Namespace, banks: list[Bank], ca_file: Path, node_pids: list[int], rate: float
) -> None:
    def read_totals() -> Counter[str]:
        """A gateway beside stubs needs seconds for its metrics."""
        with ThreadPoolExecutor(len(banks)) as threads:
            totals = sum(threads.map(lambda bank: read_counters(bank.site, ca_file), banks), Counter())
        return totals + Counter(node_cpu_s=sum(map(read_cpu_time, node_pids)))

    with multiprocessing.Manager() as manager, ProcessPoolExecutor(arguments.clients) as executor:
        barrier, start_totals = manager.Barrier(arguments.clients + 1), read_totals()
        futures = [
            executor.submit(run_client, arguments, banks, ca_file, rate / arguments.clients, barrier, index)
            for index in range(arguments.clients)
        ]
        barrier.wait(STARTUP_TIMEOUT_S)
        start_time = time.monotonic() + WARM_UP_S
        for index in range(arguments.pause_count):
            time.sleep(max(start_time + (index + 1 / 5) * arguments.pause_interval - time.monotonic(), 0))
            pause_nodes((2 * node_pids)[index % len(node_pids) :][: arguments.paused_nodes])
        results = [future.result() for future in futures]
    totals, responses = read_totals() - start_totals, [each for part, _ in results for each in part]
    duration_s = WARM_UP_S + arguments.pause_count * arguments.pause_interval
    batch_count = totals["search_batches_total"]
    print(
        f"rate={rate:g} batches={batch_count / duration_s:.0f}/s",
        f"node_cores={totals['node_cpu_s'] / duration_s:.2f}",
        f"site_hedges={totals['site_hedges_total'] / batch_count:.1%}",
        f"failovers={totals['site_failovers_total'] / batch_count:.1%}",
        f"client_hedges={sum(count for _, count in results) / len(responses):.1%}",
        format_responses(responses, arguments.pause_interval),
        flush=True,
    )


def measure_site(stack: ExitStack, arguments: argparse.Namespace, directory: Path) -> None:
    real_site, cores = f"site-{arguments.sites - 1:02}", sorted(os.sched_getaffinity(0))
    node_names = [f"{real_site}-node-{index}" for index in range(REPLICA_COUNT)]
    gateway_names = [f"{real_site}-gateway-0"] + [
        f"site-{site:02}-gateway-{index}"
        for site in range(arguments.banks)
        for index in range(GATEWAYS_PER_BANK)
    ]
    topology = Topology(
        sites=arguments.sites, gateways_per_site=(GATEWAYS_PER_BANK,) * arguments.banks + (1,)
    )
    state, model_file = stub_sites.provision_processes(directory, topology, node_names + gateway_names)
    module_paths = [Path(__file__).with_name("stalls"), Path(__file__).parents[1], os.getenv("PYTHONPATH")]
    os.environ.update(
        PYTHONPATH=os.pathsep.join(map(str, filter(None, module_paths))),
        TENBRIDGE_STALL_FRACTION=str(arguments.stall_fraction),
        TENBRIDGE_ROUND_TRIPS_MS="5 18 30",
        TENBRIDGE_DELAYED_SITE=real_site,
    )
    node_cores, other_cores = cores[: arguments.node_cores], set(cores[arguments.node_cores :])
    os.sched_setaffinity(0, other_cores)
    start_stubs(stack, arguments, directory)
    node_pids = []
    for index, name in enumerate(node_names):
        command = ["-m", "tenbridge.node", stub_sites.get_config_file(directory, name)]
        own_cores = set(node_cores[index % len(node_cores) :: REPLICA_COUNT])
        node_pids.append(start_process(stack, command, directory / f"{name}.log", own_cores))
    records = [stub_sites.create_record(directory, state, model_file, is_first) for is_first in (True, False)]
    uvloop.run(send_records(stub_sites.get_config_file(directory, gateway_names[0]), records))
    for name in gateway_names:
        config_file = stub_sites.get_config_file(directory, name)
        stack.enter_context(gateway_load.run_gateway(config_file, 1, other_cores))
    ca_file, weights = Path(state.ca_file), 1 / np.arange(1, arguments.banks + 1) ** arguments.origin_exponent
    banks = [
        Bank(site, gateway_load.create_searches(arguments, site.tokens["analyst"], model_file), share)
        for site, share in zip(state.sites, weights / weights.sum(), strict=False)
    ]
    gateway_load.wait_for_gateway(state.sites[-1], ca_file, 1)
    load_documents(msgspec.convert(state, Cluster, from_attributes=True), arguments)
    with ThreadPoolExecutor(len(banks)) as threads:
        list(
            threads.map(
                lambda bank: gateway_load.wait_for_gateway(bank.site, ca_file, GATEWAYS_PER_BANK), banks
            )
        )
    if arguments.kill_node:
        os.kill(node_pids.pop(), signal.SIGKILL)
    for competitor_count, rate in itertools.product(arguments.competitors, arguments.rates):
        with ExitStack() as competitors:
            for core in node_cores * competitor_count:
                start_process(competitors, ["-IS", "-c", "while True: pass"], Path(os.devnull), {core})
            print(f"competitors={competitor_count}", end=" ", flush=True)
            measure_rate(arguments, banks, ca_file, node_pids, rate)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.site_collapse", description=__doc__)
    parser.add_argument("--rates", type=float, nargs="+", default=[3_000], help="queries/s")
    parser.add_argument("--sites", type=int, default=12, help="the last one is real")
    parser.add_argument("--banks", type=int, default=11, help="sites with two gateways and with clients")
    parser.add_argument("--origin-exponent", type=float, default=0.5, help="of the banks' Zipf shares")
    parser.add_argument("--documents", type=int, default=20_000, help="of the real site")
    parser.add_argument("--node-cores", type=int, default=3, help="of all three nodes")
    parser.add_argument(
        "--competitors", type=int, nargs="+", default=[0], help="busy processes per such core"
    )
    parser.add_argument("--paused-nodes", type=int, choices=(1, 2, 3), default=2)
    parser.add_argument("--kill-node", action="store_true", help="before the load starts")
    parser.add_argument("--pause-count", type=int, default=3)
    parser.add_argument("--pause-interval", type=float, default=4, help="seconds")
    parser.add_argument("--stall-fraction", type=float, default=STALL_FRACTION, help="of the shard requests")
    parser.add_argument("--stub-processes", type=int, default=11)
    parser.add_argument("--clients", type=int, default=3, help="load processes, with one client per bank")
    parser.add_argument("--seed", type=int, default=7)
    parser.set_defaults(k=None, timeout_ms=1_000)
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    with ExitStack() as stack:
        measure_site(stack, parser.parse_args(), Path(stack.enter_context(tempfile.TemporaryDirectory())))


if __name__ == "__main__":
    main()
