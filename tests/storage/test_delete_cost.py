"""RocksDB fails an iterator that skips more deleted keys than allowed, which bounds work without a clock."""

import pytest
from rocksdict import ReadOptions

from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.protocol.backup import SECTIONS
from tenbridge.protocol.documents import TrainingPair
from tenbridge.storage import database, document_store
from tenbridge.storage.commands import AddPairsCommand, DeleteCommand
from tenbridge.storage.shard_state import ShardState
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents

IDS = [str(index) for index in range(8 * MAX_ENTRY_ITEMS)]


class LimitedDatabase:
    iterator_count = 0

    def __init__(self, *arguments, **options):
        self._database = database.open_database(*arguments, **options)

    def __getattr__(self, name):
        return getattr(self._database, name)

    def iter(self, options=None):
        LimitedDatabase.iterator_count += 1
        options = options or ReadOptions()
        options.set_max_skippable_internal_keys(MAX_ENTRY_ITEMS)
        return self._database.iter(options)


@pytest.mark.parametrize("pair_count", [0, 10, 1_000])
def test_deletes_after_churn_visit_no_deleted_records(tmp_path, monkeypatch, pair_count):
    state = create_state(tmp_path)
    for key in (b"first", b"second"):
        put_documents(state, key, [(each, "text") for each in IDS])
    apply_command(state, AddPairsCommand(b"pairs", [TrainingPair("q", each) for each in IDS[:pair_count]]))
    state.flush()
    del state
    monkeypatch.setattr(document_store, "open_database", LimitedDatabase)
    state = ShardState(tmp_path, is_replicated=True)
    LimitedDatabase.iterator_count = 0
    for start in range(0, len(IDS), MAX_ENTRY_ITEMS):
        ids = [each.encode() for each in IDS[start : start + MAX_ENTRY_ITEMS]]
        apply_command(state, DeleteCommand(b"%d" % start, ids))
    assert LimitedDatabase.iterator_count <= pair_count + MAX_ENTRY_ITEMS
    state.flush()
    del state
    monkeypatch.undo()
    store = ShardState(tmp_path, is_replicated=True).store
    assert (store.rows.live_count, list(store.scan_pairs(b""))) == (0, [])


def test_export_seeks_over_deleted_records(tmp_path, monkeypatch):
    monkeypatch.setattr(document_store, "open_database", LimitedDatabase)
    state = create_state(tmp_path)
    for key in (b"first", b"second"):
        put_documents(state, key, [(each, "text") for each in IDS])
    export = state.store.open_export()
    pages = {section: export.read_page(section, b"") for section in SECTIONS}
    assert len(pages["documents"].entries) == len(IDS)
