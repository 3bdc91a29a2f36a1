"""nDCG@10 of the same queries through the API of several prepared clusters, for each kind of query.

python -m benchmarks.ranking_quality OLD_DIRECTORY NEW_DIRECTORY

Each directory is a result of `benchmarks.run --prepare-only`, all with one dataset. It keeps its ratings, so
its cluster must run only when it is first rated. Differences are paired, and relative to the first directory.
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

_QUERIES_PER_BATCH = 10_000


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


def select_queries(dataset: Dataset, count: int, seed: int) -> list[Query]:
    """Return the first `count` queries of each kind."""
    generator = QueryGenerator(dataset.get_corpus(), dataset.site_sizes, seed)
    queries: dict[QueryKind, list[Query]] = {kind: [] for kind in QueryKind}
    while min(map(len, queries.values())) < count:
        for query in generator.generate_queries(_QUERIES_PER_BATCH):
            queries[query.kind].append(query)
    return [query for each in queries.values() for query in each[:count]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--queries", type=int, default=2_000, help="of each kind")
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    parser.add_argument("--exact", action="store_true")
    options = parser.parse_args()
    dataset = read_preparation(options.directories[0]).dataset
    queries, baseline = select_queries(dataset, options.queries, options.seed), None
    for directory in options.directories:
        path = (
            directory / f"ndcg-{options.queries}-{options.seed}-{'exact' if options.exact else 'default'}.npy"
        )
        if not path.exists():
            np.save(path, rate_queries(directory, dataset, queries, options.exact))
        values = np.load(path).reshape(len(QueryKind), -1)
        baseline = values if baseline is None else baseline
        cells = [
            f"{kind.name.lower()} {row.mean():.4f} ({differences.mean():+.4f}, "
            f"standard error {differences.std() / np.sqrt(len(row)):.4f})"
            for kind, row, differences in zip(QueryKind, values, values - baseline, strict=True)
        ]
        print(f"{directory.name}: {'; '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
