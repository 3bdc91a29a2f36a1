"""Loads the nodes of one site as the gateways of 40 sites would, and prints their CPU time per exchange.

The callers use the certificate of a second site's gateway, and queries that are encoded in advance. They
send tied backups but no hedges, so the latency is the site's own. To measure another build, run this module
with that build's interpreter.
"""

import argparse
import asyncio
import gc
import itertools
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.api import ClusterApi
from benchmarks.cluster import BenchmarkError, LocalCluster
from benchmarks.corpus import QueryGenerator
from benchmarks.parallel import PROCESS_CONTEXT, limit_blas_threads
from benchmarks.preparation import prepare_cluster, wait_until_settled
from benchmarks.profiles import STALL_FRACTION, Dataset
from benchmarks.stalls.scan_meter import STUB_FILE_NAME, map_counter
from benchmarks.workload import HOT_ID_COUNT, HOT_WRITE_SHARE
from tenbridge.config import GatewayConfig, prepare_process
from tenbridge.encoder.loading import load_encoder
from tenbridge.index.hits import list_hit_rows, select_hits
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.method import Empty
from tenbridge.protocol.search import (
    MAX_SHORT_K,
    PING_SEARCH,
    READ_ROWS,
    SEARCH_SITE,
    QueryBatch,
    SearchOptions,
    SiteReply,
    SiteRequest,
    Tie,
)
from tenbridge.protocol.versions import RolloutRecord
from tenbridge.rollout.signing import decode_signed
from tenbridge.storage.record_file import RecordFile
from tenbridge.terms.text import find_identifiers
from tenbridge.transport.network import Network, Peer

SITE = "site-00"
CALLER_CONFIG = "cluster/organisations/site-01/kits/site-01-gateway-0/config.toml"
OWN_CALLER_CONFIG = "cluster/organisations/site-00/kits/site-00-gateway-0/config.toml"
CALLER_COUNT = 48
BATCH_SIZES = (1, 1, 2, 2, 4)
BATCH_COUNT = 2_000
# The answers to this many batches are compared with exact searches.
REFERENCE_COUNT = 100
LONG_USER_COUNT = 20
# From a site to each of seven zones. Four are distant enough for a backup, and two for urgent requests.
ROUND_TRIPS_S = (0.005, 0.005, 0.005, 0.018, 0.018, 0.03, 0.03)
MIN_BACKUP_ROUND_TRIP_S = 0.015
FAN_OUT_SITE_COUNT = 39
FAN_OUT_SAMPLE_COUNT = 5_000
TIMEOUT_S = 0.95
WARM_UP_S = 1.5
PUT_THREAD_COUNT = 8

_encode = msgspec.msgpack.Encoder().encode


class Result(NamedTuple):
    outcome: str
    latency_s: float
    round_trip_s: float
    query_count: int
    recall: float | None


class Case(NamedTuple):
    """`exact_ids` has each query's hits in an exact search, or is empty."""

    request: SiteRequest
    exact_ids: list[set[str]]


class Window(NamedTuple):
    """One load process's part of a measurement. Times are those of `time.monotonic`.

    `own_share` of the requests come from the site's own gateway. With a `focused_count`, that many nodes
    get all but the backups.
    """

    rate: float
    start_time: float
    end_time: float
    seed: int
    own_share: float = 0.0
    focused_count: int = 0


def create_requests(directory: Path, dataset: Dataset, is_long: bool) -> list[SiteRequest]:
    """A long batch is one query of one of several users."""
    data_directory = prepare_process(directory / CALLER_CONFIG, GatewayConfig)[0].data_directory
    records = []
    RecordFile(data_directory).restore_record(
        lambda signed: records.append(decode_signed(signed, RolloutRecord))
    )
    model, requests = records[0].active, []
    encoder = load_encoder(data_directory / "models" / f"{model.sha256}.safetensors")
    generator = QueryGenerator(dataset.get_corpus(), dataset.site_sizes, 1)
    for index in range(BATCH_COUNT):
        queries = generator.generate_queries(1 if is_long else BATCH_SIZES[index % len(BATCH_SIZES)])
        texts = [query.text for query in queries]
        identifiers = [find_identifiers(text) for text in texts]
        hashes = tuple(each.hashes for each in identifiers)
        # Earlier builds have no other readings.
        possible_hashes = tuple(getattr(each, "possible_hashes", ()) for each in identifiers)
        batch = QueryBatch(
            model.version,
            model.sha256,
            encoder.encode_queries(texts).tobytes(),
            tuple(MAX_SHORT_K + 1 if is_long else query.k for query in queries),
            SearchOptions(defers_documents=True),
            hashes if any(hashes) else (),
            tuple(encoder.lexical.parse_query(text).content for text in texts),
            b"%d" % (index % LONG_USER_COUNT) if is_long else b"",
            *([possible_hashes] if any(possible_hashes) else []),
        )
        origins = _encode([QueryOrigin(os.urandom(16), os.urandom(16), None) for _ in texts])
        requests.append(SiteRequest(batch, None, origins))
    return requests


