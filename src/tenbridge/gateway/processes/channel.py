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
    """Handlers start in the order in which their requests were sent."""

    def __init__(self, tasks: TaskSet) -> None:
        self.closed = asyncio.Event()
        self._tasks = tasks
        self._attached = asyncio.Event()
        self._parser = frames.FrameParser(self._handle_frame)
        self._handlers: dict[int, Callable[[bytes], Any]] = {}
        self._replies: dict[int, asyncio.Future[bytes]] = {}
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

    def notify(self, method: Method[RequestT, Empty], request: RequestT) -> None:
        self._send_frame(frames.NOTIFICATION, method.code, 0, msgspec.msgpack.encode(request))

    async def call(self, method: Method[RequestT, ReplyT], request: RequestT) -> ReplyT:
        """Wait until the other process replies or ends."""
        await self._attached.wait()
        if self.closed.is_set():
            raise UnavailableError(_CLOSED_DETAIL)
        call_id = next(self._call_ids) % 2**32
        reply = self._replies[call_id] = asyncio.get_running_loop().create_future()
        try:
            self._send_frame(frames.REQUEST, method.code, call_id, msgspec.msgpack.encode(request))
            return method.decode_reply(await reply)
        finally:
            del self._replies[call_id]

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._attached.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(UnavailableError(_CLOSED_DETAIL))

    def data_received(self, data: bytes) -> None:
        self._parser.feed_bytes(data)

    def _send_frame(self, kind: int, method_code: int, call_id: int, body: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(frames.HEADER.pack(len(body), kind, method_code, call_id, 0, 0) + body)

    def _handle_frame(
        self, kind: int, method_code: int, call_id: int, timeout_s: float, clock: float, body: bytes
    ) -> None:
        if kind in (frames.REQUEST, frames.NOTIFICATION):
            self._tasks.spawn(self._serve_call(kind, method_code, call_id, body), "serve a gateway process")
        elif (reply := self._replies.get(call_id)) is not None and not reply.done():
            if kind == frames.REPLY:
                reply.set_result(body)
            else:
                reply.set_exception(frames.decode_error(body))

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
