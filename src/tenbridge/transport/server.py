"""Incoming calls: authorisation, dispatch, deadlines and cancellation."""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any

from tenbridge.clock import read_clock
from tenbridge.errors import (
    CorruptionError,
    DeadlineExceededError,
    InvalidRequestError,
    LimitExceededError,
    OverloadedError,
    PermissionDeniedError,
    TenbridgeError,
    UnavailableError,
    UnreachableError,
    UnsupportedMethodError,
)
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.method import Identity, Method, classify_caller
from tenbridge.security.tls import TrustStore
from tenbridge.transport.connection import Connection
from tenbridge.transport.flushing import Flusher
from tenbridge.transport.frames import (
    CANCEL,
    ERROR,
    HEADER,
    NOTIFICATION,
    PROGRESS,
    REPLY,
    REQUEST,
    encode_error,
)

logger = logging.getLogger(__name__)

MAX_CALLS_PER_CONNECTION = 4_096

# The event loop holds only weak references to tasks.
_running_tasks: set[asyncio.Task[None]] = set()


class IncomingCall:
    """A request that awaits `reply` or `fail`. Both do nothing once the call has ended."""

    __slots__ = ("_call_id", "_clock_offset", "_connection", "caller", "deadline", "method_name", "on_cancel")

    def __init__(
        self, connection: "ServerConnection", call_id: int, deadline: float, clock_offset: float
    ) -> None:
        self._connection = connection
        self._call_id = call_id
        self._clock_offset = clock_offset
        self.caller = connection.caller
        self.deadline = deadline
        self.method_name = ""
        self.on_cancel: Callable[[], object] | None = None

    @property
    def is_open(self) -> bool:
        return self._call_id in self._connection.calls

    def reply(self, message: object) -> None:
        """The caller would close the connection, with all its other calls, at a larger frame."""
        if len(body := encode_message(message)) <= MAX_FRAME_BYTES:
            self._finish_call(REPLY, body)
        else:
            self.fail(LimitExceededError(f"reply of {len(body)} bytes exceeds {MAX_FRAME_BYTES} bytes"))

    def fail(self, error: TenbridgeError) -> None:
        self._finish_call(ERROR, encode_error(error))

    def report_progress(self) -> None:
        if self.is_open:
            self._connection.send_frame(HEADER.pack(0, PROGRESS, 0, self._call_id, 0, 0), b"")

    def discard(self) -> None:
        """End the call without a reply, which the caller must not depend on."""
        self._connection.calls.pop(self._call_id, None)

    def run_handler(self, handler: Callable[..., None], *arguments: object) -> None:
        """An exception of `handler` fails the call."""
        try:
            handler(*arguments)
        except Exception as error:
            self.fail(translate_error(self.method_name, error))

    def answer_in_task(self, compute_reply: Callable[[], Awaitable[object]]) -> None:
        """The task is cancelled at the deadline, or when the caller stops waiting."""

        async def answer_call() -> None:
            try:
                async with asyncio.timeout(self.deadline - read_clock()):
                    self.reply(await compute_reply())
            except Exception as error:
                self.fail(translate_error(self.method_name, error))

        task = asyncio.create_task(answer_call(), name=self.method_name)
        _running_tasks.add(task)
        task.add_done_callback(_running_tasks.discard)
        self.on_cancel = task.cancel

    def _finish_call(self, kind: int, body: bytes) -> None:
        self.on_cancel = None
        connection = self._connection
        if connection.calls.pop(self._call_id, None) is not None:
            header = HEADER.pack(len(body), kind, 0, self._call_id, 0, read_clock() + self._clock_offset)
            connection.send_frame(header, body)

    def report_cancellation(self) -> None:
        on_cancel, self.on_cancel = self.on_cancel, None
        if on_cancel is not None:
            on_cancel()


CallHandler = Callable[[IncomingCall, Any], None]


class Dispatcher:
    """The methods that one process serves."""

    def __init__(self, identity: Identity, flusher: Flusher) -> None:
        self.flusher = flusher
        self.identity = identity
        self.handlers: dict[int, tuple[Method[Any, Any], CallHandler]] = {}
        self.drop_handlers: dict[int, CallHandler] = {}
        # A stopping process refuses these methods.
        self.draining_names: frozenset[str] = frozenset()
        self.connections: set[ServerConnection] = set()
        self.on_sender_clock: Callable[[str, float], None] | None = None

    def add_callback(self, method: Method[Any, Any], handler: CallHandler) -> None:
        if method.code in self.handlers:
            raise ValueError(f"method={method.name!r} has the code of a registered method")
        self.handlers[method.code] = (method, handler)

    def add_coroutine(
        self, method: Method[Any, Any], handler: Callable[[Identity, Any], Awaitable[Any]]
    ) -> None:
        self.add_callback(
            method, lambda call, request: call.answer_in_task(partial(handler, call.caller, request))
        )

    def authorize_method(self, caller: Identity, method_code: int) -> tuple[Method[Any, Any], CallHandler]:
        if (entry := self.handlers.get(method_code)) is None:
            raise UnsupportedMethodError(f"{self.identity.name} does not serve method={method_code}")
        if classify_caller(caller, self.identity) not in entry[0].callers:
            raise PermissionDeniedError(
                f"role={caller.role} of site={caller.site} may not call method={entry[0].name}"
            )
        return entry


