"""An administrative change takes effect once, at whichever gateway and however late it is repeated."""

import pytest

from tenbridge.client import administration
from tenbridge.client.session import Session
from tenbridge.errors import ConflictError, UnreachableError
from tests.process.support import Gateway
from tests.security.support import open_http_client
from tests.support import LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 1, "shards": 1, "gateways_per_site": 2}
    with LocalCluster(tmp_path_factory.mktemp("retries"), {"encoder_buckets": 4096}, **topology) as cluster:
        yield cluster


@pytest.fixture
def admin(cluster):
    return cluster.create_client(role="admin", read_retry_timeout_s=60)


def run_with_lost_reply(cluster, create_operation, intervene):
    """Run an SDK operation whose first reply is lost. `intervene` precedes its retry at another gateway."""
    site = cluster.state.sites[0]
    operation = create_operation(Session(site.gateway_urls, site.tokens["admin"], 60, 60, 60))
    with open_http_client(cluster) as http:
        assert http.send(next(operation)).is_success
        intervene()
        retry = operation.send(UnreachableError("the reply was lost"))
        with pytest.raises(StopIteration) as result:
            # A call that fails after an unanswered attempt first cancels that attempt.
            cancellation = operation.send(http.send(retry))
            assert cancellation.url.path == "/v1/cancellations"
            operation.send(http.send(cancellation))
    return result.value.value


def test_retried_release_does_not_undo_a_withdrawal_across_a_restart(cluster, admin):
    revision = admin.get_policy().revision

    def withdraw_and_restart():
        admin.change_policy(released_fields=[], if_revision=revision + 1)
        cluster.restart(*cluster.list_names("node"))
        cluster.wait_until_healthy()

    released = run_with_lost_reply(
        cluster,
        lambda session: administration.change_policy(session, released_fields=["customer"]),
        withdraw_and_restart,
    )
    assert (released.revision, released.released_fields) == (revision + 1, ["customer"])
    policy = admin.get_policy()
    assert (policy.revision, policy.released_fields) == (revision + 2, [])


def test_retried_conditional_change_does_not_conflict_with_itself(cluster, admin):
    revision = admin.get_policy().revision
    changed = run_with_lost_reply(
        cluster,
        lambda session: administration.change_policy(session, default_quota=5, if_revision=revision),
        admin.get_policy,
    )
    assert changed == admin.get_policy()


def test_retried_revocation_spares_a_newer_token_of_that_name(cluster, admin):
    admin.create_token("ana", "analyst")
    revoked = run_with_lost_reply(
        cluster,
        lambda session: administration.revoke_token(session, "ana"),
        lambda: admin.create_token("ana", "loader"),
    )
    assert (revoked.role, revoked.state) == ("analyst", "revoked")
    assert [token.state for token in admin.list_tokens() if token.name == "ana"] == ["revoked", "valid"]


def test_retried_creation_does_not_undo_a_revocation(cluster, admin):
    with pytest.raises(ConflictError, match="an earlier attempt of this request created name='bo'"):
        run_with_lost_reply(
            cluster,
            lambda session: administration.create_token(session, "bo", "admin"),
            lambda: admin.revoke_token("bo"),
        )
    assert [token.state for token in admin.list_tokens() if token.name == "bo"] == ["revoked"]


def test_refused_change_is_not_applied_by_its_late_duplicate(cluster, admin):
    assert Gateway(cluster).send("DELETE", "/v1/tokens/cy", "admin", key="key").status_code == 404
    admin.create_token("cy", "analyst")
    assert Gateway(cluster, index=1).send("DELETE", "/v1/tokens/cy", "admin", key="key").status_code == 404
    assert admin.list_tokens()[-1].state == "valid"
