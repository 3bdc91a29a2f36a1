"""Forwards a follower's requests to the leader, since many clients drop Authorization on a redirect."""

import asyncio
import ssl

import aiohttp
from aiohttp import web

from tenbridge.config import Consortium
from tenbridge.errors import OutcomeUnknownError, UnavailableError
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.registry.leadership import POLL_INTERVAL_S, Election
from tenbridge.web.bodies import send_continue

FORWARDED_HEADER = "Tenbridge-Forwarded"
REQUEST_HEADERS = ("Authorization", "Content-Type", "Content-Encoding", "Idempotency-Key")
RESPONSE_HEADERS = ("Content-Type", "Content-Length", "Retry-After", "WWW-Authenticate")
CONNECT_TIMEOUT_S = 2.0
READ_TIMEOUT_S = 300.0


class LeaderProxy:
    def __init__(self, consortium: Consortium, election: Election) -> None:
        self._urls = {entry.name: entry.url.rstrip("/") for entry in consortium.coordinators}
        self._election = election
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cadata=consortium.ca_certificate)),
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S),
        )

    async def forward_request(self, request: web.Request, leader: str) -> web.StreamResponse:
        if FORWARDED_HEADER in request.headers or leader not in self._urls:
            raise UnavailableError(f"leadership is moving to coordinator={leader}")
        await send_continue(request)
        async with await self._send_request(request, leader) as upstream:
            headers = {name: upstream.headers[name] for name in RESPONSE_HEADERS if name in upstream.headers}
            response = web.StreamResponse(status=upstream.status, headers=headers)
            await response.prepare(request)
            try:
                async for chunk in upstream.content.iter_chunked(TRANSFER_CHUNK_BYTES):
                    await response.write(chunk)
            except (aiohttp.ClientError, TimeoutError):
                # The status line has been sent; a body shorter than Content-Length reports the failure.
                response.force_close()
            return response

    async def close(self) -> None:
        await self._session.close()

    async def _send_request(self, request: web.Request, leader: str) -> aiohttp.ClientResponse:
        """Wait for the response's headers, but not beyond the end of the leader's term."""
        headers = {name: request.headers[name] for name in REQUEST_HEADERS if name in request.headers}
        error_type = UnavailableError if request.method == "GET" else OutcomeUnknownError
        attempt = asyncio.ensure_future(
            self._session.request(
                request.method,
                self._urls[leader] + request.rel_url.raw_path,
                headers=headers | {FORWARDED_HEADER: "1"},
                data=request.content if request.body_exists else None,
                allow_redirects=False,
            )
        )
        try:
            while self._election.leader == leader:
                await asyncio.wait([attempt], timeout=POLL_INTERVAL_S)
                if attempt.done():
                    return attempt.result()
        except (aiohttp.ClientError, OSError) as error:
            raise error_type(f"leader={leader} did not answer: {type(error).__name__}") from error
        finally:
            attempt.cancel()
        raise error_type(f"leader={leader} was replaced before it answered")
