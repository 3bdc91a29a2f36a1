"""Cursors through the gateway's engine, against sites that scan real indexes."""

import asyncio

import numpy as np
import pytest

from tenbridge.errors import CursorExpiredError, InvalidRequestError, LimitExceededError, UnreachableError
from tenbridge.gateway.search import document_fetch, paging
from tenbridge.protocol.search import ListedHits, SiteReply
from tenbridge.terms import scan
from tests.index.support import IndexedShards, create_vectors
from tests.search.support import run_steps
from tests.search.test_engine import LONG_TIMEOUT_MS, FakeEncoder, Gateway

QUERY_VECTOR = FakeEncoder(1).encode_queries(["q"])


class ScanningGateway(Gateway):
    """Every site holds the same documents, so each hit ties with three others. Replicas take turns."""

    def __init__(self, *replicas):
        super().__init__(replicas[0])
        self.replicas = replicas
        self.batches = {site: [] for site in self.site_versions}

    def answer(self, site, request):
        batch = request.batch
        if site in self.scripted_replies or self.site_versions[site] > batch.version or not batch.limits:
            return super().answer(site, request)
        self.batches[site].append(batch)
        shards = self.replicas[len(self.batches[site]) % len(self.replicas)]
        snapshots, views = shards.get_snapshots(), dict.fromkeys(shards.shards)
        prepared = shards.index.prepare_scan(snapshots, False)
        shard_scan = scan.ShardScan(
            shards.index, prepared, False, batch.options.selection, snapshots, views, {}, None
        )
        return SiteReply(1, run_steps(shard_scan.find_hits(batch)))

    async def list_pages(self, k, on_page=lambda pages: None, max_count=1_000, **options):
        pages = [await self.search(k=k, **options)]
        while pages[-1].next_cursor is not None and len(pages) < max_count:
            on_page(pages)
            pages.append(await self.search(k=k, cursor=pages[-1].next_cursor, **options))
        return pages


@pytest.fixture
def run_scenario(indexed_shards, monkeypatch):
    monkeypatch.setattr(document_fetch, "PREFETCH_DELAY_S", LONG_TIMEOUT_MS / 1000)

    async def run(scenario, replicas):
        await scenario(ScanningGateway(*(replicas or [indexed_shards])))

    return lambda scenario, *replicas: asyncio.run(run(scenario, replicas))


def list_keys(pages):
    return [(hit.site, hit.id) for page in pages for hit in page.hits]


