"""Moves replicas of a site that serves puts and searches. See docs/how-to/resizing.md."""

import argparse
import os
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.api import ClusterApi
from benchmarks.arguments import add_executable_argument, parse_count, parse_positive
from benchmarks.cluster import LocalCluster
from benchmarks.interfaces import SITE, open_client
from benchmarks.interference.traffic import Outcome, Traffic, format_outcomes
from benchmarks.preparation import prepare_cluster, read_preparation, run_round, wait_until_settled
from benchmarks.profiles import Dataset
from benchmarks.run import configure_process
from tenbridge import Client
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.resizing import resize_local_site
from tenbridge.cluster.state import load_cluster_state
from tenbridge.protocol.placement import PlacementStatus

REPAIR_DELAY_S = 10
POLL_INTERVAL_S = 0.5
STEADY_DURATION_S = 10
RESIZE_TIMEOUT_S = 3_600
WINDOW_S = 5
SYNC_PROBE_INTERVAL_S = 0.05
DISK_PROBE_BYTES = 1 << 30


class MoveTimeline:
    """Records when the last replica left each stage, and the estimates of the remaining time."""

    def __init__(self) -> None:
        self._start_time: float | None = None
        self._stage_ends_s: defaultdict[str, float] = defaultdict(float)
        self._estimates: list[tuple[float, float]] = []

    def record_status(self, placement: PlacementStatus) -> None:
        self._start_time = self._start_time or time.monotonic()
        elapsed_s = time.monotonic() - self._start_time
        self._stage_ends_s |= {move.stage: elapsed_s for move in placement.moves} | {"restarts": elapsed_s}
        if placement.estimated_remaining_s is not None:
            self._estimates.append((elapsed_s, elapsed_s + placement.estimated_remaining_s))

    def describe_move(self) -> str:
        stages = sorted(self._stage_ends_s.items(), key=lambda item: item[1])
        total_s = self._stage_ends_s["restarts"]
        estimates = [
            next(
                (f"{end_s:.0f}" for elapsed_s, end_s in self._estimates if elapsed_s >= share * total_s), "-"
            )
            for share in (0.25, 0.5, 0.75)
        ]
        ends = " ".join(f"{stage}={end_s:.1f}" for stage, end_s in stages)
        return f"  stages end at: {ends} s; end estimated at each quarter: {' '.join(estimates)} s"


