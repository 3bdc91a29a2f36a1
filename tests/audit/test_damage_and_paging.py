"""A log stays readable after a crash or damage, and a query that omits records says so."""

import asyncio
import errno
import os
import threading
import time
from datetime import UTC, datetime

import pytest

from tenbridge.audit import chain, log
from tenbridge.audit.chain import list_files
from tenbridge.audit.reading import read_chunk, verify_chain
from tenbridge.errors import ConfigurationError, CorruptionError
from tenbridge.protocol.admin_api import AuditQuery
from tests.audit.support import open_log, read_indexes, write_blocks
from tests.support.async_waiting import wait_until
from tests.support.commands import run_command


def read_problem(directory):
    return read_chunk(directory, "node", AuditQuery(), 0).problem


def fail_sync(descriptor):
    raise OSError(errno.ENOSPC, "No space left on device")


def write_durable_and_unsynced_block(directory):
    audit = open_log(directory)
    audit.record_event("test", None, None, index=0)
    asyncio.run(audit.flush())
    audit.record_event("test", None, None, index=1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "fdatasync", fail_sync)
        with pytest.raises(OSError, match="No space"):
            asyncio.run(audit.flush())


def test_restart_rewrites_the_block_whose_fsync_failed(tmp_path):
    write_durable_and_unsynced_block(tmp_path)
    (path,) = list_files(tmp_path)
    content = path.read_bytes()
    os.utime(path, (0, 0))
    write_blocks(tmp_path, [9])
    assert path.stat().st_mtime > 0 and path.read_bytes() == content
    assert (read_indexes(tmp_path), verify_chain(tmp_path).block_count) == ([0, 1, 9], 3)


@pytest.mark.parametrize("persisted_bytes", [0, 10, 60])
def test_interrupted_write_that_reads_as_zeros_is_detached(tmp_path, persisted_bytes):
    write_durable_and_unsynced_block(tmp_path)
    (path,) = list_files(tmp_path)
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2 + persisted_bytes].ljust(len(content), b"\0"))
    write_blocks(tmp_path, [9])
    assert (read_indexes(tmp_path), verify_chain(tmp_path).block_count) == ([0, 9], 2)
    assert path.with_suffix(".truncated").stat().st_size == len(content) // 2


def test_no_changed_byte_passes_for_an_interrupted_write(tmp_path):
    write_blocks(tmp_path, range(3))
    (path,) = list_files(tmp_path)
    content = path.read_bytes()
    for offset in range(len(content)):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 0x40]) + content[offset + 1 :])
        with pytest.raises(CorruptionError):
            verify_chain(tmp_path)
        assert read_problem(tmp_path)


def test_removed_leading_block_is_detected(tmp_path):
    write_blocks(tmp_path, range(2))
    (path,) = list_files(tmp_path)
    path.write_bytes(path.read_bytes()[path.stat().st_size // 2 :])
    with pytest.raises(CorruptionError, match="starts with block=1"):
        verify_chain(tmp_path)


def test_export_continues_after_a_damaged_block_and_reports_it(tmp_path):
    write_blocks(tmp_path, range(3))
    (path,) = list_files(tmp_path)
    path.write_bytes(path.read_bytes().replace(b"test", b"best", 1))
    write_blocks(tmp_path, [9])
    assert read_indexes(tmp_path, limit=1) == [1, 2, 9]
    result = run_command("audit", "export", tmp_path, expected_exit_code=1)
    assert len(result.stdout.splitlines()) == 3 and "offset=0" in result.stderr


def test_full_disk_keeps_an_interrupted_write(tmp_path, monkeypatch):
    write_blocks(tmp_path, [0])
    (path,) = list_files(tmp_path)
    content = path.read_bytes()
    path.write_bytes(content + content[:60])
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_sync)
        audit = open_log(tmp_path)
        audit.record_event("test", None, None, index=1)
        with pytest.raises(OSError, match="No space"):
            asyncio.run(audit.flush())
    assert path.read_bytes() == content + content[:60]
    asyncio.run(audit.flush())
    assert (read_indexes(tmp_path), path.with_suffix(".truncated").read_bytes()) == ([0, 1], content[:60])


def test_until_finds_records_in_and_after_a_late_block(tmp_path, monkeypatch):
    audit, later_time = open_log(tmp_path), time.time() + 7_200
    audit.record_event("test", None, None, index=0)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: later_time)
        asyncio.run(audit.flush())
        write_blocks(tmp_path, [1])
    write_blocks(tmp_path, [2])
    assert read_indexes(tmp_path, until=datetime.now(UTC)) == [0, 2]


