"""aiohttp's protocol of one connection, extended to measure how long the server waits for the client."""

import asyncio
import io
import socket
import ssl
from collections.abc import Awaitable, Callable, Container
from concurrent.futures import Executor
from typing import cast

from aiohttp import BytesIOPayload, web
from aiohttp.http import HttpProcessingError
from aiohttp.http_exceptions import LineTooLong

from tenbridge.clock import read_clock
from tenbridge.errors import InvalidRequestError, LimitExceededError, RequestTooLargeError
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.web.half_close import abort_if_abandoned
from tenbridge.web.parser import MAX_HEADER_BYTES, MAX_LINE_BYTES, HeaderLimitError, RequestParser
from tenbridge.web.problems import create_problem_response
from tenbridge.web.screening import RequestScreen
from tenbridge.web.tls_transport import TlsTransport

# This also applies before the first request, since connection pools connect in advance.
KEEPALIVE_TIMEOUT_S = 300.0
# The time for the TLS handshake, for a request's headers, and for each `PROGRESS_BYTES` of its body or
# of its response.
STALL_TIMEOUT_S = 30.0
PROGRESS_BYTES = 16 * 1024
MAX_PIPELINED_REQUESTS = 2

_PRIVATE_ATTRIBUTES = (
    "_current_request",
    "_loop",
    "_max_msg_queue_size",
    "_messages",
    "_msg_queue_resume_size",
    "_parser",
    "_reading_paused",
    "_request_count",
    "_request_in_progress",
)
# An assignment to an attribute that aiohttp has renamed would succeed, and disable a limit silently.
if _missing_attributes := [name for name in _PRIVATE_ATTRIBUTES if not hasattr(web.RequestHandler, name)]:
    raise ImportError(f"aiohttp's RequestHandler lacks {_missing_attributes}; install the pinned version")


class RequestTimeoutError(InvalidRequestError):
    http_status = 408


class HeadersTooLargeError(RequestTooLargeError):
    http_status = 431


