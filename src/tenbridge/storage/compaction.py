"""Physical removal of deleted values from a RocksDB database."""

from pathlib import Path

from rocksdict import BottommostLevelCompaction, CompactOptions, Rdict

from tenbridge.files import list_matching_paths
from tenbridge.protocol.backup import PLAIN_TOMBSTONE_PREFIX
from tenbridge.storage.database import WRITE_BUFFER_BYTES, translate_errors

# Eight files of level 0, and those that they overlap below.
_MAX_RANGE_BYTES = 16 * WRITE_BUFFER_BYTES

KeyRange = tuple[bytes | None, bytes | None]


class Compaction:
    """Removes the values that were deleted before its creation.

    Release the snapshots older than `sequence`, compact every range, call `remove_file_history`, and wait
    until no obsolete file is left.
    """

    def __init__(self, database: Rdict) -> None:
        self._database = database
        self._directory = Path(database.path())
        self.sequence = database.latest_sequence_number()
        self._input_names: set[str] = set()

    def estimate_output_bytes(self) -> int:
        """Return the space that `compact_range` needs before it removes its input files."""
        return min(sum(int(file["size"]) for file in self._database.live_files()), _MAX_RANGE_BYTES)

    def split_key_space(self) -> list[KeyRange]:
        """Return inclusive ranges that cover all keys, about one per table file. Blocks."""
        with translate_errors(self._directory):
            self._database.flush()
        end_keys = sorted({file["end_key"] for file in self._database.live_files()})[:-1]
        # RocksDB logs the bounds of a range, and these keys hold ids.
        end_keys = [key for key in end_keys if not key.startswith(PLAIN_TOMBSTONE_PREFIX)]
        return list(zip([None, *(key + b"\0" for key in end_keys)], [*end_keys, None], strict=True))

    def compact_range(self, key_range: KeyRange) -> None:
        """Blocks. The bottom level is rewritten too: it can hold a value together with its tombstone."""
        self._input_names |= {path.name for path in list_matching_paths(self._directory, r"\d{6,}\.sst")}
        options = CompactOptions()
        options.set_exclusive_manual_compaction(False)
        old_names, old_error_count = self._list_files_starting_in(key_range), self._count_errors()
        # The first mode skips the bottom files that it has just written, but in RocksDB 9.8 also all old ones
        # that follow an old and a new one. The second rewrites them all.
        for mode in (BottommostLevelCompaction.force_optimized(), BottommostLevelCompaction.force()):
            options.set_bottommost_level_compaction(mode)
            self._database.compact_range(*key_range, options)
            # rocksdict discards the status. RocksDB counts a failed compaction, but not one that it skips
            # because of an earlier failure; only the unchanged files reveal that.
            error_count = self._count_errors() - old_error_count
            remaining_names = sorted(old_names & self._list_files_starting_in(key_range))
            if error_count or not remaining_names:
                break
        if error_count or remaining_names:
            raise OSError(
                f"the compaction of database {self._directory} failed with "
                f"error_count={error_count} and remaining_files={remaining_names}"
            )

    def remove_file_history(self) -> None:
        """Remove the MANIFEST and rotated info logs, which name keys of replaced table files. Blocks."""
        self._input_names.add((self._directory / "CURRENT").read_text().strip())
        self.remove_unused_files()
        for path in list_matching_paths(self._directory, r"LOG\.old\.\d+"):
            path.unlink(missing_ok=True)

    def _count_errors(self) -> int:
        """Return the number of failed flushes and compactions since the database was opened."""
        return self._database.property_int_value("rocksdb.background-errors") or 0

    def _list_files_starting_in(self, key_range: KeyRange) -> set[str]:
        first_key, last_key = key_range
        return {
            file["name"]
            for file in self._database.live_files()
            if (first_key or b"") <= file["start_key"] and (last_key is None or file["start_key"] <= last_key)
        }

    def list_obsolete_files(self) -> list[Path]:
        """Return the replaced files that an open iterator still keeps on disk."""
        names = self._input_names - {Path(file["name"]).name for file in self._database.live_files()}
        return [path for name in names if (path := self._directory / name).exists()]

    def remove_unused_files(self) -> None:
        """Blocks. A point read that outlives a compaction leaves its files to the next flush."""
        with translate_errors(self._directory):
            # No entry has this key. RocksDB skips the flush of an empty memtable.
            self._database.delete(b"")
            self._database.flush()
