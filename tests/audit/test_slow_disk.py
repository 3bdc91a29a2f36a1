"""A slow audit disk neither fails nor stalls searches and writes."""

import asyncio
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenbridge.audit import chain, log
from tenbridge.clock import read_clock
from tests.audit.support import open_log, read_log, stall_audit_disk
from tests.process.support import apply_patches, create_cluster
from tests.support import async_waiting, wait_until

GATEWAY, OWNER_NODE = "site-00-gateway-0", "site-01-node-0"
REQUEST_COUNT = 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with (
        apply_patches("simulate_disk_faults"),
        create_cluster(tmp_path_factory.mktemp("slow_disk"), **topology) as cluster,
    ):
        yield cluster


@pytest.mark.parametrize("name", [GATEWAY, OWNER_NODE])
def test_searches_are_answered_and_recorded_later(cluster, gateway, name):
    with stall_audit_disk(cluster, name):
        responses = [gateway.search("cash", timeout_ms=5_000, exact=bool(index % 2)) for index in range(4)]
    assert all("hits" in response for response in responses)
    request_ids = {response["request_id"] for response in responses}
    wait_until(lambda: request_ids <= {record.request_id for record in read_log(cluster, name)})


def test_write_is_answered_while_a_read_waits_for_its_record(cluster, gateway):
    with ThreadPoolExecutor(1) as executor, stall_audit_disk(cluster, GATEWAY):
        put = executor.submit(gateway.send, "PUT", "/v1/documents/case", "loader", {"text": "cash"})
        assert put.result(timeout=log.WRITE_TIMEOUT_S / 2).status_code == 200
        read = executor.submit(gateway.send, "GET", "/v1/documents/case", "loader")
        with pytest.raises(TimeoutError):
            read.result(timeout=1)
    assert read.result().status_code == 200


@pytest.mark.parametrize("name", [GATEWAY, OWNER_NODE])
def test_status_names_a_stalled_disk_while_searches_continue(cluster, gateway, name):
    client = cluster.create_client(cluster.get_process(name).site)
    expected_problem = f"{name} needs over 5 s for a write to its audit disk, which delays reads"
    with stall_audit_disk(cluster, name):
        gateway.search("cash")
        wait_until(lambda: expected_problem in client.get_status().problems, 15)
        assert not client.get_status().healthy
        assert "hits" in gateway.search("cash", timeout_ms=5_000)
    wait_until(lambda: client.get_status().healthy)


@pytest.mark.xfail(reason="a search does not wait for a slow disk", raises=AssertionError, strict=True)
@pytest.mark.parametrize("name", [GATEWAY, OWNER_NODE])
def test_crash_with_a_slow_disk_loses_no_record_of_an_answered_search(cluster, gateway, name):
    with stall_audit_disk(cluster, name):
        responses = [gateway.search("cash") for _ in range(REQUEST_COUNT)]
        cluster.kill(name)
    request_ids = {response["request_id"] for response in responses if "hits" in response}
    assert request_ids <= {record.request_id for record in read_log(cluster, name)}


@pytest.mark.xfail(reason="a write does not wait for a slow disk", raises=AssertionError, strict=True)
def test_crash_with_a_slow_disk_loses_no_record_of_an_answered_put(cluster, gateway):
    with stall_audit_disk(cluster, GATEWAY):
        responses = [
            gateway.send("PUT", "/v1/documents/case", "loader", {"text": "cash"}).raise_for_status()
            for _ in range(REQUEST_COUNT)
        ]
        cluster.kill(GATEWAY)
    request_ids = {response.headers["X-Request-Id"] for response in responses}
    assert request_ids <= {record.request_id for record in read_log(cluster, GATEWAY)}


@pytest.mark.xfail(reason="the wait for a record ends at the deadline", raises=AssertionError, strict=False)
def test_record_of_a_search_at_its_deadline_is_durable(tmp_path):
    async def count_durable_blocks():
        audit = open_log(tmp_path)
        audit.record_event("test", None, None)
        await audit.wait_for_records(read_clock())
        return sum(map(chain.count_digests, chain.list_files(tmp_path)))

    assert asyncio.run(count_durable_blocks()) == 1


def test_wait_ends_at_the_deadline_and_is_skipped_until_the_disk_recovers(tmp_path, monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: is_released.wait(60))
    monkeypatch.setattr(log, "RECORD_TIMEOUT_S", 6.0)
    monkeypatch.setattr(log, "DEFERRABLE_TIMEOUT_S", 6.0)

    async def check_waits():
        audit = open_log(tmp_path)
        audit.record_event("test", None, None)
        await asyncio.wait_for(audit.wait_for_records(read_clock()), 2)
        await async_waiting.wait_until(lambda: audit.is_slow)
        await asyncio.wait_for(audit.wait_for_records(), 2)
        is_released.set()
        await audit.flush()
        assert audit.is_slow
        audit.record_event("test", None, None)
        await audit.flush()
        assert not audit.is_slow

    asyncio.run(check_waits())
