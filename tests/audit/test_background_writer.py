"""The native thread writes the usual blocks, and leaves the others to the blocking writer."""

import asyncio
import errno
import os
import resource
from unittest.mock import Mock

import pytest

from tenbridge.audit import background_writer, chain
from tenbridge.audit.reading import verify_chain
from tests.audit.support import open_log, read_indexes, write_blocks
from tests.support import wait_until


@pytest.fixture
def blocking_sequences(monkeypatch):
    """The sequence numbers of the blocks that a Python thread has written."""
    sequences, write_block = [], chain._OpenFile.write_block

    def record_write(file, content, offset, sequence):
        sequences.append(sequence)
        write_block(file, content, offset, sequence)

    monkeypatch.setattr(chain._OpenFile, "write_block", record_write)
    return sequences


async def write_record(audit, index, **fields):
    audit.record_event("test", None, None, index=index, **fields)
    await audit.flush()


def test_only_the_first_block_of_a_file_needs_a_python_thread(tmp_path, blocking_sequences):
    write_blocks(tmp_path, range(30), max_file_bytes=1024)
    paths = chain.list_files(tmp_path)
    assert 1 < len(paths) < 10 and blocking_sequences == [int(path.stem) for path in paths]
    assert (read_indexes(tmp_path), verify_chain(tmp_path).block_count) == (list(range(30)), 30)
    for path in paths:
        expected = b"".join(block.digest for block in chain.read_blocks(path))
        assert path.with_suffix(chain.DIGESTS_SUFFIX).read_bytes() == expected


def test_large_block_is_not_hashed_in_the_event_loop(tmp_path, blocking_sequences):
    async def write_records():
        audit = open_log(tmp_path)
        for index, size in enumerate([0, 0, background_writer.MAX_LOOP_PAYLOAD_BYTES, 0]):
            await write_record(audit, index, padding="x" * size)

    asyncio.run(write_records())
    assert (blocking_sequences, verify_chain(tmp_path).block_count) == ([0, 2], 4)


@pytest.mark.parametrize("error_number", [errno.EFBIG, errno.ENOSPC, errno.EIO])
def test_failed_native_write_is_reported_and_overwritten(tmp_path, blocking_sequences, error_number):
    async def write_records():
        audit, limits = open_log(tmp_path), resource.getrlimit(resource.RLIMIT_FSIZE)
        await write_record(audit, 0)
        with pytest.MonkeyPatch.context() as patch, pytest.raises(OSError, match=os.strerror(error_number)):
            if error_number == errno.EFBIG:
                resource.setrlimit(resource.RLIMIT_FSIZE, (audit.last_block.end_offset + 10, limits[1]))
            else:
                error = OSError(error_number, "") if error_number == errno.ENOSPC else ValueError()
                patch.setattr(os, "fdatasync", Mock(side_effect=error))
            patch.setattr(audit, "_report_failure", Mock())
            try:
                await write_record(audit, 1)
            finally:
                resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert not audit.is_durable(2) and chain.count_digests(audit.last_block.path) == 1
        for index in (2, 3):
            await write_record(audit, index)

    asyncio.run(write_records())
    assert (read_indexes(tmp_path), verify_chain(tmp_path).block_count) == ([0, 1, 2, 3], 3)
    assert blocking_sequences == [0, 1]


def test_block_is_durable_before_a_blocked_event_loop_reads_the_result(tmp_path):
    async def write_records():
        await write_record(audit := open_log(tmp_path), 0)
        marks = []
        for index in (1, 2):
            audit.record_event("test", None, None, index=index)
            marks.append(audit.request_flush(is_urgent=True))
        wait_until(lambda: audit.is_durable(marks[0]))
        assert not audit.is_durable(marks[1]) and read_indexes(tmp_path) == [0, 1]
        await audit.flush()

    asyncio.run(write_records())
    assert read_indexes(tmp_path) == [0, 1, 2]
