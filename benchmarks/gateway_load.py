"""Real gateways against stub sites up to 30 ms away: their latency, their CPU time per query, and overload.

Processes are pinned to separate cores, if there are enough. The gateway and the stubs use the `tenbridge` of
the running interpreter, so another build is measured with its interpreter and this repository on PYTHONPATH.
"""

import argparse
import asyncio
import gc
import heapq
import itertools
import math
import multiprocessing
import os
import random
import re
import resource
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop

from benchmarks import stub_sites
from benchmarks.corpus import QueryGenerator, get_corpus
from benchmarks.faults import pause_at_random
from benchmarks.http_client import ConnectionPool, Request, format_request
from benchmarks.latency import compute_percentiles
from benchmarks.stub_delays import SiteModel
from tenbridge.cluster.processes import _HEAP_ENVIRONMENT
from tenbridge.cluster.services import PROCESS_ENVIRONMENT
from tenbridge.cluster.state import SiteAccess
from tenbridge.encoder.loading import load_encoder

QUERY_COUNT = 2_000
WARM_UP_S = 1.0
STARTUP_TIMEOUT_S = 120
# A client waits this long beyond a search's timeout, so that late responses are measured.
LATE_RESPONSE_TIMEOUT_S = 5.0


class Search(NamedTuple):
    message: bytes
    ranking: int
    k: int


class _Hit(msgspec.Struct):
    site: str
    id: str


class Answer(msgspec.Struct):
    hits: list[_Hit]
    missing_sites: list[object]


@cache
def list_expected_hits(site_count: int, ranking: int, k: int) -> list[_Hit]:
    sites = [f"site-{index:02}" for index in range(site_count)]
    hits = [
        (-score, site, rank)
        for site in sites
        for rank, score in enumerate(stub_sites.list_scores(site, ranking, k))
    ]
    return [_Hit(site, stub_sites.format_document_id(rank)) for _, site, rank in heapq.nsmallest(k, hits)]


def classify_response(search: Search, site_count: int, status: int, body: bytes) -> str:
    if status != 200:
        return "refused" if status == 429 else f"status_{status}"
    answer = msgspec.json.decode(body, type=Answer)
    if answer.missing_sites:
        return "partial"
    return "correct" if answer.hits == list_expected_hits(site_count, search.ranking, search.k) else "wrong"


def create_searches(arguments: argparse.Namespace, token: str, model_file: Path) -> list[Search]:
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nAuthorization: Bearer {token}\r\n"
    queries = QueryGenerator(get_corpus(arguments.seed), [100_000], 1).generate_queries(QUERY_COUNT)
    vectors = load_encoder(model_file).encode_queries([query.text for query in queries])
    searches = []
    for query, vector in zip(queries, vectors, strict=True):
        fields = {"query": query.text, "k": arguments.k or query.k, "timeout_ms": arguments.timeout_ms}
        message = format_request("POST", "/v1/search", headers.encode(), msgspec.json.encode(fields))
        searches.append(Search(message, stub_sites.select_ranking(vector.tobytes()), fields["k"]))
    return searches


def create_sender(pools: list[ConnectionPool], counts: Counter[str]) -> Callable[[Request], None]:
    if len(pools) == 1:
        return pools[0].send_request
    # Imported here, because the SDK of commit c6df0b5 lacks its classes.
    from benchmarks.hedged_client import Attempt, HedgedClient

    client = HedgedClient(pools)

    def finish_attempt(request: Request, attempt: Attempt) -> None:
        counts["hedges"] += attempt.is_hedge
        if attempt.is_result:
            request.callback(attempt.status, attempt.body)

    return lambda each: client.send_search(
        lambda _: each.message, each.deadline, partial(finish_attempt, each)
    )


