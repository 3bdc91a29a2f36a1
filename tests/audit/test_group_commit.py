"""Replies wait for their records through callbacks, and concurrent records share a block."""

import asyncio
import errno
import os
import threading

import pytest

from tenbridge.audit import chain, log
from tests.audit.support import open_log, read_indexes
from tests.support.async_waiting import wait_until


@pytest.fixture
def syncs(monkeypatch):
    """Each fdatasync waits for one release of this semaphore."""
    semaphore = threading.Semaphore(0)
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: semaphore.acquire(timeout=60))
    return semaphore


def add_waiter(audit, index, released_indexes, timeout_s=600):
    audit.record_event("test", None, None, index=index)
    audit.call_after_flush(audit.request_flush(), timeout_s, lambda: released_indexes.append(index))


def test_record_that_arrives_during_a_write_waits_for_the_next_block(tmp_path, syncs):
    async def write_records():
        audit, released_indexes = open_log(tmp_path), []
        add_waiter(audit, 0, released_indexes)
        await wait_until(lambda: read_indexes(tmp_path) == [0])
        for index in range(1, 20):
            add_waiter(audit, index, released_indexes)
        assert not released_indexes
        syncs.release()
        await wait_until(lambda: released_indexes and len(read_indexes(tmp_path)) == 20)
        assert released_indexes == [0]
        syncs.release()
        await wait_until(lambda: released_indexes == list(range(20)))

    asyncio.run(write_records())
    assert sum(map(chain.count_digests, chain.list_files(tmp_path))) == 2


def test_urgent_record_ends_the_interval_for_all_waiting_records(tmp_path, monkeypatch):
    async def write_records():
        audit, released_indexes = open_log(tmp_path), []
        add_waiter(audit, 0, released_indexes)
        await wait_until(lambda: released_indexes)
        for index in (1, 2):
            add_waiter(audit, index, released_indexes)
        await wait_until(lambda: audit._due_timer is not None)
        assert released_indexes == read_indexes(tmp_path) == [0]
        audit.record_event("test", None, None, index=3)
        mark = audit.request_flush(is_urgent=True)
        await wait_until(lambda: released_indexes == [0, 1, 2])
        assert audit.is_durable(mark)

    monkeypatch.setattr(log, "GROUP_COMMIT_INTERVAL_S", 600)
    asyncio.run(write_records())
    assert sum(map(chain.count_digests, chain.list_files(tmp_path))) == 2


def test_each_wait_ends_once_at_its_own_timeout(tmp_path, syncs):
    async def write_records():
        audit, released_indexes = open_log(tmp_path), []
        for index, timeout_s in enumerate([600, 0.05, 0.01]):
            add_waiter(audit, index, released_indexes, timeout_s)
        await wait_until(lambda: sorted(released_indexes) == [1, 2])
        syncs.release(2)
        await audit.flush()
        assert sorted(released_indexes) == [0, 1, 2]

    asyncio.run(write_records())


def test_failed_write_ends_the_wait_and_keeps_the_record(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    async def write_records():
        audit, states = open_log(tmp_path), []
        audit.record_event("test", None, None, index=0)
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail_sync)
            mark = audit.request_flush()
            audit.call_after_flush(
                mark, 600, lambda: states.append((audit.is_durable(mark), audit.is_writable))
            )
            await wait_until(lambda: states)
        await audit.flush()
        assert states == [(False, False)] and audit.is_durable(mark) and audit.is_writable

    asyncio.run(write_records())
    assert read_indexes(tmp_path) == [0]


def test_blocks_continue_in_a_copy_that_replaces_the_open_file(tmp_path):
    async def write_records():
        audit = open_log(tmp_path)
        for index in range(2):
            audit.record_event("test", None, None, index=index)
            await audit.flush()
            (path,) = chain.list_files(tmp_path)
            (tmp_path / "copy").write_bytes(path.read_bytes())
            (tmp_path / "copy").replace(path)

    asyncio.run(write_records())
    assert read_indexes(tmp_path) == [0, 1]
