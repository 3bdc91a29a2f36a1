import asyncio
import errno
import os
import shutil
import threading
from datetime import UTC, datetime
from types import SimpleNamespace

import msgspec
import pytest

from tenbridge.audit import log, reading
from tenbridge.audit.chain import list_files
from tenbridge.audit.origins import SearchAuditor
from tenbridge.audit.reading import verify_chain
from tenbridge.errors import CorruptionError, UnavailableError
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.audit import QueryOrigin, ServedBatch
from tests.audit.support import open_log, read_indexes, read_records, verify_head, write_blocks
from tests.support.async_waiting import wait_until


def test_chain_continues_over_restarts_and_rotation(tmp_path, monkeypatch):
    write_blocks(tmp_path, range(20), max_file_bytes=1024)
    head = verify_chain(tmp_path).head
    write_blocks(tmp_path, range(20, 40), max_file_bytes=1024)
    assert len(list_files(tmp_path)) > 4
    assert verify_head(tmp_path, head).record_count == 40
    assert read_indexes(tmp_path, limit=3) == list(range(40))
    times = [record.time for record in read_records(tmp_path)]
    assert read_indexes(tmp_path, since=times[5], until=times[25]) == list(range(5, 25))
    assert read_indexes(tmp_path, since=datetime(2999, 1, 1, tzinfo=UTC)) == []
    monkeypatch.setattr(reading, "MAX_SCANNED_BYTES", 100)
    assert read_indexes(tmp_path, request_id=f"{33:032x}") == [33]


def test_every_changed_byte_is_detected(tmp_path):
    write_blocks(tmp_path, range(2))
    write_blocks(tmp_path, range(2, 4))
    head = verify_chain(tmp_path).head
    for path in list_files(tmp_path):
        content = path.read_bytes()
        for offset in range(len(content)):
            path.write_bytes(content[:offset] + bytes([content[offset] ^ 0x40]) + content[offset + 1 :])
            with pytest.raises(CorruptionError):
                verify_head(tmp_path, head)
        path.write_bytes(content)


@pytest.mark.parametrize("file_index", [1, 2])
def test_removed_file_is_detected(tmp_path, file_index):
    for index in range(3):
        write_blocks(tmp_path, [index])
    head = verify_chain(tmp_path).head
    list_files(tmp_path)[file_index].unlink()
    with pytest.raises(CorruptionError):
        verify_head(tmp_path, head)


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


BATCH = ServedBatch(1.0, "north", "north-gateway", True, 1, b"")


@pytest.mark.parametrize("fault", ["error", "stall", "full buffer"])
def test_failing_disk_loses_no_record_and_refuses_new_work(tmp_path, monkeypatch, fault):
    is_released = threading.Event()

    def fail_sync(descriptor):
        if fault == "error":
            raise OSError(errno.ENOSPC, "No space left on device")
        is_released.wait(60)

    async def write():
        audit = open_log(tmp_path)
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail_sync)
            if fault == "stall":
                patch.setattr(log, "WRITE_TIMEOUT_S", 0.01)
            elif fault == "full buffer":
                patch.setattr(log, "MAX_PENDING_BYTES", 1)
            audit.add_record(BATCH)
            flush = asyncio.gather(audit.flush(), return_exceptions=True)
            await wait_until(lambda: not audit.is_writable)
            for index in range(20):
                audit.record_event("test", None, None, index=index)
                with pytest.raises(UnavailableError, match="node cannot write its audit log"):
                    audit.add_record(BATCH)
            is_released.set()
            await flush
        await audit.flush()
        audit.add_record(BATCH)
        await audit.flush()

    asyncio.run(write())
    assert read_indexes(tmp_path) == list(range(20))
    assert len(read_records(tmp_path, kind="foreign_search")) == 2
    assert [each.fields for each in read_records(tmp_path, kind="requests_refused")] == [
        {"request_count": 20}
    ]


def test_log_continues_after_its_directory_was_deleted(tmp_path):
    audit = open_log(tmp_path / "audit")
    for index in range(2):
        shutil.rmtree(audit.directory)
        audit.record_event("test", None, None, index=index)
        asyncio.run(audit.flush())
    assert (read_indexes(audit.directory), verify_chain(audit.directory).first_block) == ([1], 1)


def test_record_that_cannot_be_encoded_does_not_corrupt_its_block(tmp_path):
    audit = open_log(tmp_path)
    with pytest.raises(UnicodeEncodeError):
        audit.record_event("test", None, None, index="\udcff")
    audit.record_event("test", None, None, index=0)
    asyncio.run(audit.flush())
    assert read_indexes(tmp_path) == [0]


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


@pytest.mark.parametrize("records_text", [False, True])
def test_screened_names_are_recorded_only_with_the_query_text(records_text):
    auditor = SearchAuditor(SimpleNamespace(pseudonym_key="key", record_query_text=records_text))
    search = SearchRequest("screening", names=["Maria Rossi"])
    fields = auditor.describe_query(auditor.create_origin("00", "ana", None), search.query, search)
    assert (fields.get("names"), "identifiers" in fields) == (search.names if records_text else None, False)