async def send_searches(
    arguments: argparse.Namespace,
    urls: list[str],
    ca_file: Path,
    searches: list[Search],
    rate: float,
    barrier,
    client_index: int,
) -> tuple[list[tuple[str, float]], Counter[str]]:
    """Send Poisson arrivals after `barrier`. Return each response's kind and latency after the warm-up."""
    context, counts = ssl.create_default_context(cafile=ca_file), Counter()
    pools = [ConnectionPool(url, context, arguments.max_connections) for url in urls]
    await asyncio.gather(*(pool.open_connections(arguments.connections) for pool in pools))
    generator, responses = random.Random(f"{arguments.seed}/{client_index}"), []
    timeout_s, send_request = (
        arguments.timeout_ms / 1000 + LATE_RESPONSE_TIMEOUT_S,
        create_sender(pools, counts),
    )

    def record_response(search: Search, due_time: float, status: int, body: bytes) -> None:
        responses.append((search, due_time, time.monotonic() - due_time, status, body))

    gc.disable()
    barrier.wait(STARTUP_TIMEOUT_S)
    due_time = start = time.monotonic()
    while (due_time := due_time + generator.expovariate(rate)) < start + WARM_UP_S + arguments.duration:
        while time.monotonic() < due_time:
            await asyncio.sleep(0)
        search = generator.choice(searches)
        counts["searches"] += 1
        send_request(
            Request(search.message, due_time + timeout_s, partial(record_response, search, due_time))
        )
    while len(responses) < counts["searches"]:
        await asyncio.sleep(0.05)
        for pool in pools:
            pool.expire_requests()
    for pool in pools:
        pool.close()
    return [
        (classify_response(search, arguments.sites, status, body), latency_s)
        for search, due_time, latency_s, status, body in responses
        if due_time >= start + WARM_UP_S
    ], counts


def run_client(cores: set[int], *arguments) -> tuple[list[tuple[str, float]], Counter[str]]:
    os.sched_setaffinity(0, cores)
    return uvloop.run(send_searches(*arguments))


def read_cpu_time(pid: int) -> float:
    """Return the seconds of all threads of the process and of its children."""
    cpu_s = 0.0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            cpu_s += int((task / "schedstat").read_text().split()[0]) / 1e9
            cpu_s += sum(read_cpu_time(int(child)) for child in (task / "children").read_text().split())
    return cpu_s


def read_counters(site: SiteAccess, ca_file: Path) -> Counter[str]:
    """Return the sums over the gateways."""
    context, counters = ssl.create_default_context(cafile=ca_file), Counter()
    for url in site.gateway_urls:
        with urllib.request.urlopen(f"{url}/metrics", context=context) as response:
            pairs = re.findall(r"^tenbridge_(\w+) (\S+)$", response.read().decode(), re.MULTILINE)
        counters.update({name: float(value) for name, value in pairs})
    return counters


@contextmanager
def run_gateway(config_file: Path, process_count: int, cores: set[int]) -> Iterator[int]:
    config_file.write_text(
        f"min_processes = {process_count}\nmax_processes = {process_count}\n"
        + re.sub(r"m(in|ax)_processes = .*\n", "", config_file.read_text())
    )
    with (
        config_file.with_name("gateway.log").open("w") as log,
        subprocess.Popen(
            [sys.executable, "-m", "tenbridge.gateway", config_file],
            env=PROCESS_ENVIRONMENT | _HEAP_ENVIRONMENT | dict(os.environ),
            stdout=log,
            stderr=log,
            preexec_fn=partial(os.sched_setaffinity, 0, cores),
        ) as gateway,
    ):
        try:
            yield gateway.pid
        finally:
            gateway.kill()


@contextmanager
def run_servers(
    arguments: argparse.Namespace, directory: Path, cores: Iterator[set[int]]
) -> Iterator[list[int]]:
    """Yield the gateways' pids."""
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(arguments.stub_processes + 1)
    model = SiteModel(arguments.stall_fraction, arguments.site_audit_ms / 1000, arguments.site_read_ms / 1000)
    with ExitStack() as stack:
        for part in range(arguments.stub_processes):
            indexes = range(part, arguments.sites, arguments.stub_processes)
            stub = context.Process(target=stub_sites.serve_sites, args=(directory, indexes, model, barrier))
            stub.start()
            stack.callback(stub.kill)
            os.sched_setaffinity(stub.pid, next(cores))
        barrier.wait(STARTUP_TIMEOUT_S)
        pids = []
        for name in stub_sites.list_gateways(arguments.gateways):
            gateway_cores = set().union(*itertools.islice(cores, arguments.gateway_cores))
            config_file = stub_sites.get_config_file(directory, name)
            pids.append(
                stack.enter_context(run_gateway(config_file, arguments.gateway_processes, gateway_cores))
            )
        yield pids


def wait_for_gateway(site: SiteAccess, ca_file: Path, process_count: int) -> None:
    deadline = time.monotonic() + STARTUP_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(OSError):
            if read_counters(site, ca_file)["serving_processes"] == process_count:
                # The gateway collects its garbage once, 3 s after its start.
                time.sleep(3.5)
                return
        time.sleep(0.2)
    raise TimeoutError(f"the gateway did not serve in process_count={process_count}")


