import os
import threading

import pytest

from tenbridge.storage.compaction import Compaction
from tenbridge.storage.database import open_database
from tenbridge.storage.read_snapshots import ReadSnapshots
from tests.support import wait_until


def is_on_disk(directory, content):
    return any(content in path.read_bytes() for path in directory.iterdir())


def run_compaction(compaction):
    for key_range in compaction.split_key_space():
        compaction.compact_range(key_range)


def test_value_that_a_reader_kept_in_the_bottom_level_is_removed_afterwards(tmp_path):
    database, canary = open_database(tmp_path), os.urandom(64)
    database[b"a"], database[b"b"] = canary, b"kept"
    snapshots = ReadSnapshots(database)
    reader = snapshots.open_snapshot()
    database.delete(b"a")
    compaction = Compaction(database)
    assert snapshots.list_older_snapshots(compaction.sequence)
    run_compaction(compaction)
    assert is_on_disk(tmp_path, canary)

    newer_reader = snapshots.open_snapshot()
    del reader
    assert not snapshots.list_older_snapshots(compaction.sequence)
    run_compaction(compaction)
    assert not is_on_disk(tmp_path, canary)
    assert newer_reader.read_value(b"b") == b"kept"


def test_file_that_an_iterator_keeps_is_reported(tmp_path):
    database, canary = open_database(tmp_path), os.urandom(64)
    database[b"a"] = canary
    database.flush()
    iterator = database.iter()
    database.delete(b"a")
    compaction = Compaction(database)
    run_compaction(compaction)
    assert [canary in path.read_bytes() for path in compaction.list_obsolete_files()].count(True) == 1
    del iterator
    assert compaction.list_obsolete_files() == []
    assert not is_on_disk(tmp_path, canary)


def test_ranges_cover_the_keys_of_every_file(tmp_path):
    database = open_database(tmp_path)
    canaries = {bytes([prefix, suffix]): os.urandom(64) for prefix in range(3) for suffix in range(3)}
    for key, canary in canaries.items():
        database[key] = canary
        if key[1] == 2:
            database.flush()
    for key in canaries:
        database.delete(key)
    compaction = Compaction(database)
    assert len(compaction.split_key_space()) > 1
    run_compaction(compaction)
    assert not any(is_on_disk(tmp_path, canary) for canary in canaries.values())


def fail_compaction(directory, link_target):
    """Return a database whose compaction has failed, because its output files linked to `link_target`."""
    database, canary = open_database(directory), os.urandom(64)
    database[b"a"], database[b"b"] = canary, b"kept"
    database.flush()
    database.delete(b"a")
    database.flush()
    links = [path for number in range(100) if not (path := directory / f"{number:06d}.sst").exists()]
    for link in links:
        link.symlink_to(link_target)
    with pytest.raises(OSError, match="database"):
        run_compaction(Compaction(database))
    for link in links:
        link.unlink(missing_ok=True)
    return database, canary


def test_compaction_succeeds_after_one_has_run_out_of_space(tmp_path):
    database, canary = fail_compaction(tmp_path, "/dev/full")
    run_compaction(Compaction(database))
    assert not is_on_disk(tmp_path, canary)


def test_compaction_that_rocksdb_skips_after_a_fatal_error_is_a_failure(tmp_path):
    database, canary = fail_compaction(tmp_path, tmp_path / "absent" / "file")
    with pytest.raises(OSError, match="database"):
        Compaction(database).compact_range((None, None))
    assert is_on_disk(tmp_path, canary)


def test_file_that_a_concurrent_read_kept_is_removed(tmp_path):
    database, keys = open_database(tmp_path), [b"a"] * 500_000

    def compact_beside_read():
        """The read holds its files for only a part of its duration."""
        compaction = Compaction(database)
        (thread := threading.Thread(target=database.get, args=(keys,))).start()
        while thread.is_alive() and not compaction.list_obsolete_files():
            database[b"a"] = os.urandom(64)
            run_compaction(compaction)
        thread.join()
        return compaction.list_obsolete_files() and compaction

    compaction = wait_until(compact_beside_read)
    compaction.remove_unused_files()
    wait_until(lambda: not compaction.list_obsolete_files())


def test_bottom_file_after_one_that_the_range_has_just_rewritten_is_compacted(tmp_path):
    database, canary = open_database(tmp_path), os.urandom(64)
    for prefix in (b"a", b"b", b"c"):
        database[prefix + b"0"], database[prefix + b"1"] = b"kept", canary if prefix == b"c" else b"value"
        # The reader keeps the value in the bottom level, beside its tombstone.
        reader = ReadSnapshots(database).open_snapshot()
        if prefix == b"c":
            database.delete(b"c1")
        Compaction(database).compact_range((prefix, prefix + b"2"))
        del reader
    assert len(database.live_files()) == 3 and is_on_disk(tmp_path, canary)
    database.delete(b"b1")
    Compaction(database).compact_range((None, None))
    assert not is_on_disk(tmp_path, canary)
