"""Compares the index with faiss on the same vectors. Each peer is tuned to the recall that the index reached.

python -m benchmarks.index.peers DATASET_DIRECTORY INDEX_DIRECTORY --peers fast-scan-1 fast-scan-4 hnsw

Tuning uses the measured queries, which favours the peers, and their time excludes ids and merging.
"""

import argparse
import time
from bisect import bisect_left
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.alternatives.faiss_indexes import FaissShard, FastScanShard, HnswShard
from benchmarks.index.dataset import Dataset
from benchmarks.index.search import load_exact_scores, open_sites, run_queries
from benchmarks.index.sites import SHARD_COUNT, compute_recalls

PEERS = {
    "fast-scan-1": partial(FastScanShard, lists_per_square_root=1),
    "fast-scan-2": partial(FastScanShard, lists_per_square_root=2),
    "fast-scan-4": partial(FastScanShard, lists_per_square_root=4),
    "hnsw": HnswShard,
}
REPEAT_COUNT = 3


class Peer:
    """An effort is (series, step): an index into each shard's `efforts`."""

    def __init__(self, name: str, dataset: Dataset, pool: ThreadPoolExecutor) -> None:
        self._dataset, self._pool = dataset, pool
        parts = [
            dataset.load_vectors(site)[shard::SHARD_COUNT]
            for site in range(dataset.site_count)
            for shard in range(SHARD_COUNT)
        ]
        start_time = time.process_time()
        self._shards: list[FaissShard] = list(pool.map(PEERS[name], parts))
        self.build_microseconds = (time.process_time() - start_time) / sum(map(len, parts)) * 1e6

    def tune_effort(self, exact_scores: list[np.ndarray], recall: float) -> tuple[int, int] | None:
        """Return the cheapest effort that reaches `recall`."""
        candidates = []
        for series, efforts in enumerate(self._shards[0].efforts):
            step = bisect_left(
                range(len(efforts)),
                recall,
                key=lambda step, series=series: self.measure_recall(exact_scores, (series, step)),
            )
            if step < len(efforts):
                candidates.append((series, step))
        return min(candidates, key=lambda effort: self.measure_milliseconds(effort, 16), default=None)

    def describe_effort(self, effort: tuple[int, int]) -> tuple[int, ...]:
        return self._get_settings(self._shards[0], effort)

    def measure_recall(self, exact_scores: list[np.ndarray], effort: tuple[int, int]) -> float:
        def search_shard(shard: FaissShard) -> np.ndarray:
            return shard.search(self._dataset.queries, 10, self._get_settings(shard, effort))

        scores = -np.sort(-np.hstack(list(self._pool.map(search_shard, self._shards))), axis=1)
        return float(compute_recalls(scores, exact_scores, 10).mean())

    def measure_milliseconds(self, effort: tuple[int, int], batch_size: int) -> float:
        """Return the CPU time per query. A batch needs one faiss call per shard and distinct k."""
        settings = [(shard, self._get_settings(shard, effort)) for shard in self._shards]
        start_time = time.thread_time()
        for start in range(0, len(self._dataset.queries), batch_size):
            limits = self._dataset.limits[start : start + batch_size]
            for limit in set(limits.tolist()):
                queries = self._dataset.queries[start : start + batch_size][limits == limit]
                for shard, shard_settings in settings:
                    shard.search(queries, limit, shard_settings)
        return (time.thread_time() - start_time) / len(self._dataset.queries) * 1e3

    def _get_settings(self, shard: FaissShard, effort: tuple[int, int]) -> tuple[int, ...]:
        """Smaller shards have shorter series, so the step is relative to the first and largest shard."""
        series, step = effort
        share = (step + 1) / len(self._shards[0].efforts[series])
        return shard.efforts[series][max(round(share * len(shard.efforts[series])) - 1, 0)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("index_directory", type=Path)
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=list(PEERS))
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--queries", type=int, default=320)
    parser.add_argument("--threads", type=int, default=8, help="for the peers' builds and tuning")
    options = parser.parse_args()
    dataset = Dataset(options.dataset)
    sites = open_sites(dataset, options.index_directory)
    exact_scores = load_exact_scores(dataset, sites)[: options.queries]
    dataset.queries, dataset.limits = dataset.queries[: options.queries], dataset.limits[: options.queries]
    recall = compute_recalls(run_queries(dataset, sites, 1, [])[0], exact_scores, 10).mean()
    print(f"native: recall@10 {recall:.3f}", flush=True)

    for name in options.peers:
        with ThreadPoolExecutor(options.threads) as pool:
            peer = Peer(name, dataset, pool)
            print(f"{name}: build {peer.build_microseconds:.1f} us per vector", flush=True)
            effort = peer.tune_effort(exact_scores, recall)
            if effort is None:
                print("  no setting reaches that recall")
                continue
            peer_recall = peer.measure_recall(exact_scores, effort)
            print(f"  recall@10 {peer_recall:.3f} at {peer.describe_effort(effort)}")
        for size in options.batch_sizes:
            runs = [
                f"{run_queries(dataset, sites, size, [])[1]:.2f}/"
                f"{peer.measure_milliseconds(effort, size):.2f}"
                for _ in range(REPEAT_COUNT)
            ]
            print(f"  batch {size}, native/peer ms per query:", *runs, flush=True)


if __name__ == "__main__":
    main()
