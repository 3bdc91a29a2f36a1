"""The schedule, the HTTP client, the pauses and the resource monitor."""

import asyncio
import contextlib
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import pytest

from benchmarks.api import wait_until
from benchmarks.faults import pause_at_random
from benchmarks.hedged_client import HedgedClient
from benchmarks.http_client import NO_RESPONSE, ConnectionPool, Request, format_request
from benchmarks.profiles import PROFILES, RunOptions
from benchmarks.resources import ResourceMonitor
from benchmarks.workload import Workload, Write


def generate_arrivals(slot_count, **options):
    workload = Workload(PROFILES["machine"].dataset, RunOptions(rate=2_000, **options), 1, 0, 2)
    return [arrival for slot in range(slot_count) for arrival in workload.generate_slot(slot)]


def test_schedule_has_the_stated_rate_mix_and_skew():
    arrivals = generate_arrivals(300)
    assert [each.offset_s for each in arrivals] == sorted(each.offset_s for each in arrivals)
    writes = [each.operation for each in arrivals if isinstance(each.operation, Write)]
    assert len(arrivals) - len(writes) == pytest.approx(30_000, rel=0.05)
    assert sum(write.text is not None for write in writes) == pytest.approx(3_000, rel=0.1)
    assert sum(write.text is None for write in writes) == pytest.approx(300, rel=0.25)
    origins = Counter(each.site for each in arrivals)
    assert len(origins) == 40 and origins[0] > 20 * origins[39]
    assert max(Counter(int(each.offset_s * 10) for each in arrivals).values()) > 180


def test_overload_doubles_the_rate():
    arrivals = generate_arrivals(100, scenario_start_s=5, overload_duration_s=5)
    counts = Counter(each.offset_s >= 5 for each in arrivals)
    assert counts[True] / counts[False] == pytest.approx(2, rel=0.15)


async def serve_connection(reader, writer):
    try:
        while (path := (await reader.readuntil(b"\r\n\r\n")).split()[1]) != b"/close":
            if path != b"/silent":
                for fragment in (b"HTTP/1.1 429 X\r\ncontent-", b"length: 2\r\n\r\n" + path[:1], path[1:]):
                    writer.write(fragment)
                    await asyncio.sleep(0.005)
    except (asyncio.IncompleteReadError, ConnectionError):
        pass
    finally:
        writer.close()


class RecordingPool:
    def __init__(self):
        self.requests = asyncio.Queue()
        self.send_request = self.requests.put_nowait


@pytest.mark.parametrize(("hedge_status", "expected_results"), [(200, [True, False]), (429, [False, True])])
def test_hedged_search_has_one_result_and_reports_both_attempts(monkeypatch, hedge_status, expected_results):
    async def send_searches():
        pools, attempts = [RecordingPool(), RecordingPool()], []
        client = HedgedClient(pools)
        client.send_search(lambda index: b"%d" % index, 0, attempts.append)
        first, hedge = [await pool.requests.get() for pool in pools]
        assert (first.message, hedge.message, client.open_attempt_count) == (b"0", b"1", 2)
        hedge.callback(hedge_status, b"")
        first.callback(200, b"")
        client.send_search(lambda index: b"", 0, attempts.append)
        assert [pool.requests.qsize() for pool in pools] == [0, 1]
        return attempts

    monkeypatch.setattr("tenbridge.client.hedging.INITIAL_HEDGE_DELAY_S", 0.001)
    attempts = asyncio.run(send_searches())
    assert [each.is_hedge for each in attempts] == [True, False]
    assert [each.is_result for each in attempts] == expected_results


def test_client_handles_fragments_queueing_disconnects_and_timeouts():
    async def send_requests():
        async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
            pool = ConnectionPool(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None, max_size=1)
            await pool.open_connections(1)
            replies = []
            for path, timeout_s in (("/silent", 0), ("/a", 60), ("/x", 0), ("/close", 60), ("/b", 60)):
                message, deadline = format_request("GET", path, b""), time.monotonic() + timeout_s
                pool.send_request(
                    Request(message, deadline, lambda *reply, p=path: replies.append((p, *reply)))
                )
            while len(replies) < 5:
                pool.expire_requests()
                await asyncio.sleep(0.01)
            pool.close()
            return replies

    assert sorted(asyncio.run(send_requests())) == [
        ("/a", 429, b"/a"),
        ("/b", 429, b"/b"),
        ("/close", NO_RESPONSE, b""),
        ("/silent", NO_RESPONSE, b""),
        ("/x", NO_RESPONSE, b""),
    ]


def test_paused_process_is_resumed_after_an_error():
    def is_stopped():
        return ") T " in Path(f"/proc/{process.pid}/stat").read_text()

    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        with pytest.raises(KeyboardInterrupt), pause_at_random([process.pid], fraction=0.99):
            wait_until(lambda: None if is_stopped() else "not paused", 30)
            raise KeyboardInterrupt
        assert not is_stopped()


def test_monitor_counts_the_cpu_of_a_worker_that_has_exited():
    worker = "import time\nwhile time.process_time() < 0.3: pass"
    server = (
        f"import subprocess, sys; input(); subprocess.run([sys.executable, '-c', {worker!r}]); input('.')"
    )
    command = [sys.executable, "-c", server]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        monitor = ResourceMonitor({process.pid: "node"})
        process.stdin.write(b"\n")
        process.stdout.read(1)
        monitor.take_sample()
        process.stdin.write(b"\n")
    assert monitor.get_usage().cpu_s["worker"] >= 0.25
    assert monitor.get_usage().peak_resident_bytes > 0


def test_a_request_that_expires_after_queueing_keeps_its_connection():
    async def answer_slowly(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError):
            while await reader.readuntil(b"\r\n\r\n"):
                await asyncio.sleep(1)
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    async def send_requests():
        async with await asyncio.start_server(answer_slowly, "127.0.0.1", 0) as server:
            pool = ConnectionPool(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None, max_size=1)
            await pool.open_connections(1)
            connections, statuses = set(pool.connections), []
            for timeout_s in (60, 1.6, 60):
                message, deadline = format_request("GET", "/", b""), time.monotonic() + timeout_s
                pool.send_request(Request(message, deadline, lambda status, _: statuses.append(status)))
            while len(statuses) < 3:
                pool.expire_requests()
                await asyncio.sleep(0.01)
            assert pool.connections == connections
            pool.close()
            return statuses

    assert asyncio.run(send_requests()) == [200, NO_RESPONSE, 200]
