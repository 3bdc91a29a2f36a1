"""Unreadable files, and a model that does not fit the disk."""

import asyncio
import errno
import io
import shutil
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge.errors import CorruptionError
from tenbridge.protocol.documents import Document
from tenbridge.protocol.versions import READ_MODEL
from tenbridge.replication.messages import Position
from tenbridge.replication.segments import SegmentedLog
from tenbridge.storage import models
from tenbridge.storage.generation import read_generation, write_generation
from tenbridge.storage.placement import read_placement
from tenbridge.storage.record_file import RECORD_FILE, RecordFile
from tenbridge.storage.state_file import StateFile
from tests.replication.test_segments import write_entries
from tests.terms.support import TermShard


class UnreadableFile(io.FileIO):
    def read(self, size=-1):
        raise OSError(errno.EIO, "Input/output error")


def fail_reads(monkeypatch, damaged_path):
    def open_file(path, *arguments, **options):
        return (UnreadableFile if path == damaged_path else open_path)(path, *arguments, **options)

    open_path = Path.open
    monkeypatch.setattr(Path, "open", open_file)


def download_model(directory, monkeypatch, model_bytes, free_bytes):
    source, store = models.ModelStore(directory / "source"), models.ModelStore(directory / "store")
    sha256 = source.add(bytes(model_bytes))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))
    peer = SimpleNamespace(name="peer", call=lambda _, request, timeout_s: source.read_chunk(None, request))
    return asyncio.run(store.fetch(sha256, [(peer, READ_MODEL)]))


def test_unreadable_segment_counts_as_lost_entries_only_on_request(tmp_path, monkeypatch):
    log, entries = write_entries(tmp_path / "log", 20)
    log.close()
    fail_reads(monkeypatch, damaged_path := max((tmp_path / "log").glob("*.log")))
    with pytest.raises(OSError, match=damaged_path.name):
        SegmentedLog(tmp_path / "log", 300).load()
    stored = SegmentedLog(tmp_path / "log", 300).load(skips_read_errors=True)
    assert 0 < len(stored.entries) < len(entries)
    assert stored.is_incomplete(Position(0, 0))


def test_unreadable_state_file_counts_as_a_corrupt_one(tmp_path, monkeypatch):
    StateFile(tmp_path / "state", int).write_value(7)
    write_generation(tmp_path, 7)
    for name in (RECORD_FILE, "placement.json", "log.synced"):
        (tmp_path / name).write_bytes(b"content")
    for path in list(tmp_path.iterdir()):
        fail_reads(monkeypatch, path)
    RecordFile(tmp_path).restore_record(adopt_record := Mock())
    assert not adopt_record.called
    assert (StateFile(tmp_path / "state", int).value, read_placement(tmp_path)) == (None, None)
    assert not SegmentedLog(tmp_path / "log", 300).load().entries
    with pytest.raises(CorruptionError, match="generation is corrupt"):
        read_generation(tmp_path)


def test_unreadable_term_segment_is_built_again(tmp_path, monkeypatch):
    shard = TermShard(tmp_path)
    shard.put_documents(
        [Document(str(index), "heron" if index == 7 else "other text") for index in range(2_000)]
    )
    shard.run_jobs()
    (damaged_path,) = tmp_path.rglob("*.terms*")
    fail_reads(monkeypatch, damaged_path)
    shard.reopen_terms()
    assert not damaged_path.exists()
    monkeypatch.undo()
    shard.run_jobs()
    assert list(shard.find_word("heron")) == ["7"]


@pytest.mark.parametrize(("model_bytes", "required_bytes"), [(100, 200), (5_000, 6_000)])
def test_download_leaves_the_reserve_or_the_size_of_its_model(
    tmp_path, monkeypatch, model_bytes, required_bytes
):
    monkeypatch.setattr(models, "RESERVED_DISK_BYTES", 1_000)
    with pytest.raises(OSError, match=f"need {required_bytes} bytes"):
        download_model(tmp_path, monkeypatch, model_bytes, required_bytes - 1)
    assert not list((tmp_path / "store").iterdir())
    assert download_model(tmp_path, monkeypatch, model_bytes, required_bytes).stat().st_size == model_bytes
