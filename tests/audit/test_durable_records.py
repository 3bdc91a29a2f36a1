"""Records are durable before the response, and what is awaited meanwhile is checked again."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tenbridge.protocol.access_requests import format_request_id
from tests.audit.support import read_log, stall_audit_disk
from tests.process.support import apply_patches, create_cluster, get_data_directory
from tests.support import wait_until

GATEWAY, OWNER_NODE = "site-00-gateway-0", "site-01-node-0"
REQUEST_COUNT = 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with (
        apply_patches("simulate_fast_disk", "simulate_disk_faults"),
        create_cluster(tmp_path_factory.mktemp("durable"), **topology) as cluster,
    ):
        yield cluster


@pytest.mark.parametrize(("name", "kind"), [(GATEWAY, "search"), (OWNER_NODE, "search"), (GATEWAY, "put")])
def test_crash_loses_no_record_of_an_answered_request(cluster, gateway, name, kind):
    request_ids = set()

    def send_request():
        if kind == "search":
            request_ids.add(gateway.search("cash", timeout_ms=30_000)["request_id"])
        else:
            response = gateway.send("PUT", "/v1/documents/case", "loader", {"text": "cash"})
            request_ids.add(response.raise_for_status().headers["X-Request-Id"])

    for _ in range(REQUEST_COUNT):
        send_request()
    cluster.kill(name)
    records = read_log(cluster, name, kind="request" if name == GATEWAY else "foreign_search")
    assert request_ids <= {record.request_id for record in records}


@pytest.mark.parametrize("name", [GATEWAY, OWNER_NODE])
def test_search_waits_for_its_record(cluster, gateway, name):
    with ThreadPoolExecutor(1) as executor, stall_audit_disk(cluster, name):
        search = executor.submit(gateway.search, "cash", timeout_ms=30_000)
        with pytest.raises(TimeoutError):
            search.result(timeout=1)
    assert "hits" in search.result()


@pytest.mark.parametrize(
    ("action", "expected_status"), [("request", 200), ("request_absent", 404), ("read_absent", 404)]
)
def test_owner_answers_an_access_request_only_after_its_record(cluster, gateway, action, expected_status):
    cluster.create_client("site-01", "loader").put_document("request", "cash")
    arguments = (
        "POST",
        "/v1/access-requests",
        "analyst",
        {"site": "site-01", "id": action, "justification": "reason"},
    )
    if action == "read_absent":
        arguments = ("GET", f"/v1/access-requests/{format_request_id('site-01', 0, bytes(32))}", "analyst")
    with ThreadPoolExecutor(1) as executor, stall_audit_disk(cluster, OWNER_NODE):
        response = executor.submit(gateway.send, *arguments)
        with pytest.raises(TimeoutError):
            response.result(timeout=1)
    assert response.result().status_code == expected_status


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


def test_write_waits_for_its_record_before_it_starts(cluster, gateway):
    def put_text(text):
        return gateway.send("PUT", "/v1/documents/case", "loader", {"text": text}).status_code

    def has_reached_node():
        return any(b"unrecorded text" in path.read_bytes() for path in log_paths)

    log_paths = list(get_data_directory(cluster, "site-00-node-0").glob("log/*/log/*"))
    with stall_audit_disk(cluster, GATEWAY):
        assert put_text("unrecorded text") == 503
    assert not has_reached_node()
    assert put_text("unrecorded text") == 200 and has_reached_node()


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
