"""Opening, copying and replacing one replica's RocksDB database."""

import logging
import os
import shutil
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

from rocksdict import (
    AccessType,
    BlockBasedOptions,
    Checkpoint,
    DBCompressionType,
    Options,
    Rdict,
    ReadOptions,
    WriteOptions,
)

from tenbridge.errors import DatabaseCorruptionError, UnavailableError
from tenbridge.files import list_matching_paths, sync_path

logger = logging.getLogger(__name__)

ItemT = TypeVar("ItemT")

WRITE_BUFFER_BYTES = 32 * 1024 * 1024
SCAN_SLICE_S = 0.0003

_FOREIGN_OPEN_ATTEMPTS = 4
_FLUSHED_FILE_REGEX = r"CURRENT|MANIFEST-\d+|\d+\.sst"
_CORRUPTION_MARKER = "CORRUPT"
_QUARANTINE_REGEX = r"corrupt-\d+"


@cache
def _create_options() -> Options:
    table_options = BlockBasedOptions()
    table_options.set_bloom_filter(10, False)
    # Hits are spread over all documents, so a block cache would only add a third to each read.
    table_options.disable_cache()
    options = Options(raw_mode=True)
    options.create_if_missing(True)
    options.set_block_based_table_factory(table_options)
    options.set_compression_type(DBCompressionType.lz4())
    options.set_write_buffer_size(WRITE_BUFFER_BYTES)
    options.set_max_write_buffer_number(4)
    options.set_max_background_jobs(4)
    # Every flushed file spans all key prefixes, so its compaction rewrites the whole next level. A small
    # level bounds that, and the ascending records then move down unchanged (journal/site-profile.md).
    # Level 0 is compacted once it has eight files or the base level's size, which two full flushes reach.
    options.set_level_zero_file_num_compaction_trigger(8)
    options.set_max_bytes_for_level_base(WRITE_BUFFER_BYTES)
    options.set_target_file_size_base(WRITE_BUFFER_BYTES)
    options.set_max_file_opening_threads(1)
    options.set_keep_log_file_num(2)
    options.set_max_log_file_size(1024 * 1024)
    options.set_stats_dump_period_sec(0)
    # A MANIFEST names the first and last key of removed table files too, so every change starts a new one.
    options.set_max_manifest_file_size(1)
    # RocksDB throttles a writer by sleeping, which here would stop the node's event loop.
    options.set_level_zero_slowdown_writes_trigger(200)
    options.set_level_zero_stop_writes_trigger(400)
    return options


@contextmanager
def translate_errors(directory: Path, *, is_opening: bool = False) -> Iterator[None]:
    """Raise a failure of the database as OSError, or mark it and raise DatabaseCorruptionError.

    rocksdict raises plain Exception; only RocksDB's message tells damage from a full disk or a lock.
    """
    try:
        yield
    except Exception as error:
        if type(error) is not Exception:
            raise
        message = str(error)
        is_corrupt = (
            message.startswith("Corruption")
            or ("While pread" in message and "Input/output error" in message)
            or (is_opening and "No such file" in message)
        )
        if not is_corrupt:
            raise OSError(f"database {directory}: {message}") from error
        with suppress(OSError):
            (directory / _CORRUPTION_MARKER).touch(exist_ok=False)
            logger.error("database %s is corrupt: %s", directory, message)
        advice = "; if no other replica has it, restore the site from a backup" if is_opening else ""
        raise DatabaseCorruptionError(f"database {directory} is corrupt{advice}") from error
    except BaseException as error:
        # A Rust panic is no `Exception`, so it would bypass every caller's handler. It cannot be imported.
        if type(error).__name__ != "PanicException":
            raise
        raise OSError(f"database {directory}: rocksdict panicked: {error}") from error


def open_database(directory: Path, *, read_only: bool = False) -> Rdict:
    """The shard's log is the write-ahead log: a crash returns the database to its last flush."""
    access_type = AccessType.read_only() if read_only else AccessType.read_write()
    options = _create_options()
    # Without `column_families`, rocksdict reopens a database with a block cache and no Bloom filter.
    database = Rdict(str(directory), options, {"default": options}, access_type)
    write_options = WriteOptions()
    write_options.disable_wal = True  # type: ignore[method-assign,assignment]
    database.set_write_options(write_options)
    return database


