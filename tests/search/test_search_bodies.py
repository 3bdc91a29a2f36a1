"""The memory of unfinished search bodies is bounded, and one user cannot take all of it."""

import asyncio

from aiohttp import test_utils
from prometheus_client import CollectorRegistry

from tenbridge.gateway.routes.search import SearchRoute
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.limits import MAX_BATCH_BODY_BYTES
from tenbridge.security.tokens import TokenVerifier, create_token
from tenbridge.web.routes import create_application


def test_unfinished_bodies_are_refused_beyond_their_users_share():
    (secret, token), (other_secret, other_token) = (create_token(name, "analyst") for name in "ab")
    writers = []

    async def start_body(port, secret):
        """Return 100 if the server asks for the body."""
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writers.append(writer)
        writer.write(
            f"POST /v1/search/batch HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {secret}\r\n"
            f"Expect: 100-continue\r\nContent-Length: {MAX_BATCH_BODY_BYTES}\r\n\r\n".encode()
        )
        return int((await reader.readline()).split()[1])

    async def run_scenario():
        routes = SearchRoute(None, SearchMetrics(CollectorRegistry()), None).list_routes()
        application = create_application(routes, TokenVerifier([token, other_token]), "test")
        async with test_utils.TestServer(application) as server, asyncio.timeout(60):
            try:
                assert [await start_body(server.port, secret) for _ in range(10)] == [100] * 8 + [429] * 2
                assert await start_body(server.port, other_secret) == 100
                for writer in writers:
                    writer.close()
                while await start_body(server.port, secret) != 100:
                    await asyncio.sleep(0.05)
            finally:
                for writer in writers:
                    writer.close()

    asyncio.run(run_scenario())
