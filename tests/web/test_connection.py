"""Limits, timeouts and disconnections on a real TLS listener."""

import asyncio
import gc
import logging
import os
import socket
import ssl
import threading
import tracemalloc

import pytest
from cryptography.hazmat.primitives.asymmetric import rsa

from tenbridge.web import protocol, server
from tenbridge.web.parser import MAX_HEADER_BYTES, MAX_LINE_BYTES, RequestParser
from tenbridge.web.tls_transport import TlsTransport
from tests.support.async_waiting import wait_until
from tests.web.certificates import write_certificates
from tests.web.support import LARGE_BODY, SECRET, format_request, run_on_uvloop, start_server


@pytest.fixture
def short_timeouts(monkeypatch):
    monkeypatch.setattr(server, "CHECK_INTERVAL_S", 0.02)
    monkeypatch.setattr(protocol, "STALL_TIMEOUT_S", 0.6)


@pytest.fixture(autouse=True)
def expect_empty_log(caplog):
    yield
    assert [record for record in caplog.get_records("call") if record.levelno >= logging.WARNING] == []


@run_on_uvloop
async def test_disconnection_cancels_the_handler(tmp_path):
    async with start_server(tmp_path) as state:
        client = await state.open_client(format_request("GET", "/blocked"))
        await wait_until(lambda: state.started_count)
        assert not state.cancelled_count
        client.writer.close()
        await wait_until(lambda: state.cancelled_count)


@run_on_uvloop
async def test_plaintext_client_is_disconnected_without_a_response(tmp_path):
    async with start_server(tmp_path) as state:
        client = await state.open_client(format_request("GET", "/livez"), uses_tls=False)
        assert b"HTTP" not in await client.read_until_closed()
        assert (await (await state.open_client()).send_request("GET", "/livez")).status == 200
        assert len(state.server._connections) == 1


@pytest.mark.parametrize("ending", ["close", "abort"])
@run_on_uvloop
async def test_pipelined_and_abandoned_requests_leave_no_descriptor_or_buffer(tmp_path, ending):
    async def run_client(state):
        client = await state.open_client()
        for request_count in (1, 3, 200):
            bodies = [b"%d" % index for index in range(request_count)]
            client.writer.write(b"".join(format_request("POST", "/echo", body) for body in bodies))
            assert [(await client.read_response()).body for _ in bodies] == bodies
        client.writer.write(format_request("GET", "/livez")[:-2])
        getattr(client.writer.transport, ending)()

    async with start_server(tmp_path) as state:
        gc.collect()
        gc.disable()
        try:
            descriptor_count = len(os.listdir("/proc/self/fd"))
            await asyncio.gather(*(run_client(state) for _ in range(20)))
            await wait_until(lambda: len(os.listdir("/proc/self/fd")) <= descriptor_count)
            await wait_until(lambda: RequestParser not in map(type, gc.get_objects()))
        finally:
            gc.enable()


@run_on_uvloop
async def test_headers_have_a_total_limit(tmp_path):
    value = "x" * (MAX_LINE_BYTES - 100)
    async with start_server(tmp_path) as state:
        client = await state.open_client()
        for _ in range(3):
            assert (await client.send_request("GET", "/livez", First=value)).status == 200
        request = format_request("GET", "/livez", First=value, Second=value)
        for data in (request, request[:-2]):
            response = await (await state.open_client(data)).read_response()
            assert response.status == 431
            assert str(MAX_HEADER_BYTES) in response.problem["detail"]


@pytest.mark.parametrize(
    "data",
    [
        format_request("GET", "/livez", **{f"Field{index}": "x" * 60_000 for index in range(100)})[:-2],
        format_request("GET", "/livez", Field="x" * 60_000) * 100,
    ],
    ids=["one request", "many requests"],
)
@run_on_uvloop
async def test_input_behind_a_running_request_is_not_buffered(tmp_path, request, data):
    async with start_server(tmp_path) as state:
        client = await state.open_client(format_request("GET", "/blocked"))
        other_client = await state.open_client()
        await wait_until(lambda: state.started_count)
        tracemalloc.start()
        request.addfinalizer(tracemalloc.stop)
        client.writer.write(data)
        for _ in range(100):
            await other_client.send_request("GET", "/livez")
        snapshot = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, "*/web/parser.py")])
        # The parser holds each header twice, as bytes and as text.
        assert MAX_HEADER_BYTES < sum(trace.size for trace in snapshot.traces) < 2 * 1024 * 1024


@pytest.mark.parametrize(
    "data",
    [
        format_request("GET", "/livez", Authorization=f"Bearer {SECRET}\r"),
        format_request("GET", "/livez", Authorization=f"Bearer {SECRET}" + "x" * MAX_LINE_BYTES),
        format_request("GET", f"/{SECRET} with spaces"),
        format_request("POST", "/echo", SECRET.encode(), Transfer_Encoding="chunked"),
        format_request("POST", "/echo", f"é{SECRET}".encode(), Content_Length=1),
    ],
    ids=["carriage return", "long header", "URL", "chunk", "length"],
)
@run_on_uvloop
async def test_malformed_request_is_neither_logged_nor_echoed(tmp_path, caplog, data):
    caplog.set_level(logging.DEBUG)
    async with start_server(tmp_path) as state:
        response = await (await state.open_client(data)).read_response()
    assert response.problem["status"] == 400
    assert SECRET[3:20] not in caplog.text + response.body.decode()


