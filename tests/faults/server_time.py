"""A timeout that counts only the time for which a request waits for its server, by the kernel's timestamps.

The recording client shares the cores with the cluster. During a burst, one turn of its event loop can take
seconds, in which a request is unsent or a response unread.
"""

import asyncio
import socket
import struct
import time
from contextlib import asynccontextmanager
from contextvars import ContextVar
from weakref import WeakValueDictionary

import aiohttp

# `tcpi_last_data_recv` of `struct tcp_info`: the milliseconds since data arrived, or the connection opened.
LAST_DATA_RECEIVED = struct.Struct("52xI")
# More turns than the client needs to send a request after a handshake, or to return a received response.
CLIENT_TURN_COUNT = 10

_current_stopwatch = ContextVar("stopwatch", default=None)


class Stopwatch:
    """Adds up the waits for the TCP connection, for each step of the TLS handshake and for the response."""

    def __init__(self):
        self._earlier_s = 0.0
        self._send_time = self._arrival_time = None

    def record_send(self):
        self._earlier_s, self._send_time = self.measure_waits(), time.monotonic()

    def record_arrival(self, arrival_time):
        self._arrival_time = arrival_time

    def measure_waits(self, end_time=None):
        """The latest wait ends at `end_time`, or else with the latest arrival."""
        if self._send_time is None:
            return 0.0
        return self._earlier_s + max((end_time or self._arrival_time or 0.0) - self._send_time, 0.0)


class TimedSocket(socket.socket):
    stopwatch = None

    def connect(self, address):
        if self.stopwatch:
            self.stopwatch.record_send()
        super().connect(address)

    def send(self, data):
        if self.stopwatch:
            self._record_arrival()
            self.stopwatch.record_send()
        return super().send(data)

    def recv_into(self, buffer):
        byte_count = super().recv_into(buffer)
        if self.stopwatch:
            self._record_arrival()
        return byte_count

    def _record_arrival(self):
        info = self.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, LAST_DATA_RECEIVED.size)
        self.stopwatch.record_arrival(time.monotonic() - LAST_DATA_RECEIVED.unpack(info)[0] / 1000)


class TimedConnector(aiohttp.TCPConnector):
    def __init__(self, **options):
        super().__init__(socket_factory=self._create_socket, **options)
        self._sockets = WeakValueDictionary()

    async def connect(self, *arguments, **options):
        connection = await super().connect(*arguments, **options)
        transport = connection.transport
        descriptor = transport and (handle := transport.get_extra_info("socket")) and handle.fileno()
        if timed_socket := self._sockets.get(descriptor):
            timed_socket.stopwatch = _current_stopwatch.get()
        return connection

    def _create_socket(self, address_info):
        timed_socket = TimedSocket(*address_info[:3])
        timed_socket.stopwatch = _current_stopwatch.get()
        self._sockets[timed_socket.fileno()] = timed_socket
        return timed_socket


@asynccontextmanager
async def limit_server_time(timeout_s):
    """Raise TimeoutError if the block's request through a `TimedConnector` waits longer than `timeout_s`."""

    async def enforce_timeout():
        while (remaining_s := timeout_s - stopwatch.measure_waits(time.monotonic())) > 0:
            await asyncio.sleep(remaining_s)
            for _ in range(CLIENT_TURN_COUNT):
                await asyncio.sleep(0)
        timeout.reschedule(0)

    stopwatch = Stopwatch()
    token = _current_stopwatch.set(stopwatch)
    async with asyncio.timeout(None) as timeout:
        task = asyncio.create_task(enforce_timeout())
        try:
            yield
        finally:
            task.cancel()
            _current_stopwatch.reset(token)
    if stopwatch.measure_waits() > timeout_s:
        raise TimeoutError
