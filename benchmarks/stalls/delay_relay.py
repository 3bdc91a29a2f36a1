"""Relays the connections of one server process to loopback ports, and delays both directions.

The only argument is the descriptor of a listening socket. Each connection begins with a `HEADER`. The relay
exits at the end of its standard input. It does not use asyncio, whose timers round up to milliseconds.
"""

import heapq
import itertools
import select
import socket
import struct
import sys
import time
from collections import deque

# The destination port, and the round trip in seconds.
HEADER = struct.Struct("<Hd")
LOOPBACK_HOST = "127.0.0.1"
# The bytes in flight in one direction, as with the default maximum of a TCP send buffer on Linux.
WINDOW_BYTES = 4 << 20

_READ_BYTES = 1 << 16
_SEND_RETRY_S = 0.001


class Stream:
    """One direction of a connection. `chunks` holds due times and data; empty data is the end of file."""

    def __init__(self, source: socket.socket, destination: socket.socket, delay_s: float) -> None:
        self.source = source
        self.destination = destination
        self.delay_s = delay_s
        self.chunks: deque[tuple[float, bytes]] = deque()
        self.byte_count = 0
        self.is_ended = False


class Relay:
    """A stream has one timer while it has chunks."""

    def __init__(self, listener: socket.socket) -> None:
        self._listener = listener
        self._epoll = select.epoll()
        self._polled_streams: dict[int, Stream] = {}
        self._timers: list[tuple[float, int, Stream]] = []
        self._timer_ids = itertools.count()

    def serve_connections(self) -> None:
        timers = self._timers
        while True:
            timeout_s = max(0, timers[0][0] - time.monotonic()) if timers else None
            readable, _, _ = select.select([sys.stdin, self._listener, self._epoll], [], [], timeout_s)
            if sys.stdin in readable:
                return
            if self._listener in readable:
                self._accept_connection()
            if self._epoll in readable:
                for descriptor, _ in self._epoll.poll(0):
                    self._receive_chunk(self._polled_streams[descriptor])
            now = time.monotonic()
            while timers and timers[0][0] <= now:
                self._send_chunk(heapq.heappop(timers)[2])

    def _accept_connection(self) -> None:
        client, _ = self._listener.accept()
        try:
            port, round_trip_s = HEADER.unpack(client.recv(HEADER.size, socket.MSG_WAITALL))
            server = socket.create_connection((LOOPBACK_HOST, port), timeout=1)
        except (OSError, struct.error):
            client.close()
            return
        for source, destination in ((client, server), (server, client)):
            source.setblocking(False)
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._update_polling(Stream(source, destination, round_trip_s / 2))

    def _receive_chunk(self, stream: Stream) -> None:
        try:
            data = stream.source.recv(_READ_BYTES)
        except OSError:
            data = b""
        due_time = time.monotonic() + stream.delay_s
        if not stream.chunks:
            self._start_timer(stream, due_time)
        stream.chunks.append((due_time, data))
        stream.byte_count += len(data)
        stream.is_ended = not data
        self._update_polling(stream)

    def _send_chunk(self, stream: Stream) -> None:
        due_time, data = stream.chunks.popleft()
        if not data:
            self._close_connection(stream)
            return
        try:
            sent_count = stream.destination.send(data)
        except BlockingIOError:
            sent_count = 0
        except OSError:
            # The opposite stream reads the end of file, and closes the connection after its last chunk.
            sent_count = len(data)
        stream.byte_count -= sent_count
        if sent_count < len(data):
            stream.chunks.appendleft((due_time, data[sent_count:]))
            self._start_timer(stream, time.monotonic() + _SEND_RETRY_S)
        elif stream.chunks:
            self._start_timer(stream, stream.chunks[0][0])
        self._update_polling(stream)

    def _start_timer(self, stream: Stream, due_time: float) -> None:
        heapq.heappush(self._timers, (due_time, next(self._timer_ids), stream))

    def _update_polling(self, stream: Stream) -> None:
        descriptor = stream.source.fileno()
        accepts_data = descriptor >= 0 and not stream.is_ended and stream.byte_count < WINDOW_BYTES
        if accepts_data and descriptor not in self._polled_streams:
            self._polled_streams[descriptor] = stream
            self._epoll.register(descriptor, select.EPOLLIN)
        elif not accepts_data and self._polled_streams.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def _close_connection(self, stream: Stream) -> None:
        for endpoint in (stream.source, stream.destination):
            self._polled_streams.pop(endpoint.fileno(), None)
            endpoint.close()


if __name__ == "__main__":
    Relay(socket.socket(fileno=int(sys.argv[1]))).serve_connections()
