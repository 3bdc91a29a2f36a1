"""Prints nDCG@10 by round for the consortium, for its largest site training alone, and for BM25."""

import argparse
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from subprocess import CalledProcessError

from benchmarks.arguments import parse_count
from benchmarks.quality.cluster import QualityCluster, start_cluster
from benchmarks.quality.dataset import Dataset, read_dataset
from benchmarks.quality.partition import SiteData, split_dataset
from benchmarks.quality.scoring import evaluate_bm25
from benchmarks.quality.simulation import Simulation
from tenbridge.config import Settings
from tenbridge.encoder.loading import create_initial_model, import_pretrained_model
from tenbridge.errors import TenbridgeError


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality", description=__doc__)
    add_option = parser.add_argument
    add_option("data_directory", type=Path, help="holds corpus.jsonl, queries.jsonl and qrels/")
    add_option("--sites", type=parse_count, default=10)
    add_option("--shards", type=parse_count, default=2, help="per site")
    add_option("--rounds", type=parse_count, default=30)
    add_option("--evaluation-interval", type=parse_count, default=5, help="rounds between evaluations")
    add_option("--pairs-per-query", type=parse_count, default=4, help="training pairs sampled for each query")
    add_option("--training-split", default="train")
    add_option("--test-split", default="test")
    add_option("--seed", type=int, default=0)
    add_option("--pretrained", metavar="NAME", help="start from this sentence-transformers model")
    add_option("--offline", action="store_true", help="average in this process instead of starting a cluster")
    add_option(
        "--cluster-directory", type=Path, help="a new directory that keeps the cluster's files and logs"
    )
    return parser


@contextmanager
def open_consortium(
    arguments: argparse.Namespace, model: bytes, sites: Sequence[SiteData]
) -> Iterator[QualityCluster | Simulation]:
    if arguments.offline:
        yield Simulation(model, sites, arguments.seed)
        return
    options = [f"--sites={arguments.sites}", f"--shards={arguments.shards}"]
    with (
        tempfile.TemporaryDirectory(prefix="tenbridge-quality-") as temporary_directory,
        start_cluster(arguments.cluster_directory or Path(temporary_directory), options) as cluster,
    ):
        cluster.load_sites(sites)
        if arguments.pretrained:
            cluster.activate_model(model)
        yield cluster


def run_benchmark(arguments: argparse.Namespace, dataset: Dataset, model: bytes) -> None:
    sites = split_dataset(dataset, arguments.sites, arguments.pairs_per_query, arguments.seed)
    print(f"Documents by site: {[len(site.documents) for site in sites]}")
    print(f"Training pairs by site: {[len(site.pairs) for site in sites]}")
    print(f"nDCG@10 of {len(dataset.test_judgements)} test queries, each over all sites' documents\n")
    bm25_ndcg = evaluate_bm25(dataset)
    largest_site = Simulation(model, [max(sites, key=lambda site: len(site.pairs))], arguments.seed)
    with open_consortium(arguments, model, sites) as consortium:
        print(f"| Round | {'Offline' if arguments.offline else 'Cluster'} | Largest site alone |  BM25 |")
        print("|------:|--------:|-------------------:|------:|")
        for round_number in range(arguments.rounds + 1):
            if round_number > 0:
                largest_site.run_round()
                if problem := consortium.run_round():
                    print(f"Round {round_number} {problem}", flush=True)
            if round_number in (1, arguments.rounds) or round_number % arguments.evaluation_interval == 0:
                shared_ndcg, alone_ndcg = (
                    consortium.evaluate_search(dataset),
                    largest_site.evaluate_search(dataset),
                )
                print(
                    f"| {round_number:5} | {shared_ndcg:7.3f} | {alone_ndcg:18.3f} | {bm25_ndcg:.3f} |",
                    flush=True,
                )


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args()
    if arguments.cluster_directory and arguments.cluster_directory.exists():
        parser.error(f"--cluster-directory={arguments.cluster_directory} already exists")
    try:
        dataset = read_dataset(arguments.data_directory, arguments.training_split, arguments.test_split)
        name = arguments.pretrained
        run_benchmark(
            arguments, dataset, import_pretrained_model(name) if name else create_initial_model(Settings())
        )
    except (OSError, ValueError, CalledProcessError, TenbridgeError) as error:
        parser.exit(1, f"error: {error}\n")


if __name__ == "__main__":
    main()
