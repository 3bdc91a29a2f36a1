"""Measures the index's CPU per query, summed over all sites, and its global recall.

python -m benchmarks.index.search DATASET_DIRECTORY INDEX_DIRECTORY

Each batch visits every site in turn, so with many sites the caches are cold. An existing INDEX_DIRECTORY is
reused.
"""

import argparse
import time
from pathlib import Path

import numpy as np

from benchmarks.index.dataset import Dataset
from benchmarks.index.sites import Site, compute_recalls, select_scores
from tenbridge._native import scan


def open_sites(dataset: Dataset, directory: Path) -> list[Site]:
    sites = []
    for number in range(dataset.site_count):
        site = Site(directory / f"site-{number}", dataset.queries.shape[1])
        site.add_vectors(dataset.load_vectors(number), dataset.load_sample_queries(number))
        sites.append(site)
    row_count = sum(site.row_count for site in sites)
    build_microseconds = sum(site.build_seconds for site in sites) / row_count * 1e6
    size = sum(site.measure_bytes_per_document() * site.row_count for site in sites) / row_count
    print(
        f"{row_count} vectors: build {build_microseconds:.1f} us and {size:.0f} bytes per vector", flush=True
    )
    return sites


def compute_exact_scores(dataset: Dataset, sites: list[Site]) -> list[np.ndarray]:
    limits = dataset.limits.tolist()
    return select_scores([site.search(dataset.queries, limits, exact=True) for site in sites], limits)


def load_exact_scores(dataset: Dataset, sites: list[Site]) -> list[np.ndarray]:
    """Return each query's exact best scores, which are cached in the dataset's directory."""
    path = dataset.directory / "exact-scores.npz"
    if not path.exists():
        np.savez(path, *compute_exact_scores(dataset, sites))
    return list(np.load(path).values())


def run_queries(dataset: Dataset, sites: list[Site], batch_size: int) -> tuple[list[np.ndarray], float]:
    """Return the merged scores, and the CPU milliseconds per query without the merge."""
    scans = [site.prepare_scan() for site in sites]
    scores, seconds = [], 0.0
    for start in range(0, len(dataset.queries), batch_size):
        batch = slice(start, start + batch_size)
        queries, limits = dataset.queries[batch].tobytes(), tuple(dataset.limits[batch].tolist())
        start_time = time.thread_time()
        blocks = [prepared.search(queries, limits) for prepared in scans]
        seconds += time.thread_time() - start_time
        scores += select_scores(blocks, limits)
    return scores, seconds / len(scores) * 1e3


def count_work(sites: list[Site], queries: np.ndarray, limit: int) -> np.ndarray:
    """Return the mean numbers of postings scanned and rows reranked, per query and site."""
    counts = [
        scan.search(prepared.shards, prepared.segments, queries, prepared.dimension, (limit,) * len(queries))[
            1:
        ]
        for prepared in map(Site.prepare_scan, sites)
    ]
    return np.mean(counts, axis=0) / len(queries)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("index_directory", type=Path)
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[1, 8, 30])
    options = parser.parse_args()
    dataset = Dataset(options.dataset)
    sites = open_sites(dataset, options.index_directory)
    exact_scores = load_exact_scores(dataset, sites)
    is_long = dataset.limits > 10
    for limit in np.unique(dataset.limits).tolist():
        scanned_count, reranked_count = count_work(sites, dataset.queries[dataset.limits == limit], limit)
        print(f"k={limit}: {scanned_count:.0f} postings and {reranked_count:.0f} reranks per query and site")
    results = {size: run_queries(dataset, sites, size) for size in options.batch_sizes}
    scores = results[options.batch_sizes[0]][0]
    print(
        f"recall@10 {compute_recalls(scores, exact_scores, 10).mean():.3f},",
        f"recall@100 {compute_recalls(scores, exact_scores, 100)[is_long].mean():.3f};",
        ", ".join(f"batch {size}: {result[1]:.2f} ms" for size, result in results.items()),
    )


if __name__ == "__main__":
    main()
