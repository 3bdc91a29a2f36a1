"""Compares the index with faiss and pgvector on the same vectors, each tuned to the index's recall.

python -m benchmarks.index.peers DATASET_DIRECTORY INDEX_DIRECTORY --peers fast-scan-1 fast-scan-4 hnsw

Tuning uses the measured queries, which favours the peers, and their time excludes ids and merging. The time
of pgvector is the CPU of its server process, which receives one query at a time.
"""

import argparse
import time
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain
from pathlib import Path

import faiss
import numpy as np

from benchmarks.alternatives.faiss_indexes import FaissShard, FastScanShard, HnswShard
from benchmarks.alternatives.pgvector_server import PgvectorTable, run_server
from benchmarks.index.dataset import Dataset
from benchmarks.index.search import compute_exact_scores, open_sites, run_queries
from benchmarks.index.sites import SHARD_COUNT, compute_recalls

FAISS_PEERS = {
    "fast-scan-1": partial(FastScanShard, lists_per_square_root=1),
    "fast-scan-2": partial(FastScanShard, lists_per_square_root=2),
    "fast-scan-4": partial(FastScanShard, lists_per_square_root=4),
    "hnsw": HnswShard,
}
PGVECTOR_PEERS = {
    "pgvector-ivfflat-1": partial(PgvectorTable.build_ivfflat, lists_per_square_root=1),
    "pgvector-ivfflat-4": partial(PgvectorTable.build_ivfflat, lists_per_square_root=4),
    "pgvector-hnsw-16": partial(PgvectorTable.build_hnsw, neighbor_count=16),
    "pgvector-hnsw-32": partial(PgvectorTable.build_hnsw, neighbor_count=32),
}
REPEAT_COUNT = 3


class Peer:
    """An effort is (series, step): an index into each shard's `efforts`."""

    def __init__(
        self,
        shards: Sequence[FaissShard | PgvectorTable],
        dataset: Dataset,
        pool: ThreadPoolExecutor,
        read_cpu_seconds: Callable[[], float] = time.thread_time,
    ) -> None:
        self._shards, self._dataset, self._pool = shards, dataset, pool
        self._read_cpu_seconds = read_cpu_seconds

    def tune_effort(self, exact_scores: list[np.ndarray], recall: float) -> tuple[int, int]:
        """Return the cheapest effort that reaches `recall`, or else the highest."""
        candidates = []
        for series, efforts in enumerate(self._shards[0].efforts):
            step = bisect_left(
                range(len(efforts)),
                recall,
                key=lambda step, series=series: self.measure_recall(exact_scores, (series, step)),
            )
            if step < len(efforts):
                candidates.append((series, step))
        highest = (series, len(efforts) - 1)
        return min(candidates, key=lambda effort: self.measure_milliseconds(effort, 16), default=highest)

    def describe_effort(self, effort: tuple[int, int]) -> tuple[int, ...]:
        return self._get_settings(self._shards[0], effort)

    def measure_recall(self, exact_scores: list[np.ndarray], effort: tuple[int, int]) -> float:
        def search_shard(shard: FaissShard | PgvectorTable) -> np.ndarray:
            return shard.search(self._dataset.queries, 10, self._get_settings(shard, effort))

        scores = -np.sort(-np.hstack(list(self._pool.map(search_shard, self._shards))), axis=1)
        return float(compute_recalls(scores, exact_scores, 10).mean())

    def measure_milliseconds(self, effort: tuple[int, int], batch_size: int) -> float:
        """Return the CPU time per query. A batch needs one faiss call per shard and distinct k."""
        settings = [(shard, self._get_settings(shard, effort)) for shard in self._shards]
        start_time = self._read_cpu_seconds()
        for start in range(0, len(self._dataset.queries), batch_size):
            limits = self._dataset.limits[start : start + batch_size]
            for limit in set(limits.tolist()):
                queries = self._dataset.queries[start : start + batch_size][limits == limit]
                for shard, shard_settings in settings:
                    shard.search(queries, limit, shard_settings)
        return (self._read_cpu_seconds() - start_time) / len(self._dataset.queries) * 1e3

    def _get_settings(self, shard: FaissShard | PgvectorTable, effort: tuple[int, int]) -> tuple[int, ...]:
        """Smaller shards have shorter series, so the step is relative to the first and largest shard."""
        series, step = effort
        share = (step + 1) / len(self._shards[0].efforts[series])
        return shard.efforts[series][max(round(share * len(shard.efforts[series])) - 1, 0)]


