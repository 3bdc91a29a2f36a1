"""The native frame streams, on TLS sessions that exchange their records in memory."""

import asyncio
import gc
import random
import ssl
import sys
import tracemalloc
import weakref

import pytest

from tenbridge._native.framing import RECORD_BYTES, WRITE_PIECE_BYTES, Flusher, FrameStream
from tenbridge.errors import CorruptionError
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.security.tls_session import TlsSession
from tenbridge.transport.frames import HEADER, REQUEST
from tests.web.certificates import write_certificates


class RecordingStream(FrameStream):
    """`frames` has one list for each read that completed a frame."""

    def __init__(self, flusher, context, **options):
        super().__init__(flusher)
        self.flusher, self.writes, self.frames, self.errors = flusher, [], [], []
        self.on_frame = self.on_write = lambda: None
        self.tls = TlsSession(context, self.writes.append, **options)
        self.attach_session(self.tls, self.write_records)

    def write_records(self, records):
        self.on_write()
        self.writes.append(records)

    def continue_handshake(self):
        self.is_open = self.tls.continue_handshake()

    def handle_frame(self, *frame):
        self.unhandled_frames.append(frame)
        self.on_frame()

    def finish_reading(self):
        self.frames.append(self.unhandled_frames.copy())
        self.unhandled_frames.clear()

    def handle_read_error(self, error):
        if isinstance(error, ZeroDivisionError):
            raise error
        self.errors.append(error)

    def close(self):
        self.is_open = False

    def send_body(self, body):
        self.send_frame(HEADER.pack(len(body), REQUEST, 0, 0, 0, 0), body)

    def send_bodies(self, *bodies):
        with self.flusher:
            for body in bodies:
                self.send_body(body)

    def take_records(self):
        records = b"".join(self.writes)
        self.writes.clear()
        return records

    def list_bodies(self):
        return [frame[-1] for frames in self.frames for frame in frames]


@pytest.fixture
def connect_streams(tmp_path):
    """The clients share one flusher."""
    files, flusher = write_certificates(tmp_path), Flusher()
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(files.certificate_file, files.key_file)
    client_context = ssl.create_default_context(cafile=files.ca_file)

    def connect():
        client = RecordingStream(flusher, client_context, server_side=False, server_hostname="127.0.0.1")
        server = RecordingStream(Flusher(), server_context, server_side=True)
        for receiver, sender in [(client, server), (server, client)] * 3:
            receiver.data_received(sender.take_records())
        assert client.is_open and server.is_open
        return client, server

    return connect


def test_header_fields_have_the_layout_of_the_wire(connect_streams):
    client, server = connect_streams()
    fields = (255, 2**32 - 1, 2**31 + 5, 0.25, -1234.5678)
    with client.flusher:
        client.send_frame(HEADER.pack(4, *fields), b"body")
    server.data_received(client.take_records())
    assert server.frames == [[(*fields, b"body")]]


@pytest.mark.parametrize("seed", range(20))
def test_each_frame_is_handled_with_the_last_byte_of_its_write(connect_streams, seed):
    (client, server), generator, sent = connect_streams(), random.Random(seed), []
    boundaries = [each - HEADER.size for each in (26, 100, RECORD_BYTES, WRITE_PIECE_BYTES)]
    for _ in range(10):
        sizes = [
            generator.choice(boundaries) + generator.randint(-1, 1) for _ in range(generator.randint(1, 4))
        ]
        sent += (bodies := [generator.randbytes(size) for size in sizes])
        client.send_bodies(*bodies)
        assert max(map(len, client.writes)) < WRITE_PIECE_BYTES + RECORD_BYTES
        records = client.take_records()
        # A last read of few bytes requests less plaintext than its record holds.
        cuts = {
            generator.randrange(len(records)),
            *(len(records) - generator.randint(1, 40) for _ in range(2)),
        }
        for start, end in zip([0, *sorted(cuts)], [*sorted(cuts), None], strict=True):
            server.data_received(records[start:end])
        assert server.list_bodies() == sent
    assert not server.errors


def test_frames_of_one_read_finish_together_and_their_replies_leave_in_one_write(connect_streams):
    client, server = connect_streams()
    server.on_frame = lambda: server.send_body(b"reply")
    client.send_bodies(b"a")
    client.send_bodies(b"b", b"")
    server.data_received(client.take_records())
    assert ([len(each) for each in server.frames], len(server.writes)) == ([3], 1)


