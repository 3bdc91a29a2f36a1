"""Rows that a snapshot has brought are indexed in steps of bounded size, whatever their length."""

import pytest

from tenbridge.protocol.documents import Document
from tenbridge.terms import segment, shard_terms

LONG_TEXT = "cash deposit " * 8_000


@pytest.mark.parametrize("short_count", [0, 500, 1_020])
def test_stored_long_documents_are_indexed_in_parts_of_bounded_size(shard, monkeypatch, short_count):
    texts = ["cash"] * short_count + [LONG_TEXT] * 200 + ["cash"] * short_count
    shard.put_documents([Document(str(index), text) for index, text in enumerate(texts)], notify=False)
    shard.delete_documents(deleted_ids := [str(index) for index in range(0, len(texts), 7)])
    build_segment, input_sizes = segment.native.build_segment, []

    def record_input(start, stop, rows, records, *options):
        input_sizes.append(sum(map(len, records)))
        return build_segment(start, stop, rows, records, *options)

    monkeypatch.setattr(segment.native, "build_segment", record_input)
    shard.run_jobs()
    assert max(input_sizes) < segment.MAX_BUILD_BYTES + 2 * len(LONG_TEXT)
    assert not shard.terms.get_view().pending_parts
    assert shard.find_word("cash") == set(map(str, range(len(texts)))).difference(deleted_ids)


def test_replica_leaves_searches_to_its_peers_once_its_stored_rows_prove_large(shard, monkeypatch):
    monkeypatch.setattr(shard_terms, "MAX_STORED_BYTES", 20 * len(LONG_TEXT))
    shard.put_documents([Document(str(index), LONG_TEXT) for index in range(60)], notify=False)
    shard.terms.install_segment(shard.terms.plan_job()())
    assert not shard.terms.get_view().is_searchable
    shard.run_jobs()
    assert shard.terms.get_view().is_searchable
