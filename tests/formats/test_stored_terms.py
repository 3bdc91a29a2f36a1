"""A shard with term segments of an earlier format finds the spellings that those segments lack."""

import msgspec
import pytest

from tenbridge.protocol.documents import Document
from tenbridge.terms import shard_terms
from tenbridge.terms.segment import (
    FILE_SUFFIX,
    OUTDATED_FILE_SUFFIX,
    PendingRows,
    build_segment,
    save_segments,
)
from tests.formats.create_shard_archive import COPY_COUNT
from tests.formats.support import extract_archive
from tests.terms.support import TermShard

TERMS = {
    "dots": "31864027509",
    "turkish": "ismail",
    "arabic": "2046813579",
    "amount": "73710",
    "iban": "MT03TEST013000045678CURRENT002A",
    "plain": "4417123456789113",
}


@pytest.fixture(params=[(1, ".terms1"), (2, ".terms2"), (3, ".terms4"), (4, ".terms6")])
def shard(tmp_path, request):
    archive_number, suffix = request.param
    extract_archive(f"shard-{archive_number}.tar.xz", tmp_path)
    assert any(tmp_path.glob(f"terms/*{suffix}"))
    return TermShard(tmp_path)


def test_every_document_is_found_before_and_after_the_rebuild(shard):
    expected = [{f"{name}/{index}" for index in range(COPY_COUNT)} for name in TERMS]
    assert list(map(shard.find_word, TERMS.values())) == expected
    shard.run_jobs()
    shard.reopen_terms()
    assert {path.suffix for path in shard.directory.iterdir()} == {FILE_SUFFIX}
    assert list(map(shard.find_word, TERMS.values())) == expected


@pytest.mark.parametrize("shard", [(1, ".terms1")], indirect=True)
def test_large_shard_is_not_searchable_until_it_is_rebuilt(shard, monkeypatch):
    monkeypatch.setattr(shard_terms, "MAX_PENDING_ROWS", COPY_COUNT)
    assert not shard.terms.get_view().is_searchable
    shard.run_jobs()
    assert shard.terms.get_view().is_searchable


@pytest.mark.parametrize("is_purge", [False, True])
def test_segments_of_the_previous_format_are_searched_until_they_are_rebuilt(tmp_path, monkeypatch, is_purge):
    """The first documents are indexed with another text, as if the format lacked their keys."""
    monkeypatch.setattr(shard_terms, "ROWS_PER_STORED_PART", 100)
    shard, count = TermShard(tmp_path), 2_000
    shard.put_documents([Document(str(index), "common added") for index in range(count)], notify=False)
    old_records = [msgspec.msgpack.encode(Document("", "common"))] * count
    old_segment = build_segment(
        [PendingRows(0, count, 0, lambda: (range(count), old_records))], in_background=False
    )
    path = save_segments(shard.directory, [old_segment], shard.rows, lambda: None).path
    path.rename(path.with_suffix(OUTDATED_FILE_SUFFIX))
    shard.reopen_terms()
    assert not shard.terms.get_view().pending_parts
    shard.put_documents([Document(f"new-{index}", "common added") for index in range(count)])
    shard.delete_documents(["0"])
    assert (len(shard.find_word("common")), len(shard.find_word("added"))) == (2 * count - 1, count)
    shard.run_jobs(is_purge)
    shard.reopen_terms()
    assert {path.suffix for path in shard.directory.iterdir()} == {FILE_SUFFIX}
    assert len(shard.find_word("common")) == len(shard.find_word("added")) == 2 * count - 1