def test_frames_outside_a_block_leave_in_the_next_turn_in_the_order_of_their_streams(connect_streams):
    async def send_frames():
        clients, order = [connect_streams()[0] for _ in range(3)], []
        for index in (2, 0, 1, 2):
            clients[index].on_write = lambda index=index: order.append(index)
            clients[index].send_body(b"")
        assert not order
        await asyncio.sleep(0)
        assert order == [2, 0, 1]

    asyncio.run(send_frames())


@pytest.mark.parametrize("error_type", [ConnectionResetError, RuntimeError, MemoryError])
def test_failed_write_closes_only_its_stream(connect_streams, monkeypatch, error_type):
    def fail_second_write():
        if failing.writes:
            raise error_type

    (failing, _), (other, receiver), reports = connect_streams(), connect_streams(), []
    monkeypatch.setattr(sys, "unraisablehook", lambda report: reports.append(report.exc_type))
    failing.on_write = fail_second_write
    with failing.flusher:
        failing.send_body(bytes(3 * WRITE_PIECE_BYTES))
        other.send_body(b"intact")
    failing.on_write = lambda: None
    failing.send_bodies(b"late")
    receiver.data_received(other.take_records())
    assert (failing.is_open, len(failing.writes), receiver.list_bodies()) == (False, 1, [b"intact"])
    assert reports == ([MemoryError] if error_type is MemoryError else [])


def test_handler_may_flush_and_its_exception_loses_no_queued_frame(connect_streams):
    def reply_and_raise():
        server.send_bodies(b"first")
        server.flusher.__enter__()
        server.send_body(b"second")
        raise ZeroDivisionError

    client, server = connect_streams()
    server.on_frame = reply_and_raise
    client.send_bodies(b"")
    with pytest.raises(ZeroDivisionError):
        server.data_received(client.take_records())
    client.data_received(server.take_records())
    assert client.list_bodies() == [b"first", b"second"]


def test_frames_before_close_notify_are_handled(connect_streams):
    client, server = connect_streams()
    client.send_bodies(b"last")
    client.tls.send_close_notify()
    server.data_received(client.take_records())
    assert (server.list_bodies(), server.is_open, server.errors) == ([b"last"], False, [])


def test_corrupt_record_is_reported_after_the_intact_frames(connect_streams):
    client, server = connect_streams()
    client.send_bodies(b"valid")
    client.send_bodies(b"corrupt")
    records = client.take_records()
    server.data_received(records[:-1] + bytes([records[-1] ^ 1]))
    assert (server.list_bodies(), list(map(type, server.errors))) == ([b"valid"], [ssl.SSLError])


def test_no_frame_is_handled_after_an_oversized_header(connect_streams):
    client, server = connect_streams()
    with client.flusher:
        client.send_frame(HEADER.pack(MAX_FRAME_BYTES + 1, REQUEST, 0, 0, 0, 0), b"")
    for _ in range(2):
        client.send_bodies(b"later")
        server.data_received(client.take_records())
    assert (server.frames, list(map(type, server.errors))) == ([], [CorruptionError] * 2)


def test_misuse_raises(connect_streams):
    client, _ = connect_streams()
    for call in (
        lambda: FrameStream(Flusher()).data_received(b""),
        lambda: FrameStream.__new__(FrameStream).send_frame(b"", b""),
        lambda: client.attach_session(client.tls, print),
        lambda: FrameStream.__init__(client, Flusher()),
    ):
        with pytest.raises(RuntimeError):
            call()
    for call in (lambda: client.send_frame(b"", "text"), lambda: client.data_received(None)):
        with pytest.raises(TypeError):
            call()


def test_exchanges_and_abandoned_streams_leave_no_memory(connect_streams):
    def exchange_and_abandon():
        client, server = connect_streams()
        for _ in range(200):
            client.send_bodies(bytes(1_000))
            server.data_received(client.take_records())
        client.send_bodies(bytes(WRITE_PIECE_BYTES))
        server.data_received(client.writes[0])
        server.flusher.__enter__()
        server.send_body(bytes(WRITE_PIECE_BYTES))
        return weakref.ref(client), weakref.ref(server)

    exchange_and_abandon()
    tracemalloc.start()
    try:
        references = exchange_and_abandon()
        gc.collect()
        snapshot = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, __file__)])
    finally:
        tracemalloc.stop()
    assert [each() for each in references] == [None, None]
    assert len(snapshot.traces) < 100
    assert sum(each.size for each in snapshot.traces) < RECORD_BYTES
