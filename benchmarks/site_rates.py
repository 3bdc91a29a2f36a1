"""One prepared local site at several rates: latency, and the resource that limits it.

python -m benchmarks.site_rates --profile site --directory DIRECTORY --rates 1000 3000 --restart

It takes the arguments of `benchmarks.run`, and checks every response, but runs no exact search.
"""

import argparse
import os
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from benchmarks.analysis import analyze_searches
from benchmarks.api import ClusterApi, wait_until
from benchmarks.arguments import create_parser, create_run_options, parse_positive
from benchmarks.attribution import compute_time_budgets, list_traced_searches
from benchmarks.cluster import BenchmarkError, Cluster, LocalCluster, is_running
from benchmarks.faults import send_signal
from benchmarks.latency import compute_percentiles
from benchmarks.machine_counters import read_machine_counters
from benchmarks.measurement import Measurement, Window
from benchmarks.preparation import read_preparation, wait_until_settled
from benchmarks.profiles import STALL_FRACTION, Dataset, RunOptions
from benchmarks.records import SearchRecord, read_records
from benchmarks.run import configure_process

_SAMPLE_INTERVAL_S = 0.5
_READING_THREAD_COUNT = 8
_RESTART_TIMEOUT_S = 600
_CORE_COUNTERS = "node_loop node_loop_runnable gateway_loop gateway_loop_runnable idle disk_wait stolen"

CounterSamples = list[tuple[float, dict[str, float]]]


def set_document_cache(cluster: Cluster, is_cached: bool) -> None:
    """Read the document files into the page cache, or remove them from it."""

    def update_file(path: Path) -> None:
        # A compaction may remove the file.
        with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            if not is_cached:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            while is_cached and file.read(1 << 20):
                pass

    paths = [path for each in cluster.processes for path in Path(each.data_directory).glob("**/*.sst")]
    with ThreadPoolExecutor(_READING_THREAD_COUNT) as pool:
        list(pool.map(update_file, paths))


@contextmanager
def sample_counters(cluster: Cluster) -> Iterator[CounterSamples]:
    samples: CounterSamples = []
    roles, stop_event = {each.pid: each.role for each in cluster.processes}, threading.Event()

    def take_samples() -> None:
        while not stop_event.wait(_SAMPLE_INTERVAL_S):
            samples.append((time.time(), read_machine_counters(roles)))

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop_event.set()
        thread.join()


def format_resources(window: Window, samples: CounterSamples) -> str:
    (start_time, first), (end_time, last) = (
        min(samples, key=lambda sample, each=each: abs(sample[0] - each))
        for each in (window.start_time, window.start_time + window.duration_s)
    )
    rates = {name: (value - first[name]) / (end_time - start_time) for name, value in last.items()}
    cores = {role: seconds / window.duration_s for role, seconds in window.resources.cpu_s.items()}
    cores |= {name: rates[f"{name}_s"] for name in _CORE_COUNTERS.split()}
    scans, hedges = (
        window.counters.get(f"tenbridge_{name}_total", 0) for name in ("shard_scans", "hedged_shard_scans")
    )
    return (
        " ".join(f"{name} {value:.1f}" for name, value in cores.items() if value >= 0.05)
        + f"; {rates['disk_reads']:.0f} reads/s; hedged {hedges / max(scans - hedges, 1):.0%}"
    )


def measure_rate(api: ClusterApi, directory: Path, dataset: Dataset, options: RunOptions) -> None:
    measurement = Measurement(api, api.cluster.processes, directory, dataset, options)
    with sample_counters(api.cluster) as samples:
        window = measurement.run()
    analysis = analyze_searches(measurement.run_directory, window, os.cpu_count() or 1)
    if violations := window.violations + analysis.violations:
        raise BenchmarkError(f"the run is void: violations={violations[:5]}")
    latency = compute_percentiles(analysis.timings["latency"][analysis.timings["offset"] >= 0])
    print(
        f"{options.rate:g}/s: {latency.p50_ms} / {latency.p99_ms} / {latency.p999_ms} ms;",
        f"misses {analysis.miss_reasons.total() / latency.count:.2%}; {format_resources(window, samples)}",
    )
    if migration := window.migration:
        print(f"committed at {migration.commit_s} s, active at {migration.activation_s} s")
    paths = list(measurement.run_directory.glob("searches-*"))
    if options.trace_share:
        searches = list_traced_searches(read_records(paths, SearchRecord))
        sites = compute_percentiles([each.stages["sites"] / 1000 for each in searches])
        print(f"  gateway to site and back: {sites.p50_ms} / {sites.p99_ms} / {sites.p999_ms} ms")
        for name, budget in compute_time_budgets(searches).items():
            stages = [f"{stage} {value:.1f}" for stage, value in budget.items() if "%" not in stage]
            print(f"  {name}: {', '.join(stages[:-1])}")
    for path in paths:
        path.unlink()


def measure_restart(local: LocalCluster, api: ClusterApi) -> None:
    """Kill all nodes with their workers, start them, and wait for a complete answer and for health."""
    nodes = [each for each in api.cluster.processes if each.role == "node"]
    for node in nodes:
        send_signal(-node.pid, signal.SIGKILL)
    wait_until(lambda: next((each.name for each in nodes if is_running(each.pid)), None), _RESTART_TIMEOUT_S)
    start_time, site = time.monotonic(), api.cluster.sites[0]
    with ThreadPoolExecutor(1) as pool:
        start = pool.submit(local.start_stopped_processes)
        wait_until(
            lambda: api.post_search(site, "/v1/search", {"query": "payment"})["missing_sites"] or None,
            _RESTART_TIMEOUT_S,
        )
        search_s = time.monotonic() - start_time
        start.result()
    wait_until_settled(api)
    print(f"restart: searches after {search_s:.1f} s, healthy after {time.monotonic() - start_time:.1f} s")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser()
    parser.prog, parser.description = "python -m benchmarks.site_rates", __doc__
    parser.add_argument("--rates", type=parse_positive, nargs="*", default=[])
    parser.add_argument("--document-cache", choices=("load", "evict"), help="before each rate")
    parser.add_argument("--restart", action="store_true", help="at the end, kill and start all nodes")
    arguments = parser.parse_args()
    if arguments.directory is None or read_preparation(arguments.directory) is None:
        parser.error("--directory must name the result of `benchmarks.run --prepare-only`")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    configure_process()
    directory, options = arguments.directory.absolute(), create_run_options(arguments)
    dataset = read_preparation(directory).dataset
    local = LocalCluster(arguments.tenbridge, directory, (), ())
    stall_fraction = STALL_FRACTION if options.stalls in ("requests", "both") else 0
    with ClusterApi(local.start(stall_fraction, dict(arguments.set))) as api:
        start_time = time.monotonic()
        wait_until_settled(api)
        print(f"indexed after {time.monotonic() - start_time:.0f} s")
        for rate in arguments.rates:
            if arguments.document_cache:
                set_document_cache(api.cluster, arguments.document_cache == "load")
            measure_rate(api, directory, dataset, replace(options, rate=rate))
        if arguments.restart:
            measure_restart(local, api)


if __name__ == "__main__":
    main()
