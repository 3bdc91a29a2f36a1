"""One build's side of the scan benchmark: it opens a site, and runs the searches that it is sent.

Requests and replies are pickles on the standard streams. Only interfaces of all compared builds are used.
"""

import dataclasses
import pickle
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from benchmarks.index.scan_queries import Search
from benchmarks.index.scan_site import (
    build_segments,
    build_terms,
    link_files,
    open_corpus,
    open_vector_index,
    read_description,
)
from benchmarks.index.sites import SHARD_COUNT, create_snapshot, parse_vector_index, select_scores
from tenbridge._native.scan import select_instruction_set
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.loading import load_encoder
from tenbridge.index.hits import select_hits
from tenbridge.protocol.search import QueryBatch, SearchOptions
from tenbridge.terms.scan import ShardScan
from tenbridge.terms.shard_terms import ShardTerms

_EXACT_BATCH_SIZE = 16


def read_anonymous_bytes() -> int:
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(1024 * int(line.split()[1]) for line in lines if line.startswith("RssAnon:"))


class OpenSite:
    """Opens hard links to the site's files, because an index deletes the files of another format."""

    def __init__(self, directory: Path, terms_name: str, segments_name: str) -> None:
        self.encoder = load_encoder(directory / "model.safetensors")
        self.lexical: LexicalModel = self.encoder.lexical
        self.set_omission(self.lexical.document_count > 0)
        self._temporary_directory = tempfile.TemporaryDirectory(prefix="open-", dir=directory)
        links, start_bytes = Path(self._temporary_directory.name), read_anonymous_bytes()
        link_files(directory / f"segments-{segments_name}", links / "index", "*.segment")
        link_files(directory / f"terms-{terms_name}", links / "terms", "*.terms*")
        self.site = open_vector_index(directory, links / "index")
        self.views = {
            shard: ShardTerms(links / "terms" / str(shard), SimpleNamespace(rows=rows)).get_view()
            for shard, rows in self.site.snapshots.items()
        }
        self._scans: dict[tuple[float, bool, bool], ShardScan] = {}
        self._description = read_description(directory)
        self._links, self._start_bytes = links, start_bytes

    def set_omission(self, omits_frequent_terms: bool) -> None:
        if hasattr(self.lexical, "omits_frequent_terms"):
            self.lexical = dataclasses.replace(self.lexical, omits_frequent_terms=omits_frequent_terms)

    def set_weight(self, weight: float) -> None:
        self.lexical = dataclasses.replace(self.lexical, weight=weight)

    def set_instruction_set(self, name: str) -> None:
        select_instruction_set(name)

    def measure_bytes(self) -> dict[str, float]:
        """Per row: the mapped files, and the private memory, which includes dense segments and ids."""
        sizes = {
            name: sum(path.stat().st_blocks * 512 for path in self._links.rglob(pattern))
            for name, pattern in (("vectors", "*.vectors"), ("terms", "*.terms*"))
        } | {"private": read_anonymous_bytes() - self._start_bytes}
        return {name: size / self.site.row_count for name, size in sizes.items()}

    def get_scan(self, search: Search, is_exact: bool) -> ShardScan:
        live_share = search.live_share
        if (key := (live_share, search.filters_by_topic, is_exact)) not in self._scans:
            index, snapshots = self.site.index, self.site.snapshots
            if live_share < 1:
                is_live = np.random.default_rng(0).random(self.site.row_count) < live_share
                if search.filters_by_topic:
                    topics = open_corpus(self._description).compute_topics(0, np.arange(len(is_live)))
                    is_live = topics % round(1 / live_share) == 0
                snapshots = {
                    shard: create_snapshot(shard, is_live[shard::SHARD_COUNT]) for shard in snapshots
                }
            values = {
                "index": index,
                "unfiltered_scan": index.prepare_scan(snapshots, is_exact),
                "exact": is_exact,
                "snapshots": snapshots,
                "views": self.views,
                "readers": {},
            }
            names = [
                each.name for each in dataclasses.fields(ShardScan) if each.default is dataclasses.MISSING
            ]
            self._scans[key] = ShardScan(**{name: values.get(name) for name in names})
        return self._scans[key]

    def create_batch(self, searches: Sequence[Search]) -> QueryBatch:
        texts = [each.text for each in searches]
        terms = [self.lexical.parse_query(text).content for text in texts] if searches[0].is_hybrid else ()
        return QueryBatch(
            version=1,
            sha256="",
            vectors=self.encoder.encode_queries(texts).tobytes(),
            limits=tuple(each.k for each in searches),
            options=SearchOptions(),
            scored_terms=tuple(terms),
        )

    def describe_scores(self, searches: Sequence[Search]) -> list[bytes]:
        """Return, for each search, everything that determines its exact scores at this site."""
        batches = [self.create_batch([each]) for each in searches]
        return [
            repr(
                (batch.vectors, batch.scored_terms, search.k, search.live_share, search.filters_by_topic)
            ).encode()
            for batch, search in zip(batches, searches, strict=True)
        ]

    def time_searches(self, searches: Sequence[Search]) -> list[tuple[float, np.ndarray]]:
        """Return each search's CPU seconds, over all threads, and its scores."""
        results = []
        for search in searches:
            scan, batch = self.get_scan(search, False), self.create_batch([search])
            start_time = time.process_time()
            block = run_scan(scan, batch)
            results.append((time.process_time() - start_time, *select_scores([block], batch.limits)))
        return results

    def compute_exact_scores(self, searches: Sequence[Search], thread_count: int) -> list[np.ndarray]:
        return [np.array([hit[2] for hit in hits]) for hits in self._find_hits(searches, True, thread_count)]

    def find_rows(self, searches: Sequence[Search], is_exact: bool, thread_count: int) -> list[list[int]]:
        """Return the document indexes of each search's hits."""
        results = self._find_hits(searches, is_exact, thread_count)
        return [[parse_vector_index(hit[1]) for hit in hits] for hits in results]

    def _find_hits(self, searches: Sequence[Search], is_exact: bool, thread_count: int) -> list[list[tuple]]:
        groups: dict[tuple[float, bool, bool], list[int]] = {}
        for index, search in enumerate(searches):
            groups.setdefault((search.live_share, search.is_hybrid, search.filters_by_topic), []).append(
                index
            )
        tasks = [
            (self.get_scan(searches[indexes[0]], is_exact), indexes[start : start + _EXACT_BATCH_SIZE])
            for indexes in groups.values()
            for start in range(0, len(indexes), _EXACT_BATCH_SIZE)
        ]

        def run_task(scan: ShardScan, indexes: list[int]) -> dict[int, list[tuple]]:
            batch = self.create_batch([searches[index] for index in indexes])
            return dict(zip(indexes, select_hits([run_scan(scan, batch)], batch.limits), strict=True))

        hits: dict[int, list[tuple]] = {}
        with ThreadPoolExecutor(thread_count) as pool:
            for result in pool.map(lambda task: run_task(*task), tasks):
                hits |= result
        return [hits[index] for index in range(len(searches))]


