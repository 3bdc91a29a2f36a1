"""The delays of the distant profile. Only lower bounds of time are asserted, which no load can break."""

import importlib
import os
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from benchmarks.api import ClusterApi
from benchmarks.cluster import LocalCluster
from benchmarks.latency import Percentiles
from benchmarks.preparation import wait_until_settled
from benchmarks.profiles import PROFILES
from benchmarks.stalls import delay_relay
from benchmarks.summary import format_excess_latency

ROUND_TRIPS_MS = PROFILES["distant"].round_trips_ms
TIMEOUT_S = 60


@pytest.fixture
def site_delays(monkeypatch):
    monkeypatch.syspath_prepend(Path(delay_relay.__file__).parent)
    return importlib.import_module("site_delays")


@pytest.fixture
def relay(site_delays):
    return site_delays.RelayClient()


@pytest.fixture
def socket_pair(relay):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        relay.open_connection(listener.getsockname()[1], round_trip_s=0.1) as client,
        listener.accept()[0] as server,
    ):
        client.settimeout(TIMEOUT_S)
        server.settimeout(TIMEOUT_S)
        yield client, server


def test_round_trips_follow_a_ring_of_seven_zones(site_delays):
    round_trips = [site_delays.compute_round_trip(0, index, ROUND_TRIPS_MS) for index in range(1, 10)]
    assert round_trips == [5, 18, 30, 30, 18, 5, 5, 5, 18]


def test_each_direction_takes_half_the_round_trip(socket_pair):
    for sender, receiver in (socket_pair, reversed(socket_pair)):
        start_time = time.monotonic()
        sender.sendall(b"x")
        assert receiver.recv(1) == b"x"
        assert time.monotonic() - start_time >= 0.05


def test_data_beyond_the_window_arrives_in_order_before_the_end_of_file(socket_pair):
    client, server = socket_pair
    data = os.urandom(6 * delay_relay.WINDOW_BYTES)

    def send_and_close() -> None:
        with client:
            client.sendall(data)

    with ThreadPoolExecutor(1) as pool, server.makefile("rb") as reader:
        pool.submit(send_and_close)
        # The receiver's buffer fills, so the relay has to repeat its sends.
        time.sleep(0.5)
        assert reader.read() == data


def test_connection_to_a_closed_port_is_closed(relay):
    with socket.socket() as unconnected:
        unconnected.bind(("127.0.0.1", 0))
        for _ in range(2):
            with relay.open_connection(unconnected.getsockname()[1], round_trip_s=0.1) as client:
                client.settimeout(TIMEOUT_S)
                assert client.recv(1) == b""


def test_search_takes_at_least_the_round_trip_to_each_site(tmp_path):
    executable = str(Path(sys.executable).with_name("tenbridge"))
    local = LocalCluster(executable, tmp_path, ["--sites=3"], round_trips_ms=(50, 100))
    try:
        with ClusterApi(local.start(0, {})) as api:
            wait_until_settled(api)
            body = {"query": "wire transfer", "trace": True, "timeout_ms": 30_000}
            trace = api.post_search(api.cluster.sites[0], "/v1/search", body)["trace"]
    finally:
        local.stop()
    durations_ms = {site["site"]: site["took_ms"] for site in trace["sites"]}
    assert durations_ms["site-01"] >= 50
    assert durations_ms["site-02"] >= 100


@pytest.mark.parametrize(
    ("p50_ms", "p99_ms", "expected"),
    [
        (40, 60, "p50 10.0 ms, p99 30.0 ms (limits of 10 and 30 ms: met)"),
        (41, 50, "p50 11.0 ms, p99 20.0 ms (limits of 10 and 30 ms: MISSED)"),
        (35, None, "p50 5.0 ms, p99 inf ms (limits of 10 and 30 ms: MISSED)"),
    ],
)
def test_summary_compares_latency_with_the_longest_round_trip(p50_ms, p99_ms, expected):
    latency = Percentiles(count=100, p50_ms=p50_ms, p99_ms=p99_ms, p999_ms=None)
    assert format_excess_latency(latency, ROUND_TRIPS_MS) == expected
