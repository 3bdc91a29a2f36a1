"""Valid searches that are refused."""

import asyncio
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain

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
    reason="the hits of a fast node wait without documents for a slow one",
    raises=(DeadlineExceededError, InsufficientCoverageError),
    strict=False,
)
def test_search_that_waits_for_a_slow_site_survives_an_overwritten_hit(indexed_shards):
    shards, timeout_s = indexed_shards, 6
    documents = dict.fromkeys(chain(*shards.ids.values()), msgspec.msgpack.encode(Document("", "new text")))

    async def run_search():
        gateway = ScriptedGateway(shards)
        create_reply = gateway.answer

        def create_reply_with_documents(site, request):
            reply = create_reply(site, request)
            if site != "site-00" or request.batch.options.defers_documents:
                return reply
            return replace(reply, hits=replace(reply.hits, documents=documents))

        def read_overwritten_rows(shard_rows):
            return [None] * len(shard_rows)

        def handle_request(peer, handler, request):
            peer.latency_s = 0 if isinstance(request, list) else 0.6 * timeout_s
            return handler(request)

        gateway.answer, gateway.read_rows = create_reply_with_documents, read_overwritten_rows
        for peer in gateway.network.sites["site-03"]:
            peer.latency_s = 0.8 * timeout_s
        for peer in gateway.network.sites["site-00"]:
            peer.handler = partial(handle_request, peer, peer.handler)
        return await gateway.search(timeout_ms=1_000 * timeout_s, min_coverage=1)

    assert asyncio.run(run_search()).hits


@pytest.mark.xfail(reason="a search first indexes all pending rows", raises=KnownIssueError, strict=False)
def test_term_searches_succeed_during_a_bulk_load_of_numbers(start_cluster):
    generator = random.Random(1)
    texts = [" ".join(map(str, generator.sample(range(100_000), 250))) for _ in range(1_000)]
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE | {"shards": 32})
    gateway, codes = Gateway(cluster), []

    def load_documents(prefix):
        put_texts(cluster, {f"{prefix}-{index}": text for index, text in enumerate(texts * 4)})

    def search_once():
        codes.append(gateway.search("cash", terms=["cash"], timeout_ms=DEFAULT_TIMEOUT_MS).get("code"))

    with repeat_in_background(search_once, interval_s=0.1), ThreadPoolExecutor(4) as executor:
        list(executor.map(load_documents, range(4)))
    with detect_known_issue():
        assert not any(codes), codes


@pytest.mark.xfail(reason="`9 500` may be two numbers", raises=AssertionError, strict=True)
def test_amount_does_not_match_the_last_group_of_a_larger_one():
    assert not matches_term("$500", "a transfer of 9 500")


@pytest.mark.xfail(reason="`15 250 000` may be one number", raises=AssertionError, strict=True)
def test_spaced_amount_is_found_after_a_short_number():
    assert matches_term("€250,000", "On March 15 250 000 EUR left the account")


@pytest.mark.xfail(reason="`100 000 120` may be one number", raises=AssertionError, strict=True)
def test_spaced_amount_is_found_before_a_number_of_three_digits():
    assert matches_term("$100 000", "paid $100 000 120 days late")
