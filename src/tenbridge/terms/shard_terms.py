"""One shard's term index: a chain of immutable parts that covers every applied row."""

import logging
import time
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from itertools import pairwise, takewhile
from pathlib import Path
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from tenbridge.errors import CorruptionError, UnavailableError
from tenbridge.files import list_matching_paths, remove_temporary_files
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.segment import (
    MAX_SEGMENT_ROWS,
    PendingRows,
    Segment,
    build_segment,
    load_segment,
    merge_segments,
    save_segments,
)

logger = logging.getLogger(__name__)

Part = Segment | PendingRows
# Blocks, and returns the segment that replaces the parts in its row range.
TermJob = Callable[[], Segment]

# Searches index less than these themselves, which costs less than a job.
MIN_JOB_PARTS = 16
MIN_JOB_BYTES = 32 * 1024
# A replica with more pending rows leaves term searches to its peers.
MAX_PENDING_ROWS = 65_536
# Writes wait while the pending rows would give more index than this, which takes about 0.15 s to build.
# A table of numbers gives 20 times the index of prose, so a row count alone does not bound that time.
MAX_BACKLOG_BYTES = 8 * 1024 * 1024
# Beyond this, pending rows are read from the store again instead of being held in memory.
MAX_HELD_BYTES = 64 * 1024 * 1024
# A segment below both stays in memory, and is built again after a restart.
MIN_FILE_ROWS = 1_024
MIN_FILE_BYTES = 1024 * 1024
MAX_MERGE_BYTES = 256 * 1024 * 1024
MAX_DEAD_SHARE = 0.3
ROWS_PER_STORED_PART = 1_024
ASSUMED_STORED_PART_BYTES = 512 * 1024
_ROWS_PER_READ = 128


class RowSource(Protocol):
    @property
    def rows(self) -> RowSnapshot: ...

    def open_reader(self) -> DocumentReader: ...


class TermView:
    """Finds every row that was live when the view was taken. Safe to use from any thread."""

    def __init__(self, parts: tuple[Part, ...]) -> None:
        self.parts = parts
        self._segments: tuple[memoryview, ...] | None = None
        self._scored_postings: tuple[memoryview, ...] | None = None

    @cached_property
    def pending_parts(self) -> list[PendingRows]:
        return [part for part in self.parts if isinstance(part, PendingRows)]

    @cached_property
    def pending_row_count(self) -> int:
        return sum(part.stop - part.start for part in self.pending_parts)

    @property
    def is_searchable(self) -> bool:
        return self.pending_row_count <= MAX_PENDING_ROWS

    def get_segments(self) -> tuple[memoryview, ...]:
        if self._segments is None:
            self._segments = tuple([part.get_segment().content for part in self.parts])
        return self._segments

    def list_unbuilt_parts(self) -> Sequence[PendingRows]:
        """Return the rows that `get_scored_postings` would have to index first."""
        if self._scored_postings is not None:
            return ()
        return [part for part in self.pending_parts if not part.has_scored_postings]

    def get_scored_postings(self) -> tuple[memoryview, ...]:
        if self._scored_postings is None:
            self._scored_postings = tuple([part.get_scored_postings() for part in self.parts])
        return self._scored_postings


