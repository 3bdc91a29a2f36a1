"""Outgoing calls to one process."""

import asyncio
import itertools
import random
import ssl
from collections.abc import Callable
from typing import Any

from tenbridge.clock import read_clock
from tenbridge.config import split_address
from tenbridge.errors import (
    AuthenticationError,
    CorruptionError,
    DeadlineExceededError,
    FeatureLevelError,
    IncompatiblePeerError,
    RequestTooLargeError,
    SendQueueFullError,
    TenbridgeError,
    UnreachableError,
)
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.forwarding import PING_NODE
from tenbridge.protocol.method import Empty, Identity, Method, ReplyT, RequestT
from tenbridge.resolver import open_connection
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
    decode_error,
)

MIN_RECONNECT_DELAY_S = 0.05
MAX_RECONNECT_DELAY_S = 0.5
MAX_UNSENT_CALLS = 1_024
MAX_PROGRESSING_CALLS = 128
# Bounds the kernel's SYN backoff, so that a healed partition is noticed promptly.
SYN_TIMEOUT_S = 3.0
PING_TIMEOUT_S = 2.0


class ClientConnection(Connection):
    __slots__ = ("_calls", "_peer", "closed", "handshake_ended")

    def __init__(self, trust_store: TrustStore, context: ssl.SSLContext, channel: "Channel") -> None:
        super().__init__(trust_store, context, channel.peer.flusher)
        self.handshake_ended = asyncio.Event()
        self.closed = asyncio.Event()
        self._calls = channel.calls
        self._peer = channel.peer

    def accept_identity(self, identity: Identity) -> None:
        if identity != self._peer.identity:
            raise AuthenticationError(f"expected {self._peer.identity}, found {identity}")
        self.handshake_ended.set()

    def close_after_address_change(self) -> None:
        self.close_reason = "its address has changed"
        self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.handshake_ended.set()
        self.closed.set()

    def handle_frame(
        self, kind: int, method_code: int, call_id: int, timeout_s: float, clock: float, body: bytes
    ) -> None:
        peer = self._peer
        peer.last_receive_time = now = read_clock()
        if kind != REPLY and kind != ERROR:
            if kind != PROGRESS:
                raise CorruptionError(f"frame kind={kind} is not a reply")
            peer.progress_times[call_id] = now
            if len(peer.progress_times) > MAX_PROGRESSING_CALLS:
                del peer.progress_times[next(iter(peer.progress_times))]
            return
        call = self._calls.pop(call_id, None)
        if call is None:
            return
        method, callback = call
        if not method.bulk:
            peer.record_round_trip(now - clock)
        try:
            result = method.decode_reply(body) if kind == REPLY else decode_error(body)
        except FeatureLevelError as error:
            result = error
        except (ValueError, RecursionError) as error:
            result = CorruptionError(f"malformed reply to method={method.name} from {peer.name}: {error}")
        callback(result)