@run_on_uvloop
async def test_malformed_chunk_fails_a_handler_that_awaits_the_body(tmp_path):
    async with start_server(tmp_path) as state:
        request = format_request("POST", "/write", b"1\r\na\r\n", Transfer_Encoding="chunked")
        client = await state.open_client(request)
        await wait_until(lambda: state.started_count)
        client.writer.write(b"1\r\nb\r\nnot a size\r\n")
        assert (await client.read_response()).status == 400
        assert await client.read_until_closed() == b""


@run_on_uvloop
async def test_stalled_clients_time_out_but_idle_and_served_ones_do_not(tmp_path, short_timeouts):
    async with start_server(tmp_path) as state:
        idle, reused = await state.open_client(), await state.open_client()
        for client in (idle, reused):
            await client.send_request("GET", "/livez")
        served = await state.open_client(format_request("GET", "/blocked"))
        reused.writer.write(b"GET /liv")
        silent_clients = [reused, await state.open_client(uses_tls=False), await state.open_client(b"G")]
        uploads = [
            await state.open_client(format_request("POST", "/echo", b"body")[:-2]),
            await state.open_client(format_request("POST", "/write", Transfer_Encoding="chunked")),
        ]
        assert [(await client.read_response()).status for client in uploads] == [408, 408]
        assert {await client.read_until_closed() for client in silent_clients + uploads} == {b""}
        state.release.set()
        assert (await served.read_response()).body == b"released"
        assert (await idle.send_request("GET", "/livez")).status == 200


@run_on_uvloop
async def test_idle_connection_is_closed_also_before_its_first_request(tmp_path, monkeypatch):
    monkeypatch.setattr(protocol, "KEEPALIVE_TIMEOUT_S", 0.1)
    async with start_server(tmp_path) as state:
        assert await (await state.open_client()).read_until_closed() == b""


@pytest.mark.parametrize(
    ("prefix", "step_bytes", "expected_start"),
    [
        (b"GET /livez HTTP/1.1\r\nField: ", 1, b""),
        (format_request("POST", "/write", Content_Length=100), 1, b"HTTP/1.1 408"),
        (
            format_request(
                "POST", "/write", Content_Length=100 * protocol.PROGRESS_BYTES, Connection="close"
            ),
            protocol.PROGRESS_BYTES,
            b"HTTP/1.1 200",
        ),
    ],
    ids=["headers", "slow body", "progressing body"],
)
@run_on_uvloop
async def test_only_sufficient_progress_extends_the_timeout(tmp_path, prefix, step_bytes, expected_start):
    async with start_server(tmp_path) as state:
        client, other_client = await state.open_client(prefix), await state.open_client()
        response = asyncio.create_task(client.read_until_closed())
        for _ in range(100):
            if not client.writer.is_closing():
                client.writer.write(b"x" * step_bytes)
            await other_client.send_request("GET", "/livez")
            await state.server._check_connections()
        assert (await response)[:12] == expected_start


@run_on_uvloop
async def test_client_that_does_not_read_is_disconnected(tmp_path, short_timeouts):
    async with start_server(tmp_path) as state:
        client = await state.open_client()
        assert (await client.send_request("GET", "/large")).body == LARGE_BODY
        client.writer.write(format_request("GET", "/large"))
        await wait_until(lambda: not state.server._connections)
        assert len(await client.read_until_closed()) < len(LARGE_BODY)


@pytest.mark.parametrize(
    ("data", "byte_count"),
    [
        (format_request("GET", "/large"), len(LARGE_BODY)),
        (format_request("POST", "/echo", bytes(500_001))[:-1], 500_000),
    ],
    ids=["responses", "bodies"],
)
@run_on_uvloop
async def test_buffers_of_stalled_clients_have_a_total_limit(tmp_path, monkeypatch, data, byte_count):
    monkeypatch.setattr(server, "CHECK_INTERVAL_S", 0.02)
    monkeypatch.setattr(server, "MAX_STALLED_BYTES", 2 * byte_count)
    async with start_server(tmp_path) as state:
        small_upload = await state.open_client(format_request("POST", "/echo", b"body")[:-1])
        for _ in range(6):
            await state.open_client(data)
        await wait_until(lambda: len(state.server._connections) == 3)
        small_upload.writer.write(b"y")
        assert (await small_upload.read_response()).body == b"body"


