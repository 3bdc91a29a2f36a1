import asyncio
import os
from datetime import UTC, datetime
from types import SimpleNamespace

import msgspec
import pytest

from tenbridge.audit import log, reading
from tenbridge.audit.chain import list_files
from tenbridge.audit.log import AuditLog
from tenbridge.audit.origins import SearchAuditor
from tenbridge.audit.reading import read_chunk, verify_chain
from tenbridge.config import AuditConfig
from tenbridge.errors import CorruptionError
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import QueryOrigin, ServedBatch


def open_log(directory, **limits):
    return AuditLog(SimpleNamespace(name="node", audit=AuditConfig(directory=directory, **limits)))


def write_blocks(directory, indexes, **limits):
    """Write one block per index, and stop as in a crash."""

    async def write():
        audit = open_log(directory, **limits)
        for index in indexes:
            audit.record_event("test", None, f"{index:032x}", index=index)
            await audit.flush()

    asyncio.run(write())


def read_records(directory, **filters):
    records, next_block = [], 0
    while next_block is not None:
        chunk = read_chunk(directory, "node", AuditQuery(**filters), next_block)
        records, next_block = records + chunk.records, chunk.next_block
    return records


def read_indexes(directory, **filters):
    return [record.fields["index"] for record in read_records(directory, kind="test", **filters)]


def test_chain_continues_over_restarts_and_rotation(tmp_path, monkeypatch):
    write_blocks(tmp_path, range(20), max_file_bytes=1024)
    head = verify_chain(tmp_path).head
    write_blocks(tmp_path, range(20, 40), max_file_bytes=1024)
    assert len(list_files(tmp_path)) > 4
    assert verify_chain(tmp_path, head).record_count == 40
    assert read_indexes(tmp_path, limit=3) == list(range(40))
    times = [record.time for record in read_records(tmp_path)]
    assert read_indexes(tmp_path, since=times[5], until=times[25]) == list(range(5, 25))
    assert read_indexes(tmp_path, since=datetime(2999, 1, 1, tzinfo=UTC)) == []
    monkeypatch.setattr(reading, "MAX_SCANNED_BYTES", 100)
    assert read_indexes(tmp_path, request_id=f"{33:032x}") == [33]


def test_retention_removes_the_oldest_files(tmp_path):
    write_blocks(tmp_path, range(60), max_file_bytes=1024, max_total_bytes=4096)
    first_block = verify_chain(tmp_path).first_block
    assert first_block > 0
    assert read_indexes(tmp_path) == list(range(first_block, 60))


def test_every_changed_byte_is_detected(tmp_path):
    write_blocks(tmp_path, range(2))
    write_blocks(tmp_path, range(2, 4))
    head = verify_chain(tmp_path).head
    for path in list_files(tmp_path):
        content = path.read_bytes()
        for offset in range(len(content)):
            path.write_bytes(content[:offset] + bytes([content[offset] ^ 0x40]) + content[offset + 1 :])
            with pytest.raises(CorruptionError):
                verify_chain(tmp_path, head)
        path.write_bytes(content)


@pytest.mark.parametrize("file_index", [1, 2])
def test_removed_file_is_detected(tmp_path, file_index):
    for index in range(3):
        write_blocks(tmp_path, [index])
    head = verify_chain(tmp_path).head
    list_files(tmp_path)[file_index].unlink()
    with pytest.raises(CorruptionError):
        verify_chain(tmp_path, head)


def test_write_interrupted_at_any_byte_loses_only_its_block(tmp_path):
    write_blocks(tmp_path, range(2))
    (path,) = list_files(tmp_path)
    content = path.read_bytes()
    for size in range(0, len(content), 7):
        directory = tmp_path / str(size)
        directory.mkdir()
        (directory / path.name).write_bytes(content[:size])
        write_blocks(directory, [9])
        assert read_indexes(directory) == ([9] if size < len(content) / 2 else [0, 9])
        assert verify_chain(directory).first_block == 0


def test_restart_keeps_a_corrupt_block_as_evidence_and_later_records_stay_readable(tmp_path):
    write_blocks(tmp_path, range(3))
    (path,) = list_files(tmp_path)
    corrupt_content = path.read_bytes().replace(b"test", b"best", 1)
    path.write_bytes(corrupt_content)
    restart_time = datetime.now(UTC)
    write_blocks(tmp_path, [9])
    assert path.read_bytes() == corrupt_content
    assert read_indexes(tmp_path, since=restart_time) == [9]
    with pytest.raises(CorruptionError, match="offset=0"):
        verify_chain(tmp_path)


def test_failing_disk_delays_records_and_counts_those_beyond_the_buffer(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError("no space left on device")

    async def write():
        audit = open_log(tmp_path)
        async with audit.run_writer():
            with monkeypatch.context() as patch:
                patch.setattr(os, "fdatasync", fail_sync)
                patch.setattr(log, "MAX_PENDING_BYTES", 200)
                for index in range(20):
                    audit.record_event("test", None, None, index=index)
                    with pytest.raises(OSError):
                        await audit.flush()
            await audit.flush()

    asyncio.run(write())
    indexes = read_indexes(tmp_path)
    assert indexes == list(range(20 - verify_chain(tmp_path).dropped_record_count))
    assert 0 < len(indexes) < 20


def test_start_without_a_stop_counts_as_a_crash(tmp_path):
    async def run_process(is_clean):
        audit = open_log(tmp_path)
        if is_clean:
            async with audit.run_writer():
                return
        audit.record_event("start", None, None)
        await audit.flush()

    for is_clean in (True, False, True, True):
        asyncio.run(run_process(is_clean))
    assert verify_chain(tmp_path).unclean_stop_count == 1


def test_batch_yields_one_record_per_query_whatever_its_origins(tmp_path):
    origins = msgspec.msgpack.encode([QueryOrigin(b"\1" * 16, b"\2", "review")] * 2)
    audit = open_log(tmp_path)
    for query_count, content in ((2, origins), (3, origins), (1, b"\xc1")):
        audit.add_record(ServedBatch(1.0, "north", "north-gateway", True, query_count, content))
    asyncio.run(audit.flush())
    assert [record.request_id for record in read_records(tmp_path)] == ["01" * 16] * 2 + [None] * 4


def test_pseudonym_depends_on_the_user_and_the_key():
    def compute_pseudonym(key, user):
        auditor = SearchAuditor(SimpleNamespace(pseudonym_key=key, record_query_text=False))
        return auditor.create_origin("00", user, None).pseudonym

    inputs = [("north", "ana"), ("north", "ana"), ("north", "bo"), ("south", "ana"), (None, "ana")]
    assert len({compute_pseudonym(*each) for each in inputs}) == 4
