"""Searches one site at a fixed rate while its first node restarts, and while an empty node replaces it.

Each node is confined to one of the available cores. The cluster's directory is kept for further runs.
"""

import argparse
import asyncio
import os
import shutil
import ssl
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import aiohttp
import numpy as np

from benchmarks.corpus import QueryGenerator, format_document_id, get_corpus
from benchmarks.interfaces import SITE, open_client
from tenbridge import CoordinatorClient
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import STATE_FILE, ClusterState, load_cluster_state

CORPUS_SEED = 1
TRAINING_PAIR_COUNT = 20_000
TIMEOUT_S = 600
# A quarter of the default, because exact scans of a small site would otherwise finish in time.
SEARCH_TIMEOUT_MS = 250
DOWNTIME_S = 3
INDEXING_S_PER_DOCUMENT = 5e-5


def load_site(state: ClusterState, document_count: int) -> None:
    """Train first, because the lists of an untrained model are nearly as slow as an exact scan."""
    corpus, loader = get_corpus(CORPUS_SEED), open_client(state, "loader")

    def put_documents(indices: range) -> None:
        texts = zip(indices, corpus.generate_texts(0, indices), strict=True)
        loader.put_documents({"id": format_document_id(index), "text": text} for index, text in texts)

    put_documents(range(TRAINING_PAIR_COUNT))
    pairs = corpus.generate_training_pairs(0, TRAINING_PAIR_COUNT, TRAINING_PAIR_COUNT)
    loader.put_training_pairs({"query": query, "document_id": format_document_id(i)} for query, i in pairs)
    with CoordinatorClient(state.coordinator.urls, state.coordinator.token, state.ca_file) as coordinator:
        coordinator.wait_for_round(coordinator.start_round(), TIMEOUT_S)
        coordinator.wait_for_version(2, TIMEOUT_S)
    put_documents(range(TRAINING_PAIR_COUNT, document_count))


def pin_nodes(directory: Path, cores: list[int]) -> None:
    nodes = [process for process in load_cluster_state(directory).processes if process.role == "node"]
    for index, node in enumerate(sorted(nodes, key=lambda process: process.name)):
        for thread in Path(f"/proc/{node.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), {cores[index % len(cores)]})


async def measure_fault(
    name: str,
    state: ClusterState,
    texts: list[str],
    rate: float,
    run_fault: Callable[[], None],
    timeout_ms: int = SEARCH_TIMEOUT_MS,
) -> None:
    access = state.get_site(SITE)
    latencies_ms: list[float] = []
    failures: Counter[str] = Counter()

    async def send_search(session: aiohttp.ClientSession, text: str, due_time: float) -> None:
        async with session.post("/v1/search", json={"query": text, "timeout_ms": timeout_ms}) as response:
            body = await response.json()
        latencies_ms.append(1e3 * (time.monotonic() - due_time))
        if response.status != 200:
            failures[next((each["reason"] for each in body.get("missing_sites", ())), body["code"])] += 1

    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=state.ca_file), limit=256)
    headers = {"Authorization": f"Bearer {access.tokens['analyst']}"}
    async with (
        aiohttp.ClientSession(access.gateway_urls[0], connector=connector, headers=headers) as session,
        asyncio.TaskGroup() as group,
    ):
        fault = group.create_task(asyncio.to_thread(run_fault))
        start_time, sent_count = time.monotonic(), 0
        while not fault.done():
            due_time = start_time + sent_count / rate
            await asyncio.sleep(due_time - time.monotonic())
            group.create_task(send_search(session, texts[sent_count % len(texts)], due_time))
            sent_count += 1
    median_ms, p99_ms, max_ms = np.percentile(latencies_ms, [50, 99, 100])
    print(
        f"{name:<8} duration={sent_count / rate:.1f} s searches={sent_count} failed={dict(failures)} "
        f"over_100_ms={sum(each > 100 for each in latencies_ms)} "
        f"median={median_ms:.1f} p99={p99_ms:.0f} max={max_ms:.0f} ms",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--documents", type=int, default=400_000)
    parser.add_argument("--rate", type=float, default=500, help="searches per second")
    arguments = parser.parse_args()
    directory, cores = arguments.directory, sorted(os.sched_getaffinity(0))
    is_loaded, launcher = (directory / STATE_FILE).exists(), Launcher(directory)
    try:
        state = launcher.start_cluster({"sites": 1}, {}, timeout_s=TIMEOUT_S)
        if not is_loaded:
            load_site(state, arguments.documents)
            time.sleep(INDEXING_S_PER_DOCUMENT * arguments.documents)
        admin = open_client(state, "admin")
        node = next(process for process in state.processes if process.name == f"{SITE}-node-0")

        def wait_until_indexed() -> None:
            segment_pattern = "indexes/*/level-0.segment"
            while not (any(Path(node.data_directory).glob(segment_pattern)) and admin.get_status().healthy):
                time.sleep(1)
            time.sleep(DOWNTIME_S)

        def restart_node(*, is_wiped: bool) -> None:
            launcher.stop_processes([node.name], grace_period_s=0)
            if is_wiped:
                shutil.rmtree(node.data_directory)
            time.sleep(DOWNTIME_S)
            launcher.start_process(node.name, timeout_s=TIMEOUT_S)
            pin_nodes(directory, cores)
            wait_until_indexed()

        wait_until_indexed()
        pin_nodes(directory, cores)
        generator = QueryGenerator(get_corpus(CORPUS_SEED), [arguments.documents], seed=1)
        texts = [query.text for query in generator.generate_queries(5_000)]
        faults: dict[str, Callable[[], None]] = {
            "warm-up": lambda: time.sleep(3),
            "no fault": lambda: time.sleep(5),
            "restart": lambda: restart_node(is_wiped=False),
            "replace": lambda: restart_node(is_wiped=True),
        }
        for name, run_fault in faults.items():
            asyncio.run(measure_fault(name, state, texts, arguments.rate, run_fault))
    finally:
        launcher.stop_processes()


if __name__ == "__main__":
    main()
