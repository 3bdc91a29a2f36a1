"""Fetches weights through the site's gateways, which reach other members where a firewall stops the nodes.

A node cannot call a gateway. So a heartbeat's reply asks for a chunk, and each chunk's reply for the next.
"""

import asyncio
from contextlib import suppress

from tenbridge.clock import read_clock
from tenbridge.errors import NotFoundError, UnavailableError
from tenbridge.protocol.method import Identity, Method
from tenbridge.protocol.status import GATEWAY_TIMEOUT_S, RELAY_MODEL_CHUNK, HeartbeatReply, RelayedChunk
from tenbridge.protocol.versions import ModelChunk, ReadModelRequest
from tenbridge.transport.network import Network

NEXT_REQUEST_TIMEOUT_S = 1.0


class ModelRelay:
    """A source of `ModelStore.fetch`."""

    name = "gateways"

    def __init__(self, network: Network) -> None:
        self._offer_times: dict[str, float] = {}
        # By digest, because a download has one chunk in flight.
        self._requests: dict[str, tuple[ReadModelRequest, asyncio.Future[ModelChunk]]] = {}
        self._request_event = asyncio.Event()
        network.register(RELAY_MODEL_CHUNK, self._receive_chunk)

    def offer_models(self, digests: list[str]) -> ReadModelRequest | None:
        """Note that a gateway has `digests`, and return the chunk that it should send."""
        now = read_clock()
        self._offer_times = {
            sha256: time for sha256, time in self._offer_times.items() if now - time < GATEWAY_TIMEOUT_S
        } | dict.fromkeys(digests, now)
        return next(filter(None, map(self._find_request, digests)), None)

    async def call(
        self, method: Method[ReadModelRequest, ModelChunk], request: ReadModelRequest, timeout_s: float
    ) -> ModelChunk:
        if request.sha256 not in self._offer_times:
            raise NotFoundError(f"no gateway has the weights with sha256={request.sha256}")
        future = asyncio.get_running_loop().create_future()
        self._requests[request.sha256] = request, future
        self._request_event.set()
        try:
            async with asyncio.timeout(timeout_s):
                chunk: ModelChunk = await future
                return chunk
        except TimeoutError as error:
            self._offer_times.pop(request.sha256, None)
            raise UnavailableError(f"no gateway sent a chunk within timeout_s={timeout_s}") from error
        finally:
            del self._requests[request.sha256]

    def _find_request(self, sha256: str) -> ReadModelRequest | None:
        request, future = self._requests.get(sha256, (None, None))
        return None if future is None or future.done() else request

    async def _receive_chunk(self, caller: Identity, relayed: RelayedChunk) -> HeartbeatReply:
        """A gateway that sends a chunk second gets no further request."""
        sha256 = relayed.request.sha256
        if self._find_request(sha256) != relayed.request:
            return HeartbeatReply(None)
        self._requests[sha256][1].set_result(relayed.chunk)
        with suppress(TimeoutError):
            async with asyncio.timeout(NEXT_REQUEST_TIMEOUT_S):
                while self._find_request(sha256) is None:
                    self._request_event.clear()
                    await self._request_event.wait()
        return HeartbeatReply(None, self._find_request(sha256))
