"""Times backup, both restores, node replacement, erasure and access requests on a local cluster.

Searches run at 50 per second throughout, and each operation reports their latency.
"""

import argparse
import random
import shutil
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from tenbridge import Client
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.replacement import replace_local_node
from tenbridge.cluster.restore import restore_local_site
from tenbridge.cluster.state import ClusterState
from tenbridge.errors import TenbridgeError

SITE = "site-00"
SEARCH_INTERVAL_S = 0.02
TIMEOUT_S = 600
ACCESS_REQUEST_COUNT = 200
WORDS = [f"{random.Random(index).getrandbits(24):x}" for index in range(20_000)]


def open_client(state: ClusterState, role: str, site: str = SITE) -> Client:
    access = state.get_site(site)
    return Client(access.gateway_urls, access.tokens[role], state.ca_file, read_retry_timeout_s=0)


def create_text(word_count: int) -> str:
    return " ".join(random.choices(WORDS, k=word_count))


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
        f"{name:<34}{duration_s:7.2f} s  searches={len(latencies_ms)} failed={len(failures)} "
        f"median={statistics.median(latencies_ms or [0]):.1f} ms max={max(latencies_ms, default=0):.1f} ms",
        flush=True,
    )


def run_operations(launcher: Launcher, document_count: int) -> None:
    state = launcher.start_cluster({"sites": 2}, {})
    admin, loader, searcher, approver = (
        open_client(state, role) for role in ("admin", "loader", "analyst", "approver")
    )
    requester = open_client(state, "analyst", "site-01")
    nodes = [process for process in state.processes if (process.role, process.site) == ("node", SITE)]
    names, backup_path = [node.name for node in nodes], launcher.directory / "site.backup"

    def wait_until_healthy() -> None:
        launcher.start_cluster({}, {})

    def approve_requests() -> None:
        for index in range(ACCESS_REQUEST_COUNT):
            request_id = requester.request_access(SITE, str(index), "reason").request_id
            approver.approve_access_request(
                request_id, loader.get_document(str(index)).revision, full_text=True
            )
            requester.get_access_request(request_id)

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

    documents = ({"id": str(index), "text": create_text(70)} for index in range(document_count))
    loader.put_documents(documents)
    time.sleep(10)
    measure_operation("idle", searcher, lambda: time.sleep(3))
    measure_operation(f"{ACCESS_REQUEST_COUNT} requests, approvals and reads", searcher, approve_requests)
    measure_operation("inbox page of 200", searcher, lambda: approver.list_access_inbox(limit=200))
    measure_operation("backup", searcher, lambda: admin.create_backup(backup_path))
    print(f"backup bytes={backup_path.stat().st_size}")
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
    parser.add_argument("--documents", type=int, default=200_000)
    document_count = parser.parse_args().documents
    with tempfile.TemporaryDirectory() as directory:
        launcher = Launcher(Path(directory))
        try:
            run_operations(launcher, document_count)
        finally:
            launcher.stop_processes(grace_period_s=0)


if __name__ == "__main__":
    main()