def test_second_writer_is_refused(tmp_path, monkeypatch):
    async def run_writers():
        async with open_log(tmp_path).run_writer(), open_log(tmp_path).run_writer():
            pass

    monkeypatch.setattr(log, "LOCK_TIMEOUT_S", 0, raising=False)
    with pytest.raises(ConfigurationError, match="in use"):
        asyncio.run(run_writers())
    assert verify_chain(tmp_path).record_count == 2


def test_stalled_disk_delays_neither_a_query_nor_a_deferrable_change(tmp_path, monkeypatch):
    async def read_during_stall():
        audit = open_log(tmp_path)
        audit.record_event("test", None, None, index=1)
        flush = asyncio.create_task(audit.flush())
        try:
            await wait_until(lambda: not audit.is_writable)
            async with asyncio.timeout(30):
                chunk = await audit.read_chunk(AuditQuery(limit=1))
                await audit.persist_records(is_deferrable=True)
            return chunk
        finally:
            is_released.set()
            await flush

    write_blocks(tmp_path, [0])
    is_released = threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda _: is_released.wait(60))
    monkeypatch.setattr(log, "WRITE_TIMEOUT_S", 0.01)
    chunk = asyncio.run(read_during_stall())
    assert chunk.records[0].fields == {"index": 0} and "could not be written" in chunk.problem


def test_restart_syncs_the_block_that_it_continues(tmp_path, monkeypatch):
    write_blocks(tmp_path, [0])
    synced_inodes = []
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    write_blocks(tmp_path, [1])
    file_inodes = [path.stat().st_ino for path in list_files(tmp_path)]
    assert [inode for inode in synced_inodes if inode in file_inodes] == file_inodes


def zero_bytes(path, offset, byte_count):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(byte_count))


@pytest.mark.parametrize("intact_bytes", [0, 10, 60])
def test_zeroed_tail_is_reported(tmp_path, intact_bytes):
    write_blocks(tmp_path, range(8))
    (path,) = list_files(tmp_path)
    half_bytes = path.stat().st_size // 2
    zero_bytes(path, half_bytes + intact_bytes, half_bytes - intact_bytes)
    for command in ("export", "verify"):
        assert f"offset={half_bytes}" in run_command("audit", command, tmp_path, expected_exit_code=1).stderr


