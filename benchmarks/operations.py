"""Times every operation of a site on a local cluster; see docs/performance/operation-times.md.

During the long operations, searches run at 50 per second, and each operation reports their latency.
"""

import argparse
import shutil
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from benchmarks.interfaces import (
    FOREIGN_SITE,
    SITE,
    create_document,
    create_text,
    open_client,
    print_request_times,
    run_command,
)
from tenbridge import Client, CoordinatorClient
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.replacement import replace_local_node
from tenbridge.cluster.restore import restore_local_site
from tenbridge.cluster.state import ClusterState
from tenbridge.encoder.loading import import_pretrained_model
from tenbridge.errors import TenbridgeError

SEARCH_INTERVAL_S = 0.02
TIMEOUT_S = 600
SETTLING_TIME_S = 10


def measure_operation(name: str, searcher: Client, operation: Callable[[], object]) -> None:
    latencies_ms: list[float] = []
    failures: list[TenbridgeError] = []
    finished = threading.Event()

    def send_searches() -> None:
        while not finished.wait(SEARCH_INTERVAL_S):
            try:
                latencies_ms.append(searcher.search(create_text(5)).took_ms)
            except TenbridgeError as error:
                failures.append(error)

    thread = threading.Thread(target=send_searches)
    thread.start()
    start_time = time.monotonic()
    try:
        operation()
    finally:
        duration_s = time.monotonic() - start_time
        finished.set()
        thread.join()
    print(
        f"{name:<36}{duration_s:7.2f} s  searches={len(latencies_ms)} failed={len(failures)} "
        f"median={statistics.median(latencies_ms or [0]):.1f} ms max={max(latencies_ms, default=0):.1f} ms",
        flush=True,
    )


def activate_pretrained_model(state: ClusterState, name: str) -> None:
    with CoordinatorClient(state.coordinator.urls, state.coordinator.token, state.ca_file) as coordinator:
        coordinator.wait_for_version(coordinator.publish_model(import_pretrained_model(name)), TIMEOUT_S)


def measure_loading(state: ClusterState, directory: Path, document_count: int) -> None:
    searcher, loader = open_client(state, "analyst"), open_client(state, "loader")
    documents = list(map(create_document, range(document_count)))
    measure_operation("load through the SDK", searcher, lambda: loader.put_documents(documents))
    measure_operation("straight after the load", searcher, lambda: time.sleep(SETTLING_TIME_S))
    measure_operation("idle", searcher, lambda: time.sleep(3))
    measure_operation(
        "list all, through the SDK", searcher, lambda: sum(1 for _ in loader.iterate_documents())
    )
    for arguments in (["list"], ["list", "--json"]):
        command = partial(run_command, *arguments, "--directory", directory)
        measure_operation(f"tenbridge {' '.join(arguments)}", searcher, command)
    pair_documents = documents[: document_count // 10]
    foreign_loader = open_client(state, "loader", FOREIGN_SITE)
    foreign_loader.put_documents(pair_documents)
    for client in (loader, foreign_loader):
        client.put_training_pairs(
            {"query": document["text"][:34], "document_id": document["id"]} for document in pair_documents
        )


def measure_models(state: ClusterState, directory: Path) -> None:
    searcher = open_client(state, "analyst")
    coordinator = CoordinatorClient(state.coordinator.urls, state.coordinator.token, state.ca_file)
    round_number = coordinator.start_round()
    measure_operation("round", searcher, lambda: coordinator.wait_for_round(round_number, TIMEOUT_S))
    if (version := coordinator.get_round(round_number).model_version) is None:
        raise RuntimeError(f"round={round_number} produced no version")
    measure_operation("rollout", searcher, lambda: coordinator.wait_for_version(version, TIMEOUT_S))
    measure_operation("download weights", searcher, lambda: coordinator.download_weights(version))
    for arguments in (["rollback", "1", "--wait"], ["round", "--wait"]):
        command = partial(run_command, *arguments, "--directory", directory)
        measure_operation(f"tenbridge {' '.join(arguments)}", searcher, command)


def measure_maintenance(launcher: Launcher, state: ClusterState, document_count: int) -> None:
    admin, loader, searcher = (open_client(state, role) for role in ("admin", "loader", "analyst"))
    nodes = [process for process in state.processes if (process.role, process.site) == ("node", SITE)]
    names, backup_path = [node.name for node in nodes], launcher.directory / "site.backup"

    def wait_until_healthy() -> None:
        launcher.start_cluster({}, {})

    def restart_nodes(stopped_names: list[str]) -> None:
        launcher.stop_processes(stopped_names, grace_period_s=0)
        wait_until_healthy()

    def replace_node() -> None:
        launcher.stop_processes(names[:1], grace_period_s=0)
        replace_local_node(launcher, names[0], accept_data_loss=False, timeout_s=TIMEOUT_S)
        wait_until_healthy()

    def restore_from_nothing() -> None:
        launcher.stop_processes(names, grace_period_s=0)
        restore_local_site(
            launcher, backup_path, discard_data=True, use_coordinator=True, timeout_s=TIMEOUT_S
        )
        wait_until_healthy()

    measure_operation("kill and restart a node", searcher, lambda: restart_nodes(names[:1]))
    measure_operation("kill and restart all nodes", searcher, lambda: restart_nodes(names))
    measure_operation("backup", searcher, lambda: admin.create_backup(backup_path))
    print(f"backup bytes={backup_path.stat().st_size}")
    measure_operation("erasure, first pass", searcher, admin.erase_deleted_documents)
    measure_operation("erasure, nothing deleted", searcher, admin.erase_deleted_documents)
    loader.delete_documents(map(str, range(0, document_count, 100)))
    measure_operation("erasure, 1% deleted", searcher, admin.erase_deleted_documents)
    measure_operation("restore, nothing missing", searcher, lambda: admin.restore_backup(backup_path))
    measure_operation("replace a node, until healthy", searcher, replace_node)
    measure_operation("restore from nothing, until healthy", searcher, restore_from_nothing)
    launcher.stop_processes(names, grace_period_s=0)
    for node in nodes:
        shutil.rmtree(node.data_directory)
    wait_until_healthy()
    measure_operation("restore, all missing", searcher, lambda: admin.restore_backup(backup_path))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--documents", type=int, default=100_000)
    parser.add_argument("--pretrained", metavar="NAME", help="publish this transformer before loading")
    scope = parser.add_mutually_exclusive_group()
    scope.add_argument("--requests", metavar="REGEX", help="time only the load and the matching requests")
    scope.add_argument("--no-requests", action="store_true", help="time only the long operations")
    parser.add_argument("--replicas", type=int, default=3, help="and nodes per site")
    arguments = parser.parse_args()
    document_count = arguments.documents
    with tempfile.TemporaryDirectory() as directory:
        launcher = Launcher(Path(directory))
        try:
            topology = {"sites": 2, "replicas": arguments.replicas, "nodes_per_site": arguments.replicas}
            # An automatic round would expire the cursors of the timed pages.
            state = launcher.start_cluster(topology, {"first_round_document_count": 0})
            if arguments.pretrained:
                activate_pretrained_model(state, arguments.pretrained)
            measure_loading(state, launcher.directory, document_count)
            if not arguments.no_requests:
                print_request_times(state, launcher.directory, document_count, arguments.requests or "")
            if arguments.requests is None:
                measure_models(state, launcher.directory)
                measure_maintenance(launcher, state, document_count)
        finally:
            launcher.stop_processes(grace_period_s=0)


if __name__ == "__main__":
    main()