@run_on_uvloop
async def test_slow_reader_is_not_stalled_while_the_kernel_buffers_its_response(tmp_path, monkeypatch):
    """The reader's socket holds less than it reads between two checks, and the server's holds far more."""
    monkeypatch.setattr(server, "CHECK_INTERVAL_S", 3_600)

    def read_bytes(byte_count):
        while byte_count > 0:
            byte_count -= len(client.recv(byte_count))

    async with start_server(tmp_path) as state:
        context, raw_socket = ssl.create_default_context(cafile=state.ca_file), socket.socket()
        raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        with context.wrap_socket(raw_socket, server_hostname="127.0.0.1") as client:
            await asyncio.to_thread(client.connect, state.server.addresses[0])
            await asyncio.to_thread(client.sendall, format_request("GET", "/large"))
            await wait_until(lambda: state.started_count)
            [connection] = state.server._connections
            for _ in range(8):
                await asyncio.to_thread(read_bytes, 128 * 1024)
                await wait_until(lambda: connection.writing_paused)
                connection.check_progress(1.0)
                assert connection.stall_s == 0


@pytest.mark.xfail(reason="progress counts acknowledged bytes only", raises=AssertionError, strict=True)
@run_on_uvloop
async def test_steady_reader_is_not_stalled_while_its_receive_window_is_closed(tmp_path, monkeypatch):
    """The client reads 1,500 bytes per second, and its kernel acknowledges them in steps of 100 KB."""
    monkeypatch.setattr(server, "CHECK_INTERVAL_S", 3_600)
    async with start_server(tmp_path) as state:
        await state.open_client(format_request("GET", "/large"))
        await wait_until(lambda: any(each.writing_paused for each in state.server._connections))
        [connection], read_bytes = state.server._connections, 0
        monkeypatch.setattr(TlsTransport, "count_delivered_bytes", lambda _: read_bytes // 100_000 * 100_000)
        for _ in range(100):
            read_bytes += 1_500
            connection.check_progress(1.0)
            assert connection.stall_s < protocol.STALL_TIMEOUT_S


@pytest.mark.parametrize("has_few_descriptors", [False, True])
@run_on_uvloop
async def test_connection_limit_evicts_silent_clients_but_no_running_request(
    tmp_path, monkeypatch, has_few_descriptors
):
    if has_few_descriptors:
        monkeypatch.setattr(server.resource, "getrlimit", lambda _: (6, 6))
    else:
        monkeypatch.setattr(server, "MAX_CONNECTIONS", 3)
    async with start_server(tmp_path) as state:
        silent_clients = [await state.open_client(uses_tls=index % 2) for index in range(10)]
        clients = []
        for _ in range(3):
            clients.append(await state.open_client(format_request("GET", "/blocked")))
            await wait_until(lambda: state.started_count == len(clients))
        assert {await client.read_until_closed() for client in silent_clients} == {b""}
        with pytest.raises(ConnectionError):
            await state.open_client()
        state.release.set()
        assert [(await client.read_response()).body for client in clients] == [b"released"] * 3


@run_on_uvloop
async def test_draining_finishes_running_requests_and_closes_their_connections(tmp_path):
    async with start_server(tmp_path) as state:
        client = await state.open_client(format_request("GET", "/blocked"))
        await wait_until(lambda: state.started_count)
        draining = asyncio.create_task(state.server.drain_requests())
        await asyncio.sleep(0)
        assert state.server.addresses == []
        state.release.set()
        response = await client.read_response()
        assert (response.body, "Connection: close" in response.headers) == (b"released", True)
        await draining


@run_on_uvloop
async def test_waiting_connections_are_accepted_in_one_turn(tmp_path):
    async with start_server(tmp_path) as state:
        accepted_sockets, counts_after_turn = [], []

        def record_connection(client_socket):
            accepted_sockets.append(client_socket)
            asyncio.get_running_loop().call_soon(lambda: counts_after_turn.append(len(accepted_sockets)))

        state.server.dispatch_connection = record_connection
        clients = [socket.create_connection(state.server.addresses[0]) for _ in range(8)]
        await wait_until(lambda: len(counts_after_turn) == len(clients))
        for each in clients + accepted_sockets:
            each.close()
        assert counts_after_turn[0] > 1


@run_on_uvloop
async def test_handshakes_use_threads_that_no_silent_or_unfinished_one_holds(tmp_path):
    async with start_server(tmp_path) as state:
        for data in [b"", b"\x16"] * 2 * server.HANDSHAKE_THREAD_COUNT:
            await state.open_client(data, uses_tls=False)
        open_client, resume_event = await state.open_client(), threading.Event()
        await open_client.send_request("GET", "/livez")
        try:
            for _ in range(server.HANDSHAKE_THREAD_COUNT):
                state.server._handshake_executor.submit(resume_event.wait)
            opening = asyncio.create_task(state.open_client())
            assert not (await asyncio.wait([opening], timeout=0.1))[0]
            assert (await open_client.send_request("GET", "/livez")).status == 200
        finally:
            resume_event.set()
        assert (await (await opening).send_request("GET", "/livez")).status == 200


@run_on_uvloop
async def test_certificate_with_another_key_type_replaces_the_former_one(tmp_path):
    async with start_server(tmp_path) as state:
        (directory := tmp_path / "renewed").mkdir()
        files = write_certificates(directory, rsa.generate_private_key(65_537, 2_048))
        state.server.load_certificate(files.certificate_file, files.key_file)
        context = ssl.create_default_context(cafile=files.ca_file)
        _, writer = await asyncio.open_connection(*state.server.addresses[0], ssl=context)
        writer.transport.abort()
