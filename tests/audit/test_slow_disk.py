"""With a slow audit disk, a request waits for its record, goes to another process, or gets 503."""

import asyncio
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import pytest

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.gateway.processes.child import AuditForwarder
from tenbridge.gateway.processes.messages import AuditState
from tenbridge.web.record_waits import RecordWaits
from tests.audit.support import open_log, read_log, read_records, stall_audit_disk
from tests.process.support import Gateway, apply_patches, create_cluster, get_data_directory
from tests.support import wait_until

GATEWAY, OWNER_NODE = "site-00-gateway-0", "site-01-node-0"
REQUEST_COUNT = 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 1, "gateways_per_site": 2}
    with (
        apply_patches("simulate_disk_faults"),
        create_cluster(tmp_path_factory.mktemp("slow_disk"), {"max_hedges": 0}, **topology) as cluster,
    ):
        yield cluster


def list_request_ids(cluster, *names):
    return {record.request_id for name in names for record in read_log(cluster, name)}


@contextmanager
def delay_audit_disks(cluster, delay_ms, *names):
    markers = [get_data_directory(cluster, name) / "audit.delay-fsync" for name in names]
    for marker in markers:
        marker.write_bytes(bytes(delay_ms))
    try:
        yield
    finally:
        for marker in markers:
            marker.write_bytes(b"")


def test_other_nodes_answer_for_one_with_a_stalled_disk(cluster, gateway):
    other_nodes = [name for name in cluster.list_names("node", "site-01") if name != OWNER_NODE]
    with stall_audit_disk(cluster, OWNER_NODE):
        responses = [gateway.search("cash", timeout_ms=60_000, exact=bool(index % 2)) for index in range(6)]
    assert [response["missing_sites"] for response in responses] == [[]] * 6
    assert {response["request_id"] for response in responses} <= list_request_ids(cluster, *other_nodes)


def test_site_whose_disks_all_stall_sends_no_hits(cluster, gateway):
    with ExitStack() as stalls:
        for name in cluster.list_names("node", "site-01"):
            stalls.enter_context(stall_audit_disk(cluster, name))
        assert gateway.search("cash", filter={"site": "site-01"})["status"] == 503


def test_gateway_with_a_stalled_disk_refuses_and_the_client_uses_another(cluster, gateway):
    with stall_audit_disk(cluster, GATEWAY), ThreadPoolExecutor(3) as executor:
        requests = [
            ("POST", "/v1/search", "analyst", {"query": "cash"}),
            ("PUT", "/v1/documents/refused", "loader", {"text": "cash"}),
            ("GET", "/v1/documents/absent", "loader"),
        ]
        responses = list(executor.map(lambda arguments: gateway.send(*arguments), requests))
        assert [response.status_code for response in responses] == [503] * 3
        cluster.create_client(role="loader").put_document("accepted", "cash")
        assert cluster.create_client().search("cash").hits
    assert gateway.send("GET", "/v1/documents/refused", "loader").status_code == 404


def test_read_waits_for_its_record(cluster, gateway):
    gateway.send("PUT", "/v1/documents/case", "loader", {"text": "cash"}).raise_for_status()
    with ThreadPoolExecutor(1) as executor, stall_audit_disk(cluster, GATEWAY):
        read = executor.submit(gateway.send, "GET", "/v1/documents/case", "loader")
        with pytest.raises(TimeoutError):
            read.result(timeout=1)
    assert read.result().status_code == 200


@pytest.mark.parametrize("name", [GATEWAY, OWNER_NODE])
def test_status_names_a_stalled_disk(cluster, gateway, name):
    status_gateway = Gateway(cluster, cluster.get_process(name).site)
    expected_problem = f"{name} needs over 5 s for a write to its audit disk, which delays or fails requests"

    def get_status():
        return status_gateway.send("GET", "/v1/status", "analyst").json()

    def has_problem():
        gateway.search("cash", timeout_ms=200)
        return expected_problem in get_status()["problems"]

    # The stall of an earlier test is reported for some seconds after its end.
    wait_until(lambda: get_status()["healthy"])
    with stall_audit_disk(cluster, name):
        wait_until(has_problem, 15)
        assert not get_status()["healthy"]
    wait_until(lambda: get_status()["healthy"])


