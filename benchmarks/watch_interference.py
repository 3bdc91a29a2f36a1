"""Measures plain searches while two banks poll each other for their watches; see docs/how-to/watches.md.

python -m benchmarks.watch_interference [--documents 200000] [--watches 10000] [--node-cores 2]

Windows with and without polls alternate. The watches state no purpose, so `require_purpose` suspends them.
Each bank saves 20 documents a second throughout, and one in four starts to match a watch.
"""

import argparse
import itertools
import os
import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.api import wait_until
from benchmarks.bulk_searches import generate_documents, open_client
from benchmarks.watches import CREATION_CONCURRENCY, PUTS_PER_S, TIMEOUT_S, create_searches
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import load_cluster_state
from tenbridge.cpu_time import read_cpu_seconds

SITES = (0, 1)
SEARCHES_PER_S = 100
REPETITIONS = 3
SETTLING_TIME_S = 10


def send_at_rate(rate: float, duration_s: float, send_request: Callable[[], object]) -> list[float]:
    """Return each request's milliseconds from its scheduled time. The arrivals are a Poisson process."""

    def time_request(due_time: float) -> float:
        send_request()
        return (time.monotonic() - due_time) * 1000

    generator, due_time, futures = random.Random(1), time.monotonic(), []
    with ThreadPoolExecutor(32) as executor:
        for _ in range(round(rate * duration_s)):
            due_time += generator.expovariate(rate)
            time.sleep(max(0, due_time - time.monotonic()))
            futures.append(executor.submit(time_request, due_time))
    return [each.result() for each in futures]


class Measurement:
    def __init__(self, directory: Path, searches: list[dict[str, Any]]) -> None:
        self._searches = searches
        self._analysts, self._loaders, self._admins = (
            [open_client(directory, site, role) for site in SITES] for role in ("analyst", "loader", "admin")
        )
        self._texts = [each["text"] for each in generate_documents(2, 5_000)]
        self._numbers = itertools.count()
        processes = load_cluster_state(directory).processes
        self.pids = {
            role: [each.pid for each in processes if each.role == role] for role in ("node", "gateway")
        }

    def prepare_sites(self, document_count: int) -> None:
        def load_site(site: int) -> None:
            self._loaders[site].put_documents(generate_documents(site, document_count))

        def create_watch(task: tuple[dict[str, Any], int]) -> None:
            self._analysts[task[1]].create_watch(**task[0], filter={"site": f"site-{1 - task[1]:02}"})

        with ThreadPoolExecutor(len(SITES) * CREATION_CONCURRENCY) as executor:
            list(executor.map(load_site, SITES))
            list(executor.map(create_watch, itertools.product(self._searches, SITES)))
        time.sleep(SETTLING_TIME_S)

    def measure_window(self, is_polling: bool, duration_s: float) -> None:
        def find_blocker() -> str | None:
            is_ready = all(bool(each.list_watches()[0].delays) != is_polling for each in self._analysts)
            return None if is_ready else "the watches have not followed the policy"

        for admin in self._admins:
            admin.change_policy(require_purpose=not is_polling)
        wait_until(find_blocker, TIMEOUT_S)
        start_times = self._read_cpu_times()
        with ThreadPoolExecutor(1) as executor:
            puts = executor.submit(send_at_rate, len(SITES) * PUTS_PER_S, duration_s, self._put_document)
            latencies = send_at_rate(SEARCHES_PER_S, duration_s, self._send_search)
            puts.result()
        cores = (self._read_cpu_times() - start_times) / duration_s
        cells = "".join(f"{each:9.2f}" for each in (*np.percentile(latencies, [50, 90, 99]), *cores))
        print(f"{'polling' if is_polling else 'suspended':<12}{cells}", flush=True)

    def _read_cpu_times(self) -> Any:
        return np.array([np.mean(list(map(read_cpu_seconds, pids))) for pids in self.pids.values()])

    def _put_document(self) -> None:
        number, search = next(self._numbers), random.choice(self._searches)
        suffix = f" See {search.get('query') or search['names'][0]}." if number % 8 < 2 else ""
        self._loaders[number % 2].put_document(f"new-{number}", random.choice(self._texts) + suffix)

    def _send_search(self) -> None:
        query = " ".join(random.choice(self._texts).split()[:6])
        random.choice(self._analysts).search(query, purpose="benchmark", min_coverage=1, timeout_ms=5_000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--documents", type=int, default=200_000)
    parser.add_argument("--watches", type=int, default=10_000)
    parser.add_argument("--node-cores", type=int, default=2, help="for each node, once the watches exist")
    parser.add_argument("--duration", type=float, default=15, help="seconds per window")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        launcher = Launcher(Path(directory))
        try:
            launcher.start_cluster(
                {"sites": len(SITES), "replicas": 1, "nodes_per_site": 1}, {"first_round_document_count": 0}
            )
            measurement = Measurement(launcher.directory, create_searches(options.watches, 0.3))
            measurement.prepare_sites(options.documents)
            cores = iter(sorted(os.sched_getaffinity(0), reverse=True))
            for pid in measurement.pids["node"]:
                node_cores = set(itertools.islice(cores, options.node_cores))
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread_id), node_cores)
            print(
                f"{'ms; cores':<12}"
                + "".join(f"{each:>9}" for each in ("p50", "p90", "p99", "node", "gateway"))
            )
            for is_polling in [True, False] * REPETITIONS:
                measurement.measure_window(is_polling, options.duration)
        finally:
            launcher.stop_processes(grace_period_s=0)


if __name__ == "__main__":
    main()
