"""Physical removal of deleted values from a RocksDB database."""

from pathlib import Path

from rocksdict import BottommostLevelCompaction, CompactOptions, Rdict

from tenbridge.storage.database import translate_errors

KeyRange = tuple[bytes | None, bytes | None]


class Compaction:
    """Removes the values that were deleted before its creation.

    Wait until `has_older_readers` is false, compact every range, and wait until no obsolete file is left.
    """

    def __init__(self, database: Rdict) -> None:
        self._database = database
        self._directory = Path(database.path())
        self._sequence = database.latest_sequence_number()
        self._input_names: set[str] = set()

    def has_older_readers(self) -> bool:
        """A compaction keeps every value that an open RocksDB snapshot can read."""
        read_property = self._database.property_int_value
        oldest_sequence = read_property("rocksdb.oldest-snapshot-sequence") or 0
        return bool(read_property("rocksdb.num-snapshots")) and oldest_sequence < self._sequence

    def split_key_space(self) -> list[KeyRange]:
        """Return inclusive ranges that cover all keys, about one per table file. Blocks."""
        with translate_errors(self._directory):
            self._database.flush()
        end_keys = sorted({file["end_key"] for file in self._database.live_files()})[:-1]
        return list(zip([None, *(key + b"\0" for key in end_keys)], [*end_keys, None], strict=True))

    def compact_range(self, key_range: KeyRange) -> None:
        """Blocks. The bottom level is rewritten too: it can hold a value together with its tombstone."""
        self._input_names |= {path.name for path in self._directory.glob("*.sst")}
        options = CompactOptions()
        options.set_exclusive_manual_compaction(False)
        options.set_bottommost_level_compaction(BottommostLevelCompaction.force_optimized())
        self._database.compact_range(*key_range, options)
        # `compact_range` discards RocksDB's status, so a failure shows only in this counter.
        if error_count := self._database.property_int_value("rocksdb.background-errors"):
            raise OSError(f"database {self._directory} reports background_errors={error_count}")

    def list_obsolete_files(self) -> list[Path]:
        """Return the replaced files that an open iterator still keeps on disk."""
        names = self._input_names - {Path(file["name"]).name for file in self._database.live_files()}
        return [path for name in names if (path := self._directory / name).exists()]
