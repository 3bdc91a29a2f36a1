import asyncio
import errno
import os
import threading
from contextlib import closing

import pytest

from tenbridge.replication.appender import LogAppender
from tenbridge.replication.log import LogWrite
from tenbridge.replication.messages import Entry, Position
from tenbridge.replication.segments import MAX_APPEND_BYTES, SegmentedLog

FIRST_WRITE = LogWrite(1, Position(0, 0), [Entry(1, b"first")])
SECOND_WRITE = LogWrite(1, Position(1, 1), [Entry(1, b"second")])


def open_log(directory, segment_bytes=4096, **options):
    log = SegmentedLog(directory / "log", segment_bytes, **options)
    log.load()
    log.write(FIRST_WRITE)
    return closing(log)


async def run_append(append):
    """Return the error, if any."""
    appender, result = LogAppender(asyncio.get_running_loop()), asyncio.Future()
    appender.start_append(append, lambda _, error: result.set_result(error))
    try:
        return await result
    finally:
        await appender.close()


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_appends_between_blocking_writes_give_the_same_files(tmp_path):
    append_count = 0
    with open_log(tmp_path / "a", 300) as blocking_log, open_log(tmp_path / "b", 300) as mixed_log:
        previous = Position(1, 1)
        for number in range(60):
            term = 1 + number // 25
            write = LogWrite(
                term, previous, [Entry(term, b"%d" % number * size) for size in range(1, 1 + number % 4)]
            )
            blocking_log.write(write)
            if number % 3 and (append := mixed_log.prepare_append(write)) is not None:
                assert asyncio.run(run_append(append)) is None
                append_count += 1
            else:
                mixed_log.write(write)
            if write.entries:
                previous = Position(term, previous.log_index + len(write.entries))
            assert read_files(tmp_path / "a") == read_files(tmp_path / "b")
        assert mixed_log.read_entries(1, 1 << 20) == blocking_log.read_entries(1, 1 << 20)
    assert append_count > 20


@pytest.mark.parametrize(
    "write",
    [
        SECOND_WRITE._replace(term=2),
        SECOND_WRITE._replace(has_lost_entries=True),
        SECOND_WRITE._replace(previous=Position(0, 0)),
        SECOND_WRITE._replace(previous=Position(1, 5)),
        SECOND_WRITE._replace(entries=[Entry(1, bytes(MAX_APPEND_BYTES))]),
    ],
)
def test_write_with_further_steps_is_no_append(tmp_path, write):
    with open_log(tmp_path) as log:
        assert log.prepare_append(write) is None
        assert log.prepare_append(SECOND_WRITE) is not None


def test_position_that_needs_a_sync_prevents_an_append(tmp_path):
    with open_log(tmp_path / "a", is_only_copy=True) as only_log, open_log(tmp_path / "b") as lost_log:
        lost_log.mark_entries_lost()
        assert only_log.prepare_append(SECOND_WRITE) is lost_log.prepare_append(SECOND_WRITE) is None


@pytest.mark.parametrize("field", ["descriptor", "position_descriptor"])
def test_failed_write_is_reported_and_leaves_the_position(tmp_path, field):
    with open_log(tmp_path) as log, open(os.devnull) as read_only_file:
        append = log.prepare_append(SECOND_WRITE)._replace(**{field: read_only_file.fileno()})
        assert asyncio.run(run_append(append)).errno == errno.EBADF
    assert SegmentedLog(tmp_path / "log", 4096).load().synced_position == Position(1, 1)


def test_failed_sync_is_reported_and_leaves_the_position(tmp_path, monkeypatch):
    def raise_error(descriptor):
        raise OSError(errno.ENOSPC, "no space")

    with open_log(tmp_path) as log:
        monkeypatch.setattr(os, "fdatasync", raise_error)
        assert asyncio.run(run_append(log.prepare_append(SECOND_WRITE))).errno == errno.ENOSPC
    assert SegmentedLog(tmp_path / "log", 4096).load().synced_position == Position(1, 1)


def test_close_waits_for_the_running_append(tmp_path, monkeypatch):
    release, results = threading.Event(), []

    async def close_during_append(log):
        appender = LogAppender(asyncio.get_running_loop())
        appender.start_append(log.prepare_append(SECOND_WRITE), lambda *result: results.append(result))
        closure = asyncio.create_task(appender.close())
        await asyncio.sleep(0)
        was_closed = closure.done()
        release.set()
        await closure
        return was_closed

    with open_log(tmp_path) as log:
        monkeypatch.setattr(os, "fdatasync", lambda descriptor: release.wait(60))
        assert not asyncio.run(close_during_append(log))
    assert not results
    assert SegmentedLog(tmp_path / "log", 4096).load().synced_position == Position(1, 2)