class Channel:
    """A connection that is opened on first use and then kept open."""

    def __init__(self, peer: "Peer", trust_store: TrustStore, context: ssl.SSLContext, is_bulk: bool) -> None:
        self.peer = peer
        self._is_bulk = is_bulk
        self.connection: ClientConnection | None = None
        self.calls: dict[int, tuple[Method[Any, Any], Callable[[Any], None]]] = {}
        self.unsent_frames: dict[int, tuple[bytes, bytes]] = {}
        # The class of the last connection failure.
        self.failure_type: type[UnreachableError] | None = None
        self.context = context
        self._trust_store = trust_store
        self._task: asyncio.Task[None] | None = None

    def start(self) -> None:
        if self._task is None and not self.peer.is_closed:
            self._task = asyncio.create_task(self._maintain_connection(), name=f"connect {self.peer.name}")

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()
        if self.connection is not None:
            self.connection.close()
            self._set_connection(None)
        self._fail_calls("it was removed, or this process is stopping")

    def fail_call(self, call_id: int, error: TenbridgeError) -> None:
        if (call := self.calls.pop(call_id, None)) is not None:
            call[1](error)

    def _set_connection(self, connection: ClientConnection | None) -> None:
        self.connection = connection
        if not self._is_bulk:
            self.peer.is_connected = connection is not None

    def _fail_calls(self, reason: str, failure_type: type[UnreachableError] = UnreachableError) -> None:
        self.failure_type = failure_type
        self.unsent_frames.clear()
        failure = failure_type(f"{self.peer.name} at {self.peer.address} is unreachable: {reason}")
        for call_id in self.calls:
            asyncio.get_running_loop().call_soon(self.fail_call, call_id, failure)

    async def _open_connection(self) -> ClientConnection:
        address = self.peer.address
        async with asyncio.timeout(SYN_TIMEOUT_S):
            connection = await open_connection(
                lambda: ClientConnection(self._trust_store, self.context, self),
                *split_address(address),
            )
        try:
            await connection.handshake_ended.wait()
        except asyncio.CancelledError:
            connection.close()
            raise
        if address != self.peer.address:
            connection.close_after_address_change()
        if isinstance(connection.close_error, IncompatiblePeerError):
            raise connection.close_error
        if not connection.is_open:
            raise ConnectionRefusedError(connection.close_reason)
        return connection

    async def _maintain_connection(self) -> None:
        delay_s = MIN_RECONNECT_DELAY_S
        while True:
            try:
                connection = await self._open_connection()
            except IncompatiblePeerError as error:
                self._fail_calls(error.detail, IncompatiblePeerError)
            except OSError as error:
                self._fail_calls(str(error) or type(error).__name__)
            else:
                connect_time = read_clock()
                self._set_connection(connection)
                while self.unsent_frames:
                    connection.send_frame(*self.unsent_frames.pop(next(iter(self.unsent_frames))))
                await connection.closed.wait()
                self._set_connection(None)
                if read_clock() - connect_time > MAX_RECONNECT_DELAY_S:
                    delay_s = MIN_RECONNECT_DELAY_S
                if self.peer.on_disconnect is not None:
                    self.peer.on_disconnect(self.peer.name)
                self._fail_calls(connection.close_reason)
            await asyncio.sleep(delay_s * random.uniform(0.5, 1))
            delay_s = min(2 * delay_s, MAX_RECONNECT_DELAY_S)