def run_scan(scan: ShardScan, batch: QueryBatch) -> bytes:
    steps = scan.find_hits(batch)
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        return stop.value.block


def build_missing_indexes(directory: Path, terms_name: str, segments_name: str, process_count: int) -> None:
    """Each index's directory gets a file with its build's CPU seconds."""
    for name, build in (
        (f"terms-{terms_name}", lambda output: build_terms(directory, output, process_count)),
        (f"segments-{segments_name}", lambda output: build_segments(directory, output)),
    ):
        if not (directory / name).exists():
            with tempfile.TemporaryDirectory(prefix="build-", dir=directory) as temporary_directory:
                output_directory = Path(temporary_directory, name)
                seconds = build(output_directory)
                (output_directory / "build-seconds").write_text(str(seconds))
                output_directory.rename(directory / name)


def main() -> None:
    directory, terms_name, segments_name, process_count = sys.argv[1:]
    requests, replies = sys.stdin.buffer, sys.stdout.buffer
    sys.stdout = sys.stderr
    # Memory that a build leaves allocated would distort `measure_bytes`.
    with ProcessPoolExecutor(1) as pool:
        pool.submit(
            build_missing_indexes, Path(directory), terms_name, segments_name, int(process_count)
        ).result()
    site = OpenSite(Path(directory), terms_name, segments_name)
    while requests.peek(1):
        method, arguments = pickle.load(requests)
        pickle.dump(getattr(site, method)(*arguments), replies)
        replies.flush()


if __name__ == "__main__":
    main()
