"""Reads a body during a slow token check, which must end at the timeout that the body states."""

import asyncio
import io
from collections.abc import Iterator
from contextlib import contextmanager

from aiohttp import web

from tenbridge.errors import OverloadedError
from tenbridge.limits import MAX_BATCH_BODY_BYTES
from tenbridge.web.authorization import PrefetchBody
from tenbridge.web.bodies import PREFETCHED_BODY_KEY, receive_body
from tenbridge.web.parser import BODY_BUFFER_BYTES

PREFETCH_BUDGET_BYTES = 32 * 1024 * 1024
# With this delay, the budget also bounds the rate of decoding.
RELEASE_DELAY_S = 1.0
# A slice is decompressed before it counts against the budget. This size yields about 256 KiB at most.
COMPRESSED_SLICE_BYTES = 256


class PrefetchBudget:
    """Bounds the memory that all clients together can use without an accepted token."""

    def __init__(self) -> None:
        self._free_bytes = PREFETCH_BUDGET_BYTES

    @contextmanager
    def open_prefetch(self, request: web.Request) -> Iterator[PrefetchBody]:
        """Yield a function that returns the body, and leaves it to `read_body` within the block."""
        reserved_bytes = 0

        async def reserve_memory(body_bytes: int) -> None:
            nonlocal reserved_bytes
            # The connection buffers this much in any case.
            added_bytes = max(body_bytes - 2 * BODY_BUFFER_BYTES - reserved_bytes, 0)
            if added_bytes > self._free_bytes:
                raise OverloadedError(f"no memory is left to prefetch body_bytes={body_bytes}")
            self._free_bytes -= added_bytes
            reserved_bytes += added_bytes

        async def prefetch_body(request: web.Request) -> bytes:
            buffer = request.setdefault(PREFETCHED_BODY_KEY, io.BytesIO())
            return await receive_body(
                request, buffer, MAX_BATCH_BODY_BYTES, reserve_memory, COMPRESSED_SLICE_BYTES
            )

        try:
            yield prefetch_body
        finally:
            if (unread_buffer := request.pop(PREFETCHED_BODY_KEY, None)) is not None:
                unread_buffer.close()
            if reserved_bytes:
                asyncio.get_running_loop().call_later(RELEASE_DELAY_S, self._release_bytes, reserved_bytes)

    def _release_bytes(self, byte_count: int) -> None:
        self._free_bytes += byte_count