class ShardTerms:
    """`__init__` and jobs block. One thread calls all other methods, and runs one job at a time.

    Rows are immutable, so a segment stays valid across restarts and snapshots. Any row range without a valid
    file is pending, and is indexed from the store.
    """

    def __init__(
        self,
        directory: Path,
        source: RowSource,
        is_replicated: bool = True,
        on_damage: Callable[[], object] = lambda: None,
    ) -> None:
        """Any thread may call `on_damage`, after which `plan_job` replaces a segment."""
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self._source = source
        self._on_damage = on_damage
        # Called when the view of unchanged rows is replaced.
        self.on_change: Callable[[], None] = lambda: None
        self._view = TermView(())
        self._stop = 0
        self._held_parts: set[PendingRows] = set()
        self._held_bytes = 0
        self._index_bytes_per_row = 0.0
        for segment in sorted(
            _load_segments(directory, on_damage), key=lambda each: (each.start, -each.stop)
        ):
            # After a crash, the store can be behind the segments until it has replayed the log. A shard's
            # only replica may have lost that part of its log, and then assigns the same rows again.
            is_trusted = is_replicated or not _is_newer(segment, source.rows)
            if is_trusted and self._stop <= segment.start <= max(self._stop, source.rows.row_count):
                self._cover_stored_rows(segment.start)
                self._append_parts([segment])
            elif segment.path is not None:
                segment.path.unlink()

    def get_view(self) -> TermView:
        """Return the view that belongs to the source's present `rows`."""
        self._cover_stored_rows(self._source.rows.row_count)
        return self._view

    def add_records(self, first_row: int, records: Sequence[bytes]) -> None:
        """Take note of the rows that the source is about to publish."""
        start, stop = max(self._stop, first_row), first_row + len(records)
        if start < stop and self._held_bytes < MAX_HELD_BYTES:
            self._cover_stored_rows(start)
            new_records = records[start - first_row :]
            part = PendingRows(
                start, stop, sum(map(len, new_records)), lambda: (range(start, stop), new_records)
            )
            self._held_parts.add(part)
            self._held_bytes += part.byte_count
            self._append_parts([part])

    def is_falling_behind(self) -> bool:
        """Return whether writes should wait for the builds. A replica that rebuilds its index delays none."""
        row_count = self._view.pending_row_count
        if row_count > MAX_PENDING_ROWS // 2:
            return self._view.is_searchable
        return row_count * self._index_bytes_per_row > MAX_BACKLOG_BYTES and self.is_build_due()

    def count_backlog_bytes(self) -> int:
        """Return the size of the new rows that await a job, unless this replica rebuilds its index."""
        return self._held_bytes if self._view.is_searchable and self.is_build_due() else 0

    def is_build_due(self) -> bool:
        pending = self._view.pending_parts
        return len(pending) >= MIN_JOB_PARTS or sum(part.byte_count for part in pending) >= MIN_JOB_BYTES

    def plan_job(self, purged_rows: RowSnapshot | None = None) -> TermJob | None:
        """Return the next job, or None. With `purged_rows`, the jobs drop the rows that are dead in it."""
        rows = self._source.rows
        if self._stop > rows.row_count:
            if purged_rows is not None:
                raise UnavailableError(
                    f"row_count={rows.row_count} is behind the term index; replay is running"
                )
            return None
        self._discard_damaged_segments()
        view = self.get_view()
        pending = view.pending_parts
        if pending and (
            self.is_build_due() if purged_rows is None else pending[0].start < purged_rows.row_count
        ):
            index = view.parts.index(pending[0])
            run_length = len(list(takewhile(lambda part: isinstance(part, PendingRows), view.parts[index:])))
            earlier = [part for part in view.parts[:index] if isinstance(part, Segment)]
            return partial(self._build_rows, earlier, pending[:run_length], rows)
        for part in view.parts:
            if isinstance(part, Segment) and _is_stale(part, rows, purged_rows):
                return partial(self._merge_segments, [part], rows)
        return None

    def install_segment(self, segment: Segment) -> list[Part]:
        """Return the replaced parts for `remove_files`. Earlier views keep their mappings."""
        parts = self._view.parts
        before = [part for part in parts if part.stop <= segment.start]
        after = [part for part in parts if part.start >= segment.stop]
        replaced = list(parts[len(before) : len(parts) - len(after)])
        self._view = TermView((*before, segment, *after))
        self._held_parts.difference_update(replaced)
        self._held_bytes = sum(part.byte_count for part in self._held_parts)
        self.on_change()
        return replaced

    def remove_files(self, replaced: list[Part], segment: Segment) -> None:
        """Blocks, because the last reference to a large deleted file frees its pages."""
        while replaced:
            part = replaced.pop()
            if isinstance(part, Segment) and part.path is not None and part.path != segment.path:
                part.path.unlink(missing_ok=True)

    def _append_parts(self, parts: Sequence[Part]) -> None:
        self._view = TermView((*self._view.parts, *parts))
        self._stop = parts[-1].stop

    def _cover_stored_rows(self, stop: int) -> None:
        if self._stop < stop:
            self._append_parts(self._list_stored_parts(self._stop, stop))

    def _list_stored_parts(self, first_row: int, stop: int) -> list[PendingRows]:
        snapshot, reader, parts = self._source.rows, self._source.open_reader(), []
        for start, part_stop in pairwise([*range(first_row, stop, ROWS_PER_STORED_PART), stop]):
            read_records = partial(_read_stored_records, reader, snapshot.find_live_rows(start, part_stop))
            parts.append(PendingRows(start, part_stop, ASSUMED_STORED_PART_BYTES, read_records))
        return parts

    def _discard_damaged_segments(self) -> None:
        for part in self._view.parts:
            if isinstance(part, Segment) and part.path is not None and part.is_damaged:
                logger.warning("discarding the corrupt term segment path=%s", part.path)
                parts, index = self._view.parts, self._view.parts.index(part)
                stored_parts = self._list_stored_parts(part.start, part.stop)
                part.path.unlink(missing_ok=True)
                self._view = TermView((*parts[:index], *stored_parts, *parts[index + 1 :]))
                self.on_change()

    def _build_rows(self, earlier: list[Segment], run: list[PendingRows], rows: RowSnapshot) -> Segment:
        """A segment absorbs its predecessors until one covers more rows, so n rows need O(log n) segments."""
        segments = [build_segment(run, in_background=True)]
        size = len(segments[0].content)
        self._index_bytes_per_row = size / (segments[0].stop - segments[0].start)
        for segment in reversed(earlier):
            size += len(segment.content)
            if (
                segment.stop - segment.start > segments[-1].stop - segment.stop
                or size > MAX_MERGE_BYTES
                or segments[-1].stop - segment.start > MAX_SEGMENT_ROWS
            ):
                break
            segments.insert(0, segment)
        return self._merge_segments(segments, rows)

    def _merge_segments(self, segments: list[Segment], rows: RowSnapshot) -> Segment:
        size = sum(len(segment.content) for segment in segments)
        if segments[-1].stop - segments[0].start < MIN_FILE_ROWS and size < MIN_FILE_BYTES:
            return merge_segments(segments, rows)
        return save_segments(self._directory, segments, rows, self._on_damage)


