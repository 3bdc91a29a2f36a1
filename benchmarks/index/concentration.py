"""Measures merged recall@10 when each query's top 10 lies in one site.

python -m benchmarks.index.concentration DATASET_DIRECTORY INDEX_DIRECTORY

The exact top 10 of each short query is moved to one site, and all sites are rebuilt.
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.index.dataset import Dataset
from benchmarks.index.sites import Site, compute_recalls, parse_vector_index
from tenbridge.index.hits import select_hits

K = 10
LOW_SCORE_SHARE = 0.05
Hits = list[tuple[int, str, float]]


class Consortium:
    def __init__(
        self, directory: Path, vectors: list[np.ndarray], dataset: Dataset, pool: ThreadPoolExecutor
    ) -> None:
        def build_site(number: int) -> Site:
            site = Site(directory / f"site-{number}", vectors[number].shape[1])
            site.add_vectors(vectors[number], dataset.load_sample_queries(number))
            return site

        self._pool = pool
        self._sites = list(pool.map(build_site, range(len(vectors))))

    def search(self, queries: np.ndarray, exact: bool = False) -> list[Hits]:
        limits = [K] * len(queries)
        blocks = self._pool.map(lambda site: site.search(queries, limits, exact), self._sites)
        return select_hits(list(blocks), limits)


def extract_scores(results: list[Hits]) -> np.ndarray:
    return np.array([[score for _, _, score in hits] for hits in results])


def concentrate_hits(vectors: list[np.ndarray], results: list[Hits]) -> tuple[list[np.ndarray], np.ndarray]:
    """Move the hits of query i to site i modulo the site count. A vector moves once, for its first query.

    Return the new vectors of each site, and which queries have all their hits in one site.
    """
    destinations: dict[tuple[int, int], int] = {}
    is_concentrated = []
    for query_index, hits in enumerate(results):
        keys = [(site, parse_vector_index(document_id)) for site, document_id, _ in hits]
        hit_sites = {destinations.setdefault(key, query_index % len(vectors)) for key in keys}
        is_concentrated.append(len(hit_sites) == 1)
    new_vectors = []
    for site, site_vectors in enumerate(vectors):
        removed = [index for source, index in destinations if source == site]
        added = [vectors[source][index] for (source, index), target in destinations.items() if target == site]
        new_vectors.append(np.vstack([np.delete(site_vectors, removed, axis=0), *added]))
    return new_vectors, np.array(is_concentrated)


def report_recalls(name: str, consortium: Consortium, queries: np.ndarray, exact_scores: np.ndarray) -> None:
    recalls = compute_recalls(extract_scores(consortium.search(queries)), exact_scores, K)
    is_low = exact_scores[:, -1] <= np.quantile(exact_scores[:, -1], LOW_SCORE_SHARE)
    print(
        f"{name}: recall@10 {recalls.mean():.3f} on {len(queries)} queries,",
        f"{recalls[is_low].mean():.3f} on the {is_low.sum()} with the lowest scores",
        flush=True,
    )


def measure_concentration(dataset: Dataset, pool: ThreadPoolExecutor, index_directory: Path) -> None:
    vectors = [dataset.load_vectors(site) for site in range(dataset.site_count)]
    consortium = Consortium(index_directory, vectors, dataset, pool)
    queries = dataset.queries[dataset.limits == K]
    exact_results = consortium.search(queries, exact=True)
    exact_scores = extract_scores(exact_results)
    report_recalls("as generated", consortium, queries, exact_scores)

    vectors, is_concentrated = concentrate_hits(vectors, exact_results)
    with tempfile.TemporaryDirectory(dir=index_directory) as directory:
        consortium = Consortium(Path(directory), vectors, dataset, pool)
        report_recalls(
            "top 10 in one site", consortium, queries[is_concentrated], exact_scores[is_concentrated]
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("index_directory", type=Path)
    parser.add_argument("--threads", type=int, default=8)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.threads) as pool:
        measure_concentration(Dataset(options.dataset), pool, options.index_directory)


if __name__ == "__main__":
    main()
