"""Recall against exact search, and node CPU, of each kind of search through a cluster with real text.

tenbridge cluster up --directory DIRECTORY --sites 1 --nodes-per-site 1 --replicas 1 \\
    --set first_round_document_count=0
python -m benchmarks.index.hybrid_recall DIRECTORY --sentences FILE
python -m benchmarks.index.hybrid_recall DIRECTORY --queries FILE...

The files have one text per line. For term statistics, run `tenbridge round --wait` and measure again.
"""

import argparse
import random
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.index.sites import compute_recalls
from benchmarks.resources import ResourceMonitor
from tenbridge import Client
from tenbridge.cluster.state import load_cluster_state

SENTENCES_PER_DOCUMENT = 3
DOCUMENTS_PER_CASE = 5
TIMEOUT_MS = 300_000
SEARCH_OPTIONS: dict[str, dict[str, Any]] = {
    "k=1": {"k": 1},
    "k=10": {"k": 10},
    "k=100": {"k": 100},
    "k=1000": {"k": 1_000},
    "frequent term": {"k": 10, "terms": ["card"]},
    "frequent phrase": {"k": 10, "terms": ["of the"]},
    "filter, 50%": {"k": 10, "filter": {"percentile": {"lt": 50}}},
    "group_by": {"k": 10, "group_by": "case_id"},
}


def generate_documents(sentences: Sequence[str], document_count: int) -> Iterator[dict[str, Any]]:
    generator = random.Random(1)
    for index in range(document_count):
        yield {
            "id": f"d{index}",
            "text": " ".join(generator.choices(sentences, k=SENTENCES_PER_DOCUMENT)),
            "metadata": {"case_id": index // DOCUMENTS_PER_CASE, "percentile": index % 100},
        }


def search_scores(client: Client, queries: Sequence[str], **options: Any) -> list[np.ndarray]:
    scores = []
    for result in client.search_batch(queries, timeout_ms=TIMEOUT_MS, **options):
        if result.response is None:
            raise RuntimeError(f"a search with options={options} failed: {result.error}")
        scores.append(np.array([hit.score for hit in result.response.hits]))
    return scores


def measure_search(client: Client, node_pid: int, queries: Sequence[str], options: dict[str, Any]) -> str:
    monitor = ResourceMonitor({node_pid: "node"})
    scores = search_scores(client, queries, **options)
    monitor.take_sample()
    seconds = monitor.get_usage().cpu_s.get("node", 0)
    recalls = compute_recalls(scores, search_scores(client, queries, exact=True, **options), options["k"])
    return f"{recalls.mean():.3f} / {1e3 * seconds / len(queries):.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sentences", type=Path, help="load documents made of these sentences")
    parser.add_argument("--documents", type=int, default=1_500_000)
    parser.add_argument("--queries", type=Path, nargs="+", help="measure each file's queries")
    options = parser.parse_args()
    state = load_cluster_state(options.directory)
    (site,) = state.sites
    if options.sentences:
        documents = generate_documents(options.sentences.read_text().splitlines(), options.documents)
        with Client(site.gateway_urls, site.tokens["loader"], state.ca_file) as client:
            print(f"loaded {client.put_documents(documents).acknowledged} documents")
    if options.queries:
        (node_pid,) = [process.pid for process in state.processes if process.role == "node"]
        query_sets = {path.stem: path.read_text().splitlines() for path in options.queries}
        print(f"| Recall / node CPU ms | {' | '.join(query_sets)} |\n|---|{'---|' * len(query_sets)}")
        with Client(site.gateway_urls, site.tokens["analyst"], state.ca_file) as client:
            for name, fields in SEARCH_OPTIONS.items():
                cells = [measure_search(client, node_pid, each, fields) for each in query_sets.values()]
                print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
