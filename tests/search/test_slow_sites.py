"""Which sites a search stops waiting for."""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.protocol.search import PING_SEARCH, PingReply
from tests.search.test_engine import Gateway


def answer_pings(peer):
    """Each ping is answered at once, so that a busy machine cannot make `peer` look silent."""
    start_call = peer.start_call

    def answer_call(method, body, timeout_s, callback):
        if method is PING_SEARCH:
            peer.last_receive_time = read_clock() + 600
            callback(PingReply())
        return start_call(method, body, timeout_s, callback)

    peer.start_call = answer_call


def test_long_search_waits_for_a_slow_site_whose_nodes_are_all_asked(indexed_shards):
    async def run_search():
        gateway = Gateway(indexed_shards)
        gateway.engine.routes.ping_nodes = asyncio.Event().wait
        for peer in gateway.network.sites["site-03"]:
            peer.latency_s = 3
            answer_pings(peer)
        return await gateway.search(terms=["cash deposit"], timeout_ms=20_000)

    assert asyncio.run(run_search()).missing_sites == []


def test_site_that_answers_only_version_probes_stays_unresponsive(indexed_shards):
    async def run_scenario():
        gateway = Gateway(indexed_shards)
        answer = gateway.answer
        gateway.answer = lambda site, request: (
            None if site == "site-03" and request.batch.limits else answer(site, request)
        )
        for peer in gateway.network.sites["site-03"]:
            answer_pings(peer)
        searches = asyncio.gather(
            gateway.search(timeout_ms=30_000), gateway.search(terms=["cash"], timeout_ms=30_000)
        )
        while not searches.done():
            await gateway.confirm_version(30)
            await asyncio.sleep(0.1)
        assert all(response.took_ms < 25_000 for response in await searches)
        await gateway.confirm_version(30)
        assert gateway.engine.routes.is_unresponsive("site-03")

    asyncio.run(run_scenario())


def test_slow_site_is_searched_within_a_long_timeout(indexed_shards):
    async def run_searches():
        gateway, tasks = Gateway(indexed_shards), []
        for peer in gateway.network.sites["site-03"]:
            peer.latency_s = 5
        # Searches with a short timeout make the site unresponsive meanwhile.
        for timeout_ms in [2_000, 20_000] * 5:
            tasks.append(asyncio.create_task(gateway.search(timeout_ms=timeout_ms)))
            await asyncio.sleep(0.2)
        return await asyncio.gather(*tasks, return_exceptions=True)

    assert [response.missing_sites for response in asyncio.run(run_searches())[1::2]] == [[]] * 5


def test_documents_beyond_one_reply_are_fetched_during_the_wait_for_a_slow_site(indexed_shards):
    async def run_search():
        gateway, overwrite_time = Gateway(indexed_shards), read_clock() + 6
        read_rows = gateway.read_rows
        gateway.read_rows = lambda rows: read_rows(rows[:1]) if read_clock() < overwrite_time else [None]
        for peer in gateway.network.sites["site-03"]:
            peer.latency_s = 6
        return await gateway.search(min_coverage=1, trace=True)

    response = asyncio.run(run_search())
    own_hits = [hit for hit in response.hits if hit.site == "site-00"]
    assert len(own_hits) > 1 and all(hit.text == f"text of {hit.id}" for hit in own_hits)
    assert not response.trace.rerun_count
