"""Valid HTTP requests that get no response, a late one, or a misleading one."""

import asyncio
import ssl
import time

import aiohttp
import pytest

from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue


@pytest.mark.xfail(
    reason="the event loop handles each request and handshake",
    raises=(KnownIssueError, aiohttp.ClientConnectionError),
    strict=False,
)
@pytest.mark.parametrize(
    ("connection_count", "batch_size", "is_connected"),
    [(250, 64, True), (400, 1, False)],
    ids=["filtered_batches", "new_connections"],
)
def test_burst_is_answered_or_refused_within_its_timeout(
    start_cluster, connection_count, batch_size, is_connected
):
    state, timeout_ms = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE).state, 300
    search = {"query": "cash", "timeout_ms": timeout_ms, "filter": {"kind": "fraud"}}

    async def measure_latency_ms(session, search_count):
        start_time = time.monotonic()
        async with session.post("/v1/search/batch", json={"searches": [search] * search_count}) as response:
            await response.read()
        return 1_000 * (time.monotonic() - start_time)

    async def run_burst():
        connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=state.ca_file))
        headers = {"Authorization": f"Bearer {state.sites[0].tokens['analyst']}"}
        async with aiohttp.ClientSession(
            state.sites[0].gateway_urls[0], connector=connector, headers=headers
        ) as session:
            if is_connected:
                await asyncio.gather(*(measure_latency_ms(session, 1) for _ in range(connection_count)))
            return await asyncio.gather(
                *(measure_latency_ms(session, batch_size) for _ in range(connection_count))
            )

    max_latency_ms = max(asyncio.run(run_burst()))
    with detect_known_issue():
        assert max_latency_ms <= timeout_ms
