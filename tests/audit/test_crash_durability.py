"""Crashes with real fsyncs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.audit.support import read_log, stall_audit_disk
from tests.audit.test_durable_records import GATEWAY, OWNER_NODE, REQUEST_COUNT
from tests.process.support import apply_patches, create_cluster, restore_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with (
        apply_patches("simulate_disk_faults"),
        create_cluster(tmp_path_factory.mktemp("durable"), **topology) as cluster,
    ):
        yield cluster


@pytest.mark.parametrize("name", [GATEWAY, OWNER_NODE])
def test_crash_loses_no_record_of_an_answered_search(cluster, gateway, name):
    request_ids = {gateway.search("cash")["request_id"] for _ in range(REQUEST_COUNT)}
    cluster.kill(name)
    assert request_ids <= {record.request_id for record in read_log(cluster, name)}


def test_crash_loses_no_record_of_an_answered_put(cluster, gateway):
    request_ids = {
        gateway.send("PUT", "/v1/documents/case", "loader", {"text": "cash"}).headers["X-Request-Id"]
        for _ in range(REQUEST_COUNT)
    }
    cluster.kill(GATEWAY)
    assert request_ids <= {record.request_id for record in read_log(cluster, GATEWAY, user="loader")}


def test_write_starts_only_once_its_record_is_durable(cluster, gateway):
    with ThreadPoolExecutor(1) as executor:
        with stall_audit_disk(cluster, GATEWAY):
            put = executor.submit(gateway.send, "PUT", "/v1/documents/unrecorded", "loader", {"text": "cash"})
            with pytest.raises(TimeoutError):
                put.result(timeout=2)
            cluster.kill(GATEWAY)
        restore_cluster(cluster)
    assert gateway.send("GET", "/v1/documents/unrecorded", "loader").status_code == 404
