"""Feedback, a watch's change or an access decision that the SDK has given up is never applied."""

import pytest

from tenbridge.client import access_requests, feedback, watches
from tenbridge.client.session import Session
from tenbridge.errors import UnreachableError
from tests.security.support import open_http_client
from tests.support import LocalCluster

OWNER, REQUESTER = "site-00", "site-01"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 2, "replicas": 1, "nodes_per_site": 1}
    with LocalCluster(tmp_path_factory.mktemp("commands"), {"encoder_buckets": 4096}, **topology) as cluster:
        cluster.create_client(OWNER, "loader").put_document("note", "a note")
        yield cluster


def send_late(cluster, role, create_operation):
    """Return the status of a request that reaches the gateway after its caller has got an error."""
    site = cluster.state.sites[0]
    operation = create_operation(Session(site.gateway_urls[:1], site.tokens[role], 60, 0, 0))
    with open_http_client(cluster) as http:
        request = next(operation)
        cancellation = operation.send(UnreachableError("the request is delayed"))
        assert cancellation.url.path == "/v1/cancellations"
        with pytest.raises(UnreachableError) as error:
            operation.send(http.send(cancellation))
        assert "cancellation" not in error.value.fields
        return http.send(request).status_code


def test_late_feedback_is_refused(cluster):
    assert (
        send_late(cluster, "analyst", lambda each: feedback.send_feedback(each, "query", "note", True)) == 409
    )


def test_late_change_of_a_watch_is_refused(cluster):
    analyst = cluster.create_client(OWNER)
    assert send_late(cluster, "analyst", lambda each: watches.create_watch(each, terms=["late"])) == 409
    assert analyst.list_watches() == []
    watch_id = analyst.create_watch(terms=["late"]).watch_id
    for role in ("analyst", "admin"):
        assert send_late(cluster, role, lambda each: watches.delete_watch(each, watch_id)) == 409
    assert [each.watch_id for each in analyst.list_watches()] == [watch_id]


def test_late_decision_is_refused(cluster):
    def approve_request(session):
        return access_requests.approve_access_request(session, request_id, revision, full_text=True)

    analyst, approver = cluster.create_client(REQUESTER), cluster.create_client(OWNER, "approver")
    request_id = analyst.request_access(OWNER, "note", "reason").request_id
    revision = approver.review_access_request(request_id).document.revision
    assert send_late(cluster, "approver", approve_request) == 409
    assert analyst.get_access_request(request_id).state == "pending"
    approver.approve_access_request(request_id, revision, full_text=True)
    status = send_late(
        cluster, "approver", lambda each: access_requests.decline_access_request(each, request_id)
    )
    assert (status, analyst.get_access_request(request_id).state) == (409, "approved")
