"""Prints the quality of default searches in a running cluster, beside bm25s with stemming and stop words.

The stages are the first model, one round without training pairs, and further rounds with pairs.
"""

import argparse
import tempfile
from pathlib import Path

import bm25s
import numpy as np
import Stemmer

from benchmarks.arguments import parse_count
from benchmarks.quality.cluster import QualityCluster, start_cluster
from benchmarks.quality.dataset import Dataset, read_dataset
from benchmarks.quality.partition import SiteData, split_dataset
from benchmarks.quality.probes import Probe, create_probes
from benchmarks.quality.scoring import CUTOFF, compute_ndcg

PAIRS_PER_QUERY = 4


def evaluate_bm25s(dataset: Dataset) -> float:
    documents, queries = (
        bm25s.tokenize(texts, stopwords="en", stemmer=Stemmer.Stemmer("english"), show_progress=False)
        for texts in (list(dataset.documents.values()), dataset.list_test_queries())
    )
    retriever = bm25s.BM25()
    retriever.index(documents, show_progress=False)
    rankings, _ = retriever.retrieve(queries, list(dataset.documents), k=CUTOFF, show_progress=False)
    return compute_ndcg(dataset, rankings.tolist())


def print_stage(name: str, cluster: QualityCluster, dataset: Dataset, probes: dict[str, list[Probe]]) -> None:
    figures = [cluster.evaluate_search(dataset, "hybrid"), cluster.evaluate_search(dataset, "dense")]
    for sample in probes.values():
        rankings = cluster.rank_documents([query for query, _ in sample], "hybrid")
        figures.append(np.mean([holder in ids for (_, holder), ids in zip(sample, rankings, strict=True)]))
    print(f"| {name} | {' | '.join(f'{figure:.3f}' for figure in figures)} |", flush=True)


def run_rounds(cluster: QualityCluster, round_count: int) -> None:
    for round_number in range(1, round_count + 1):
        if problem := cluster.run_round():
            print(f"Round {round_number} {problem}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality.ranking", description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds corpus.jsonl, queries.jsonl and qrels/")
    parser.add_argument("--sites", type=parse_count, default=4)
    parser.add_argument("--rounds", type=parse_count, default=10)
    parser.add_argument("--model", type=Path, help="start from this model file")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    dataset = read_dataset(arguments.data_directory)
    sites = split_dataset(dataset, arguments.sites, PAIRS_PER_QUERY, arguments.seed)
    probes = {
        kind: sample for kind, sample in create_probes(dataset.documents, arguments.seed).items() if sample
    }
    print(f"nDCG@10 of bm25s: {evaluate_bm25s(dataset):.3f}")
    print("The last columns give the share of probes whose document is in the top 10.\n")
    columns = ["Stage", "nDCG@10", "Dense only", *(f"{kind} ({len(each)})" for kind, each in probes.items())]
    print(f"| {' | '.join(columns)} |\n|{'---|' * len(columns)}")
    options = [f"--sites={arguments.sites}", "--shards=2", "--replicas=1", "--nodes-per-site=1"]
    with (
        tempfile.TemporaryDirectory(prefix="tenbridge-ranking-") as directory,
        start_cluster(Path(directory), options) as cluster,
    ):
        if arguments.model:
            cluster.activate_model(arguments.model.read_bytes())
        cluster.load_sites([SiteData(documents=site.documents) for site in sites])
        print_stage("After loading", cluster, dataset, probes)
        run_rounds(cluster, 1)
        print_stage("One round without pairs", cluster, dataset, probes)
        cluster.load_sites([SiteData(pairs=site.pairs) for site in sites])
        run_rounds(cluster, arguments.rounds)
        print_stage(f"{arguments.rounds} rounds with pairs", cluster, dataset, probes)


if __name__ == "__main__":
    main()
