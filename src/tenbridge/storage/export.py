"""Reads a shard's database for a backup."""

import threading
import time
from collections.abc import Iterator, Mapping
from itertools import pairwise
from pathlib import Path

from rocksdict import Rdict, RdictIter, ReadOptions

from tenbridge.errors import ConflictError
from tenbridge.protocol.backup import MAX_PAGE_ENTRIES, ExportReply, Section
from tenbridge.storage.database import translate_errors
from tenbridge.storage.rows import RowSnapshot

PAGE_BYTES = 2 * 1024 * 1024
ENTRIES_PER_GIL_RELEASE = 128
ROWS_PER_SEEK = 4_096


class DatabaseExport:
    """The database at the moment of construction. `prefixes` holds the one-byte key prefix of each section.

    The keys of the section None are left out.
    This keeps iterators and no snapshot, because rocksdict's iterators ignore the snapshot they come from.
    """

    def __init__(self, database: Rdict, prefixes: Mapping[Section | None, bytes], rows: RowSnapshot) -> None:
        sections = {prefix: section for section, prefix in prefixes.items()}
        # rocksdict does not copy a bound, so this list must outlive the iterators.
        self._bounds = sorted({b"", b"\xff", *sections, *(bytes([prefix[0] + 1]) for prefix in sections)})
        self._ranges: list[tuple[Section | None, bytes, RdictIter]] = []
        for start_key, stop_key in pairwise(self._bounds):
            options = ReadOptions()
            options.fill_cache(False)  # type: ignore[call-arg]
            options.set_iterate_upper_bound(stop_key)
            self._ranges.append((sections.get(start_key, "state"), start_key, database.iter(options)))
        self._directory = Path(database.path())
        self._rows = rows
        self._lock = threading.Lock()

    def close(self) -> None:
        """Release the table files once a running read ends, even if this object is still referenced."""
        self._ranges = []

    def read_page(self, section: Section, start_key: bytes) -> ExportReply:
        """Blocks. The section without a prefix consists of the keys of no other section."""
        entries: list[tuple[bytes, bytes]] = []
        byte_count = 0
        with self._lock, translate_errors(self._directory):
            for key, value in self._scan_section(section, start_key):
                if len(entries) >= MAX_PAGE_ENTRIES or byte_count >= PAGE_BYTES:
                    return ExportReply(entries, key)
                entries.append((key, value))
                byte_count += len(key) + len(value)
                if len(entries) % ENTRIES_PER_GIL_RELEASE == 0:
                    time.sleep(0)
        return ExportReply(entries, None)

    def _scan_section(self, section: Section, start_key: bytes) -> Iterator[tuple[bytes, bytes]]:
        if not (ranges := self._ranges):
            raise ConflictError("the export is closed, as when it delays an erasure; start a new backup")
        for _, first_key, iterator in (each for each in ranges if each[0] == section):
            if section == "documents":
                yield from self._scan_records(iterator, first_key, int.from_bytes(start_key[1:]))
                continue
            iterator.seek(max(first_key, start_key))
            while iterator.valid():
                yield iterator.key(), iterator.value()
                iterator.next()
            iterator.status()

    def _scan_records(
        self, iterator: RdictIter, prefix: bytes, start_row: int
    ) -> Iterator[tuple[bytes, bytes]]:
        """Seek over long runs of deleted records: a step would visit each of them while holding the GIL.

        The retained records of dead rows are left out.
        """
        for start in range(start_row, self._rows.row_count, ROWS_PER_SEEK):
            for index, row in enumerate(self._rows.find_live_rows(start, start + ROWS_PER_SEEK).tolist()):
                key = prefix + row.to_bytes(8)
                if index:
                    iterator.next()
                if not index or iterator.key() != key:
                    iterator.seek(key)
                iterator.status()
                yield iterator.key(), iterator.value()
