import os

from tenbridge.storage.compaction import Compaction
from tenbridge.storage.database import open_database


def is_on_disk(directory, content):
    return any(content in path.read_bytes() for path in directory.iterdir())


def run_compaction(compaction):
    for key_range in compaction.split_key_space():
        compaction.compact_range(key_range)


def test_value_that_a_reader_kept_in_the_bottom_level_is_removed_afterwards(tmp_path):
    database, canary = open_database(tmp_path), os.urandom(64)
    database[b"a"], database[b"b"] = canary, b"kept"
    reader = database.snapshot()
    database.delete(b"a")
    compaction = Compaction(database)
    assert compaction.has_older_readers()
    run_compaction(compaction)
    assert is_on_disk(tmp_path, canary)

    newer_reader = database.snapshot()
    del reader
    assert not compaction.has_older_readers()
    run_compaction(compaction)
    assert not is_on_disk(tmp_path, canary)
    assert newer_reader[b"b"] == b"kept"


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
