"""Prints nDCG@10 of held-out queries after rounds on feedback alone; see docs/how-to/train.md.

python -m benchmarks.feedback DATA_DIRECTORY [--only-relevant]

For each training query, an analyst searches the own site and marks its first hits by the data set's labels.
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.bulk_searches import open_client
from benchmarks.quality.cluster import SEARCH_CONCURRENCY, SEARCH_TIMEOUT_MS, QualityCluster, start_cluster
from benchmarks.quality.dataset import Dataset, read_dataset
from benchmarks.quality.partition import SiteData, split_dataset
from tenbridge import Client


def mark_hits(
    analyst: Client, site: str, options: argparse.Namespace, query: str, relevant_ids: set[str]
) -> list[bool]:
    hits = analyst.search(query, options.hits, filter={"site": site}, timeout_ms=SEARCH_TIMEOUT_MS).hits
    labels = {
        hit.id: hit.id in relevant_ids for hit in hits if hit.id in relevant_ids or not options.only_relevant
    }
    for document_id, is_relevant in labels.items():
        analyst.send_feedback(query, document_id, is_relevant)
    return list(labels.values())


def print_scores(name: str, cluster: QualityCluster, dataset: Dataset) -> None:
    problem = cluster.run_round()
    dense, hybrid = cluster.evaluate_search(dataset, "dense"), cluster.evaluate_search(dataset, "hybrid")
    print(f"| {name} | {dense:.3f} | {hybrid:.3f} | {problem or ''}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds corpus.jsonl, queries.jsonl and qrels/")
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--hits", type=int, default=5, help="marked per query")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only-relevant", action="store_true", help="send no negative feedback")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    dataset = read_dataset(options.data_directory)
    sites = split_dataset(dataset, options.sites, 1, options.seed)
    relevant_ids = {dataset.queries[key]: set(grades) for key, grades in dataset.training_judgements.items()}
    cluster_options = [
        f"--sites={options.sites}",
        "--shards=2",
        "--replicas=1",
        "--nodes-per-site=1",
        "--set=first_round_document_count=0",
    ]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), cluster_options) as cluster,
    ):
        cluster.load_sites([SiteData(site.documents) for site in sites])
        print("| After | Dense | Hybrid |\n|---|---:|---:|")
        print_scores("a round without feedback", cluster, dataset)
        labels = []
        for index, site in enumerate(sites):
            queries = [query for query, _ in site.pairs]
            with (
                open_client(Path(directory), index, "analyst") as analyst,
                ThreadPoolExecutor(SEARCH_CONCURRENCY) as executor,
            ):
                mark_query = partial(mark_hits, analyst, f"site-{index:02}", options)
                labels += [
                    each
                    for marks in executor.map(mark_query, queries, map(relevant_ids.get, queries))
                    for each in marks
                ]
        for round_number in range(1, options.rounds + 1):
            print_scores(
                f"round {round_number} on {sum(labels):,} relevant and {labels.count(False):,} other marks",
                cluster,
                dataset,
            )


if __name__ == "__main__":
    main()
