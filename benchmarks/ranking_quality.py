"""nDCG@10 of the same queries through the API of several prepared clusters, by default and exactly.

python -m benchmarks.ranking_quality OLD_DIRECTORY NEW_DIRECTORY

Each directory is a running result of `benchmarks.run --prepare-only`, all with one dataset. Differences are
paired, and relative to the first cluster's default search.
"""

import argparse
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy import compute_ndcg
from benchmarks.api import ClusterApi
from benchmarks.cluster import read_cluster
from benchmarks.corpus import Query, QueryGenerator, QueryKind
from benchmarks.preparation import read_preparation, wait_until_settled
from benchmarks.profiles import Dataset
from benchmarks.records import decode_search_response


def rate_queries(directory: Path, dataset: Dataset, queries: list[Query], is_exact: bool) -> np.ndarray:
    corpus, values = dataset.get_corpus(), []
    with ClusterApi(read_cluster(directory / "cluster" / "cluster.json")) as api:
        wait_until_settled(api)
        site_numbers = {site.name: number for number, site in enumerate(api.cluster.sites)}
        for query in queries:
            body = {"query": query.text, "k": query.k, "exact": is_exact, "timeout_ms": 60_000}
            response = api.post_search(api.cluster.sites[0], "/v1/search", body)
            hits = decode_search_response(msgspec.json.encode(response)).hits
            values.append(compute_ndcg(corpus, site_numbers, query, hits))
    return np.array(values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--queries", type=int, default=3_000)
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    options = parser.parse_args()
    dataset = read_preparation(options.directories[0]).dataset
    generator = QueryGenerator(dataset.get_corpus(), dataset.site_sizes, options.seed)
    queries = generator.generate_queries(options.queries)
    kinds, baseline = np.array([each.kind for each in queries]), None
    groups = {"mix": kinds >= 0} | {kind.name.lower(): kinds == kind for kind in QueryKind}
    for directory in options.directories:
        for is_exact in (False, True):
            values = rate_queries(directory, dataset, queries, is_exact)
            baseline = values if baseline is None else baseline
            cells = [
                f"{name} {values[group].mean():.4f} ({(values - baseline)[group].mean():+.4f}, "
                f"standard error {(values - baseline)[group].std() / np.sqrt(group.sum()):.4f})"
                for name, group in groups.items()
            ]
            print(f"{directory.name}, exact={is_exact}: {'; '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