def build_faiss_peers(names: list[str], dataset: Dataset, pool: ThreadPoolExecutor) -> Iterator[Peer]:
    parts = [
        dataset.load_vectors(site)[shard::SHARD_COUNT]
        for site in range(dataset.site_count)
        for shard in range(SHARD_COUNT)
    ]
    for name in names:
        start_time = time.process_time()
        shards = list(pool.map(FAISS_PEERS[name], parts))
        microseconds = (time.process_time() - start_time) / sum(map(len, parts)) * 1e6
        print(f"{name}: build {microseconds:.1f} us per vector", flush=True)
        yield Peer(shards, dataset, pool)


def build_pgvector_peers(
    names: list[str], dataset: Dataset, pool: ThreadPoolExecutor, options: argparse.Namespace
) -> Iterator[Peer]:
    if not names:
        return
    vectors = np.vstack([dataset.load_vectors(site) for site in range(dataset.site_count)])
    with run_server(options.postgres, options.threads) as connection:
        table = PgvectorTable(connection, vectors)
        for name in names:
            start_time = time.monotonic()
            PGVECTOR_PEERS[name](table)
            print(
                f"{name}: build {time.monotonic() - start_time:.0f} s with {options.threads} processes,",
                f"{table.measure_bytes_per_vector():.0f} bytes per vector",
                flush=True,
            )
            yield Peer([table], dataset, pool, table.read_cpu_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("index_directory", type=Path)
    parser.add_argument("--peers", nargs="+", choices=FAISS_PEERS | PGVECTOR_PEERS, default=list(FAISS_PEERS))
    parser.add_argument("--postgres", type=Path, help="the directory of initdb and pg_ctl, with pgvector")
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--queries", type=int, default=320)
    parser.add_argument("--recall", type=float, help="the peers' recall@10, if not the index's")
    parser.add_argument("--threads", type=int, default=8, help="for the peers' builds and tuning")
    options = parser.parse_args()
    faiss_names = [name for name in options.peers if name in FAISS_PEERS]
    pgvector_names = [name for name in options.peers if name in PGVECTOR_PEERS]
    if pgvector_names and options.postgres is None:
        parser.error(f"--peers {pgvector_names[0]} needs --postgres")
    # Only this thread's CPU time is measured. The builds' threads still follow OMP_NUM_THREADS.
    faiss.omp_set_num_threads(1)
    dataset = Dataset(options.dataset)
    sites = open_sites(dataset, options.index_directory)
    # pgvector rounds queries to float16. Rounding them for all keeps the scores comparable.
    dataset.queries = dataset.queries[: options.queries].astype(np.float16).astype(np.float32)
    dataset.limits = dataset.limits[: options.queries]
    exact_scores = compute_exact_scores(dataset, sites)
    recall = compute_recalls(run_queries(dataset, sites, 1)[0], exact_scores, 10).mean()
    print(f"native: recall@10 {recall:.3f}", flush=True)
    recall = options.recall or recall

    with ThreadPoolExecutor(options.threads) as pool:
        for peer in chain(
            build_faiss_peers(faiss_names, dataset, pool),
            build_pgvector_peers(pgvector_names, dataset, pool, options),
        ):
            effort = peer.tune_effort(exact_scores, recall)
            peer_recall = peer.measure_recall(exact_scores, effort)
            print(f"  recall@10 {peer_recall:.3f} at {peer.describe_effort(effort)}")
            if peer_recall < recall:
                print(f"  no setting reaches recall={recall:.3f}")
            for size in options.batch_sizes:
                runs = [
                    f"{run_queries(dataset, sites, size)[1]:.3f}/"
                    f"{peer.measure_milliseconds(effort, size):.3f}"
                    for _ in range(REPEAT_COUNT)
                ]
                print(f"  batch {size}, native/peer ms per query:", *runs, flush=True)


if __name__ == "__main__":
    main()
