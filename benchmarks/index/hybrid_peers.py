"""Compares the hybrid scan with the MaxScore of PISA plus faiss IVF-PQ fast-scan, at one site.

python -m benchmarks.index.hybrid_peers DIRECTORY BUILD

The pair finds a hit if either of its lists holds it. For short and for long queries, it gets the cheapest
depths and number of probes that reach a recall on the measured queries. Scoring and merging the two lists
cost it nothing, and it may omit the vector search. All of that favours the peers.
"""

import argparse
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from itertools import product
from pathlib import Path
from typing import NamedTuple

import faiss
import numpy as np

from benchmarks.alternatives.faiss_indexes import FastScanShard
from benchmarks.alternatives.pisa_index import MaxScoreSearcher, write_index
from benchmarks.index.scan import Build
from benchmarks.index.scan_queries import Search, generate_mix
from benchmarks.index.scan_site import SiteDescription, open_corpus, read_description
from benchmarks.index.sites import SHARD_COUNT
from benchmarks.parallel import count_cores
from tenbridge.encoder.lexical import extract_terms
from tenbridge.encoder.loading import load_encoder
from tenbridge.index.column import get_vector_path, map_vectors

# As multiples of k.
LEXICAL_DEPTHS, DENSE_DEPTHS = (1, 4, 16, 64), (1, 8)
PROBE_COUNTS = (4, 16, 64, 256, 1024)
RERANKS_PER_HIT = 8
LISTS_PER_SQUARE_ROOT = 4
REPEAT_COUNT = 3
_CHUNK_ROWS = 50_000


class Option(NamedTuple):
    """One setting of one peer. `is_found` has an element for each exact hit of each query."""

    name: str
    search: Callable[[], Sequence[np.ndarray]]
    seconds: float
    is_found: np.ndarray


def extract_postings(description: SiteDescription, hashes: np.ndarray, start: int) -> tuple[np.ndarray, ...]:
    """Return the (index in `hashes`, row, impact code) of one chunk of rows."""
    rows = np.arange(start, min(start + _CHUNK_ROWS, description.row_count), dtype=np.uint32)
    documents = extract_terms(open_corpus(description).generate_texts(0, rows))
    indexes = np.minimum(hashes.searchsorted(documents.hashes), len(hashes) - 1).astype(np.uint32)
    is_used = hashes[indexes] == documents.hashes
    columns = indexes, np.repeat(rows, np.diff(documents.offsets)), documents.impact_codes
    order = np.argsort(indexes[is_used], kind="stable")
    return tuple(column[is_used][order] for column in columns)


def build_lexical_peer(
    directory: Path,
    description: SiteDescription,
    hashes: np.ndarray,
    saturations: np.ndarray,
    process_count: int,
) -> MaxScoreSearcher:
    """The index holds only the terms with `hashes`."""
    with ProcessPoolExecutor(process_count) as pool:
        starts = range(0, description.row_count, _CHUNK_ROWS)
        chunks = list(pool.map(partial(extract_postings, description, hashes), starts))
    bounds = [indexes.searchsorted(np.arange(len(hashes) + 1)) for indexes, _, _ in chunks]

    def join_column(term: int, column: int) -> np.ndarray:
        parts = zip(chunks, bounds, strict=True)
        return np.concatenate([chunk[column][stops[term] : stops[term + 1]] for chunk, stops in parts])

    postings = [(join_column(term, 1), saturations[join_column(term, 2)]) for term in range(len(hashes))]
    write_index(directory, description.row_count, hashes, postings)
    return MaxScoreSearcher(directory)


def build_dense_peer(directory: Path, row_count: int, dimension: int, thread_count: int) -> FastScanShard:
    vectors = np.empty((row_count, dimension), np.float16)
    for shard in range(SHARD_COUNT):
        rows = vectors[shard::SHARD_COUNT]
        rows[:] = map_vectors(get_vector_path(directory / "vectors", shard), dimension)[: len(rows)]
    faiss.omp_set_num_threads(thread_count)
    start_time = time.process_time()
    peer = FastScanShard(vectors, LISTS_PER_SQUARE_ROOT)
    print(
        f"faiss: {1e6 * (time.process_time() - start_time) / row_count:.0f} us per row to build", flush=True
    )
    faiss.omp_set_num_threads(1)
    return peer


def measure_option(name: str, search: Callable[[], Sequence[np.ndarray]], exact_rows: np.ndarray) -> Option:
    start_time = time.process_time()
    results = search()
    seconds = time.process_time() - start_time
    return Option(name, search, seconds, np.array(list(map(np.isin, exact_rows, results))))


