from unittest.mock import Mock

from tenbridge.protocol.documents import hash_document_id
from tenbridge.storage import digest_index
from tenbridge.storage.row_table import RowTable


def test_lookup_finds_exactly_the_live_rows_and_hashes_only_candidates(monkeypatch):
    monkeypatch.setattr(digest_index, "BLOCK_ROWS", 64)
    monkeypatch.setattr(digest_index, "hash_document_id", hash_id := Mock(wraps=hash_document_id))
    suffixes = ("", "#chunk=2", "#chunk=x", "#2", "é")
    ids = [f"note-{number}{suffix}".encode() for number in range(200) for suffix in suffixes]
    table, index = RowTable(), digest_index.DigestIndex()
    rows = {hash_document_id(ids[row]): row for row in range(0, len(ids), 49)}
    digests = {*rows, hash_document_id(b"absent")}
    table.append_rows(ids[:500])
    earlier_snapshot = table.create_snapshot()
    earlier_rows = {digest: row for digest, row in rows.items() if row < 500}
    assert index.find_rows(earlier_snapshot, digests) == earlier_rows
    assert hash_id.call_count <= 2 * len(earlier_rows)

    table.append_rows(ids[500:])
    table.remove_rows([49])
    del rows[hash_document_id(ids[49])]
    assert index.find_rows(table.create_snapshot(), digests) == rows
    assert index.find_rows(earlier_snapshot, digests) == earlier_rows
    assert index.find_rows(earlier_snapshot, set()) == {}
