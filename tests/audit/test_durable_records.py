"""Records are durable before the response, and what is awaited meanwhile is checked again."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.audit.support import read_log, stall_audit_disk
from tests.process.support import Gateway, apply_patches, create_cluster, restore_cluster
from tests.support import wait_until

GATEWAY, OWNER_NODE = "site-00-gateway-0", "site-01-node-0"
REQUEST_COUNT = 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with (
        apply_patches("simulate_disk_faults", "extend_audit_record_timeout"),
        create_cluster(tmp_path_factory.mktemp("durable"), **topology) as cluster,
    ):
        yield cluster


@pytest.fixture
def gateway(cluster):
    restore_cluster(cluster)
    gateway = Gateway(cluster)
    wait_until(lambda: "hits" in gateway.search("cash"))
    return gateway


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


def test_ids_of_a_deletion_are_durable_before_it_commits(cluster, gateway):
    def has_attempt_record():
        records = read_log(cluster, GATEWAY, kind="write_attempt")
        return any(
            (each.fields.get("ids"), each.fields.get("case_ids")) == (["a"], ["b"]) for each in records
        )

    cluster.pause("site-00-node-0")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(gateway.send, "POST", "/v1/deletions", "loader", {"ids": ["a"], "case_ids": ["b"]})
        wait_until(has_attempt_record)
        cluster.kill(GATEWAY)


def test_write_starts_only_once_its_record_is_durable(cluster, gateway):
    with ThreadPoolExecutor(1) as executor:
        with stall_audit_disk(cluster, GATEWAY):
            put = executor.submit(gateway.send, "PUT", "/v1/documents/unrecorded", "loader", {"text": "cash"})
            with pytest.raises(TimeoutError):
                put.result(timeout=2)
            cluster.kill(GATEWAY)
        restore_cluster(cluster)
    assert gateway.send("GET", "/v1/documents/unrecorded", "loader").status_code == 404


def test_owner_records_a_search_that_was_cancelled_before_its_dispatch(cluster, gateway):
    cluster.pause(OWNER_NODE)
    gateway.search("cash", timeout_ms=500, purpose="cancelled search")
    cluster.resume(OWNER_NODE)
    wait_until(lambda: "hits" in gateway.search("cash", purpose="answered search"))
    records = cluster.create_client("site-01", "auditor").query_audit().records
    assert {"answered search", "cancelled search"} <= {record.fields.get("purpose") for record in records}


@pytest.mark.parametrize("action", ["withdraw", "delete", "make_private", "block"])
def test_no_content_follows_a_change_during_the_owners_audit_write(cluster, gateway, action):
    loader, approver, admin = (
        cluster.create_client("site-01", role) for role in ("loader", "approver", "admin")
    )
    loader.put_document(action, "confidential text")
    request_id = cluster.create_client().request_access("site-01", action, "reason").request_id
    approver.approve_access_request(request_id, loader.get_document(action).revision, full_text=True)
    end_access = {
        "withdraw": lambda: approver.decline_access_request(request_id),
        "delete": lambda: loader.delete_document(action),
        "make_private": lambda: loader.put_document(action, "confidential text", private=True),
        "block": lambda: admin.change_policy(block_sites=["site-00"]),
    }[action]

    def has_record(kind):
        records = read_log(cluster, OWNER_NODE, kind=kind)
        return any(record.fields["access_request_id"] == request_id for record in records)

    # The query flushes the log, so the write that stalls is that of the read.
    cluster.create_client("site-01", "auditor").query_audit()
    with ThreadPoolExecutor(1) as executor, stall_audit_disk(cluster, OWNER_NODE):
        read = executor.submit(gateway.send, "GET", f"/v1/access-requests/{request_id}", "analyst")
        wait_until(lambda: has_record("access_content_served"))
        end_access()
    admin.change_policy(unblock_sites=["site-00"])
    assert "confidential text" not in read.result().text
    wait_until(lambda: has_record("access_content_withheld"))
