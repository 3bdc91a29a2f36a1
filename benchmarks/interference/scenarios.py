"""Each scenario disturbs the first site, and prints what the searches saw."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from benchmarks.api import ClusterApi, wait_until
from benchmarks.cluster import BenchmarkError, Process
from benchmarks.interference.page_cache import discard_page_cache
from benchmarks.interference.site import TIMEOUT_S, MeasuredSite
from benchmarks.interference.traffic import Traffic, format_outcomes
from benchmarks.migration import MigrationDriver
from benchmarks.preparation import load_documents, wait_until_settled
from benchmarks.profiles import Dataset

_SETTLING_S = 3
_CUTOVER_WINDOW_S = 10
_PROBE_RATE = 20
_RATE_STEP = 1.15
_QUEUED_S = 0.5
_CAPACITY_SHARE = 2 / 3


@dataclass
class Scenarios:
    api: ClusterApi
    dataset: Dataset
    site: MeasuredSite
    traffic: Traffic
    search_rate: float
    put_rate: float
    duration_s: float
    load_count: int
    job_count: int

    def measure_steady_state(self) -> None:
        self._run_traffic("steady", partial(time.sleep, self.duration_s))

    def measure_capacity(self) -> None:
        """Raise the rate until searches fail or queue twice in a row. Later scenarios use a share of it."""
        capacity, miss_count = self.search_rate, 0
        while miss_count < 2:
            rate = capacity * _RATE_STEP
            self.traffic.run_beside(partial(time.sleep, _SETTLING_S), rate, self.put_rate)
            searches = self.traffic.searches
            miss_share = sum(bool(each.failure) or each.latency_s > _QUEUED_S for each in searches) / len(
                searches
            )
            capacity, miss_count = (capacity, miss_count + 1) if miss_share > 0.01 else (rate, 0)
        self.search_rate = _CAPACITY_SHARE * capacity
        print(f"capacity={capacity:.0f} searches/s; continuing at {self.search_rate:.0f}")

    def measure_puts(self) -> None:
        """Print the CPU time that a put adds to each node, on an idle site and beside searches."""
        for search_rate in (0, self.search_rate):
            usages = []
            for put_rate in (0, self.put_rate):
                start = self.site.read_cpu_seconds()
                self.traffic.run_beside(partial(time.sleep, self.duration_s), search_rate, put_rate)
                usages.append((self.site.read_cpu_seconds() - start, len(self.traffic.searches)))
            (baseline, baseline_count), (usage, search_count) = usages
            scale = search_count / baseline_count if search_rate else 1
            divisor = len(self.traffic.puts) * len(self.site.nodes)
            costs = [
                f"{name}={1e3 * (usage[name] - scale * baseline[name]) / divisor:.2f}"
                for name in ("loop", "threads")
            ]
            print(
                f"puts search_rate={search_rate:g} ms per put and node:",
                *costs,
                format_outcomes(self.traffic.puts),
            )

    def measure_migration(self) -> None:
        driver = MigrationDriver(self.api, time.monotonic)

        def find_blocker() -> str | None:
            driver.poll_progress()
            if driver.has_failed:
                raise BenchmarkError("; ".join(driver.migration.discarded_rounds))
            return "the new version is not active" if driver.migration.activation_s is None else None

        def migrate() -> None:
            start = self.site.read_cpu_seconds()
            wait_until(find_blocker, TIMEOUT_S)
            loop_s = (self.site.read_cpu_seconds() - start)["loop"]
            print(f"migration: the nodes' event loops used {loop_s:.1f} s, with searches and puts")
            time.sleep(_CUTOVER_WINDOW_S / 2)

        self.traffic.run_beside(migrate, self.search_rate, self.put_rate)
        migration = driver.migration
        cutover_start = migration.activation_s - _CUTOVER_WINDOW_S / 2
        for phase, start, stop in (
            ("round", migration.round_start_s, migration.commit_s + _SETTLING_S),
            ("build", migration.commit_s + _SETTLING_S, migration.activation_s),
            ("cutover", cutover_start, cutover_start + _CUTOVER_WINDOW_S),
        ):
            print(
                f"{phase} {stop - start:.0f} s:", format_outcomes(self.traffic.select_searches(start, stop))
            )

    def measure_bulk_load(self) -> None:
        self._run_traffic("bulk-load", self._load_documents)

    def measure_restart(self) -> None:
        self._run_traffic("restart", partial(self._restart_node, self.site.nodes[0], signal.SIGKILL))

    def measure_rolling_restart(self) -> None:
        def restart_nodes() -> None:
            for node in self.site.nodes:
                self._restart_node(node, signal.SIGTERM)

        self._run_traffic("rolling-restart", restart_nodes)

    def measure_replacement(self) -> None:
        node = self.site.nodes[0]

        def replace_node() -> None:
            self.site.stop_nodes([node])
            shutil.rmtree(node.data_directory)
            self.site.start_node(node)
            self.site.wait_until_healthy()
            wait_until_settled(self.api)
            time.sleep(self.duration_s)

        self._run_traffic("replacement", replace_node)

    def measure_power_loss(self) -> None:
        """All nodes lose power at the end of a bulk load, when most vectors are at risk."""
        self._load_documents()
        nodes = self.site.nodes
        self.site.stop_nodes(nodes)
        with ThreadPoolExecutor(len(nodes)) as pool:
            lost_bytes = max(pool.map(discard_page_cache, [Path(node.data_directory) for node in nodes]))
        start_time = time.monotonic()

        def start_site() -> None:
            with ThreadPoolExecutor(len(nodes)) as pool:
                list(pool.map(self.site.start_node, nodes))
            self.site.wait_until_healthy()
            time.sleep(_SETTLING_S)

        self.traffic.run_beside(start_site, _PROBE_RATE, 0)
        searches = self.traffic.searches
        first_time = min(
            (each.due_time + each.latency_s for each in searches if not each.failure), default=None
        )
        last_time = max((each.due_time for each in searches if each.failure), default=start_time)
        print(
            f"power-loss: lost {lost_bytes / 1e6:.0f} MB of vectors per node; "
            f"first answer after {(first_time or float('inf')) - start_time:.1f} s, "
            f"last failure after {last_time - start_time:.1f} s"
        )

    def _run_traffic(self, name: str, action: partial[None]) -> None:
        start_time = time.monotonic()
        self.traffic.run_beside(action, self.search_rate, self.put_rate)
        failed_put_count = sum(bool(each.failure) for each in self.traffic.puts)
        duration_s = time.monotonic() - start_time
        print(f"{name} {duration_s:.0f} s:", format_outcomes(self.traffic.searches), f"{failed_put_count=}")

    def _load_documents(self) -> None:
        first_index = int(time.time()) << 26
        ranges = {0: range(first_index, first_index + self.load_count)}
        load_documents(self.api.cluster, self.dataset, ranges, self.job_count)

    def _restart_node(self, node: Process, signal_number: int) -> None:
        self.site.stop_nodes([node], signal_number)
        self.site.start_node(node)
        self.site.wait_until_healthy()
        time.sleep(_SETTLING_S)


SCENARIOS = {
    "steady": Scenarios.measure_steady_state,
    "capacity": Scenarios.measure_capacity,
    "puts": Scenarios.measure_puts,
    "migration": Scenarios.measure_migration,
    "bulk-load": Scenarios.measure_bulk_load,
    "restart": Scenarios.measure_restart,
    "rolling-restart": Scenarios.measure_rolling_restart,
    "replacement": Scenarios.measure_replacement,
    "power-loss": Scenarios.measure_power_loss,
}
