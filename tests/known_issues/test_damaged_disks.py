"""Read errors that stop a node, and downloads that fill its disk."""

import asyncio
import errno
import io
import shutil
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from tenbridge.errors import TenbridgeError
from tenbridge.node.builds.embedding import RESERVED_DISK_BYTES
from tenbridge.protocol.versions import READ_MODEL
from tenbridge.storage.models import ModelStore
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.replication.test_segments import open_log, write_entries


class UnreadableFile(io.FileIO):
    def read(self, size=-1):
        raise OSError(errno.EIO, "Input/output error")


@pytest.mark.xfail(reason="only wrong bytes count as damage", raises=OSError, strict=True)
def test_log_with_an_unreadable_last_segment_loads_the_earlier_entries(tmp_path, monkeypatch):
    log, entries = write_entries(tmp_path / "log", 20)
    log.close()
    damaged_path, open_path = max((tmp_path / "log").glob("*.log")), Path.open
    monkeypatch.setattr(
        Path, "open", lambda path, *args: (UnreadableFile if path == damaged_path else open_path)(path, *args)
    )
    _, stored = open_log(tmp_path / "log")
    assert 0 < len(stored.entries) < len(entries)


@pytest.mark.xfail(reason="only the backfill checks the free space", raises=KnownIssueError, strict=True)
def test_model_download_keeps_the_disk_reserve(tmp_path, monkeypatch):
    source, store = ModelStore(tmp_path / "source"), ModelStore(tmp_path / "store")
    sha256, usage = source.add(bytes(1024**2)), shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=RESERVED_DISK_BYTES + 1))
    peer = SimpleNamespace(name="peer", call=lambda _, request, timeout_s: source.read_chunk(None, request))
    with suppress(TenbridgeError):
        asyncio.run(store.fetch(sha256, [(peer, READ_MODEL)]))
    with detect_known_issue():
        assert not store.contains(sha256)