@pytest.mark.parametrize("role", ["gateway", "node"])
def test_crash_with_a_slow_disk_loses_no_record_of_an_answered_search(cluster, gateway, role):
    names = [GATEWAY] if role == "gateway" else cluster.list_names("node", "site-01")
    with delay_audit_disks(cluster, 200, *names):
        responses = [gateway.search("cash", timeout_ms=30_000) for _ in range(REQUEST_COUNT)]
        cluster.kill(*names)
    assert all("hits" in response for response in responses)
    assert {response["request_id"] for response in responses} <= list_request_ids(cluster, *names)


def test_crash_with_a_slow_disk_loses_no_record_of_an_answered_put(cluster, gateway):
    with delay_audit_disks(cluster, 200, GATEWAY):
        responses = [
            gateway.send("PUT", "/v1/documents/case", "loader", {"text": "cash"}).raise_for_status()
            for _ in range(REQUEST_COUNT)
        ]
        cluster.kill(GATEWAY)
    request_ids = {response.headers["X-Request-Id"] for response in responses}
    assert request_ids <= {record.request_id for record in read_log(cluster, GATEWAY, kind="request")}


def test_record_is_required_also_at_the_deadline(tmp_path, monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: is_released.wait(60))

    async def check_waits():
        waits = RecordWaits(open_log(tmp_path))
        for timeout_s in (0, 0.01):
            waits.audit.record_event("test", None, None)
            with pytest.raises(UnavailableError, match="too slow"):
                await waits.require_records(read_clock() + timeout_s)
        is_released.set()
        await waits.require_records(read_clock() + 60)

    asyncio.run(check_waits())
    assert len(read_records(tmp_path)) == 2


def test_lagging_event_loop_does_not_withhold_a_response_whose_record_is_durable(tmp_path):
    async def check_wait():
        waits = RecordWaits(audit := open_log(tmp_path))
        audit.record_event("test", None, None)
        wait = asyncio.create_task(waits.require_records(read_clock() + 0.05))
        for _ in range(2):
            await asyncio.sleep(0)
        # This blocks the event loop beyond the deadline.
        wait_until(lambda: audit.is_durable(1))
        time.sleep(0.06)
        await wait

    asyncio.run(check_wait())


def test_write_that_a_long_turn_starts_after_the_deadline_gets_its_time():
    """The write ends in the turn after a wait of 1 ms, whatever the machine's load."""

    def start_flush(callback):
        time.sleep(0.1)
        loop = asyncio.get_running_loop()
        loop.call_soon(loop.call_soon, loop.call_soon, loop.call_later, 0.001, callback, None)

    async def check_wait():
        waits = RecordWaits(SimpleNamespace(write_failure=None, start_flush=start_flush))
        await waits.require_records(read_clock() + 0.03)

    asyncio.run(check_wait())


def test_child_process_reserves_the_time_that_its_parent_needs_for_a_record(monkeypatch):
    def start_call(method, records, callback):
        clock[0] += 0.25
        callback(AuditState(record_delay_s=0.002))

    clock, delays_s = [0.0], []
    monkeypatch.setattr("tenbridge.gateway.processes.child.read_clock", lambda: clock[0])
    forwarder = AuditForwarder("gateway", SimpleNamespace(start_call=start_call, unsent_bytes=0))
    for _ in range(2):
        forwarder.start_flush(lambda _: delays_s.append(forwarder.record_delay_s))
    assert delays_s == [0.002, 0.25]


def test_partial_answer_leaves_time_for_its_record_on_a_slow_disk(start_cluster):
    with apply_patches("simulate_disk_faults"):
        settings = {"encoder_buckets": 4096, "min_coverage": 0.6}
        cluster = start_cluster(settings=settings, sites=3, shards=1, replicas=1, nodes_per_site=1)
    gateway = Gateway(cluster)
    wait_until(lambda: "hits" in gateway.search("cash"))
    with delay_audit_disks(cluster, 700, GATEWAY):
        for _ in range(2):
            gateway.search("cash", timeout_ms=30_000)
        cluster.pause("site-02-node-0")
        response = gateway.search("cash", timeout_ms=3_000)
    assert [each["site"] for each in response["missing_sites"]] == ["site-02"]