def open_foreign_database(directory: Path) -> Rdict:
    """Open the flushed state of a database that another process writes, and keep its files open.

    That process can remove a file at any time, so a failure is repeated and does not indicate corruption.
    Even a read-only open creates its directory and writes a file there, so it gets a directory of links.
    If the reader is killed meanwhile, the next `DatabaseDirectory` removes that.
    """
    message = ""
    for _ in range(_FOREIGN_OPEN_ATTEMPTS):
        try:
            with TemporaryDirectory(prefix="reader-", dir=directory.parent) as link_directory:
                for path in list_matching_paths(directory.absolute(), _FLUSHED_FILE_REGEX):
                    os.symlink(path, f"{link_directory}/{path.name}")
                return open_database(Path(link_directory), read_only=True)
        except Exception as error:
            message = str(error)
    raise UnavailableError(f"could not open database {directory}: {message}")


def copy_database(database: Rdict, directory: Path) -> None:
    # The checkpoint also flushes, but holds the GIL; this flush releases it and leaves little to do.
    database.flush()
    Checkpoint(database).create_checkpoint(str(directory))


def pace_iteration(items: Iterable[ItemT]) -> Iterator[ItemT]:
    """Pause after each short slice of a loop that holds the GIL, as a database iterator does.

    Otherwise the event loop would wait for the GIL after each of its system calls
    (journal/corruption-repair.md).
    """
    pause_time = time.monotonic() + SCAN_SLICE_S
    for item in items:
        yield item
        if time.monotonic() >= pause_time:
            time.sleep(SCAN_SLICE_S)
            pause_time = time.monotonic() + SCAN_SLICE_S


def scan_prefix(database: Rdict, prefix: bytes, start: bytes = b"") -> Iterator[tuple[bytes, bytes]]:
    """Without an upper bound, the step after the last key would visit every deleted key that follows it."""
    options = ReadOptions()
    if stem := prefix.rstrip(b"\xff"):
        # rocksdict does not copy the bound, so this variable must outlive the iteration.
        stop_key = stem[:-1] + bytes([stem[-1] + 1])
        options.set_iterate_upper_bound(stop_key)
    iterator = database.iter(options)
    iterator.seek(prefix + start)
    while iterator.valid():
        yield iterator.key()[len(prefix) :], iterator.value()
        iterator.next()
    with translate_errors(Path(database.path())):
        iterator.status()


def read_floor_entry(database: Rdict, key: bytes) -> tuple[bytes, bytes]:
    """Return the entry with the greatest key up to `key`, which must exist."""
    iterator = database.iter()
    iterator.seek_for_prev(key)
    iterator.status()
    return iterator.key(), iterator.value()


class DatabaseDirectory:
    """Numbered generations of a database; the highest is current.

    A replacement gets a new path because a reader may keep the previous database, and its lock, open.
    """

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        for path in list_matching_paths(directory, r"reader-\w+"):
            shutil.rmtree(path, ignore_errors=True)
        self._directory = directory
        self._generation = max((int(path.name) for path in self.list_generations()), default=0)
        self.has_quarantined_database = any(list_matching_paths(directory, _QUARANTINE_REGEX))

    def sync_ancestors(self) -> None:
        """RocksDB flushes only its own directory. Call it once that exists, before the log is compacted."""
        for directory in self.current_path.parents[:3]:
            sync_path(directory)

    @property
    def current_path(self) -> Path:
        return self._directory / str(self._generation)

    def list_generations(self) -> list[Path]:
        return [path for path in list_matching_paths(self._directory, r"0|[1-9]\d*") if path.is_dir()]

    def replace_current(self, source: Path) -> None:
        self._generation += 1
        source.rename(self.current_path)
        sync_path(self._directory)

    def is_marked_corrupt(self) -> bool:
        return os.access(f"{self._directory}/{self._generation}/{_CORRUPTION_MARKER}", os.F_OK)

    def quarantine_current(self) -> Path:
        """Start an empty generation. The damaged files are kept in case no peer has an intact copy."""
        source = self.current_path
        destination = self._directory / f"corrupt-{self._generation}"
        self._generation += 1
        self.current_path.mkdir()
        source.rename(destination)
        sync_path(self._directory)
        self.has_quarantined_database = True
        return destination

    def remove_quarantined_databases(self) -> None:
        for path in list_matching_paths(self._directory, _QUARANTINE_REGEX):
            shutil.rmtree(path)
        self.has_quarantined_database = False

    def remove_old_generations(self) -> None:
        for path in self.list_generations():
            if int(path.name) < self._generation:
                shutil.rmtree(path, ignore_errors=True)
