"""Searches one site at a fixed rate while its replicas move, and compares the moves with the disk's speed.

The cluster's directory is kept for further runs.
"""

import argparse
import asyncio
import os
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

from benchmarks.catch_up import CORPUS_SEED, TIMEOUT_S, load_site, measure_fault
from benchmarks.corpus import QueryGenerator, get_corpus
from benchmarks.interfaces import SITE, open_client
from tenbridge import Client
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.resizing import resize_local_site
from tenbridge.cluster.state import STATE_FILE, load_cluster_state
from tenbridge.protocol.placement import PlacementStatus

REPAIR_DELAY_S = 10
POLL_INTERVAL_S = 0.5
SEARCH_TIMEOUT_MS = 1_000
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


def wait_until_indexed(admin: Client) -> PlacementStatus:
    while True:
        status = admin.get_status()
        if status.healthy and status.builds[0].ready and status.placement and not status.placement.is_moving:
            return status.placement
        time.sleep(POLL_INTERVAL_S)


def repair_node(launcher: Launcher, admin: Client, timeline: MoveTimeline) -> None:
    """The killed node returns afterwards, and becomes the next spare."""
    name = next(node.name for node in wait_until_indexed(admin).nodes if node.shards)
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("steps", nargs="*", help="`repair`, or the number of nodes of a resize")
    parser.add_argument("--documents", type=int, default=400_000)
    parser.add_argument("--rate", type=float, default=500, help="searches per second")
    arguments = parser.parse_args()
    is_loaded, launcher = (arguments.directory / STATE_FILE).exists(), Launcher(arguments.directory)
    try:
        settings = {"repair_delay_s": REPAIR_DELAY_S, "first_round_document_count": 0}
        state = launcher.start_cluster({"sites": 1, "spares_per_site": 1}, settings, TIMEOUT_S)
        if not is_loaded:
            load_site(state, arguments.documents)
        admin = open_client(state, "admin")
        name = next(node.name for node in wait_until_indexed(admin).nodes if node.shards)
        node = next(each for each in load_cluster_state(launcher.directory).processes if each.name == name)
        disk_rate = measure_disk_rate(launcher.directory)
        print(
            f"one node: {describe_size(Path(node.data_directory))}; disk: {disk_rate / 1e6:.0f} MB/s",
            flush=True,
        )
        generator = QueryGenerator(get_corpus(CORPUS_SEED), [arguments.documents], seed=1)
        texts = [query.text for query in generator.generate_queries(5_000)]
        for step in arguments.steps:
            timeline = MoveTimeline()

            def resize_site(node_count: int, timeline: MoveTimeline = timeline) -> None:
                resize_local_site(launcher, SITE, node_count, 6 * TIMEOUT_S, timeline.record_status)

            run_step = (
                partial(repair_node, launcher, admin, timeline)
                if step == "repair"
                else partial(resize_site, int(step))
            )
            asyncio.run(measure_fault(step, state, texts, arguments.rate, run_step, SEARCH_TIMEOUT_MS))
            print(timeline.describe_move(), flush=True)
    finally:
        launcher.stop_processes()


if __name__ == "__main__":
    main()
