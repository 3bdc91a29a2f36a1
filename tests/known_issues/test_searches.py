"""Valid searches that are refused."""

import asyncio
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import accumulate, chain, count

import msgspec
import pytest
from msgspec.structs import replace

from tenbridge.errors import DeadlineExceededError, InsufficientCoverageError
from tenbridge.gateway.search.queries import DEFAULT_TIMEOUT_MS
from tenbridge.protocol.documents import Document
from tests.index.support import IndexedShards, create_vectors
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway, put_texts, repeat_in_background
from tests.search.test_engine import Gateway as ScriptedGateway
from tests.terms.support import matches_term


@pytest.fixture
def indexed_shards(tmp_path):
    shards = IndexedShards(tmp_path / "index", 16, shards=(0, 1))
    shards.add_vectors(create_vectors(40, 16, seed=1))
    return shards


@pytest.mark.xfail(
    reason="no time is left to repeat the scan",
    raises=(DeadlineExceededError, InsufficientCoverageError),
    strict=False,
)
@pytest.mark.parametrize("cause", ["slow_scan", "truncated_prefetch"])
def test_search_that_waits_for_a_slow_site_survives_an_overwritten_hit(indexed_shards, cause):
    shards, timeout_s = indexed_shards, 6
    documents = dict.fromkeys(chain(*shards.ids.values()), msgspec.msgpack.encode(Document("", "new text")))

    async def run_search():
        gateway = ScriptedGateway(shards)
        create_reply, read_rows, read_indexes = gateway.answer, gateway.read_rows, count()

        def create_reply_with_documents(site, request):
            reply = create_reply(site, request)
            if site != "site-00" or request.batch.options.defers_documents:
                return reply
            return replace(reply, hits=replace(reply.hits, documents=documents))

        def read_overwritten_rows(shard_rows):
            if cause == "truncated_prefetch" and next(read_indexes) == 0:
                return read_rows(shard_rows[:1])
            return [None] * len(shard_rows)

        def handle_request(peer, handler, request):
            scan_s = timeout_s * (0.6 if cause == "slow_scan" else 0.3)
            peer.latency_s = 0 if isinstance(request, list) else scan_s
            return handler(request)

        gateway.answer, gateway.read_rows = create_reply_with_documents, read_overwritten_rows
        for peer in gateway.network.sites["site-03"]:
            peer.latency_s = 0.8 * timeout_s
        for peer in gateway.network.sites["site-00"]:
            peer.handler = partial(handle_request, peer, peer.handler)
        return await gateway.search(timeout_ms=1_000 * timeout_s, min_coverage=1)

    assert asyncio.run(run_search()).hits


@pytest.mark.xfail(reason="a search first indexes all pending rows", raises=KnownIssueError, strict=False)
def test_default_searches_succeed_during_a_bulk_load_of_prose(start_cluster):
    generator = random.Random(1)
    words = [
        "".join(generator.choices("bcdfghklmnprtvwaeiou", k=generator.randint(3, 9))) for _ in range(30_000)
    ]
    weights = list(accumulate(1 / (rank + 10) for rank in range(len(words))))
    words[::8] = map(str.title, words[::8])
    texts = [" ".join(generator.choices(words, cum_weights=weights, k=1_000)) for _ in range(1_000)]
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE | {"shards": 32})
    gateway, codes = Gateway(cluster), []

    def load_documents(prefix):
        put_texts(cluster, {f"{prefix}-{index}": text for index, text in enumerate(texts * 4)})

    def search_once():
        codes.append(gateway.search(" ".join(words[100:103]), timeout_ms=DEFAULT_TIMEOUT_MS).get("code"))

    with repeat_in_background(search_once, interval_s=0.1), ThreadPoolExecutor(4) as executor:
        list(executor.map(load_documents, range(4)))
    with detect_known_issue():
        assert not any(codes), codes


@pytest.mark.xfail(reason="600 ms without an answer count as an outage", raises=KnownIssueError, strict=False)
def test_slow_site_is_searched_within_a_long_timeout(indexed_shards):
    async def run_searches():
        gateway, tasks = ScriptedGateway(indexed_shards), []
        for peer in gateway.network.sites["site-03"]:
            peer.latency_s = 3
        for _ in range(10):
            tasks.append(asyncio.create_task(gateway.search(timeout_ms=10_000)))
            await asyncio.sleep(0.2)
        return await asyncio.gather(*tasks)

    responses = asyncio.run(run_searches())
    with detect_known_issue():
        assert [missing for response in responses for missing in response.missing_sites] == []


@pytest.mark.xfail(reason="`9 500` may be two numbers", raises=AssertionError, strict=True)
def test_amount_does_not_match_the_last_group_of_a_larger_one():
    assert not matches_term("$500", "a transfer of 9 500")


@pytest.mark.xfail(reason="`15 250 000` may be one number", raises=AssertionError, strict=True)
def test_spaced_amount_is_found_after_a_short_number():
    assert matches_term("€250,000", "On March 15 250 000 EUR left the account")
