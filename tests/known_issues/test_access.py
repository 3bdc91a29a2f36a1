"""Requests without an audit record, and tokens that outlive their lifetime."""

import time

import pytest

from tenbridge import Client
from tenbridge.errors import AuthenticationError
from tests.audit.support import read_records
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway, apply_patches, get_data_directory
from tests.support import wait_until

GATEWAY = "site-00-gateway-0"


@pytest.mark.xfail(reason="records are written once a second", raises=KnownIssueError, strict=False)
@pytest.mark.parametrize("role", ["analyst", "loader"], ids=["search", "put"])
def test_crash_loses_no_audit_record_of_an_answered_request(start_cluster, role):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    client, request_count = cluster.create_client(role=role, read_retry_timeout_s=120), 20
    directory = get_data_directory(cluster, GATEWAY) / "audit"
    # The query flushes the records of the cluster's start.
    cluster.create_client(role="auditor").query_audit()
    expected_count = len(read_records(directory, user=role)) + request_count
    for _ in range(request_count):
        if role == "analyst":
            client.search("cash")
        else:
            client.put_document("case", "cash")
    cluster.kill(GATEWAY)
    record_count = len(read_records(directory, user=role))
    with detect_known_issue():
        assert record_count >= expected_count


@pytest.mark.xfail(reason="a cancelled request is never decoded", raises=KnownIssueError, strict=False)
def test_owner_records_a_search_that_was_cancelled_before_its_dispatch(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    gateway = Gateway(cluster)
    wait_until(lambda: "hits" in gateway.search("cash"))
    cluster.pause("site-01-node-0")
    gateway.search("cash", timeout_ms=500, purpose="cancelled search")
    cluster.resume("site-01-node-0")
    wait_until(lambda: "hits" in gateway.search("cash", purpose="answered search"))
    records = cluster.create_client("site-01", "auditor").query_audit().records
    purposes = {record.fields.get("purpose") for record in records}
    assert "answered search" in purposes
    with detect_known_issue():
        assert "cancelled search" in purposes


@pytest.mark.xfail(reason="expiry follows each gateway's clock", raises=pytest.fail.Exception, strict=True)
def test_token_from_a_gateway_with_a_fast_clock_expires_after_its_lifetime(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    with apply_patches("advance_wall_clock"):
        cluster.restart(GATEWAY)
    token = cluster.create_client(role="admin").create_token("temporary", "analyst", lifetime_s=1)
    cluster.restart(GATEWAY)
    time.sleep(1)
    state = cluster.state
    with (
        Client(state.sites[0].gateway_urls, token.secret, state.ca_file) as client,
        pytest.raises(AuthenticationError, match="expired"),
    ):
        wait_until(client.get_identity)
