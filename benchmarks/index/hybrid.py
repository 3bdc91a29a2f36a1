"""Scan time and recall of hybrid against dense ranking at one site, without a network.

python -m benchmarks.index.dataset DIRECTORY --documents 2000000 --sites 1 --participants 1 --pairs 16384
python -m benchmarks.index.hybrid DIRECTORY
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from benchmarks.corpus import QueryGenerator, get_corpus
from benchmarks.index.dataset import QUERY_COUNT, Dataset
from benchmarks.index.sites import SHARD_COUNT, Site, compute_recalls, create_snapshot, select_scores
from tenbridge._native import scan as native
from tenbridge.encoder.lexical import LexicalModel, count_terms
from tenbridge.encoder.loading import load_encoder
from tenbridge.index.hits import join_hit_blocks
from tenbridge.protocol.documents import Document
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.hybrid import plan_lexical_search
from tenbridge.terms.segment import load_segment
from tenbridge.terms.shard_terms import ShardTerms

ROWS_PER_BUILD = 2_500
STATISTICS_DOCUMENTS = 100_000


def build_terms(directory: Path, seed: int, document_count: int, shard: int) -> float:
    """Write one shard's term segments, as a node does during a load, and return the CPU seconds of that."""
    indices = np.arange(shard, document_count, SHARD_COUNT)
    rows = create_snapshot(shard, np.ones(len(indices), bool))
    source = SimpleNamespace(rows=create_snapshot(shard, np.ones(0, bool)))
    terms, seconds = ShardTerms(directory / str(shard), source), 0.0
    for chunk in np.array_split(indices, max(len(indices) // ROWS_PER_BUILD, 1)):
        texts, stop = get_corpus(seed).generate_texts(0, chunk), source.rows.row_count + len(chunk)
        terms.add_records(
            source.rows.row_count, [msgspec.msgpack.encode(Document("", text)) for text in texts]
        )
        source.rows = RowSnapshot(stop, stop, rows.liveness, rows.id_offsets, rows.id_bytes)
        start_time = time.process_time()
        while job := terms.plan_job():
            segment = job()
            terms.remove_files(terms.install_segment(segment), segment)
        seconds += time.process_time() - start_time
    return seconds


def open_postings(options: argparse.Namespace, document_count: int) -> tuple[tuple[memoryview, ...], ...]:
    directory = options.directory / "terms"
    if not directory.exists():
        with ProcessPoolExecutor(options.processes) as pool:
            seconds = sum(
                pool.map(partial(build_terms, directory, options.seed, document_count), range(SHARD_COUNT))
            )
        print(f"term index: {1e6 * seconds / document_count:.1f} us per row to build")
    shards = [
        sorted(map(load_segment, (directory / str(shard)).iterdir()), key=lambda segment: segment.start)
        for shard in range(SHARD_COUNT)
    ]
    segments = [segment for shard in shards for segment in shard]
    print(
        f"term index: {len(segments)} segments, "
        f"{sum(len(each.content) for each in segments) / document_count:.0f} bytes per row, "
        f"{sum(len(each.scored_postings) for each in segments) / document_count:.0f} of them for ranking"
    )
    return tuple(tuple(segment.scored_postings for segment in shard) for shard in shards)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--batch-size", type=int, default=8)
    parser.add_argument("--weight", type=float, help="replaces the encoder's default lexical weight")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=8)
    options = parser.parse_args()
    dataset, corpus = Dataset(options.directory), get_corpus(options.seed)
    encoder = load_encoder(options.directory / "model.safetensors")
    site = Site(options.directory / "hybrid-index", encoder.dimension)
    postings = open_postings(options, len(dataset.load_vectors(0)))
    site.add_vectors(dataset.load_vectors(0), dataset.load_sample_queries(0))
    queries = QueryGenerator(corpus, [site.row_count], options.seed + 1).generate_queries(QUERY_COUNT)
    vectors, limits = (
        encoder.encode_queries([each.text for each in queries]),
        tuple(each.k for each in queries),
    )

    def search_all(model: LexicalModel | None, is_exact: bool) -> tuple[list[np.ndarray], float]:
        """Return each query's scores, and the mean CPU seconds."""
        scan, blocks = site.index.prepare_scan(site.snapshots, is_exact), []
        terms = [model.parse_query(each.text).content for each in queries] if model else []
        start_time = time.thread_time()
        for start in range(0, len(queries), options.batch_size):
            batch = slice(start, start + options.batch_size)
            lexical = (
                plan_lexical_search(site.snapshots.values(), postings, terms[batch], limits[batch])
                if model
                else None
            )
            blocks.append(
                native.search(
                    scan.shards,
                    scan.segments,
                    vectors[batch].data,
                    scan.dimension,
                    limits[batch],
                    lexical,
                )[0]
            )
        seconds = time.thread_time() - start_time
        return select_scores([join_hit_blocks(blocks)], limits), seconds / len(queries)

    weight = options.weight or encoder.default_lexical_weight
    counts = count_terms(corpus.generate_texts(0, np.arange(min(site.row_count, STATISTICS_DOCUMENTS))))
    models = {
        "dense": None,
        "hybrid": LexicalModel.from_counts(counts, weight),
        "hybrid, no statistics": LexicalModel(weight),
    }
    print("| Ranking | us per query | recall@10 | recall@10 of long queries |\n|---|---:|---:|---:|")
    for name, model in models.items():
        scores, _ = search_all(model, False)
        seconds = np.median([search_all(model, False)[1] for _ in range(3)])
        recalls = compute_recalls(scores, search_all(model, True)[0], 10)
        long_recall = recalls[np.greater(limits, 10)].mean()
        print(f"| {name} | {1e6 * seconds:.0f} | {recalls.mean():.3f} | {long_recall:.3f} |", flush=True)


if __name__ == "__main__":
    main()
