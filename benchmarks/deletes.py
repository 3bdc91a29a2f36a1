"""Deletes the oldest half of one site's documents through the API, while searches run at a fixed rate."""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.api import wait_until
from benchmarks.cluster import read_cluster
from benchmarks.corpus import QueryGenerator, format_document_id, get_corpus
from benchmarks.interfaces import open_client
from benchmarks.interference.traffic import Traffic, format_outcomes
from benchmarks.profiles import Dataset
from tenbridge import Client
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import STATE_FILE

CASE_DOCUMENTS = 10
REQUEST_DOCUMENTS = 10_000
LOAD_CONCURRENCY = 4
CORPUS_SEED = 1
TIMEOUT_S = 600
INDEXING_S_PER_DOCUMENT = 5e-5


def put_documents(client: Client, indices: range) -> None:
    texts = get_corpus(CORPUS_SEED).generate_texts(0, indices)
    client.put_documents(
        {
            "id": format_document_id(index),
            "text": text,
            "metadata": {"case_id": f"c{index // CASE_DOCUMENTS}"},
        }
        for index, text in zip(indices, texts, strict=True)
    )


def load_documents(client: Client, document_count: int) -> None:
    indices = range(document_count)
    batches = [indices[start : start + REQUEST_DOCUMENTS] for start in indices[::REQUEST_DOCUMENTS]]
    start_time = time.monotonic()
    with ThreadPoolExecutor(LOAD_CONCURRENCY) as pool:
        list(pool.map(partial(put_documents, client), batches))
    print_rate("saved", document_count, start_time)


def delete_oldest_documents(client: Client, case_count: int, *, by_case: bool) -> None:
    """Send one request at a time, as `tenbridge delete` does."""
    start_time = time.monotonic()
    if by_case:
        client.delete_cases(f"c{index}" for index in range(case_count))
    else:
        client.delete_documents(map(format_document_id, range(case_count * CASE_DOCUMENTS)))
    print_rate("deleted", case_count * CASE_DOCUMENTS, start_time)


def print_rate(action: str, document_count: int, start_time: float) -> None:
    rate = document_count / (time.monotonic() - start_time)
    print(f"{action} {document_count} documents at {rate:.0f} documents/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--documents", type=int, default=400_000)
    parser.add_argument("--pairs", type=int, default=0, help="training pairs, on the oldest documents")
    parser.add_argument("--loads", type=int, default=1, help="how often every document is saved")
    parser.add_argument("--by-case", action="store_true", help=f"delete cases of {CASE_DOCUMENTS} documents")
    parser.add_argument("--rate", type=float, default=40, help="searches per second")
    arguments = parser.parse_args()
    case_count = arguments.documents // 2 // CASE_DOCUMENTS
    expected_count = arguments.documents - case_count * CASE_DOCUMENTS
    generator = QueryGenerator(get_corpus(CORPUS_SEED), [arguments.documents], seed=1)
    texts = [query.text for query in generator.generate_queries(5_000)]
    dataset = Dataset(
        site_count=1,
        document_count=arguments.documents,
        training_pairs_per_site=0,
        round_count=0,
        seed=CORPUS_SEED,
    )
    with tempfile.TemporaryDirectory() as directory:
        launcher = Launcher(Path(directory))
        try:
            state = launcher.start_cluster({"sites": 1, "shards": 8}, {}, timeout_s=TIMEOUT_S)
            client = open_client(state, "loader")
            for _ in range(arguments.loads):
                load_documents(client, arguments.documents)
            client.put_training_pairs(
                {"query": texts[index % len(texts)], "document_id": format_document_id(index)}
                for index in range(arguments.pairs)
            )
            time.sleep(INDEXING_S_PER_DOCUMENT * arguments.documents)
            run_deletes = partial(delete_oldest_documents, client, case_count, by_case=arguments.by_case)
            traffic = Traffic(read_cluster(Path(directory, STATE_FILE)), dataset)
            for name, run_phase in (("idle", partial(time.sleep, 3)), ("deleting", run_deletes)):
                traffic.run_beside(run_phase, arguments.rate, put_rate=0)
                print(name, format_outcomes(traffic.searches), flush=True)
            blocker = f"document_count is not {expected_count}"
            wait_until(lambda: None if client.get_status().document_count == expected_count else blocker, 30)
        finally:
            launcher.stop_processes()


if __name__ == "__main__":
    main()
