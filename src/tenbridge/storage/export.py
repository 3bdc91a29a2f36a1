"""Reads a shard's database for a backup."""

import threading
import time
from collections.abc import Mapping
from pathlib import Path

from rocksdict import Rdict, RdictIter, ReadOptions

from tenbridge.errors import ConflictError
from tenbridge.protocol.backup import ExportReply, Section
from tenbridge.storage.database import translate_errors

PAGE_ENTRIES = 8_192
PAGE_BYTES = 2 * 1024 * 1024
ENTRIES_PER_GIL_RELEASE = 128


class DatabaseExport:
    """The database at the moment of construction. `prefixes` holds the one-byte key prefix of each section.

    This keeps one iterator and no snapshot, because rocksdict's iterators ignore the snapshot they come from.
    """

    def __init__(self, database: Rdict, prefixes: Mapping[Section, bytes]) -> None:
        options = ReadOptions()
        options.fill_cache(False)  # type: ignore[call-arg]
        self._iterator: RdictIter | None = database.iter(options)
        self._directory = Path(database.path())
        self._prefixes = prefixes
        self._lock = threading.Lock()

    def close(self) -> None:
        """Release the table files once a running read ends, even if this object is still referenced."""
        self._iterator = None

    def read_page(self, section: Section, start_key: bytes) -> ExportReply:
        """Blocks. The section without a prefix consists of the keys of no other section."""
        prefix = self._prefixes.get(section, b"")
        skipped_prefixes = () if prefix else tuple(self._prefixes.values())
        entries: list[tuple[bytes, bytes]] = []
        byte_count = 0
        if (iterator := self._iterator) is None:
            raise ConflictError("the export is closed; start a new backup")
        with self._lock, translate_errors(self._directory):
            iterator.seek(max(prefix, start_key))
            while iterator.valid() and (key := iterator.key()).startswith(prefix):
                if key.startswith(skipped_prefixes):
                    iterator.seek(bytes([key[0] + 1]))
                    continue
                if len(entries) >= PAGE_ENTRIES or byte_count >= PAGE_BYTES:
                    return ExportReply(entries, key)
                entries.append((key, value := iterator.value()))
                byte_count += len(key) + len(value)
                iterator.next()
                if len(entries) % ENTRIES_PER_GIL_RELEASE == 0:
                    time.sleep(0)
            iterator.status()
        return ExportReply(entries, None)
