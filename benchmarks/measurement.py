"""One measurement window: starts the load, stalls and migration, and saves what was observed."""

import contextlib
import math
import os
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from benchmarks.api import ClusterApi, wait_until
from benchmarks.cluster import BenchmarkError, Process
from benchmarks.faults import pause_at_random, send_signal
from benchmarks.history import check_history_is_complete, read_history
from benchmarks.load_generator import WARM_UP_S, LoadPlan, SharedState, run_load_process
from benchmarks.migration import Migration, MigrationDriver
from benchmarks.parallel import PROCESS_CONTEXT, limit_blas_threads
from benchmarks.preparation import wait_until_settled
from benchmarks.profiles import Dataset, RunOptions
from benchmarks.progress import ProgressSample
from benchmarks.promises import check_model_list
from benchmarks.records import NEVER
from benchmarks.resources import ResourceMonitor, ResourceUsage, measure_directory_bytes

WINDOW_FILE_NAME = "window.json"

_QUERIES_PER_LOAD_PROCESS = 1_000
_POLL_INTERVAL_S = 0.25
_POLLS_PER_SAMPLE = 4
_POLLS_PER_PROGRESS_LINE = 40
_AFTER_CUTOVER_S = 6
_AFTER_SCENARIO_S = 15
_MIN_SAMPLE_SURPLUS = 1.2
_SATURATED_AFTER_S = 10
_SATURATED_SLOW_SHARE = 0.2
_READ_BACK_COUNT = 200


class Window(Struct, kw_only=True):
    """What the driver observed beside the requests. Resources are None for a cluster on other machines."""

    dataset: Dataset
    options: RunOptions
    site_names: list[str]
    initial_version: int
    start_time: float
    duration_s: float = 0
    abort_reason: str | None = None
    migration: Migration | None = None
    progress: list[ProgressSample] = []
    killed_nodes: list[str] = []
    kill_s: float | None = None
    resources: ResourceUsage | None = None
    disk_bytes: int | None = None
    index_bytes: int | None = None
    counters: dict[str, float] = {}
    violations: list[str] = []