def choose_pair(pairs: Sequence[tuple[Option, Option]], recall: float) -> tuple[Option, Option, float]:
    """Return the cheapest pair that reaches `recall`, or else the best, and its recall."""
    rated = [(lexical, dense, float(np.mean(lexical.is_found | dense.is_found))) for lexical, dense in pairs]
    return min(rated, key=lambda each: (-min(each[2], recall), each[0].seconds + each[1].seconds))


class Comparison:
    def __init__(
        self, directory: Path, build: Build, pisa: MaxScoreSearcher, fast_scan: FastScanShard
    ) -> None:
        self._encoder = load_encoder(directory / "model.safetensors")
        self._build, self._pisa, self._fast_scan = build, pisa, fast_scan

    def measure_searches(self, searches: Sequence[Search], thread_count: int) -> np.ndarray:
        """Return the seconds of each run of the scan, of the pair at its recall, and of the pair at 0.95."""
        k, texts = searches[0].k, [each.text for each in searches]
        terms = [self._encoder.lexical.parse_query(text).list_terms() for text in texts]
        exact_rows = np.array(self._build.call_method("find_rows", searches, True, thread_count))
        found_rows = self._build.call_method("find_rows", searches, False, thread_count)
        recall = float(np.mean(list(map(np.isin, exact_rows, found_rows))))

        def search_vectors(limit: int, probe_count: int) -> list[np.ndarray]:
            effort = probe_count, RERANKS_PER_HIT * limit
            return [self._fast_scan.find_rows(vector[None], limit, effort)[0] for vector in vectors]

        vectors = self._encoder.encode_queries(texts)
        lexical_options = [
            measure_option(f"MaxScore {depth * k}", partial(self._pisa.search, terms, depth * k), exact_rows)
            for depth in LEXICAL_DEPTHS
        ]
        dense_options = [measure_option("no vector search", lambda: [[]] * len(texts), exact_rows)] + [
            measure_option(
                f"fast-scan {depth * k} of {count} lists",
                partial(search_vectors, depth * k, count),
                exact_rows,
            )
            for depth, count in product(DENSE_DEPTHS, PROBE_COUNTS)
        ]
        pairs = [choose_pair(list(product(lexical_options, dense_options)), each) for each in (recall, 0.95)]
        descriptions = "; ".join(f"{each[0].name} + {each[1].name}: {each[2]:.4f}" for each in pairs)
        print(f"k={k}, recall of the scan: {recall:.4f}; {descriptions}", flush=True)
        runs = np.zeros((REPEAT_COUNT, 1 + len(pairs)))
        for run in runs:
            run[0] = sum(seconds for seconds, _ in self._build.call_method("time_searches", searches))
            for index, pair in enumerate(pairs, 1):
                run[index] = sum(
                    measure_option(each.name, each.search, exact_rows).seconds for each in pair[:2]
                )
        return runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("build", help="as for benchmarks.index.scan")
    parser.add_argument("--queries", type=int, default=300)
    parser.add_argument("--seed", type=int, default=2, help="of the queries")
    parser.add_argument("--processes", type=int, default=count_cores())
    options = parser.parse_args()
    directory, description = options.directory, read_description(options.directory)
    encoder = load_encoder(directory / "model.safetensors")
    searches = generate_mix(description, options.queries, options.seed)
    hashes = np.unique(
        np.concatenate([encoder.lexical.parse_query(each.text).list_terms()["hash"] for each in searches])
    )
    with tempfile.TemporaryDirectory(dir=directory) as pisa_directory:
        saturations = encoder.lexical.compute_saturations()
        pisa = build_lexical_peer(Path(pisa_directory), description, hashes, saturations, options.processes)
        fast_scan = build_dense_peer(directory, description.row_count, encoder.dimension, options.processes)
        with closing(Build(options.build, directory, options.processes)) as build:
            comparison = Comparison(directory, build, pisa, fast_scan)
            seconds = sum(
                comparison.measure_searches([each for each in searches if each.k == k], options.processes)
                for k in sorted({each.k for each in searches})
            )
    for name, runs in zip(("scan", "peers at its recall", "peers at 0.95"), seconds.T, strict=True):
        print(f"{name}: {', '.join(f'{1e3 * each / len(searches):.2f}' for each in runs)} ms per query")


if __name__ == "__main__":
    main()
