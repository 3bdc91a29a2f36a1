"""Reads and decompresses request bodies."""

import asyncio
import io
import reprlib
import zlib
from collections.abc import Awaitable, Callable, Iterator

from aiohttp import HttpVersion11, hdrs, web

from tenbridge.errors import InvalidRequestError, RequestTooLargeError
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.web.authorization import confirm_authorization

_WINDOW_BITS = {
    "identity": None,
    "gzip": 16 + zlib.MAX_WBITS,
    "x-gzip": 16 + zlib.MAX_WBITS,
    "deflate": zlib.MAX_WBITS,
}
# Deflate expands at most 1,032-fold, so one slice yields about 8 MiB at most.
_COMPRESSED_SLICE_BYTES = 8 * 1024

# The part of the body that was received before `read_body`, still compressed.
PREFETCHED_BODY_KEY = web.RequestKey("prefetched_body", io.BytesIO)


class UnsupportedEncodingError(InvalidRequestError):
    http_status = 415


async def defer_continue(request: web.Request) -> None:
    """Replaces aiohttp's handler of `Expect`, which would ask for the body before authentication."""


async def send_continue(request: web.Request) -> None:
    """Ask a client that sent `Expect: 100-continue` for the body."""
    if request.headers.get(hdrs.EXPECT, "").lower() == "100-continue" and request.version == HttpVersion11:
        await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        # aiohttp takes any output for the start of the final response.
        request.writer.output_size = 0


async def read_body(
    request: web.Request,
    max_bytes: int = MAX_BODY_BYTES,
    reserve_memory: Callable[[int], Awaitable[None]] | None = None,
) -> bytes:
    """Return the decompressed body. `max_bytes` is inclusive, and also limits the compressed size.

    `reserve_memory` is awaited with each size that the body is known to reach, starting with Content-Length.
    The client decides how long the body takes, so its token is checked again afterwards.
    """
    # Closing a buffer frees it, even while the traceback of an error refers to it.
    with request.pop(PREFETCHED_BODY_KEY, None) or io.BytesIO() as buffer:
        body = await receive_body(request, buffer, max_bytes, reserve_memory, is_authorized=True)
    await confirm_authorization(request, body)
    return body


async def receive_body(
    request: web.Request,
    buffer: io.BytesIO,
    max_bytes: int,
    reserve_memory: Callable[[int], Awaitable[None]] | None,
    slice_bytes: int = _COMPRESSED_SLICE_BYTES,
    is_authorized: bool = False,
) -> bytes:
    """Append the rest of the body to `buffer`, and return it decompressed. A cancellation loses no byte."""

    async def admit_size(byte_count: int) -> None:
        if byte_count > max_bytes:
            raise RequestTooLargeError(f"request body exceeds the limit of {max_bytes} bytes")
        if reserve_memory is not None:
            await reserve_memory(byte_count)

    window_bits = _get_window_bits(request)
    await admit_size(request.content_length or buffer.tell())
    if is_authorized:
        await send_continue(request)
    while chunk := await request.content.readany():
        buffer.write(chunk)
        await admit_size(buffer.tell())
    if (error := request.content.exception()) is not None:
        raise error
    if window_bits is None:
        return buffer.getvalue()
    with io.BytesIO() as output:
        for chunk in _decompress_slices(buffer.getvalue(), window_bits, slice_bytes):
            await admit_size(output.tell() + len(chunk))
            output.write(chunk)
            await asyncio.sleep(0)
        return output.getvalue()


def _get_window_bits(request: web.Request) -> int | None:
    """Return zlib's `wbits`, or None for an uncompressed body. The body of a DELETE has no meaning."""
    if hdrs.CONTENT_ENCODING not in request.headers or request.method == hdrs.METH_DELETE:
        return None
    encoding = ", ".join(request.headers.getall(hdrs.CONTENT_ENCODING)).lower() or "identity"
    if encoding not in _WINDOW_BITS:
        raise UnsupportedEncodingError(
            f"Content-Encoding={reprlib.repr(encoding)} is not one of {', '.join(_WINDOW_BITS)}"
        )
    return _WINDOW_BITS[encoding]


def _decompress_slices(body: bytes, window_bits: int, slice_bytes: int) -> Iterator[bytes]:
    """`body` may hold several concatenated streams. The last must be complete, including its checksum."""
    decompressor = zlib.decompressobj(window_bits)
    for offset in range(0, len(body), slice_bytes):
        remaining, chunks = body[offset : offset + slice_bytes], []
        while remaining:
            if decompressor.eof:
                decompressor = zlib.decompressobj(window_bits)
            try:
                chunks.append(decompressor.decompress(remaining))
            except zlib.error as error:
                detail = f"request body does not match its Content-Encoding: {error}"
                raise InvalidRequestError(detail) from error
            remaining = decompressor.unused_data
        yield b"".join(chunks)
    if not decompressor.eof:
        raise InvalidRequestError(
            f"request body is truncated: the stream of its Content-Encoding is incomplete at byte {len(body)}"
        )
