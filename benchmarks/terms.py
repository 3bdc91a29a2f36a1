"""Measures the term index on one shard, without a network: `python -m benchmarks.terms DIRECTORY ROWS`."""

import argparse
import statistics
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.corpus import SHARE_COUNT, Query, QueryGenerator, QueryKind, get_corpus
from benchmarks.search_features import SELECTIVITIES
from tenbridge.config import Settings
from tenbridge.encoder.folding import get_folding_table
from tenbridge.encoder.loading import create_initial_model, load_encoder
from tenbridge.index.hits import select_hits
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import VersionIndex
from tenbridge.limits import MAX_ENTRY_DOCUMENTS
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import BatchHits, QueryBatch, SearchOptions
from tenbridge.storage.document_store import DocumentReader, DocumentStore
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.filters import create_selection
from tenbridge.terms.matching import Steps
from tenbridge.terms.scan import ShardScan
from tenbridge.terms.shard_terms import ShardTerms
from tenbridge.terms.text import find_identifiers

SEED = 1
ROWS_PER_BUILD = 4_096
QUERY_COUNT = 50


class Shard:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        (directory / "model").write_bytes(create_initial_model(Settings()))
        self.encoder = load_encoder(directory / "model")
        self.store = DocumentStore(directory / "documents")
        self.terms = ShardTerms(directory / "terms", self)
        self.index = VersionIndex(directory / "index", self.encoder.dimension, [0], 0.95)
        self.apply_s = self.build_s = 0.0
        get_folding_table()  # As a node does at its start.

    @property
    def rows(self) -> RowSnapshot:
        return self.store.rows

    def open_reader(self) -> DocumentReader:
        return self.store.open_reader()

    def add_rows(self, rows: np.ndarray) -> None:
        corpus = get_corpus(SEED)
        texts, metadata = corpus.generate_texts(0, rows), corpus.generate_metadata(0, rows.tolist())
        self.index.write_vectors(0, rows, self.encoder.encode_documents(texts).astype(np.float16))
        documents = [
            Document(str(row), text, msgspec.json.encode(fields))
            for row, text, fields in zip(rows.tolist(), texts, metadata, strict=True)
        ]
        for start in range(0, len(documents), MAX_ENTRY_DOCUMENTS):
            entry = documents[start : start + MAX_ENTRY_DOCUMENTS]
            records = list(map(msgspec.msgpack.encode, entry))
            first_row = self.store.put_documents([document.id.encode() for document in entry], records)
            start_time = time.thread_time()
            self.terms.add_records(first_row, records)
            self.apply_s += time.thread_time() - start_time
            self.store.commit(self.store.applied_index + 1, 1)
        start_time = time.process_time()
        while job := self.terms.plan_job():
            segment = job()
            self.terms.remove_files(self.terms.install_segment(segment), segment)
        self.build_s += time.process_time() - start_time

    def search(self, request: SearchRequest) -> tuple[float, list[list[str]]]:
        """Return the node's CPU seconds, and the ids of `hits` and of any `identifier_hits`."""
        selection, identifiers = create_selection(request), find_identifiers(request.query)
        vector = self.encoder.encode_queries([request.query]).tobytes()
        options = SearchOptions(request.exact, selection)
        batch = QueryBatch(
            1,
            "",
            vector,
            (request.k,),
            options,
            identifiers=(identifiers.hashes,) if identifiers.hashes else (),
            possible_identifiers=(identifiers.possible_hashes,) if identifiers.possible_hashes else (),
        )
        snapshots, views, readers = {0: self.rows}, {0: self.terms.get_view()}, {0: self.open_reader()}
        unfiltered_scan = self.index.prepare_scan(snapshots, request.exact)
        scan = ShardScan(
            self.index, unfiltered_scan, request.exact, selection, snapshots, views, readers, None
        )
        start_time = time.thread_time()
        result = run_steps(scan.find_hits(batch))
        seconds = time.thread_time() - start_time
        blocks = filter(None, (result.block, result.identifier_block))
        return seconds, [[hit[1] for hit in select_hits([block], batch.limits)[0]] for block in blocks]


