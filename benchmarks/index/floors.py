"""Measures recall@10 under score floors, for the queries that floors could harm.

python -m benchmarks.index.floors DATASET_DIRECTORY INDEX_DIRECTORY

Short queries are replayed through `ScoreFloors`. A uniform sample of them, and all that end near or below
their floor, are compared with exact search. Each one's exact top 10 is then moved to one site, all sites are
rebuilt, and the comparison is repeated with the same floors.
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.alternatives.score_floors import HISTORY_LENGTH, UPDATE_INTERVAL, ScoreFloors
from benchmarks.corpus import QueryGenerator, QueryKind, get_corpus
from benchmarks.index.dataset import Dataset
from benchmarks.index.sites import Site, compute_recalls, parse_vector_index
from tenbridge.encoder.loading import load_encoder
from tenbridge.index.hits import select_hits

K = 10
NEAR_MARGIN = 0.02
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

    def search(self, queries: np.ndarray, floors: list[float], exact: bool = False) -> list[Hits]:
        limits = [K] * len(queries)
        blocks = self._pool.map(lambda site: site.search(queries, limits, exact, floors), self._sites)
        return select_hits(list(blocks), limits)


def extract_scores(results: list[Hits]) -> np.ndarray:
    return np.array([[score for _, _, score in hits] for hits in results])


def generate_queries(dataset: Dataset, site_sizes: list[int], seed: int, count: int) -> np.ndarray:
    queries = QueryGenerator(get_corpus(seed), site_sizes, seed + 2).generate_queries(count)
    texts = [query.text for query in queries if query.kind == QueryKind.SHORT]
    return load_encoder(dataset.directory / "model.safetensors").encode_queries(texts)


def replay_queries(consortium: Consortium, queries: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each query's floor, and the k-th score of its first attempt."""
    score_floors, floors, kth_scores = ScoreFloors(), [], []
    for start in range(0, len(queries), UPDATE_INTERVAL):
        batch, floor = queries[start : start + UPDATE_INTERVAL], score_floors.get_floor(K)
        for query, hits in zip(batch, consortium.search(batch, [floor] * len(batch)), strict=True):
            floors.append(floor)
            kth_scores.append(hits[-1][2])
            if not score_floors.accept_result(K, floor, hits[-1][2]):
                score_floors.accept_result(K, -np.inf, consortium.search(query[None], [])[0][-1][2])
    return np.array(floors), np.array(kth_scores)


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


def report_recalls(
    consortium: Consortium,
    queries: np.ndarray,
    floors: np.ndarray,
    exact_scores: np.ndarray,
    cases: dict[str, np.ndarray],
) -> None:
    first_scores = extract_scores(consortium.search(queries, floors.tolist()))
    repeat_scores = extract_scores(consortium.search(queries, []))
    is_repeated = first_scores[:, -1] < floors
    repeat_recalls = compute_recalls(repeat_scores, exact_scores, K)
    recalls = np.where(is_repeated, repeat_recalls, compute_recalls(first_scores, exact_scores, K))
    for name, is_selected in cases.items():
        count = is_selected.sum()
        if count == 0:
            print(f"{name}: no query")
            continue
        print(
            f"{name}: {count} queries, recall@10 {recalls[is_selected].mean():.3f}",
            f"(standard error {recalls[is_selected].std() / np.sqrt(count):.3f}),",
            f"without floors {repeat_recalls[is_selected].mean():.3f},",
            f"{is_repeated[is_selected].mean():.1%} repeated",
            flush=True,
        )


def measure_floors(dataset: Dataset, pool: ThreadPoolExecutor, options: argparse.Namespace) -> None:
    vectors = [dataset.load_vectors(site) for site in range(dataset.site_count)]
    consortium = Consortium(options.index_directory, vectors, dataset, pool)
    queries = generate_queries(dataset, list(map(len, vectors)), options.seed, options.queries)
    replay = (queries, *replay_queries(consortium, queries))
    queries, floors, kth_scores = (array[HISTORY_LENGTH:] for array in replay)
    print(f"{np.mean(kth_scores < floors):.2%} of {len(queries)} queries were repeated")

    # A k-th score that was found never exceeds the true one, so this keeps every query near its floor.
    is_sampled = np.arange(len(queries)) < options.samples
    is_checked = is_sampled | (kth_scores < floors + NEAR_MARGIN)
    queries, floors, is_sampled = queries[is_checked], floors[is_checked], is_sampled[is_checked]
    exact_results = consortium.search(queries, [], exact=True)
    exact_scores = extract_scores(exact_results)
    margins = exact_scores[:, -1] - floors
    is_near_floor = (margins >= 0) & (margins < NEAR_MARGIN)
    is_in_one_site = np.array([len({site for site, _, _ in hits}) == 1 for hits in exact_results])
    cases = {
        "uniform sample": is_sampled,
        "below the floor": margins < 0,
        "just above the floor": is_near_floor,
        "top 10 in one site": is_sampled & is_in_one_site,
    }
    report_recalls(consortium, queries, floors, exact_scores, cases)

    vectors, is_concentrated = concentrate_hits(vectors, exact_results)
    cases = {
        "top 10 moved to one site": is_concentrated & is_sampled,
        "moved, and just above the floor": is_concentrated & is_near_floor,
    }
    with tempfile.TemporaryDirectory(dir=options.index_directory) as directory:
        consortium = Consortium(Path(directory), vectors, dataset, pool)
        report_recalls(consortium, queries, floors, exact_scores, cases)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("index_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="the dataset's")
    parser.add_argument("--queries", type=int, default=24_000)
    parser.add_argument("--samples", type=int, default=600)
    parser.add_argument("--threads", type=int, default=8)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.threads) as pool:
        measure_floors(Dataset(options.dataset), pool, options)


if __name__ == "__main__":
    main()
