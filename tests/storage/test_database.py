import os
import shutil
import signal
import subprocess
import sys

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.node.state.shards import _open_state
from tenbridge.storage.database import DatabaseDirectory, open_database, translate_errors
from tenbridge.storage.document_store import DocumentStore, scan_flushed_records, scan_row_ids
from tenbridge.storage.row_table import RowTable
from tenbridge.storage.shard_state import ShardState


def test_reopened_database_keeps_its_table_options(tmp_path):
    open_database(tmp_path).close()
    open_database(tmp_path).close()
    # RocksDB lists the options in effect at the start of each LOG file.
    log = (tmp_path / "LOG").read_text()
    assert "filter_policy: bloomfilter" in log
    assert "block_cache: (nil)" in log


def test_new_shard_is_reachable_from_the_data_directory_after_a_power_loss(tmp_path, monkeypatch):
    synced_paths = set()
    monkeypatch.setattr("tenbridge.storage.database.sync_path", synced_paths.add)
    _open_state(tmp_path, 1, is_replicated=True)
    assert synced_paths >= {tmp_path, tmp_path / "documents", tmp_path / "documents/shard-1"}


def test_panic_becomes_an_os_error(tmp_path):
    class PanicException(BaseException):
        pass

    with pytest.raises(OSError, match="panicked"), translate_errors(tmp_path):
        raise PanicException
    with pytest.raises(KeyboardInterrupt), translate_errors(tmp_path):
        raise KeyboardInterrupt


def test_database_that_cannot_be_opened_is_not_scanned_as_empty(tmp_path):
    store = DocumentStore(tmp_path / "0")
    store.put_documents([b"id"], [b"record"])
    store.commit(1, 1)
    store.flush()
    assert list(scan_row_ids(tmp_path)) == [b"id"]
    # Even a read-only open writes this file.
    path = tmp_path / "0" / "rocksdict-config.json"
    path.unlink()
    path.mkdir()
    with pytest.raises(OSError):
        list(scan_row_ids(tmp_path))


def test_foreign_reader_writes_nothing_into_the_database(tmp_path):
    directory = tmp_path / "0"
    store = DocumentStore(directory)
    for index in (1, 2):
        store.put_documents([b"id-%d" % index], [b"record-%d" % index])
        store.commit(index, 1)
        store.flush()
    del store
    (directory / "rocksdict-config.json").unlink()

    def list_modification_times():
        return {path: path.stat().st_mtime_ns for path in [directory, *directory.iterdir()]}

    expected_times = list_modification_times()
    records = scan_flushed_records(directory, 0, 2)
    assert next(records) == (0, b"record-1")
    assert list_modification_times() == expected_times
    shutil.rmtree(directory)
    assert list(records) == [(1, b"record-2")]
    with pytest.raises(UnavailableError):
        list(scan_flushed_records(directory, 0, 2))
    assert not directory.exists()


def test_killed_reader_leaves_no_link_directory(tmp_path):
    directory, temporary_directory = tmp_path / "0", tmp_path / "temporary"
    temporary_directory.mkdir()
    DocumentStore(directory).flush()
    script = (
        "import pathlib, signal, sys; from tenbridge.storage import database\n"
        "database.open_database = lambda *_, **__: signal.raise_signal(signal.SIGKILL)\n"
        "database.open_foreign_database(pathlib.Path(sys.argv[1]))"
    )
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    result = subprocess.run([sys.executable, "-c", script, directory], env=environment)
    if result.returncode != -signal.SIGKILL:
        pytest.fail(f"the reader exited with returncode={result.returncode}")
    assert not list(temporary_directory.iterdir())
    assert DatabaseDirectory(tmp_path).current_path == directory
    assert set(tmp_path.iterdir()) == {directory, temporary_directory}


def test_snapshot_is_installed_with_the_rows_that_were_read_in_advance(tmp_path, monkeypatch):
    source, copy = (ShardState(tmp_path / name, is_replicated=True) for name in ("source", "copy"))
    source.store.put_documents([b"shared", b"private", b"replaced"], [b"record"] * 3, private_indexes=[1])
    source.store.commit(1, 1)
    source.store.put_documents([b"replaced"], [b"record"])
    source.store.commit(2, 1)
    source.create_snapshot(tmp_path / "snapshot")
    table = copy.prepare_snapshot(tmp_path / "snapshot")
    # The installation runs in the event loop, so it must not read the ids again.
    monkeypatch.delattr(RowTable, "append_rows")
    copy.install_snapshot(tmp_path / "snapshot", table)
    assert copy.store.rows.find_live_rows(0, 4).tolist() == [0, 1, 3]
    assert copy.store.shared_rows.find_live_rows(0, 4).tolist() == [0, 3]