def _is_newer(segment: Segment, rows: RowSnapshot) -> bool:
    """Return whether `segment` reflects a put or a delete that `rows` does not."""
    return (
        segment.stop > rows.row_count
        or count_set_bits(rows.liveness, segment.start, segment.stop) > segment.stored_count
    )


def _is_stale(segment: Segment, rows: RowSnapshot, purged_rows: RowSnapshot | None) -> bool:
    """A segment that reaches beyond `purged_rows` was written later, and so lacks the rows dead in it."""
    if purged_rows is None:
        live_count = count_set_bits(rows.liveness, segment.start, segment.stop)
        return live_count < (1 - MAX_DEAD_SHARE) * segment.stored_count
    return (
        segment.stop <= purged_rows.row_count
        and count_set_bits(purged_rows.liveness, segment.start, segment.stop) < segment.stored_count
    )


def _load_segments(directory: Path, on_damage: Callable[[], object]) -> list[Segment]:
    remove_temporary_files(directory)
    segments = []
    for path in filter(Path.is_file, list_matching_paths(directory, r"\d+-\d+\.terms\d+")):
        try:
            segments.append(load_segment(path, on_damage))
        except CorruptionError as error:
            logger.warning("discarding a file: %s", error)
            path.unlink()
    return segments


def _read_stored_records(
    reader: DocumentReader, live_rows: NDArray[np.int64]
) -> tuple[list[int], list[bytes]]:
    rows: list[int] = live_rows.tolist()
    records: list[bytes] = []
    for offset in range(0, len(rows), _ROWS_PER_READ):
        records += reader.read_records(rows[offset : offset + _ROWS_PER_READ])
        time.sleep(0)  # Lets the event loop take the GIL.
    return rows, records