def list_hit_ids(reply: SiteReply, limits: tuple[int, ...]) -> list[set[str]]:
    """Raises unless every query has its number of distinct, ordered hits."""
    ids = [{hit_id for _, hit_id, _ in hits} for hits in select_hits([reply.hits.block], limits)]
    if tuple(map(len, ids)) != limits:
        raise BenchmarkError(f"a reply has hit_counts={list(map(len, ids))}, expected limits={limits}")
    return ids


async def create_cases(peer: Peer, requests: list[SiteRequest]) -> list[Case]:
    cases = [Case(request, []) for request in requests]
    for request, exact_ids in cases[:REFERENCE_COUNT]:
        batch = replace(request.batch, options=replace(request.batch.options, exact=True))
        exact_ids += list_hit_ids(
            await peer.call(SEARCH_SITE, replace(request, batch=batch), 60), batch.limits
        )
    return cases


class Exchange:
    """`outcome` is "answered" or the reason of the first copy's failure."""

    def __init__(
        self, network: Network, peers: list, case: Case, round_trip_s: float, due_time: float
    ) -> None:
        self.due_time, self.latency_s, self.outcome = due_time, TIMEOUT_S, "timeout"
        self._case, request, self._replies, self._calls = case, case.request, [], []
        self._network, self.round_trip_s, tie_id = network, round_trip_s, int.from_bytes(os.urandom(7))
        # Earlier builds lack the field.
        if round_trip_s == max(ROUND_TRIPS_S) and hasattr(request, "is_urgent"):
            request = replace(request, is_urgent=True)
        with network.flusher:
            for index, peer in enumerate(peers):
                tie = Tie(tie_id, peers[1 - index].name, index > 0) if len(peers) > 1 else None
                body, callback = _encode(replace(request, tie=tie)), partial(self._record_reply, index > 0)
                self._calls.append((peer, peer.start_call(SEARCH_SITE, body, TIMEOUT_S, callback)))

    def _record_reply(self, is_backup: bool, reply: object) -> None:
        outcome = (reply.failure or "answered") if isinstance(reply, SiteReply) else reply.code
        if outcome == "answered":
            self._replies.append(reply)
            if self._network.identity.site == SITE:
                self._read_documents(reply)
        elif is_backup:
            return
        if (latency_s := time.monotonic() - self.due_time) < TIMEOUT_S:
            self.latency_s, self.outcome = latency_s, outcome
        for index, (peer, call_id) in enumerate(self._calls):
            (peer.forget_call if index else peer.cancel_call)(call_id)

    def _read_documents(self, reply: SiteReply) -> None:
        peer = self._calls[0][0]
        shards = self._network.get_site(SITE).placement.get_hosted_shards(peer.name)
        rows = [each for each in list_hit_rows(reply.hits.block) if each[0] in shards]
        peer.start_call(READ_ROWS, _encode(rows), TIMEOUT_S, lambda _: None)

    def check_result(self) -> Result:
        (request, exact_ids), recall = self._case, None
        for reply in self._replies:
            ids = list_hit_ids(reply, request.batch.limits)
            if exact_ids:
                recall = float(np.mean([len(a & b) / len(b) for a, b in zip(ids, exact_ids, strict=True)]))
        return Result(self.outcome, self.latency_s, self.round_trip_s, len(request.batch.limits), recall)


async def send_requests(networks: list[Network], cases: list[Case], window: Window) -> list[Result]:
    """The last network is that of the site's own gateway."""
    generator, exchanges, due_time = random.Random(window.seed), [], window.start_time - WARM_UP_S
    while due_time < window.end_time:
        # Polling gives arrivals that are finer than the event loop's timers.
        await asyncio.sleep(0)
        if due_time <= time.monotonic():
            network, round_trip_s = generator.choice(networks[:-1]), generator.choice(ROUND_TRIPS_S)
            if generator.random() < window.own_share:
                network, round_trip_s = networks[-1], 0.0
            copy_count = 1 + (round_trip_s > MIN_BACKUP_ROUND_TRIP_S)
            peers = generator.sample(network.get_site(SITE).peers, copy_count)
            if count := window.focused_count:
                site_peers = network.get_site(SITE).peers
                peers = [generator.choice(site_peers[:count]), generator.choice(site_peers[count:])][
                    :copy_count
                ]
            exchanges.append(Exchange(network, peers, generator.choice(cases), round_trip_s, due_time))
            due_time += generator.expovariate(window.rate)
    await asyncio.sleep(TIMEOUT_S)
    return [each.check_result() for each in exchanges if each.due_time >= window.start_time]


