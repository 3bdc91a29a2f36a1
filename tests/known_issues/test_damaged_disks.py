"""Downloads that use a disk's reserve, and unreadable or slow files."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.audit.chain import list_files
from tenbridge.errors import UnavailableError
from tenbridge.gateway.removal_witness import RemovalWitness
from tenbridge.limits import RESERVED_DISK_BYTES
from tests.audit.support import open_log, write_blocks
from tests.backup.test_uncertain_removals import create_site
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.simulation.rollout_consortium import run_in_virtual_time
from tests.storage.test_disk_errors import download_model, fail_reads


@pytest.mark.xfail(reason="a small model may use the reserve", raises=KnownIssueError, strict=True)
def test_download_of_a_small_model_keeps_the_disk_reserve(tmp_path, monkeypatch):
    with suppress(OSError):
        download_model(tmp_path, monkeypatch, 1_000, free_bytes=RESERVED_DISK_BYTES + 1)
    with detect_known_issue():
        assert not list((tmp_path / "store").iterdir())


@pytest.mark.xfail(reason="the chain continues from that file", raises=KnownIssueError, strict=True)
def test_process_with_an_unreadable_audit_file_admits_requests(tmp_path, monkeypatch):
    async def write_block():
        audit = open_log(tmp_path)
        audit.record_event("test", None, None)
        with suppress(OSError):
            await audit.flush()
        return audit.write_failure

    write_blocks(tmp_path, range(3))
    assert asyncio.run(write_block()) is None
    fail_reads(monkeypatch, list_files(tmp_path)[-1])
    write_failure = asyncio.run(write_block())
    assert write_failure in (None, "Input/output error")
    with detect_known_issue():
        assert write_failure is None


@pytest.mark.parametrize(
    "save_duration_s",
    [
        0.5,
        pytest.param(
            2,
            marks=pytest.mark.xfail(reason="a slow disk fails no write", raises=KnownIssueError, strict=True),
        ),
    ],
)
def test_removal_is_acknowledged_only_with_a_durable_copy(tmp_path, save_duration_s):
    events = []

    async def save_removals():
        await asyncio.sleep(save_duration_s)
        events.append("saved")

    async def copy_removals():
        site = create_site(AsyncMock(return_value=Mock(removals=[Mock()], is_last=True)))
        witness = RemovalWitness(tmp_path, site, dict, bool, Mock())
        witness._file = Mock(read_last_position=AsyncMock(return_value=(0, 0)), save_removals=save_removals)
        with suppress(UnavailableError):
            await witness.copy_removals(1)
            events.append("acknowledged")

    run_in_virtual_time(copy_removals())
    with detect_known_issue():
        assert events in ([], ["saved", "acknowledged"])
