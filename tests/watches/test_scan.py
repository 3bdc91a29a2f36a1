"""The scan of one shard, and the pages that a watched node keeps."""

import asyncio
import random

import msgspec
import pytest

from tenbridge.errors import InvalidRequestError, OverloadedError
from tenbridge.gateway.watches.queries import encode_query
from tenbridge.node.watches import pages
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import Selection
from tenbridge.protocol.watches import QueryPages, ShardCursor, StoredWatch, WatchQuery
from tenbridge.terms import watch_pages
from tenbridge.terms.watch_pages import QueryPage
from tenbridge.terms.watch_scan import WatchScan
from tests.terms.support import TermShard

ORIGIN = QueryOrigin(b"request", b"user", None)
# Each search, and the only one of `PASSAGES` that it matches.
PASSAGES = {
    "account 4821 3907": {"query": "48213907"},
    "a money mule": {"terms": ["money mule"]},
    "Rossi, Maria": {"names": ["Absent Person", "Maria Rossi"]},
    "Jan Kowalsky": {"names": ["Jan Kowalski"]},
    "ref 77120934": {"names": ["Nobody Else"], "identifiers": ["77120934"]},
}


def create_query(number, search):
    search = msgspec.json.encode(search)
    fields = {"watch_id": "", "owner": "", "sites": None, "filter_fields": frozenset(), "origin": ORIGIN}
    return msgspec.msgpack.decode(
        encode_query(StoredWatch(search=search, number=number, **fields)), type=WatchQuery
    )


@pytest.mark.parametrize(
    ("max_count", "time_limit_s", "max_name_reads"), [(10_000, 60, 256), (3, 60, 0), (10_000, 0, 256)]
)
def test_interrupted_scans_find_each_new_match_once(
    tmp_path, monkeypatch, max_count, time_limit_s, max_name_reads
):
    monkeypatch.setattr(watch_pages, "MAX_NAME_READS", max_name_reads)
    monkeypatch.setattr(watch_pages, "MIN_FILTERED_TABLE_BYTES", max_count)
    monkeypatch.setattr(watch_pages, "_MAX_TABLE_NAMES", 3)
    queries = [create_query(number, search) for number, search in enumerate(PASSAGES.values())]
    query_pages = [QueryPage(queries[:1]), QueryPage(queries[1:])]
    generator, shard, cursor = random.Random(1), TermShard(tmp_path), ShardCursor()
    for batch in range(12):
        numbers = {
            f"{batch}-{index}": generator.sample(range(len(queries)), generator.randint(0, 2))
            for index in range(generator.choice([1, 7, 90]))
        }
        texts = {
            key: "; ".join(
                ["mule money, Maria or not Rossi", *(list(PASSAGES)[each] for each in numbers[key])]
            )
            for key in numbers
        }
        shard.put_documents([Document(key, text) for key, text in texts.items()])
        if batch % 3 == 0:
            shard.delete_documents([numbers.popitem()[0]])
            shard.run_jobs()
        scan, found = (
            WatchScan(shard.store, shard.rows, shard.terms.get_view(), shard.open_reader(), None),
            [],
        )
        while cursor.start_row < shard.rows.row_count:
            result = scan.find_matches(query_pages, cursor, max_count, time_limit_s)
            assert len(result.matches) <= max_count
            found, cursor = (
                found + [(each.document_id, each.number) for each in result.matches],
                result.cursor,
            )
        assert sorted(found) == sorted((key, number) for key in numbers for number in numbers[key])


def load_page(cache, site, digests, query):
    content = msgspec.msgpack.encode([query])
    return cache.load_pages(site, QueryPages(digests, {digests[-1]: content}))


def test_member_displaces_only_its_own_unused_pages(monkeypatch):
    async def fill_cache():
        cache, query = pages.PageCache(), create_query(1, {"terms": ["word"]})
        found, _ = await load_page(cache, "north", [b"1"], query)
        monkeypatch.setattr(pages, "MAX_TOTAL_BYTES", 2 * found[b"1"].size)
        for digest in (b"1", b"2"):
            await load_page(cache, "south", [digest], query)
        with pytest.raises(OverloadedError):
            await load_page(cache, "south", [b"2", b"3"], query)
        return [(await cache.load_pages(site, QueryPages([b"1", b"2"])))[1] for site in ("north", "south")]

    assert asyncio.run(fill_cache()) == [[b"2"], [b"1"]]


@pytest.mark.parametrize(
    "selection",
    [
        Selection(),
        Selection(clauses=(b"short",)),
        Selection(names=b"x"),
        Selection(names=b"\xff" * 20),
        Selection(phrases=((),)),
    ],
)
def test_malformed_page_is_refused(selection):
    with pytest.raises(InvalidRequestError):
        asyncio.run(load_page(pages.PageCache(), "north", [b"1"], WatchQuery(1, selection, (), ORIGIN)))