@pytest.mark.parametrize("k", [1, 7, 160, 1000])
def test_pages_continue_the_whole_list_through_ties(run_scenario, indexed_shards, k):
    indexed_shards.add_vectors(np.repeat(create_vectors(2, 16, seed=5), 10, axis=0))

    async def scenario(gateway):
        pages = await gateway.list_pages(k)
        assert list_keys(pages) == list_keys([await gateway.search(k=1000)])
        assert [len(page.hits) for page in pages] == [k] * (240 // k) + [240 % k]

    run_scenario(scenario)


def test_replicas_with_different_approximate_indexes_list_every_hit_once(run_scenario, tmp_path, monkeypatch):
    monkeypatch.setattr(scan, "MAX_EXACT_ROWS", 0)
    replicas = [IndexedShards(tmp_path / name, 16, shards=(0, 1)) for name in "ab"]
    vectors = create_vectors(30_000, 16, seed=1)
    for index, shards in enumerate(replicas):
        shards.index._recall_target = 0.6
        for part in np.array_split(vectors, index + 1):
            shards.add_vectors(part)
            shards.run_jobs(create_vectors(300, 16, seed=3 + index))
        assert shards.uses_segments()

    async def scenario(gateway):
        pages = await gateway.list_pages(1000, filter={"site": "site-01"})
        keys, scores = list_keys(pages), [hit.score for page in pages for hit in page.hits]
        assert len(keys) == len(set(keys)) == len(vectors)
        assert scores != sorted(scores, reverse=True), "no page missed a hit, so this test proves nothing"

    run_scenario(scenario, *replicas)


def test_a_site_that_is_missing_from_a_page_lists_its_hits_later(run_scenario):
    async def scenario(gateway):
        expected = list_keys([await gateway.search(k=1000)])

        def toggle_site(pages):
            is_down = len(pages) in (1, 2, 15)
            gateway.scripted_replies = {"site-02": UnreachableError("down")} if is_down else {}

        pages = await gateway.list_pages(10, toggle_site)
        assert [index for index, page in enumerate(pages) if page.missing_sites] == [1, 2, 15]
        assert sorted(list_keys(pages)) == sorted(expected)

    run_scenario(scenario)


def test_a_site_that_stays_missing_gets_one_further_page(run_scenario):
    async def scenario(gateway):
        gateway.scripted_replies["site-02"] = UnreachableError("down")
        first, last = await gateway.list_pages(1000)
        assert (len(first.hits), last.hits, last.missing_sites[0].site) == (120, [], "site-02")
        gateway.scripted_replies.clear()
        retry = await gateway.search(k=1000, cursor=first.next_cursor)
        assert ([hit.site for hit in retry.hits], retry.next_cursor) == (["site-02"] * 40, None)

    run_scenario(scenario)


def test_writes_between_pages_neither_repeat_nor_drop_hits(run_scenario, indexed_shards):
    async def scenario(gateway):
        original = list_keys([await gateway.search(k=1000)])
        (_, first_id), (_, improved_id), (_, deleted_id) = original[0], original[-9], original[-1]

        def overwrite_document(document_id, vector):
            shard, ids = next(each for each in indexed_shards.ids.items() if document_id in each[1])
            indexed_shards.is_live[shard][ids.index(document_id)] = False
            indexed_shards.add_vectors(np.repeat(vector, 2, axis=0))
            ids[-1] = document_id
            indexed_shards.is_live[1 - shard][-1] = False

        def write_documents(pages):
            if len(pages) == 1:
                overwrite_document(first_id, -QUERY_VECTOR)
                overwrite_document(improved_id, QUERY_VECTOR)
                for shard, ids in indexed_shards.ids.items():
                    if deleted_id in ids:
                        indexed_shards.is_live[shard][ids.index(deleted_id)] = False
            if len(pages) <= 3:
                indexed_shards.add_vectors(np.repeat(QUERY_VECTOR, 6, axis=0))

        pages = await gateway.list_pages(8, write_documents)
        keys, final = list_keys(pages), list_keys([await gateway.search(k=1000)])
        assert sorted(keys) == sorted(final)
        assert len(final) == len(original) + (3 * 6 - 1) * len(gateway.batches)
        unchanged = [key for key in original if key[1] not in (improved_id, deleted_id)]
        assert [key for key in keys if key in unchanged] == unchanged
        assert {len(page.hits) for page in pages[:-1]} == {8}

    run_scenario(scenario)


def test_a_site_is_sent_only_its_own_listed_hits(run_scenario):
    async def scenario(gateway):
        first, _ = await gateway.list_pages(6, max_count=2)
        for site, (_, batch) in gateway.batches.items():
            hashes = b"".join(paging.id_hashes.hash_id(hit.id) for hit in first.hits if hit.site == site)
            assert batch.options.selection == paging.Selection(listed_hits=ListedHits(hashes))
            assert batch.limits == (6,)

    run_scenario(scenario)


def test_a_cursor_expires_at_a_cutover(run_scenario):
    async def scenario(gateway):
        cursor = (await gateway.search()).next_cursor
        gateway.site_versions = dict.fromkeys(gateway.site_versions, 2)
        with pytest.raises(CursorExpiredError, match="model_version=1"):
            await gateway.search(cursor=cursor)

    run_scenario(scenario)


def test_an_invalid_cursor_is_refused(run_scenario, monkeypatch):
    async def scenario(gateway):
        cursor = (await gateway.search()).next_cursor
        for invalid in ("", "é", "AAAA", cursor[:-8], cursor + "AAAA"):
            with pytest.raises(InvalidRequestError, match="not the next_cursor"):
                await gateway.search(cursor=invalid)
        for options in (
            {"query": "r"},
            {"terms": ["a"]},
            {"filter": {"site": "site-01"}},
            {"names": ["A B"]},
        ):
            with pytest.raises(InvalidRequestError, match="another search"):
                await gateway.search(cursor=cursor, **options)
        assert len((await gateway.search(cursor=cursor, k=3, terms=[], purpose="other")).hits) == 3
        monkeypatch.setattr(paging, "MAX_CURSOR_BYTES", len(cursor) - 1)
        with pytest.raises(LimitExceededError, match="too many hits"):
            await gateway.search(cursor=cursor)

    run_scenario(scenario)
