"""aiohttp's request parser, with a limit on the total size of a request's URL and headers."""

import asyncio
from typing import Any

from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError, HttpRequestParser, RawRequestMessage
from aiohttp.streams import EMPTY_PAYLOAD
from aiohttp.web_protocol import MAX_MSG_QUEUE_SIZE

from tenbridge.clock import read_clock
from tenbridge.errors import InvalidRequestError

# aiohttp's default of 8,190 bytes is below the size of an OIDC token with many groups.
MAX_LINE_BYTES = 64 * 1024
MAX_HEADER_BYTES = MAX_LINE_BYTES + 16 * 1024
# A connection is not read while twice this much of a body waits for its handler.
BODY_BUFFER_BYTES = 64 * 1024


class HeaderLimitError(HttpProcessingError):
    """The URL and the headers exceed `MAX_HEADER_BYTES`."""


class RequestParser(HttpRequestParser):
    """`message` and `body` are the latest request. `header_bytes` counts the input that has yielded nothing.

    `arrival_time` is the time at which the headers of that request were read.
    """

    def __init__(self, protocol: web.RequestHandler) -> None:
        super().__init__(
            protocol,
            asyncio.get_running_loop(),
            BODY_BUFFER_BYTES,
            max_line_size=MAX_LINE_BYTES,
            max_field_size=MAX_LINE_BYTES,
            # aiohttp's decompression accepts a truncated gzip stream.
            auto_decompress=False,
            max_msg_queue_size=MAX_MSG_QUEUE_SIZE,
        )
        self.body: StreamReader = EMPTY_PAYLOAD
        self.header_bytes = 0
        self._has_failed = False
        self.arrival_time = 0.0
        self.message: RawRequestMessage | None = None

    def feed_data(self, data: bytes, *_: Any, **__: Any) -> Any:
        if self._has_failed:
            return (), False, b""
        previous_body_bytes = self.body.total_bytes
        try:
            result = super().feed_data(data)
            self.header_bytes += len(data)
            messages = result[0]
            if messages or self.body.total_bytes > previous_body_bytes:
                if self.header_bytes > MAX_HEADER_BYTES:
                    for message, _body in messages:
                        _check_header_size(message)
                self.header_bytes = 0
                if messages:
                    (self.message, self.body), self.arrival_time = messages[-1], read_clock()
            elif self.header_bytes > MAX_HEADER_BYTES:
                raise HeaderLimitError
        except HttpProcessingError:
            self._has_failed = True
            # aiohttp queues the error behind the current request, whose handler still awaits its body.
            self.fail_body(InvalidRequestError("request body does not match its Transfer-Encoding"))
            raise
        return result

    def fail_body(self, error: Exception) -> None:
        """End an incomplete `body`, and raise `error` in its reader."""
        if not self.body.is_eof():
            self.body.set_exception(error)
            self.body.feed_eof()


def _check_header_size(message: RawRequestMessage) -> None:
    if len(message.path) + sum(len(name + value) for name, value in message.raw_headers) > MAX_HEADER_BYTES:
        raise HeaderLimitError