class Peer:
    """Calls wait for the first connection attempt. After a failure they fail at once until it reconnects."""

    def __init__(
        self,
        identity: Identity,
        address: str,
        trust_store: TrustStore,
        context: ssl.SSLContext,
        flusher: Flusher,
    ) -> None:
        self.flusher = flusher
        self.identity = identity
        self.name = identity.name
        self.address = address
        self.is_closed = False
        # Whether the channel for calls that are not bulk has a connection.
        self.is_connected = False
        self.last_receive_time = 0.0
        # When the peer last reported progress, by the ids of recent calls.
        self.progress_times: dict[int, float] = {}
        self._ping_time = 0.0
        self.round_trip_s = 0.0
        self.on_disconnect: Callable[[str], None] | None = None
        # Indexed by `Method.bulk`, which is also the lowest bit of a call id.
        self._channels = [Channel(self, trust_store, context, is_bulk) for is_bulk in (False, True)]
        self._call_ids = itertools.count(2, 2)

    def record_round_trip(self, sample_s: float) -> None:
        """Queueing only adds to a sample, so the estimate follows low samples fast and high ones slowly."""
        excess_s = sample_s - self.round_trip_s
        if not self.round_trip_s:
            self.round_trip_s = min(max(excess_s, 1e-6), 0.1)
        elif excess_s < 0:
            self.round_trip_s += 0.5 * max(excess_s, -self.round_trip_s)
        elif excess_s > 0:
            self.round_trip_s += 0.05 * min(excess_s, 0.02)

    def detect_silence(self) -> bool:
        """Return whether nothing has arrived for `PING_TIMEOUT_S` since an earlier call sent a ping."""
        now = read_clock()
        if self._ping_time <= self.last_receive_time:
            self._ping_time = now
            self.start_call(PING_NODE, encode_message(Empty()), PING_TIMEOUT_S, lambda _: None)
        return now - self._ping_time > PING_TIMEOUT_S

    def connect(self) -> None:
        self._channels[0].start()

    def close(self) -> None:
        """Fail the calls in progress and all later ones."""
        self.is_closed = True
        for channel in self._channels:
            channel.close()

    def update_endpoint(self, address: str, context: ssl.SSLContext) -> None:
        """Use `context` from the next connection on, and `address` at once: a replaced host may still run."""
        if address != self.address:
            for connection in self.list_connections():
                connection.close_after_address_change()
        self.address = address
        for channel in self._channels:
            channel.context = context

    def list_connections(self) -> list[ClientConnection]:
        return [channel.connection for channel in self._channels if channel.connection is not None]

    def start_call(
        self,
        method: Method[RequestT, ReplyT],
        body: bytes,
        timeout_s: float,
        callback: Callable[[ReplyT | TenbridgeError], None],
    ) -> int:
        """Send the encoded request. `callback` runs once, never synchronously, unless the call is cancelled.

        No timer is set: the caller must call `cancel_call` when it stops waiting.
        """
        channel = self._channels[method.bulk]
        call_id = (next(self._call_ids) & 0xFFFFFFFF) | method.bulk
        channel.calls[call_id] = (method, callback)
        header = HEADER.pack(len(body), REQUEST, method.code, call_id, max(timeout_s, 0), read_clock())
        connection = channel.connection
        error: TenbridgeError
        if len(body) > MAX_FRAME_BYTES:
            error = RequestTooLargeError(f"request of {len(body)} bytes exceeds {MAX_FRAME_BYTES} bytes")
        elif connection is not None and not connection.is_congested:
            connection.send_frame(header, body)
            return call_id
        elif connection is not None or len(channel.unsent_frames) >= MAX_UNSENT_CALLS:
            error = SendQueueFullError(f"the send queue to {self.name} is full")
        elif channel.failure_type is not None:
            error = channel.failure_type(f"{self.name} at {self.address} is unreachable")
        else:
            channel.start()
            channel.unsent_frames[call_id] = (header, body)
            return call_id
        asyncio.get_running_loop().call_soon(channel.fail_call, call_id, error)
        return call_id

    def forget_call(self, call_id: int) -> bool:
        """Stop waiting for the reply without telling the peer. Returns whether the call was open."""
        channel = self._channels[call_id & 1]
        channel.unsent_frames.pop(call_id, None)
        return channel.calls.pop(call_id, None) is not None

    def cancel_call(self, call_id: int) -> None:
        if self.forget_call(call_id) and (connection := self._channels[call_id & 1].connection):
            connection.send_frame(HEADER.pack(0, CANCEL, 0, call_id, 0, 0), b"")

    async def call(self, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float) -> ReplyT:
        """If this raises or is cancelled, the request may still have been executed."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[ReplyT | TenbridgeError | None] = loop.create_future()

        def set_result(result: ReplyT | TenbridgeError | None) -> None:
            if not future.done():
                future.set_result(result)

        call_id = self.start_call(method, encode_message(request), timeout_s, set_result)
        timer = loop.call_later(timeout_s, set_result, None)
        try:
            result = await future
        finally:
            timer.cancel()
            self.cancel_call(call_id)
        if result is None:
            raise DeadlineExceededError(f"{self.name} did not answer {method.name} in {timeout_s:.3g} s")
        if isinstance(result, TenbridgeError):
            # Raising `result` itself would form a cycle through this frame, which holds the callers' data.
            raise type(result)(result.detail, **result.fields)
        return result

    def notify(self, method: Method[RequestT, Any], request: RequestT) -> None:
        """Send a request that has no reply. It is dropped while disconnected or congested."""
        channel = self._channels[method.bulk]
        connection = channel.connection
        if connection is None:
            channel.start()
        elif not connection.is_congested:
            body = encode_message(request)
            connection.send_frame(HEADER.pack(len(body), NOTIFICATION, method.code, 0, 0, read_clock()), body)
