import asyncio
import os
import socket

import uvloop

from tenbridge.transport.paced_reader import PacedReader
from tests.support.async_waiting import wait_until


class FakeReceiver:
    def __init__(self, handle_plaintext, close=None):
        self.handle_plaintext, self.close = handle_plaintext, close

    def store_bytes(self, data):
        self._stored = bytes(data)

    def decrypt_bytes(self, byte_count):
        return self._stored[:byte_count]


def test_pause_delays_the_first_read_until_it_is_ended():
    async def run():
        reader, received = PacedReader(), []
        local, remote = socket.socketpair()
        with local, remote:
            descriptor = reader.add_socket(local.fileno(), FakeReceiver(received.append))
            reader.pause_reading(1_000)
            remote.send(b"reply")
            await asyncio.sleep(0.05)
            assert not received
            reader.resume_reading()
            await wait_until(lambda: received == [b"reply"])
            reader.remove_socket(descriptor)

    uvloop.run(run())


def test_data_waits_for_the_next_read():
    async def run():
        reader, received = PacedReader(), []
        reader.interval_s = 1_000
        local, remote = socket.socketpair()
        with local, remote:
            descriptor = reader.add_socket(local.fileno(), FakeReceiver(received.append))
            remote.send(b"first")
            await wait_until(lambda: received)
            remote.send(b"second")
            await asyncio.sleep(0.05)
            assert received == [b"first"]
            assert reader.read_sockets()
            assert received == [b"first", b"second"]
            reader.remove_socket(descriptor)

    uvloop.run(run())


def test_large_transfer_is_not_paced_and_the_end_is_reported():
    async def run():
        reader, received = PacedReader(), []
        reader.interval_s = 1_000
        open_count = len(os.listdir("/proc/self/fd"))
        local, remote = socket.socketpair()

        def close():
            received.append(b"")
            reader.remove_socket(descriptor)

        with local, remote:
            descriptor = reader.add_socket(local.fileno(), FakeReceiver(received.append, close=close))
            remote.sendall(bytes(2 * 65536))
            remote.close()
            await wait_until(lambda: b"" in received)
        assert sum(map(len, received)) == 2 * 65536
        assert len(os.listdir("/proc/self/fd")) == open_count

    uvloop.run(run())


def test_failing_receiver_is_closed_and_the_others_are_still_read():
    async def run():
        reader, received, closed = PacedReader(), [], []
        reader.interval_s = 0.05
        local, remote = socket.socketpair()
        failing_local, failing_remote = socket.socketpair()

        def raise_error(data):
            raise RuntimeError("a reply callback failed")

        def close():
            closed.append(failing_descriptor)
            reader.remove_socket(failing_descriptor)

        with local, remote, failing_local, failing_remote:
            descriptor = reader.add_socket(local.fileno(), FakeReceiver(received.append))
            failing_descriptor = reader.add_socket(
                failing_local.fileno(), FakeReceiver(raise_error, close=close)
            )
            remote.send(b"first")
            # The failure occurs during a pause, when only the reader's timer leads to a further read.
            await wait_until(lambda: received)
            failing_remote.send(b"reply")
            await asyncio.sleep(0.2)
            remote.send(b"second")
            await wait_until(lambda: len(received) == 2)
            assert closed == [failing_descriptor]
            reader.remove_socket(descriptor)

    uvloop.run(run())