def run_load_process(
    directory: Path, requests: list[SiteRequest], process_count: int, pipe: Connection
) -> None:
    """Send an empty list once connected, and then the results of each window that arrives."""

    async def serve_windows() -> None:
        config, consortium = prepare_process(directory / CALLER_CONFIG, GatewayConfig)
        networks = [Network(config, consortium) for _ in range(CALLER_COUNT // process_count)]
        networks.append(Network(*prepare_process(directory / OWN_CALLER_CONFIG, GatewayConfig)))
        for peer in [peer for network in networks for peer in network.get_site(SITE).peers]:
            await peer.call(PING_SEARCH, Empty(), 30)
        cases = await create_cases(networks[0].get_site(SITE).peers[0], requests)
        pipe.send([])
        while True:
            pipe.send(await send_requests(networks, cases, pipe.recv()))
            gc.collect()

    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-process_count:])
    gc.disable()
    uvloop.run(serve_windows())


def send_puts(api: ClusterApi, texts: list[str], rate: float, end_time: float) -> None:
    """Put single documents at the measured site. Half of them replace one of a few ids."""
    generator, due_time = random.Random(0), time.monotonic()
    with ThreadPoolExecutor(PUT_THREAD_COUNT) as executor:
        while rate and (due_time := due_time + generator.expovariate(rate)) < end_time:
            time.sleep(max(due_time - time.monotonic(), 0))
            is_hot = generator.random() < HOT_WRITE_SHARE
            document_id = f"hot-{generator.randrange(HOT_ID_COUNT)}" if is_hot else os.urandom(8).hex()
            line = {"id": document_id, "text": generator.choice(texts)}
            executor.submit(api.post_lines, api.cluster.sites[0], "/v1/documents", [line])


def reserve_cores(pids: list[int], measured_pids: list[int], core_count: int) -> None:
    """Give the measured nodes the first cores. The other servers avoid the load process's, if they can."""
    cores = sorted(os.sched_getaffinity(0))
    other_cores = cores[core_count:-1] or cores[-1:]
    for pid in pids:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(
                    int(thread_id), cores[:core_count] if pid in measured_pids else other_cores
                )


def read_usage(pids: list[int], meter_directory: Path) -> Counter[str]:
    usage: Counter[str] = Counter()
    for pid in pids:
        usage["scan_us"] += map_counter(meter_directory / f"{pid}.scan_ns")[0] / 1_000
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                cpu_ns, wait_ns, switch_count = map(int, (task / "schedstat").read_text().split())
                usage["loop_us" if task.name == str(pid) else "threads_us"] += cpu_ns / 1_000
                usage["loop_wait_us"] += wait_ns / 1_000 if task.name == str(pid) else 0
                usage["switches"] += switch_count
    return usage


def estimate_fan_out(results: list[Result]) -> np.ndarray:
    """Return the p50 and p90 in ms of the last reply, if every site were an independent copy of this one."""
    times_ms = [1_000 * (each.round_trip_s + each.latency_s) for each in results]
    samples_ms = np.random.default_rng(0).choice(times_ms, (FAN_OUT_SAMPLE_COUNT, FAN_OUT_SITE_COUNT))
    return np.percentile(samples_ms.max(axis=1), [50, 90])


