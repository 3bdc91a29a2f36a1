"""Read errors that stop a node, and downloads that use its disk's reserve."""

from contextlib import suppress
from unittest.mock import Mock

import pytest

from tenbridge.limits import RESERVED_DISK_BYTES
from tenbridge.storage.record_file import RECORD_FILE, RecordFile
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.storage.test_disk_errors import download_model, fail_reads


@pytest.mark.xfail(reason="only wrong bytes count as damage", raises=OSError, strict=True)
def test_unreadable_rollout_record_is_ignored_like_a_corrupt_one(tmp_path, monkeypatch):
    (tmp_path / RECORD_FILE).write_bytes(b"corrupt")
    fail_reads(monkeypatch, tmp_path / RECORD_FILE)
    RecordFile(tmp_path).restore_record(adopt_record := Mock())
    assert not adopt_record.called


@pytest.mark.xfail(reason="a small model may use the reserve", raises=KnownIssueError, strict=True)
def test_download_of_a_small_model_keeps_the_disk_reserve(tmp_path, monkeypatch):
    with suppress(OSError):
        download_model(tmp_path, monkeypatch, 1_000, free_bytes=RESERVED_DISK_BYTES + 1)
    with detect_known_issue():
        assert not list((tmp_path / "store").iterdir())
