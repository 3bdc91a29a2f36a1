import os

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import CorruptionError
from tenbridge.replication.log import LogWrite
from tenbridge.replication.messages import Entry, Position
from tenbridge.replication.segments import SegmentedLog

ALL_BYTES = 1 << 30


@pytest.fixture(autouse=True, scope="module")
def skip_fsync():
    """These tests reopen thousands of logs, and none can observe an fsync; test_host.py does."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "fsync", lambda descriptor: None)
        patch.setattr(os, "fdatasync", lambda descriptor: None)
        yield


def open_log(directory, segment_bytes=300):
    log = SegmentedLog(directory, segment_bytes)
    return log, log.load()


def write_entries(directory, entry_count, segment_bytes=300):
    log, _ = open_log(directory, segment_bytes)
    entries = [Entry(1, b"payload-%04d" % index) for index in range(1, entry_count + 1)]
    for index, entry in enumerate(entries):
        log.write(LogWrite(1, Position(min(index, 1), index), [entry]))
    return log, entries


def read_all_files(directory):
    return b"".join(path.read_bytes() for path in directory.iterdir())


def flip_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 0xFF
    path.write_bytes(content)


@settings(max_examples=60, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["append", "replace", "compact", "erase", "snapshot", "reopen"]),
            st.integers(0, 9),
        ),
        max_size=25,
    )
)
def test_random_operations_match_a_list(tmp_path_factory, operations):
    directory = tmp_path_factory.mktemp("log")
    log, _ = open_log(directory)
    term, base_index, entries = 1, 0, []

    def get_position(index):
        return Position(entries[index - 1].term if index else 0, index)

    for operation, amount in operations:
        if operation == "replace":
            term += 1
            del entries[max(base_index, len(entries) - amount) :]
        if operation in ("append", "replace"):
            new_entries = [
                Entry(term, os.urandom(amount * 9).replace(b"\x93", b"\0")) for _ in range(1 + amount % 4)
            ]
            log.write(LogWrite(term, get_position(len(entries)), new_entries))
            entries += new_entries
        elif operation in ("compact", "erase"):
            base_index = min(base_index + amount, len(entries))
            log.compact(base_index, erase=operation == "erase")
        elif operation == "snapshot":
            entries += [Entry(term, b"")] * (1 + amount)
            base_index = len(entries)
            log.discard_entries(base_index)
        else:
            log.close()
            log, stored = open_log(directory)
            if base_index < len(entries):
                assert stored.term == term
                assert stored.contains(get_position(base_index))
        assert log.read_entries(base_index + 1, ALL_BYTES) == entries[base_index:]
    log.close()


def test_tail_cut_at_any_byte_leaves_a_prefix_that_can_be_extended(tmp_path):
    log, entries = write_entries(tmp_path, 3)
    log.close()
    (path,) = tmp_path.iterdir()
    content = path.read_bytes()
    for size in range(len(content)):
        for other_path in tmp_path.iterdir():
            other_path.unlink()
        path.write_bytes(content[:size])
        log, stored = open_log(tmp_path)
        entry_count = len(stored.entries)
        assert entry_count == sum(entry.payload in content[:size] for entry in entries)
        log.write(LogWrite(2, Position(min(entry_count, 1), entry_count), [Entry(2, b"next")]))
        log.close()
        log, _ = open_log(tmp_path)
        assert log.read_entries(1, ALL_BYTES) == [*entries[:entry_count], Entry(2, b"next")]


def test_every_corrupt_byte_is_detected(tmp_path):
    log, entries = write_entries(tmp_path, 3)
    log.close()
    (path,) = tmp_path.iterdir()
    for offset in range(path.stat().st_size):
        flip_byte(path, offset)
        log, stored = open_log(tmp_path)
        assert len(stored.entries) < 3
        assert log.read_entries(1, ALL_BYTES) == entries[: len(stored.entries)]
        flip_byte(path, offset)


def test_corrupt_middle_leaves_the_entries_after_it(tmp_path):
    log, entries = write_entries(tmp_path, 30)
    log.close()
    flip_byte(sorted(tmp_path.iterdir())[1], 100)
    log, stored = open_log(tmp_path)
    assert 0 < stored.base.log_index < 30
    assert log.read_entries(stored.base.log_index + 1, ALL_BYTES) == entries[stored.base.log_index :]


def test_corruption_after_loading_is_reported(tmp_path):
    log, _ = write_entries(tmp_path, 3)
    flip_byte(next(tmp_path.iterdir()), -1)
    with pytest.raises(CorruptionError, match="index=3"):
        log.read_entries(1, ALL_BYTES)
    log.close()


def test_erasure_leaves_only_later_entries_and_the_term(tmp_path):
    log, entries = write_entries(tmp_path, 30, segment_bytes=ALL_BYTES)
    log.write(LogWrite(7, Position(1, 30), []))
    log.compact(28, erase=True)
    log.close()
    assert [entry for entry in entries if entry.payload in read_all_files(tmp_path)] == entries[28:]
    _, stored = open_log(tmp_path)
    assert (stored.term, stored.base, len(stored.entries)) == (7, Position(1, 28), 2)


def test_read_is_limited_by_max_bytes(tmp_path):
    log, entries = write_entries(tmp_path, 30)
    assert log.read_entries(5, 1) == entries[4:5]
    log.close()