def format_window(rate: float, duration_s: float, usage: Counter[str], results: list[Result]) -> str:
    """`cpu_us` is `loop_us` and `threads_us` without `scan_us`, for each exchange that was sent.

    `loop_wait_us` is the time for which the event loop was runnable without a core.
    """
    usage["cpu_us"] = usage["loop_us"] + usage["threads_us"] - usage["scan_us"]
    parts = [f"rate={rate:.0f}"]
    names = ("cpu_us", "scan_us", "loop_us", "loop_wait_us", "threads_us")
    parts += [f"{name}={usage[name] / len(results):.0f}" for name in names]
    parts.append(f"switches={usage['switches'] / len(results):.1f}")
    for outcome in sorted({each.outcome for each in results}):
        latencies_ms = [1_000 * each.latency_s for each in results if each.outcome == outcome]
        percentiles = "/".join(f"{value:.1f}" for value in np.percentile(latencies_ms, [50, 99, 99.9]))
        parts.append(f"{outcome}={len(latencies_ms) / duration_s:.1f}/s({percentiles}ms)")
    query_count = sum(each.query_count for each in results if each.outcome == "answered")
    parts.append(f"answered_queries={query_count / duration_s:.0f}/s")
    parts.append("fan_out={:.1f}/{:.1f}ms".format(*estimate_fan_out(results)))
    return " ".join(parts)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="keeps the prepared cluster for later runs")
    parser.add_argument("--documents", type=int, default=110_000)
    parser.add_argument("--nodes-per-site", type=int, default=3)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--load-processes", type=int, default=1)
    parser.add_argument(
        "--rates", type=float, nargs="*", default=[1_500, 4_500], help="exchanges/s of the site"
    )
    parser.add_argument(
        "--stub-megabytes",
        type=float,
        nargs="+",
        default=[1],
        help="memory that a stub reads for each query instead of the scan; 0 runs the real scan",
    )
    parser.add_argument("--puts", type=float, nargs="+", default=[0], help="single puts/s of the site")
    parser.add_argument("--own-share", type=float, default=0, help="of the searches, from the own gateway")
    parser.add_argument(
        "--focused",
        type=int,
        default=0,
        metavar="COUNT",
        help="send all first requests to this many nodes on one node's cores, and measure only them",
    )
    parser.add_argument("--uneven", action="store_true", help="let the stub checksum a varying size")
    parser.add_argument("--long", action="store_true", help="send searches of the long cost class")
    parser.add_argument("--stall-fraction", type=float, default=STALL_FRACTION)
    parser.add_argument("--duration", type=float, default=5, help="of each window, in seconds")
    parser.add_argument("--seed", type=int, default=7)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    dataset = Dataset(
        site_count=2,
        document_count=arguments.documents,
        training_pairs_per_site=3_000,
        round_count=2,
        seed=arguments.seed,
    )
    with ExitStack() as cleanup:
        meter_directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        directory = (arguments.directory or meter_directory).resolve()
        directory.mkdir(parents=True, exist_ok=True)
        stub_bytes = map_counter(meter_directory / STUB_FILE_NAME)
        os.environ["TENBRIDGE_SCAN_METER"] = str(meter_directory)
        os.environ["TENBRIDGE_CORES_PER_NODE"] = str(arguments.cores_per_node)
        up_arguments = ["--sites=2", f"--nodes-per-site={arguments.nodes_per_site}"]
        local = LocalCluster(str(Path(sys.executable).with_name("tenbridge")), directory, up_arguments, ())
        cleanup.callback(local.stop)
        cluster = local.start(arguments.stall_fraction, {})
        api = cleanup.enter_context(ClusterApi(cluster))
        prepare_cluster(api, directory, dataset, 2, load_bulk=True)
        wait_until_settled(api)
        texts = dataset.get_corpus().generate_texts(0, range(1 << 40, (1 << 40) + BATCH_COUNT))
        pids = [each.pid for each in cluster.processes if (each.role, each.site) == ("node", SITE)]
        if arguments.focused:
            pids = pids[: arguments.focused]
            reserve_cores([each.pid for each in cluster.processes], pids, arguments.cores_per_node)
        process_count, requests = (
            arguments.load_processes,
            create_requests(directory, dataset, arguments.long),
        )
        pipes = []
        limit_blas_threads()
        for _ in range(process_count):
            pipe, child_pipe = PROCESS_CONTEXT.Pipe()
            process = PROCESS_CONTEXT.Process(
                target=run_load_process, args=(directory, requests, process_count, child_pipe)
            )
            process.start()
            child_pipe.close()
            cleanup.callback(process.kill)
            pipes.append(pipe)
        for pipe in pipes:
            pipe.recv()
        variants = itertools.product(arguments.stub_megabytes, arguments.puts, arguments.rates)
        for megabytes, put_rate, rate in variants:
            stub_bytes[0] = int(megabytes * 2**20) * (-1 if arguments.uneven else 1)
            start_time = time.monotonic() + WARM_UP_S
            end_time, traffic = start_time + arguments.duration, (arguments.own_share, arguments.focused)
            for seed, pipe in enumerate(pipes):
                pipe.send(Window(rate / process_count, start_time, end_time, seed, *traffic))
            threading.Thread(target=send_puts, args=(api, texts, put_rate, end_time)).start()
            time.sleep(WARM_UP_S)
            start_usage = read_usage(pids, meter_directory)
            time.sleep(end_time - time.monotonic())
            usage = read_usage(pids, meter_directory) - start_usage
            results = [result for pipe in pipes for result in pipe.recv()]
            figures = format_window(rate, arguments.duration, usage, results)
            if not megabytes and (recalls := [each.recall for each in results if each.recall is not None]):
                figures += f" recall={np.mean(recalls):.4f}"
            print(f"stub_mb={megabytes:g} puts={put_rate:g} {figures}", flush=True)


if __name__ == "__main__":
    main()
