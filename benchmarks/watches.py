"""Measures the cost of watches to another bank, and the delay of their events; see docs/how-to/watches.md.

python -m benchmarks.watches [--documents 1000000] [--watches 10000] [--name-share 0.3]

Each phase runs without and with the watches, which name accounts and customers that no note has yet.
"""

import argparse
import itertools
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.api import wait_until
from benchmarks.bulk_searches import create_iban, generate_documents, open_client
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import load_cluster_state
from tenbridge.cpu_time import read_cpu_seconds

PHASE_S = 20
PUTS_PER_S = 20
BULK_DOCUMENTS = 20_000
CREATION_CONCURRENCY = 8
TIMEOUT_S = 600
PROCESSES = ("site-01-node-0", "site-00-node-0", "site-00-gateway-0")


def create_searches(count: int, name_share: float) -> list[dict[str, Any]]:
    generator = random.Random(1)

    def create_word() -> str:
        return "".join(generator.choices("abcdefghijklmnopqrstuvwxyz", k=generator.randint(5, 8)))

    return [
        {"names": [f"{create_word()} {create_word()}"]}
        if generator.random() < name_share
        else {"query": create_iban(10**12 + index)}
        for index in range(count)
    ]


class Measurement:
    def __init__(self, directory: Path, searches: list[dict[str, Any]]) -> None:
        self._directory = directory
        self._searches = searches
        self._analyst, self._loader = (
            open_client(directory, 0, "analyst"),
            open_client(directory, 1, "loader"),
        )
        self._numbers = itertools.count()
        self._texts = itertools.cycle([each["text"] for each in generate_documents(2, BULK_DOCUMENTS)])
        self._watch_ids: list[str] = []
        self._cursor = ""
        # By watch and document, the time at which the put was acknowledged.
        self._put_times: dict[tuple[str, str], float] = {}

    def run_phases(self, label: str) -> None:
        self.measure_phase(f"idle, {label}", lambda: time.sleep(PHASE_S))
        self.measure_phase(f"{PUTS_PER_S} puts/s, {label}", self._put_steadily)
        self.measure_phase(f"load of {BULK_DOCUMENTS:,}, {label}", self._put_in_bulk)

    def measure_phase(self, name: str, run_phase: Callable[[], object]) -> None:
        """Print the CPU seconds of `PROCESSES`, and the delays of the phase's events."""
        pids = {process.name: process.pid for process in load_cluster_state(self._directory).processes}
        start_times, start_time = [read_cpu_seconds(pids[each]) for each in PROCESSES], time.monotonic()
        self._put_times.clear()
        run_phase()
        duration_s = time.monotonic() - start_time
        delays = self._wait_for_events()
        cells = "".join(
            f"{read_cpu_seconds(pids[each]) - start:9.2f}"
            for each, start in zip(PROCESSES, start_times, strict=True)
        )
        events = (
            f"{len(delays)} events after {statistics.median(delays):.1f} s, at most {max(delays):.1f} s"
            if delays
            else ""
        )
        print(f"{name:<34}{duration_s:7.1f}{cells}  {events}", flush=True)

    def create_watches(self) -> None:
        with ThreadPoolExecutor(CREATION_CONCURRENCY) as executor:
            watches = executor.map(lambda search: self._analyst.create_watch(**search), self._searches)
            self._watch_ids = [watch.watch_id for watch in watches]

    def put_match(self) -> None:
        self._put_documents(1, match_interval=1)

    def list_watches(self) -> None:
        if delayed := [watch for watch in self._analyst.list_watches() if watch.delays]:
            raise RuntimeError(f"{len(delayed)} watches are delayed, first: {delayed[0]}")

    def _put_steadily(self) -> None:
        start_time = time.monotonic()
        for index in range(PHASE_S * PUTS_PER_S):
            time.sleep(max(0, start_time + index / PUTS_PER_S - time.monotonic()))
            self._put_documents(1, match_interval=4)

    def _put_in_bulk(self) -> None:
        for _ in range(BULK_DOCUMENTS // 1_000):
            self._put_documents(1_000, match_interval=20)

    def _put_documents(self, count: int, match_interval: int) -> None:
        matches: list[tuple[str, str]] = []

        def generate_lines() -> Iterator[dict[str, str]]:
            for number, text in zip(itertools.islice(self._numbers, count), self._texts, strict=False):
                if (count == match_interval or number % match_interval == 0) and self._watch_ids:
                    index = random.randrange(len(self._searches))
                    text += f" See {self._searches[index].get('query') or self._searches[index]['names'][0]}."
                    matches.append((self._watch_ids[index], f"new-{number}"))
                yield {"id": f"new-{number}", "text": text}

        self._loader.put_documents(generate_lines())
        self._put_times |= dict.fromkeys(matches, time.time())

    def _wait_for_events(self) -> list[float]:
        """Return each event's delay. An unexpected or repeated event raises KeyError."""
        delays: list[float] = []

        def find_blocker() -> str | None:
            page = self._analyst.list_watch_events(self._cursor)
            self._cursor = page.next_cursor
            delays.extend(
                each.detected_at - self._put_times.pop((each.watch_id, each.id)) for each in page.events
            )
            return f"{len(self._put_times)} events are missing" if self._put_times else None

        wait_until(find_blocker, TIMEOUT_S)
        return delays


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--watches", type=int, default=10_000)
    parser.add_argument("--name-share", type=float, default=0.3, help="the others are accounts")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        launcher = Launcher(Path(directory))
        try:
            launcher.start_cluster(
                {"sites": 2, "replicas": 1, "nodes_per_site": 1}, {"first_round_document_count": 0}
            )
            open_client(launcher.directory, 1, "loader").put_documents(
                generate_documents(1, options.documents)
            )
            time.sleep(PHASE_S)
            measurement = Measurement(
                launcher.directory, create_searches(options.watches, options.name_share)
            )
            print(f"{'seconds; CPU seconds of':<34}{'wall':>7}{'watched':>9}{'node':>9}{'gateway':>9}")
            measurement.run_phases("no watches")
            measurement.measure_phase(f"create {options.watches:,} watches", measurement.create_watches)
            measurement.run_phases("watched")
            measurement.measure_phase("list the watches", measurement.list_watches)
            for name in (PROCESSES[0], PROCESSES[2]):
                launcher.stop_processes([name], grace_period_s=0)
                launcher.start_process(name, timeout_s=TIMEOUT_S)
                measurement.measure_phase(f"after a crash of {name}", measurement.put_match)
        finally:
            launcher.stop_processes(grace_period_s=0)


if __name__ == "__main__":
    main()