def describe_windows(outcomes: list[Outcome]) -> str:
    start_time = min(each.due_time for each in outcomes)
    windows = defaultdict(list)
    for each in outcomes:
        windows[(each.due_time - start_time) // WINDOW_S].append(each)
    cells = [
        "{:.0f}/{:.0f}".format(*np.percentile([1e3 * each.latency_s for each in window], [50, 99]))
        + (f"!{count}" if (count := sum(bool(each.failure) for each in window)) else "")
        for _, window in sorted(windows.items())
    ]
    return f"  search p50/p99 ms and !failures per {WINDOW_S} s: {' '.join(cells)}"


@contextmanager
def sample_machine(directory: Path) -> Iterator[list[str]]:
    """All nodes share one disk and its cores. Collect, for each window, how contended those are."""
    cells: list[str] = []
    is_stopped = threading.Event()

    def read_ticks() -> np.ndarray:
        return np.array(Path("/proc/stat").read_text().split()[1:9], float)

    def take_samples() -> None:
        with (directory / "sync-probe").open("wb", buffering=0) as file:
            while not is_stopped.is_set():
                ticks, end_time, longest_s = read_ticks(), time.monotonic() + WINDOW_S, 0.0
                while (start_time := time.monotonic()) < end_time and not is_stopped.is_set():
                    file.write(b"0")
                    os.fsync(file.fileno())
                    longest_s = max(longest_s, time.monotonic() - start_time)
                    time.sleep(SYNC_PROBE_INTERVAL_S)
                user, nice, system, *_, stolen = (read_ticks() - ticks) / os.sysconf("SC_CLK_TCK") / WINDOW_S
                cells.append(f"{user + nice + system:.0f}/{stolen:.0f}/{1e3 * longest_s:.0f}")

    with ThreadPoolExecutor(1) as executor:
        sampling = executor.submit(take_samples)
        try:
            yield cells
        finally:
            is_stopped.set()
        sampling.result()


def measure_disk_rate(directory: Path) -> float:
    """Return the bytes per second of one sequential write, with its fsync."""
    block, path, start_time = os.urandom(1 << 22), directory / "disk-probe", time.monotonic()
    with path.open("wb") as file:
        for _ in range(DISK_PROBE_BYTES // len(block)):
            file.write(block)
        os.fsync(file.fileno())
    duration_s = time.monotonic() - start_time
    path.unlink()
    return DISK_PROBE_BYTES / duration_s


def describe_size(data_directory: Path) -> str:
    sizes = {
        name: sum(path.stat().st_blocks * 512 for path in (data_directory / name).rglob("*") if path.exists())
        for name in ("documents", "indexes", "terms")
    }
    return " ".join(f"{name}={size / 1e9:.2f}" for name, size in sizes.items()) + " GB"


def find_serving_node(admin: Client) -> str:
    while (placement := admin.get_status().placement) is None or placement.is_moving:
        time.sleep(POLL_INTERVAL_S)
    return next(node.name for node in placement.nodes if node.shards)


def repair_node(launcher: Launcher, admin: Client, timeline: MoveTimeline) -> None:
    """The killed node returns afterwards, and becomes the next spare."""
    name = find_serving_node(admin)
    launcher.stop_processes([name], grace_period_s=0)
    while True:
        if placement := admin.get_status().placement:
            if placement.is_moving:
                timeline.record_status(placement)
            elif not any(node.name == name and node.shards for node in placement.nodes):
                break
        time.sleep(POLL_INTERVAL_S)
    launcher.start_process(name)
    while (placement := admin.get_status().placement) is None or any(
        node.name == name and node.may_store_data for node in placement.nodes
    ):
        time.sleep(POLL_INTERVAL_S)


def run_step(step: str, api: ClusterApi, launcher: Launcher, admin: Client, timeline: MoveTimeline) -> None:
    if step.endswith("+round"):
        with ThreadPoolExecutor(1) as executor:
            training = executor.submit(run_round, api)
            run_step(step.removesuffix("+round"), api, launcher, admin, timeline)
            training.result()
        wait_until_settled(api)
    elif step == "steady":
        time.sleep(STEADY_DURATION_S)
    elif step == "repair":
        repair_node(launcher, admin, timeline)
    else:
        resize_local_site(launcher, SITE, int(step), RESIZE_TIMEOUT_S, timeline.record_status)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.moves", description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the cluster's data for further runs")
    parser.add_argument(
        "steps",
        nargs="*",
        help="`steady`, `repair`, or the number of nodes of a resize; `6+round` also trains",
    )
    add_executable_argument(parser)
    parser.add_argument(
        "--documents", type=parse_count, default=1_000_000, help="15/16 are at the first site"
    )
    parser.add_argument("--search-rate", type=parse_positive, default=300, help="per second")
    parser.add_argument("--put-rate", type=parse_positive, default=40, help="per second")
    parser.add_argument("--jobs", type=parse_count, default=2, help="loading processes")
    arguments = parser.parse_args()
    directory = arguments.directory.absolute()
    directory.mkdir(parents=True, exist_ok=True)
    dataset = Dataset(
        site_count=2, document_count=arguments.documents, training_pairs_per_site=5_000, round_count=2, seed=1
    )
    if (preparation := read_preparation(directory)) is not None:
        dataset = preparation.dataset
    local = LocalCluster(arguments.tenbridge, directory, ["--sites=2", "--spares-per-site=1"], ())
    launcher = Launcher(directory / "cluster")
    try:
        with ClusterApi(local.start(0, {"repair_delay_s": str(REPAIR_DELAY_S)})) as api:
            prepare_cluster(api, directory, dataset, arguments.jobs, load_bulk=True)
            wait_until_settled(api)
            admin, traffic = (
                open_client(load_cluster_state(launcher.directory), "admin"),
                Traffic(api.cluster, dataset),
            )
            size = describe_size(launcher.directory / "data" / find_serving_node(admin))
            print(f"one node: {size}; disk: {measure_disk_rate(directory) / 1e6:.0f} MB/s", flush=True)
            for step in arguments.steps:
                timeline = MoveTimeline()
                with sample_machine(directory) as machine_cells:
                    traffic.run_beside(
                        partial(run_step, step, api, launcher, admin, timeline),
                        arguments.search_rate,
                        arguments.put_rate,
                    )
                searches, puts = format_outcomes(traffic.searches), format_outcomes(traffic.puts)
                print(f"{step}: searches {searches}; puts {puts}")
                if step != "steady":
                    print(timeline.describe_move(), describe_windows(traffic.searches), sep="\n", flush=True)
                print(f"  busy cores/stolen cores/longest fsync ms: {' '.join(machine_cells)}", flush=True)
    finally:
        local.stop()


if __name__ == "__main__":
    configure_process()
    main()