class Measurement:
    """`processes` lists the server processes on this machine."""

    def __init__(
        self,
        api: ClusterApi,
        processes: list[Process],
        directory: Path,
        dataset: Dataset,
        options: RunOptions,
    ) -> None:
        check_history_is_complete(directory)
        run_number = 1 + max((int(path.name) for path in directory.glob("runs/[0-9]*")), default=0)
        self.run_directory = directory / "runs" / f"{run_number:04d}"
        self._api = api
        self._options = options
        self._processes = processes
        self._nodes = [process for process in processes if process.role == "node"]
        self._plan = LoadPlan(
            cluster=api.cluster,
            dataset=dataset,
            options=options,
            run_number=run_number,
            run_directory=self.run_directory,
            process_count=options.load_process_count or math.ceil(options.rate / _QUERIES_PER_LOAD_PROCESS),
            clock_offset=time.time() - time.monotonic(),
        )
        self._shared = SharedState(self._plan.process_count)
        self._load_processes = [
            PROCESS_CONTEXT.Process(target=run_load_process, args=(self._plan, partition, self._shared))
            for partition in range(self._plan.process_count)
        ]

    def run(self) -> Window:
        api, options = self._api, self._options
        version = wait_until_settled(api)
        models, counters = api.get_models(), api.read_counters()
        self.run_directory.mkdir(parents=True)
        paused_pids = [node.pid for node in self._nodes if options.stalls in ("pauses", "both")]
        with self._generate_load(), pause_at_random(paused_pids):
            window = Window(
                dataset=self._plan.dataset,
                options=options,
                site_names=[site.name for site in api.cluster.sites],
                initial_version=version,
                start_time=self._shared.start_time.value + self._plan.clock_offset,
            )
            time.sleep(max(0, -self._read_offset()))
            self._observe_window(window)
        for (name, _), increase in (api.read_counters() - counters).items():
            window.counters[name] = window.counters.get(name, 0) + increase
        window.violations += check_model_list(models, api.get_models())
        window.violations += self._read_back_writes(window.start_time)
        if self._processes:
            self._measure_disk(window)
        (self.run_directory / WINDOW_FILE_NAME).write_bytes(msgspec.json.encode(window))
        return window

    def _read_offset(self) -> float:
        return time.monotonic() - self._shared.start_time.value

    def _check_load_processes(self) -> None:
        for process in self._load_processes:
            if process.exitcode:
                raise BenchmarkError(f"load process pid={process.pid} exited with {process.exitcode}")

    @contextlib.contextmanager
    def _generate_load(self) -> Iterator[None]:
        def find_blocker() -> str | None:
            self._check_load_processes()
            return None if all(self._shared.is_ready) else "load processes are still connecting"

        limit_blas_threads()
        for process in self._load_processes:
            process.start()
        try:
            wait_until(find_blocker, timeout_s=120)
            self._shared.start_time.value = time.monotonic() + WARM_UP_S + 0.1
            yield
        finally:
            self._shared.stop_time.value = min(self._shared.stop_time.value, time.monotonic())
            for process in self._load_processes:
                process.join()
        self._check_load_processes()

    def _observe_window(self, window: Window) -> None:
        options, shared = self._options, self._shared
        monitor = ResourceMonitor(
            {process.pid: process.role for process in self._processes},
            [os.getpid(), *(process.pid for process in self._load_processes)],
        )
        driver = MigrationDriver(self._api, self._read_offset)
        poll_count = 0
        while window.abort_reason is None and self._read_offset() < self._compute_end(driver.migration):
            time.sleep(_POLL_INTERVAL_S)
            poll_count += 1
            self._check_load_processes()
            if options.migration:
                driver.poll_progress()
            if not window.killed_nodes and self._read_offset() >= options.scenario_start_s:
                window.killed_nodes = self._kill_nodes()
                window.kill_s = self._read_offset() if window.killed_nodes else None
            if poll_count % _POLLS_PER_SAMPLE == 0:
                monitor.take_sample()
            if poll_count % _POLLS_PER_PROGRESS_LINE == 0:
                print(
                    f"{self._read_offset():.0f} s: {sum(shared.query_counts):,} queries, "
                    f"{sum(shared.slow_query_counts):,} slow or refused, "
                    f"new version {driver.migration.version}"
                )
            window.abort_reason = self._find_abort_reason(driver)
        shared.stop_time.value = time.monotonic()
        window.duration_s = shared.stop_time.value - shared.start_time.value
        monitor.take_sample()
        window.resources = monitor.get_usage() if self._processes else None
        window.migration = driver.migration if options.migration else None
        window.progress = driver.samples
        window.violations += driver.violations

    def _compute_end(self, migration: Migration) -> float:
        options = self._options
        ends = [options.min_duration_s, options.sample_count * _MIN_SAMPLE_SURPLUS / options.rate]
        if options.migration:
            ends.append((migration.activation_s or NEVER) + _AFTER_CUTOVER_S)
        if options.killed_site_count or options.overload_duration_s:
            ends.append(options.scenario_start_s + options.overload_duration_s + _AFTER_SCENARIO_S)
        return max(ends)

    def _find_abort_reason(self, driver: MigrationDriver) -> str | None:
        options, offset = self._options, self._read_offset()
        if driver.has_failed:
            return "; ".join(driver.migration.discarded_rounds)
        if (
            options.migration
            and driver.migration.activation_s is None
            and offset > options.migration_timeout_s
        ):
            return f"no cutover within migration_timeout_s={options.migration_timeout_s:g}"
        slow_share = sum(self._shared.slow_query_counts) / max(1, sum(self._shared.query_counts))
        if (
            options.abort_when_saturated
            and offset > _SATURATED_AFTER_S
            and slow_share > _SATURATED_SLOW_SHARE
        ):
            return f"{slow_share:.0%} of the queries were slow or refused"
        return None

    def _kill_nodes(self) -> list[str]:
        """Kill one node, with its worker, in each of the largest sites."""
        selected_nodes = [
            random.choice([node for node in self._nodes if node.site == site.name])
            for site in self._api.cluster.sites[: self._options.killed_site_count]
        ]
        for node in selected_nodes:
            send_signal(-node.pid, signal.SIGKILL)
        return [node.name for node in selected_nodes]

    def _read_back_writes(self, start_time: float) -> Iterator[str]:
        """Read a sample of the documents that were written during the window."""
        dataset = self._plan.dataset
        history = read_history(self.run_directory, dataset.site_sizes)
        keys = [
            key for key, writes in history.writes.items() if max(w.send_time for w in writes) > start_time
        ]
        for site, document_id in random.sample(keys, min(len(keys), _READ_BACK_COUNT)):
            contents = history.find_possible_contents(site, document_id, NEVER, NEVER, put_delay_s=0)
            text = self._api.get_document_text(self._api.cluster.sites[site], document_id)
            expected_texts = dataset.get_corpus().generate_texts(site, list(contents - {None}))
            if text not in expected_texts and not (text is None and None in contents):
                yield f"P1: {document_id} of site number {site} holds none of contents={contents}"

    def _measure_disk(self, window: Window) -> None:
        """The index bytes are those of the active version, whose directories are named after its digest."""
        models = self._api.get_models()
        version = models["active_version"] or window.initial_version
        digest = next(model["sha256"] for model in models["models"] if model["version"] == version)
        directories = [Path(process.data_directory) for process in self._processes]
        window.disk_bytes = sum(map(measure_directory_bytes, directories))
        window.index_bytes = sum(
            measure_directory_bytes(path)
            for directory in directories
            for path in directory.glob(f"*/{digest}")
        )
