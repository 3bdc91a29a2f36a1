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

    async def admit_size(byte_count: int) -> None:
        if byte_count > max_bytes:
            raise RequestTooLargeError(f"request body exceeds the limit of {max_bytes} bytes")
        if reserve_memory is not None:
            await reserve_memory(byte_count)

    window_bits = _get_window_bits(request)
    await admit_size(request.content_length or 0)
    await send_continue(request)
    # Closing a buffer frees it, even while the traceback of an error refers to it.
    with io.BytesIO() as buffer:
        while chunk := await request.content.readany():
            await admit_size(buffer.tell() + len(chunk))
            buffer.write(chunk)
        body = buffer.getvalue()
    if (error := request.content.exception()) is not None:
        raise error
    if window_bits is not None:
        with io.BytesIO() as buffer:
            for chunk in _decompress_slices(body, window_bits):
                await admit_size(buffer.tell() + len(chunk))
                buffer.write(chunk)
                await asyncio.sleep(0)
            body = buffer.getvalue()
    await confirm_authorization(request, body)
    return body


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


def _decompress_slices(body: bytes, window_bits: int) -> Iterator[bytes]:
    """`body` may hold several concatenated streams. The last must be complete, including its checksum."""
    decompressor = zlib.decompressobj(window_bits)
    for offset in range(0, len(body), _COMPRESSED_SLICE_BYTES):
        remaining, chunks = body[offset : offset + _COMPRESSED_SLICE_BYTES], []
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
