"""Downloads that use a disk's reserve."""

from contextlib import suppress

import pytest

from tenbridge.limits import RESERVED_DISK_BYTES
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.storage.test_disk_errors import download_model


@pytest.mark.xfail(reason="a small model may use the reserve", raises=KnownIssueError, strict=True)
def test_download_of_a_small_model_keeps_the_disk_reserve(tmp_path, monkeypatch):
    with suppress(OSError):
        download_model(tmp_path, monkeypatch, 1_000, free_bytes=RESERVED_DISK_BYTES + 1)
    with detect_known_issue():
        assert not list((tmp_path / "store").iterdir())