@pytest.mark.parametrize("is_zero_filled", [False, True])
@pytest.mark.parametrize("intact_block_count", [0, 3, 7, 7.5])
def test_lost_durable_blocks_are_reported_after_restarts(tmp_path, intact_block_count, is_zero_filled):
    write_blocks(tmp_path, [20])
    write_blocks(tmp_path, range(8))
    path = list_files(tmp_path)[-1]
    file_bytes = path.stat().st_size
    os.truncate(path, int(file_bytes // 8 * intact_block_count))
    if is_zero_filled:
        os.truncate(path, file_bytes)
    for index in (21, 22):
        write_blocks(tmp_path, [index])
    assert read_indexes(tmp_path) == [20, *range(int(intact_block_count)), 21, 22] and read_problem(tmp_path)


@pytest.mark.parametrize("intact_bytes", [0, 10, 60])
def test_zeroed_blocks_are_reported_after_a_restart(tmp_path, intact_bytes):
    write_blocks(tmp_path, range(8))
    (path,) = list_files(tmp_path)
    half_bytes = path.stat().st_size // 2
    zero_bytes(path, half_bytes + intact_bytes, half_bytes - intact_bytes)
    write_blocks(tmp_path, [9])
    assert read_indexes(tmp_path) == [0, 1, 2, 3, 9] and read_problem(tmp_path)


@pytest.mark.parametrize("remaining_fraction", [0, 0.5, 0.9])
def test_running_process_reports_its_missing_blocks(tmp_path, remaining_fraction):
    async def read_after_truncation():
        audit = open_log(tmp_path)
        for index in range(2):
            audit.record_event("test", None, None, index=index)
            await audit.flush()
        assert (await audit.read_chunk(AuditQuery())).problem is None
        (path,) = list_files(tmp_path)
        os.truncate(path, int(path.stat().st_size * remaining_fraction))
        return await audit.read_chunk(AuditQuery())

    assert "missing" in asyncio.run(read_after_truncation()).problem


@pytest.mark.parametrize(
    "damaged_indexes",
    [[0], [2, 3, 4], [6], [1, 5], [0, 2, 4, 6], [2, 7]],
    ids=str,
)
def test_blocks_after_a_damaged_header_are_returned(tmp_path, damaged_indexes):
    write_blocks(tmp_path, range(8))
    (path,) = list_files(tmp_path)
    block_bytes = path.stat().st_size // 8
    for index in damaged_indexes:
        zero_bytes(path, index * block_bytes, block_bytes)
    write_blocks(tmp_path, [8])
    assert read_indexes(tmp_path, limit=1) == [index for index in range(9) if index not in damaged_indexes]
    assert read_problem(tmp_path)


def test_block_inside_a_damaged_payload_is_not_returned(tmp_path):
    write_blocks(tmp_path / "embedded", [7])
    audit = open_log(tmp_path)
    for index, content in enumerate([list_files(tmp_path / "embedded")[0].read_bytes(), b""]):
        audit.record_event("test", None, None, index=index, content=content)
        asyncio.run(audit.flush())
    zero_bytes(list_files(tmp_path)[0], 0, 20)
    assert read_indexes(tmp_path) == [1]


def test_deferrable_change_does_not_wait_for_the_write_timeout(tmp_path, monkeypatch):
    audit = open_log(tmp_path)
    monkeypatch.setattr(audit, "flush", asyncio.Event().wait)
    asyncio.run(asyncio.wait_for(audit.persist_records(is_deferrable=True), log.WRITE_TIMEOUT_S / 2))


@pytest.mark.parametrize("has_earlier_file", [False, True])
@pytest.mark.parametrize("remaining_block_count", [None, 0, 2])
def test_lost_file_is_reported_before_and_after_restarts(tmp_path, has_earlier_file, remaining_block_count):
    write_blocks(tmp_path, [20] if has_earlier_file else [])
    write_blocks(tmp_path, range(4))
    path = list_files(tmp_path)[-1]
    if remaining_block_count is None:
        path.unlink()
    else:
        os.truncate(path, path.stat().st_size // 4 * remaining_block_count)
    for index in (21, 22, 23):
        assert "missing" in read_problem(tmp_path)
        write_blocks(tmp_path, [index])
        with pytest.raises(CorruptionError, match="missing"):
            verify_chain(tmp_path)
    assert read_indexes(tmp_path)[-3:] == [21, 22, 23]


@pytest.mark.parametrize("remaining_block_count", [None, 0, 2])
def test_loss_of_the_running_file_is_reported_as_missing_blocks(tmp_path, remaining_block_count):
    def generate_indexes():
        yield from range(4)
        (path,) = list_files(tmp_path)
        if remaining_block_count is None:
            path.unlink()
        else:
            os.truncate(path, path.stat().st_size // 4 * remaining_block_count)
        yield from (4, 5)

    write_blocks(tmp_path, generate_indexes())
    with pytest.raises(CorruptionError, match=f"from block={remaining_block_count or 0} on are missing"):
        verify_chain(tmp_path)
    assert read_indexes(tmp_path) == [*range(remaining_block_count or 0), 4, 5]


@pytest.mark.parametrize("is_archived", [False, True])
def test_missing_oldest_file_is_reported_unless_it_was_archived(tmp_path, is_archived):
    write_blocks(tmp_path, [0])
    write_blocks(tmp_path, [1])
    path = list_files(tmp_path)[0]
    if is_archived:
        path.with_suffix(chain.ARCHIVED_SUFFIX).touch()
    path.unlink()
    for index in (2, 3):
        assert ("missing" in (read_problem(tmp_path) or "")) != is_archived
        write_blocks(tmp_path, [index])


@pytest.mark.parametrize(("record_count", "padding_bytes"), [(50_000, 0), (100, 100_000)])
def test_large_block_spans_several_pages(tmp_path, record_count, padding_bytes):
    async def read_pages():
        audit, pages, cursor = open_log(tmp_path), [], {"node": 0}
        for index in range(record_count):
            audit.record_event("test", None, None, index=index, padding=" " * padding_bytes)
            if index in (0, record_count - 3):
                await audit.flush()
        while cursor["node"] is not None:
            chunk = await audit.read_chunk(AuditQuery(cursor=cursor))
            pages.append([record.fields["index"] for record in chunk.records])
            cursor = {"node": chunk.next_block, "node/offset": chunk.next_offset}
        return pages

    pages = asyncio.run(read_pages())
    assert [index for page in pages for index in page] == list(range(record_count))
    assert max(map(len, pages)) < record_count / 2


def test_pages_do_not_reread_earlier_blocks(tmp_path, monkeypatch):
    write_blocks(tmp_path, range(55))
    write_blocks(tmp_path, range(55, 100))
    read_blocks, sequences = chain.read_blocks, []

    def record_sequences(*arguments):
        for block in read_blocks(*arguments):
            sequences.append(block.sequence)
            yield block

    async def read_pages():
        audit, indexes, next_block = open_log(tmp_path), [], 0
        while next_block is not None:
            chunk = await audit.read_chunk(AuditQuery(limit=5, cursor={"node": next_block}))
            indexes += [record.fields["index"] for record in chunk.records]
            next_block = chunk.next_block
            assert chunk.problem is None
        return indexes

    monkeypatch.setattr(chain, "read_blocks", record_sequences)
    assert asyncio.run(read_pages()) == list(range(100))
    assert 100 <= len(sequences) <= 120


@pytest.mark.parametrize("limit", [1, 100])
def test_lost_file_is_reported_by_a_query_that_ends_before_the_newest_block(tmp_path, limit):
    write_blocks(tmp_path, [0])
    write_blocks(tmp_path, range(1, 5))
    list_files(tmp_path)[0].unlink()
    chunk = read_chunk(tmp_path, "node", AuditQuery(limit=limit), 0, end_sequence=4)
    assert "is missing" in (chunk.problem or "")


@pytest.mark.parametrize("block_count", [3, AuditQuery().limit + 2])
def test_every_lost_and_changed_file_is_named(tmp_path, monkeypatch, block_count):
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: None)
    for indexes in ([0], [1], [2, 0xABCDEF, *range(block_count)], [3], [4], [5, 0xABCDEF, 6]):
        write_blocks(tmp_path, indexes)
    paths = list_files(tmp_path)
    expected_texts = []
    for lost_path, changed_path in ((paths[1], paths[2]), (paths[3], paths[5])):
        lost_path.unlink()
        changed_path.write_bytes(changed_path.read_bytes().replace(b"abcdef", b"fedcba"))
        expected_texts += [f"{lost_path.name} is missing", f"{changed_path.name}: the block at offset"]
    for command in ("verify", "export"):
        stderr = run_command("audit", command, tmp_path, expected_exit_code=1).stderr
        assert [stderr.count(text) for text in expected_texts] == [1] * 4


def test_lost_middle_file_does_not_hide_a_changed_block(tmp_path):
    for indexes in ([0], [1], [2], [0xABCDEF], [3]):
        write_blocks(tmp_path, indexes)
    _, lost_path, _, changed_path, _ = list_files(tmp_path)
    lost_path.unlink()
    changed_path.write_bytes(changed_path.read_bytes().replace(b"abcdef", b"fedcba"))
    assert changed_path.name in run_command("audit", "verify", tmp_path, expected_exit_code=1).stderr


@pytest.mark.parametrize("later_block_count", [1, AuditQuery().limit + 2])
def test_lost_file_does_not_hide_a_changed_block(tmp_path, monkeypatch, later_block_count):
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: None)
    for indexes in ([0], [0xABCDEF], range(later_block_count)):
        write_blocks(tmp_path, indexes)
    lost_path, changed_path, _ = list_files(tmp_path)
    lost_path.unlink()
    changed_path.write_bytes(changed_path.read_bytes().replace(b"abcdef", b"fedcba"))
    for command in ("verify", "export"):
        stderr = run_command("audit", command, tmp_path, expected_exit_code=1).stderr
        assert f"{lost_path.name} is missing" in stderr and changed_path.name in stderr
