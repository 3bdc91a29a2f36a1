import io

import msgspec
import pytest

from tenbridge.errors import CorruptionError
from tenbridge.protocol.backup import SECTIONS, Page, ShardEntries, SiteHeader, encode_frame, verify_backup
from tenbridge.protocol.documents import hash_document_id
from tenbridge.storage import export
from tenbridge.storage.document_store import DocumentStore


def create_frames(backup_id="a"):
    contents = [
        SiteHeader("north", 1),
        *(ShardEntries(0, time, "documents", [(b"k", b"v")]) for time in (5, 7)),
    ]
    return [
        encode_frame(Page(backup_id, number, "next" if number < 2 else None, content))
        for number, content in enumerate(contents)
    ]


def test_summary_describes_the_backup():
    summary = verify_backup(io.BytesIO(b"".join(create_frames())))
    assert (summary.site, summary.document_count, summary.earliest_time, summary.latest_time) == (
        "north",
        2,
        5,
        7,
    )


def test_every_truncation_and_changed_byte_is_detected():
    content = b"".join(create_frames())
    for offset in range(len(content)):
        for damaged in (
            content[:offset],
            content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :],
        ):
            with pytest.raises(CorruptionError):
                verify_backup(io.BytesIO(damaged))


def test_missing_repeated_and_foreign_pages_are_detected():
    first, second, last = create_frames()
    for frames in (
        [first, last],
        [second, last],
        [first, second, last, last],
        [first, create_frames("b")[1], last],
    ):
        with pytest.raises(CorruptionError):
            verify_backup(io.BytesIO(b"".join(frames)))


def test_export_is_one_state_and_holds_each_key_once(tmp_path, monkeypatch):
    monkeypatch.setattr(export, "MAX_PAGE_ENTRIES", 2)
    store = DocumentStore(tmp_path)
    store.put_documents([b"a", b"b", b"c", b"d"], [b"1", b"2", b"3", b"4"])
    store.commit(1, 1)
    store.delete_documents([b"d"])
    store.commit(2, 1)
    expected_values = sorted(store.scan_entries(b""))
    view = store.open_export()
    store.delete_documents([b"c"])
    store.put_documents([b"a"], [b"new"])
    store.commit(3, 1)
    store.flush()

    entries = {section: [] for section in SECTIONS}
    for section in SECTIONS:
        start_key = b""
        while start_key is not None:
            page = view.read_page(section, start_key)
            assert page == view.read_page(section, start_key)
            entries[section] += page.entries
            start_key = page.next_key

    assert [value for _, value in entries["documents"]] == [b"1", b"2", b"3"]
    assert entries["tombstones"] == [(b"u" + hash_document_id(b"d"), msgspec.msgpack.encode(1))]
    assert sorted(value for each in entries.values() for _, value in each) == expected_values