def run_steps(steps: Steps[BatchHits]) -> BatchHits:
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            result: BatchHits = stop.value
            return result


def report_searches(shard: Shard, name: str, texts: Sequence[str], **options: Any) -> None:
    results = [shard.search(SearchRequest(text, **options)) for text in texts]
    expected = [shard.search(SearchRequest(text, exact=True, **options))[1][0] for text in texts]
    found_count = sum(len(set(ids[0]) & set(best)) for (_, ids), best in zip(results, expected, strict=True))
    recall = found_count / sum(map(len, expected)) if any(expected) else 1.0
    median_ms = 1000 * statistics.median(seconds for seconds, _ in results)
    print(
        f"{name:32} {median_ms:8.3f} ms   recall@10 {recall:.3f}",
        flush=True,
    )


def report_identifiers(shard: Shard, queries: Sequence[Query]) -> None:
    """Each query also runs without its identifier search, so that the difference is that search alone."""
    extra_s, found_count = [], 0
    for query in queries:
        request = SearchRequest(query.text)
        vector = shard.encoder.encode_queries([query.text]).tobytes()
        scan = shard.index.prepare_scan({0: shard.rows}, False)
        scan.search(vector, (10,))
        start_time = time.thread_time()
        scan.search(vector, (10,))
        dense_s = time.thread_time() - start_time
        seconds, ids = shard.search(request)
        extra_s.append(seconds - dense_s)
        found_count += str(query.index) in ids[1]
    print(
        f"{'identifier, on top of dense':32} {1000 * statistics.median(extra_s):8.3f} ms   "
        f"found {found_count}/{len(queries)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("row_count", type=int)
    arguments = parser.parse_args()
    shard, row_count = Shard(arguments.directory), arguments.row_count
    for start in range(0, row_count, ROWS_PER_BUILD):
        shard.add_rows(np.arange(start, min(start + ROWS_PER_BUILD, row_count)))
    segments = shard.terms.get_view().get_segments()
    start_time = time.perf_counter()
    ShardTerms(arguments.directory / "terms", shard)
    print(
        f"per row: {1e6 * shard.apply_s / row_count:.3f} us to apply, "
        f"{1e6 * shard.build_s / row_count:.1f} us to build, "
        f"{sum(map(len, segments)) / row_count:.0f} bytes; {len(segments)} segments open in "
        f"{time.perf_counter() - start_time:.3f} s",
        flush=True,
    )

    queries = QueryGenerator(get_corpus(SEED), [row_count], SEED).generate_queries(10_000)
    texts = [query.text for query in queries if query.kind == QueryKind.SHORT]
    while job := shard.index.plan_job({0: shard.rows}):
        run_index_job(job, shard.encoder.encode_queries(texts[-512:]))
        shard.index.install_job(job)
    texts = texts[:QUERY_COUNT]
    report_searches(shard, "dense", texts)
    report_identifiers(shard, [query for query in queries if query.kind == QueryKind.IDENTIFIER])
    sample = np.arange(min(row_count, 100_000))
    topics = get_corpus(SEED).compute_topics(0, sample)
    for share in SELECTIVITIES:
        report_searches(shard, f"filter {share:.2%}", texts, filter={"share": {"lt": SHARE_COUNT * share}})
        bound = float(np.quantile(topics, share))
        report_searches(
            shard, f"topic filter {np.mean(topics <= bound):.2%}", texts, filter={"topic": {"lte": bound}}
        )
    words = " ".join(get_corpus(SEED).generate_texts(0, sample[:1000])).split()
    common_words = [word for word, _ in Counter(words).most_common(2)]
    report_searches(shard, "most common word", texts, terms=common_words[:1])
    report_searches(shard, "phrase of the two most common", texts[:10], terms=[" ".join(common_words)])
    report_searches(shard, "absent phrase of those two", texts[:10], terms=[" ".join(common_words * 4)])
    report_searches(shard, "group by case", texts, group_by="case_id")


if __name__ == "__main__":
    main()
