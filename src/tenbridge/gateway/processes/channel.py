"""Calls in both directions between a gateway's parent process and one child, over a socket pair."""

import asyncio
import inspect
import itertools
import socket
from collections.abc import Awaitable, Callable
from typing import Any, cast

import msgspec

from tenbridge.errors import TenbridgeError, UnavailableError
from tenbridge.protocol.method import Empty, Method, ReplyT, RequestT
from tenbridge.service import TaskSet
from tenbridge.transport import frames

_CLOSED_DETAIL = "another process of this gateway has ended"


class Channel(asyncio.Protocol):
    """Handlers start in the order of their requests, except that callbacks overtake the other handlers."""

    def __init__(self, tasks: TaskSet) -> None:
        self.closed = asyncio.Event()
        self._tasks = tasks
        self._attached = asyncio.Event()
        self._parser = frames.FrameParser(self._handle_frame)
        self._handlers: dict[int, Callable[[bytes], Any]] = {}
        self._callback_handlers: dict[int, Callable[[int, bytes], None]] = {}
        self._reply_callbacks: dict[int, Callable[[bytes | TenbridgeError], None]] = {}
        self._call_ids = itertools.count()

    @property
    def unsent_bytes(self) -> int:
        return self._transport.get_write_buffer_size()

    async def attach_socket(self, own_socket: socket.socket) -> None:
        await asyncio.get_running_loop().connect_accepted_socket(lambda: self, own_socket)

    def register(
        self,
        method: Method[RequestT, ReplyT],
        handler: Callable[[RequestT], Awaitable[ReplyT | None] | ReplyT | None],
    ) -> None:
        """`handler` returns None if the reply is `Empty`."""
        self._handlers[method.code] = lambda body: handler(method.decode_request(body))

    def register_callback(
        self,
        method: Method[RequestT, ReplyT],
        handler: Callable[[RequestT, Callable[[ReplyT], None]], None],
    ) -> None:
        """Serve `method` without a task. `handler` gets a function for the reply, and must not raise."""

        def handle_request(call_id: int, body: bytes) -> None:
            def send_reply(reply: ReplyT) -> None:
                self._send_frame(frames.REPLY, method.code, call_id, msgspec.msgpack.encode(reply))

            handler(method.decode_request(body), send_reply)

        self._callback_handlers[method.code] = handle_request

    def start_call(
        self,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        callback: Callable[[ReplyT | TenbridgeError], object],
    ) -> None:
        """The socket must be attached. `callback` runs once, when the other process replies or has ended."""

        def report_reply(reply: bytes | TenbridgeError) -> None:
            callback(reply if isinstance(reply, TenbridgeError) else method.decode_reply(reply))

        if self.closed.is_set():
            report_reply(UnavailableError(_CLOSED_DETAIL))
            return
        call_id = next(self._call_ids) % 2**32
        self._send_frame(frames.REQUEST, method.code, call_id, msgspec.msgpack.encode(request))
        self._reply_callbacks[call_id] = report_reply

    def notify(self, method: Method[RequestT, Empty], request: RequestT) -> None:
        self._send_frame(frames.NOTIFICATION, method.code, 0, msgspec.msgpack.encode(request))

    async def call(self, method: Method[RequestT, ReplyT], request: RequestT) -> ReplyT:
        """Wait until the other process replies or ends."""
        await self._attached.wait()
        future: asyncio.Future[ReplyT | TenbridgeError] = asyncio.get_running_loop().create_future()
        self.start_call(method, request, lambda reply: None if future.done() else future.set_result(reply))
        if isinstance(reply := await future, TenbridgeError):
            raise reply
        return reply

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._attached.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        while self._reply_callbacks:
            self._reply_callbacks.popitem()[1](UnavailableError(_CLOSED_DETAIL))

    def data_received(self, data: bytes) -> None:
        self._parser.feed_bytes(data)

    def _send_frame(self, kind: int, method_code: int, call_id: int, body: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(frames.HEADER.pack(len(body), kind, method_code, call_id, 0, 0) + body)

    def _handle_frame(
        self, kind: int, method_code: int, call_id: int, timeout_s: float, clock: float, body: bytes
    ) -> None:
        if kind not in (frames.REQUEST, frames.NOTIFICATION):
            self._reply_callbacks.pop(call_id)(body if kind == frames.REPLY else frames.decode_error(body))
        elif (handler := self._callback_handlers.get(method_code)) is not None:
            handler(call_id, body)
        else:
            self._tasks.spawn(self._serve_call(kind, method_code, call_id, body), "serve a gateway process")

    async def _serve_call(self, kind: int, method_code: int, call_id: int, body: bytes) -> None:
        def send_reply(reply_kind: int, reply_body: bytes) -> None:
            if kind == frames.REQUEST:
                self._send_frame(reply_kind, method_code, call_id, reply_body)

        try:
            if method_code not in self._handlers:
                raise UnavailableError("another process of this gateway is still starting")
            result = self._handlers[method_code](body)
            if inspect.isawaitable(result):
                result = await result
            send_reply(frames.REPLY, msgspec.msgpack.encode(Empty() if result is None else result))
        except TenbridgeError as error:
            send_reply(frames.ERROR, frames.encode_error(error))
        except Exception:
            failure = UnavailableError("another process of this gateway failed; its log has the cause")
            send_reply(frames.ERROR, frames.encode_error(failure))
            raise