def format_results(responses: list[tuple[str, float]], duration_s: float, timeout_s: float) -> str:
    """The percentiles of a kind of response cover only that kind."""
    parts = []
    for kind, count in Counter(kind for kind, _ in responses).most_common():
        latency = compute_percentiles([latency_s for each, latency_s in responses if each == kind])
        percentiles = f"p50={latency.p50_ms} p99={latency.p99_ms} p999={latency.p999_ms}"
        parts.append(f"{kind}={count / duration_s:.0f}/s {percentiles}")
    return "; ".join([*parts, f"late={sum(latency_s > timeout_s for _, latency_s in responses)}"])


def measure_gateway(arguments: argparse.Namespace, directory: Path) -> None:
    site, model_file = stub_sites.provision_sites(directory, arguments.sites, arguments.gateways)
    ca_file, all_cores = directory / "ca.pem", os.sched_getaffinity(0)
    cores = itertools.cycle([all_cores] if arguments.no_pinning else [{core} for core in sorted(all_cores)])
    with run_servers(arguments, directory, cores) as pids, ProcessPoolExecutor(arguments.clients) as executor:
        client_cores = list(itertools.islice(cores, arguments.clients))
        os.sched_setaffinity(0, set().union(*client_cores))
        barrier = multiprocessing.Manager().Barrier(arguments.clients + 1)
        searches = create_searches(arguments, site.tokens["analyst"], model_file)
        wait_for_gateway(site, ca_file, arguments.gateways * arguments.gateway_processes)
        for rate in arguments.rates:
            counters = read_counters(site, ca_file)
            parameters = (
                arguments,
                site.gateway_urls,
                ca_file,
                searches,
                rate / arguments.clients,
                barrier,
            )
            futures = [
                executor.submit(run_client, each, *parameters, index)
                for index, each in enumerate(client_cores)
            ]
            barrier.wait(STARTUP_TIMEOUT_S)
            time.sleep(WARM_UP_S)
            start_cpu_s = sum(map(read_cpu_time, pids))
            with pause_at_random(pids if arguments.gateway_pauses else [], arguments.gateway_pauses):
                time.sleep(arguments.duration)
            cpu_s = sum(map(read_cpu_time, pids)) - start_cpu_s
            responses = [response for future in futures for response in future.result()[0]]
            counts = sum((future.result()[1] for future in futures), Counter())
            counters = read_counters(site, ca_file) - counters
            batch_count = counters["search_batches_total"] or math.nan
            print(
                f"rate={rate:g} cpu_ms={1000 * cpu_s / len(responses):.2f}",
                f"cores={cpu_s / arguments.duration:.2f}",
                f"batch_size={counters['search_latency_seconds_count'] / batch_count:.1f}",
                f"hedges={counters['site_hedges_total'] / batch_count:.2f}",
                f"backups={counters['site_backups_total'] / batch_count:.1f}",
                f"client_hedges={counts['hedges'] / counts['searches']:.1%};",
                format_results(responses, arguments.duration, arguments.timeout_ms / 1000),
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.gateway_load", description=__doc__)
    parser.add_argument("--rates", type=float, nargs="+", default=[250, 500], help="queries/s")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--duration", type=float, default=10, help="seconds per rate")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--k", type=int, help="default: 10, and 100 for a tenth of the queries")
    parser.add_argument("--timeout-ms", type=int, default=1_000)
    parser.add_argument("--stall-fraction", type=float, default=0, help="of both stall models at the sites")
    parser.add_argument("--site-audit-ms", type=float, default=0, help="the longest wait for a site's record")
    parser.add_argument("--site-read-ms", type=float, default=0, help="for the own site's documents")
    parser.add_argument("--gateways", type=int, default=1, help="clients hedge across two or more")
    parser.add_argument("--gateway-pauses", type=float, default=0, help="share of the time, 200 ms each")
    parser.add_argument("--gateway-processes", type=int, default=1)
    parser.add_argument("--gateway-cores", type=int, default=1)
    parser.add_argument("--no-pinning", action="store_true", help="for a machine with other load")
    parser.add_argument("--stub-processes", type=int, default=2)
    parser.add_argument("--clients", type=int, default=1, help="load processes")
    parser.add_argument("--connections", type=int, default=128, help="per client, opened before the load")
    parser.add_argument("--max-connections", type=int, default=2_048, help="per client")
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    with tempfile.TemporaryDirectory() as directory:
        measure_gateway(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