class HttpProtocol(web.RequestHandler):
    """`stall_s` is the time since the client's last progress. It is sampled, so a request sets no timer."""

    def __init__(
        self,
        server: web.Server,
        on_close: Callable[["HttpProtocol"], None],
        screen: RequestScreen | None,
        read_only_paths: Container[str],
    ) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            keepalive_timeout=KEEPALIVE_TIMEOUT_S,
            # Paths hold document ids.
            access_log=None,  # type: ignore[arg-type]
        )
        self._parser = self._request_parser = RequestParser(self)
        self._max_msg_queue_size = MAX_PIPELINED_REQUESTS
        self._msg_queue_resume_size = MAX_PIPELINED_REQUESTS - 1
        self.stall_s = 0.0
        self.is_draining = False
        self._screen = screen
        self._read_only_paths = read_only_paths
        # The response of a screened request, while it waits for its audit record, and the input behind it.
        self._refusal = b""
        self._held_input = b""
        self._on_close = on_close
        self._handshake: asyncio.Task[object] | None = None
        self._unclaimed_socket: socket.socket | None = None
        # aiohttp resets `transport` when it starts to close it.
        self._tls_transport: TlsTransport | None = None
        self._is_half_closed = False
        self._response_count = 0
        self._response_bytes = 0
        self._write_count = 0
        self._progress: object = None

    @property
    def arrival_time(self) -> float:
        return self._request_parser.arrival_time

    @property
    def is_handling_request(self) -> bool:
        return self._request_in_progress or bool(self._refusal)

    @property
    def is_waiting_for_client(self) -> bool:
        return not self.is_handling_request or self.writing_paused or self._is_waiting_for_body

    @property
    def buffered_bytes(self) -> int:
        """The size of the incomplete request and of the unsent response."""
        parser = self._request_parser
        body_bytes = 0 if parser.body.is_eof() else parser.body.total_bytes
        return parser.header_bytes + body_bytes + (self._response_bytes if self.writing_paused else 0)

    @property
    def _has_open_request(self) -> bool:
        return self._request_in_progress or self._response_count < self._request_count

    @property
    def _is_waiting_for_body(self) -> bool:
        return not (self._request_parser.body.is_eof() or self._messages or self._reading_paused)

    def start_handshake(
        self, client_socket: socket.socket, context: ssl.SSLContext, executor: Executor
    ) -> None:
        async def run_handshake() -> None:
            transport = TlsTransport(context, self)
            self._unclaimed_socket = None
            await transport.accept_socket(client_socket, executor)

        self._unclaimed_socket = client_socket
        self._handshake = self._loop.create_task(run_handshake())
        self._handshake.add_done_callback(self._finish_handshake)

    def check_progress(self, elapsed_s: float) -> None:
        """Update `stall_s` by the time since the previous call, and enforce the timeouts."""
        parser = self._request_parser
        has_request = self._request_in_progress or parser.header_bytes > 0 or not parser.body.is_eof()
        # The kernel asks for more of a response only after it has sent a third of several megabytes.
        transport = self._tls_transport if self.writing_paused else None
        sent_bytes = 0 if transport is None else transport.count_delivered_bytes()
        progress = (has_request, self._write_count, (parser.body.total_bytes + sent_bytes) // PROGRESS_BYTES)
        is_stalled = progress == self._progress and self.is_waiting_for_client
        self.stall_s = self.stall_s + elapsed_s if is_stalled else 0.0
        self._progress = progress
        is_idle = self._tls_transport is not None and not has_request
        if self.stall_s < STALL_TIMEOUT_S + (KEEPALIVE_TIMEOUT_S if is_idle else 0):
            return
        if self._is_waiting_for_body:
            self.close()
            detail = f"fewer than {PROGRESS_BYTES} bytes of the request body arrived in {STALL_TIMEOUT_S:g} s"
            parser.fail_body(RequestTimeoutError(detail))
        else:
            self.abort_connection()

    def cancel_handshake(self) -> None:
        if self._handshake is not None:
            self._handshake.cancel()

    def abort_connection(self) -> None:
        self._on_close(self)
        if self._tls_transport is None:
            self.cancel_handshake()
        else:
            self._tls_transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tls_transport = cast(TlsTransport, transport)
        self._tls_transport.may_defer_close = self._is_answering_read
        super().connection_made(transport)

    def data_received(self, data: bytes) -> None:
        if self._refusal and data:
            self._held_input += data
            cast(TlsTransport, self._tls_transport).pause_reading()
        elif not (
            (screen := self._screen) and read_clock() < screen.end_time and self._screen_input(screen, data)
        ):
            super().data_received(data)

    def eof_received(self) -> None:
        """Answer the complete requests, unless the client has gone."""
        self._is_half_closed = True
        if self._refusal:
            return
        if self._messages and not self._request_parser.body.is_eof():
            # The incomplete request has no handler yet, and the earlier ones are still answered.
            self._messages.pop()
            self._request_count -= 1
            self._request_parser.body.feed_eof()
        if not (self._has_open_request and self._request_parser.body.is_eof()):
            self.force_close()
            return
        if not self._messages:
            self.close()
        request = self._current_request
        is_before_response = not self._request_in_progress or (
            request is not None and not request.writer.output_size
        )
        abort_if_abandoned(cast(TlsTransport, self._tls_transport), is_before_response)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._on_close(self)
        super().connection_lost(exc)
        # These reference cycles would keep the buffers until a full garbage collection.
        del self._tls_transport, self._request_parser

    def finish_response(  # type: ignore[override]
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> Awaitable[tuple[web.StreamResponse, bool]]:
        self._write_count += 1
        self._response_count += 1
        is_last = self.is_draining or (self._is_half_closed and not self._messages)
        if is_last or not request.content.is_eof() or request.content.exception():
            resp.force_close()
        self._response_bytes = 0
        if isinstance(resp, web.Response) and isinstance(body := resp.body, bytes):
            self._response_bytes = len(body)
            if len(body) > TRANSFER_CHUNK_BYTES:
                # A stream is sent in slices. One write would be encrypted at once, and bypass flow control.
                resp.body = BytesIOPayload(io.BytesIO(body), disposition=None)
        return super().finish_response(request, resp, start_time)

    def resume_writing(self) -> None:
        self._write_count += 1
        super().resume_writing()

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """A parser error quotes the request, which may hold a token, so it is neither logged nor echoed."""
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        # The traceback forms a reference cycle with the parser's buffers.
        response = create_problem_response(_translate_parser_error(exc.with_traceback(None)))
        response.force_close()
        return response

    def _is_answering_read(self) -> bool:
        """Whether the only unanswered request changes nothing, so that it may outlast its client."""
        if self._refusal:
            return not self._held_input
        message = self._request_parser.message
        if message is None or self._request_count - self._response_count != 1:
            return False
        return message.method in ("GET", "HEAD") or message.path in self._read_only_paths

    def _screen_input(self, screen: RequestScreen, data: bytes) -> bool:
        """Return whether `data` is a request that has been refused."""
        parser = self._request_parser
        if (
            self._has_open_request
            or parser.header_bytes
            or not parser.body.is_eof()
            or self.is_draining
            or self.writing_paused
        ):
            return False
        self._refusal = screen.screen_input(data, self.peername[0] if self.peername else None) or b""
        if self._refusal:
            screen.call_after_records(self._send_refusal)
        return bool(self._refusal)

    def _send_refusal(self) -> None:
        refusal, held_input = self._refusal, self._held_input
        self._refusal = self._held_input = b""
        if self.transport is None or self.transport.is_closing():
            return
        self._write_count += 1
        self.transport.write(refusal)
        if held_input:
            self.transport.resume_reading()
            super().data_received(held_input)
        if self._is_half_closed:
            self.eof_received()

    def _finish_handshake(self, handshake: "asyncio.Task[object]") -> None:
        self._handshake = None
        if self._unclaimed_socket is not None:
            self._unclaimed_socket.close()
        if handshake.cancelled() or handshake.exception() is not None:
            self._on_close(self)


def _translate_parser_error(error: HttpProcessingError) -> InvalidRequestError:
    if isinstance(error, HeaderLimitError):
        return HeadersTooLargeError(f"the URL and the headers exceed the limit of {MAX_HEADER_BYTES} bytes")
    if isinstance(error, LineTooLong):
        return LimitExceededError(f"the URL or a header exceeds the limit of {MAX_LINE_BYTES} bytes")
    return InvalidRequestError(
        f"malformed HTTP request ({type(error).__name__}): check for control characters in the URL and the "
        "headers, that Content-Length counts bytes, and that the body matches Transfer-Encoding"
    )
