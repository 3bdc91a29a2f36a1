"""One shard's term index during a bulk load and then under single puts: segments, CPU, writes and pauses.

python -m benchmarks.term_merges DIRECTORY --rows 1250000 --puts 100000

It also runs under the interpreter of an older build. A thread runs the jobs, while the main thread
measures how late its 1 ms sleeps end, as an event loop would.
"""

import inspect
import itertools
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from benchmarks.arguments import create_directory_parser
from benchmarks.corpus import get_corpus
from benchmarks.index.scan_site import LOADED_ROWS_PER_S, ROWS_PER_BUILD
from benchmarks.index.scan_worker import read_anonymous_bytes
from tenbridge.protocol.documents import Document
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.shard_terms import ShardTerms

SLOW_ROWS_PER_S = 40
DISTINCT_TEXT_COUNT = 200_000


class Shard:
    def __init__(self, directory: Path, row_count: int) -> None:
        self._liveness = np.full(row_count // 8 + 8, 255, np.uint8)
        self._source = SimpleNamespace(rows=self._create_snapshot(0))
        self._terms = ShardTerms(directory, self._source)
        self._has_rate = "rows_per_s" in inspect.signature(self._terms.plan_job).parameters
        texts = get_corpus(1).generate_texts(0, np.arange(DISTINCT_TEXT_COUNT))
        self._records: Iterator[bytes] = itertools.cycle(
            [msgspec.msgpack.encode(Document("", each)) for each in texts]
        )

    def _create_snapshot(self, row_count: int) -> RowSnapshot:
        return RowSnapshot(
            row_count, row_count, self._liveness, np.zeros(1, np.uint64), np.zeros(1, np.uint8)
        )

    def write_rows(self, row_count: int, rows_per_put: int, rows_per_s: float) -> str:
        """Return a report."""
        terms, options = self._terms, {"rows_per_s": rows_per_s} if self._has_rate else {}
        start_time, file_bytes, longest_s, part_counts = time.process_time(), 0, 0.0, []
        for _ in range(max(row_count // rows_per_put, 1)):
            start = self._source.rows.row_count
            terms.add_records(start, list(itertools.islice(self._records, min(rows_per_put, row_count))))
            self._source.rows = self._create_snapshot(start + min(rows_per_put, row_count))
            is_due = terms.is_build_due() or not row_count
            while is_due and (job := terms.plan_job(**options)):
                job_time = time.perf_counter()
                segment = job()
                terms.remove_files(terms.install_segment(segment), segment)
                file_bytes += len(segment.content) if segment.path else 0
                longest_s = max(longest_s, time.perf_counter() - job_time)
            view = terms.get_view()
            part_counts.append((len(view.parts) - len(view.pending_parts), len(view.pending_parts)))
        segment_count, pending_count = np.mean(part_counts, axis=0)
        return (
            f"{time.process_time() - start_time:.1f} CPU s, {file_bytes / 1e9:.2f} GB written, longest job "
            f"{longest_s:.1f} s, mean of {segment_count:.1f} segments and {pending_count:.1f} pending parts"
        )


def report_phase(name: str, shard: Shard, *arguments: float) -> None:
    delays, start_bytes, max_bytes = [], read_anonymous_bytes(), 0
    with ThreadPoolExecutor(1) as executor:
        report = executor.submit(shard.write_rows, *arguments)
        while not (delays and report.done()):
            start_time = time.perf_counter()
            time.sleep(0.001)
            delays.append(time.perf_counter() - start_time - 0.001)
            if len(delays) % 50 == 1:
                max_bytes = max(max_bytes, read_anonymous_bytes())
    print(
        f"{name}: {report.result()}; longest pause {1e3 * max(delays):.0f} ms, "
        f"peak private memory {(max_bytes - start_bytes) / 1e6:+.0f} MB",
        flush=True,
    )


def main() -> None:
    parser = create_directory_parser(__doc__, rows=1_250_000, puts=100_000)
    options = parser.parse_args()
    shard = Shard(options.directory, options.rows + options.puts)
    report_phase("Bulk load", shard, options.rows, ROWS_PER_BUILD, LOADED_ROWS_PER_S)
    report_phase("Pause", shard, 0, 1, 0)
    report_phase("Single puts", shard, options.puts, 1, SLOW_ROWS_PER_S)


if __name__ == "__main__":
    main()