def translate_error(method_name: str, error: Exception) -> TenbridgeError:
    """An unexpected error stays in the local log: its text could hold data of this site."""
    if isinstance(error, TenbridgeError):
        return error
    if isinstance(error, TimeoutError):
        return DeadlineExceededError(f"method={method_name} did not finish before its deadline")
    logger.error("method=%s failed", method_name, exc_info=error)
    return UnavailableError(f"method={method_name} failed with {type(error).__name__}")


class ServerConnection(Connection):
    __slots__ = ("_dispatcher", "_permitted", "_sender", "caller", "calls")

    caller: Identity
    unhandled_frames: list[tuple[IncomingCall, int | None, int, bytes]]

    def __init__(self, trust_store: TrustStore, context: ssl.SSLContext, dispatcher: Dispatcher) -> None:
        super().__init__(trust_store, context, dispatcher.flusher)
        self.calls: dict[int, IncomingCall] = {}
        self._dispatcher = dispatcher
        self._permitted: dict[int, tuple[Method[Any, Any], CallHandler]] = {}

    def accept_identity(self, identity: Identity) -> None:
        self.caller = identity
        self._sender = f"{identity.site}/{identity.name}"
        self._dispatcher.connections.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._dispatcher.connections.discard(self)
        while self.calls:
            self.calls.popitem()[1].report_cancellation()

    def handle_frame(
        self, kind: int, method_code: int, call_id: int, timeout_s: float, clock: float, body: bytes
    ) -> None:
        if kind == CANCEL:
            if (cancelled_call := self.calls.pop(call_id, None)) is not None:
                cancelled_call.report_cancellation()
            return
        if kind not in (REQUEST, NOTIFICATION) or not timeout_s >= 0:
            raise CorruptionError(f"frame kind={kind} with timeout_s={timeout_s} is not a request")
        if self._dispatcher.on_sender_clock is not None:
            self._dispatcher.on_sender_clock(self._sender, clock)
        now = read_clock()
        call = IncomingCall(self, call_id, now + timeout_s, clock - now)
        if kind == REQUEST:
            self.calls[call_id] = call
        self.unhandled_frames.append((call, call_id if kind == REQUEST else None, method_code, body))

    def finish_reading(self) -> None:
        """Requests run only now, so that a backlogged process skips those that are cancelled already."""
        for call, call_id, method_code, body in self.unhandled_frames:
            if self.is_open and (call_id is None or call_id in self.calls):
                self._dispatch_call(call, method_code, body)
            else:
                self._report_dropped_call(call, method_code, body)
        self.unhandled_frames.clear()

    def _report_dropped_call(self, call: IncomingCall, method_code: int, body: bytes) -> None:
        if (handler := self._dispatcher.drop_handlers.get(method_code)) is not None:
            with suppress(TenbridgeError, ValueError, RecursionError):
                method, _ = self._permitted.get(method_code) or self._authorize_method(method_code)
                handler(call, method.decode_request(body))

    def _dispatch_call(self, call: IncomingCall, method_code: int, body: bytes) -> None:
        try:
            method, handler = self._permitted.get(method_code) or self._authorize_method(method_code)
            if self.is_congested or len(self.calls) > MAX_CALLS_PER_CONNECTION:
                self._report_dropped_call(call, method_code, body)
                raise OverloadedError(f"the connection has call_count={len(self.calls)} or unread replies")
            if method.name in self._dispatcher.draining_names:
                self._report_dropped_call(call, method_code, body)
                raise UnreachableError(f"{self._dispatcher.identity.name} is stopping")
            request = method.decode_request(body)
        except TenbridgeError as error:
            call.fail(error)
            return
        except (ValueError, RecursionError) as error:
            call.fail(InvalidRequestError(f"malformed request: {error}"))
            return
        call.method_name = method.name
        try:
            handler(call, request)
        except Exception as error:
            call.fail(translate_error(method.name, error))

    def _authorize_method(self, method_code: int) -> tuple[Method[Any, Any], CallHandler]:
        entry = self._permitted[method_code] = self._dispatcher.authorize_method(self.caller, method_code)
        return entry
