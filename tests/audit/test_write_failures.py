"""A process that cannot write its audit log serves nothing that needs a record."""

import contextlib
import shutil
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from aiohttp import web

from tenbridge.errors import InsufficientCoverageError, NotFoundError, UnavailableError
from tests.audit.support import open_log, read_records
from tests.operations.support import read_gateway_metric
from tests.security.support import get_config_path, open_http_client
from tests.support import LocalCluster, wait_until
from tests.web.test_ended_tokens import RevocableAuthenticator, fetch_status

GATEWAY = "site-00-gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(
        tmp_path_factory.mktemp("audit"), {"encoder_buckets": 4096}, sites=2, shards=1
    ) as cluster:
        wait_until(lambda: cluster.create_client().search("invoice"))
        yield cluster


@contextlib.contextmanager
def fail_audit_writes(cluster, site, *names):
    """Replace each audit directory by a file, which fails also for root."""

    def list_failing_names():
        problems = cluster.create_client(site).get_status().problems
        return {problem.split()[0] for problem in problems if "cannot write its audit log" in problem}

    def has_failed():
        with contextlib.suppress(UnavailableError):
            cluster.create_client(read_retry_timeout_s=0).search("invoice")
        return list_failing_names() == set(names)

    directories = [Path(cluster.get_process(name).data_directory, "audit") for name in names]
    cluster.pause(*names)
    for directory in directories:
        shutil.rmtree(directory)
        directory.touch()
    cluster.resume(*names)
    try:
        wait_until(has_failed)
        yield
    finally:
        for directory in directories:
            directory.unlink()
        wait_until(lambda: not list_failing_names())


def read_metric(cluster, name, label):
    return {
        sample.labels[label]: sample.value for sample in read_gateway_metric(cluster, f"tenbridge_{name}")
    }


def test_gateway_refuses_all_but_diagnosis_and_the_withdrawal_of_access(cluster):
    analyst, loader, admin, auditor = (
        cluster.create_client(role=role, read_retry_timeout_s=0, write_retry_timeout_s=0)
        for role in ("analyst", "loader", "admin", "auditor")
    )
    admin.create_token("ana", "analyst")
    with fail_audit_writes(cluster, "site-00", GATEWAY), open_http_client(cluster) as http:
        for send_request in (
            lambda: analyst.search("invoice"),
            lambda: analyst.get_document("case-1"),
            lambda: loader.put_document("case-1", "text"),
            lambda: admin.create_token("bo", "analyst"),
            lambda: admin.change_policy(released_fields=["name"], block_sites=["site-01"]),
        ):
            with pytest.raises(UnavailableError, match="cannot write its audit log"):
                send_request()
        assert http.get(f"{cluster.state.sites[0].gateway_urls[0]}/readyz").status_code == 503
        assert not analyst.get_status().healthy
        assert read_metric(cluster, "audit_failing", "process")[GATEWAY] == 1
        assert read_metric(cluster, "search_errors_total", "code")["unavailable"] > 0
        approver = cluster.create_client(role="approver", write_retry_timeout_s=0)
        with pytest.raises(NotFoundError):
            approver.decline_access_request(f"site-00.0.{'0' * 32}")
        admin.revoke_token("ana")
        admin.change_policy(block_sites=["site-01"])
    for kind in ("token_revocation", "policy_change", "requests_refused"):
        assert len(auditor.query_audit(kind=kind, include_nodes=False).records) == 1
    admin.change_policy(unblock_sites=["site-01"])
    assert cluster.create_client().search("invoice").missing_sites == []


@pytest.mark.parametrize(
    "grant_access",
    [
        lambda admin: admin.create_token("cy", "admin"),
        lambda admin: admin.change_policy(released_fields=["name"]),
    ],
    ids=["token", "policy"],
)
def test_access_is_not_granted_when_its_record_is_the_first_failed_write(cluster, grant_access):
    admin = cluster.create_client(role="admin", read_retry_timeout_s=0, write_retry_timeout_s=0)
    expected_state = admin.list_tokens(), admin.get_policy()
    directory = Path(cluster.get_process(GATEWAY).data_directory, "audit")
    request_id = cluster.create_client().search("invoice", timeout_ms=20_000).request_id
    # From here on, the gateway has nothing to write, and so cannot notice the failure.
    wait_until(lambda: read_records(directory, request_id=request_id))
    moved_directory = directory.rename(directory.with_name("moved-audit"))
    directory.touch()
    try:
        with pytest.raises(UnavailableError, match="cannot write its audit log"):
            grant_access(admin)
    finally:
        cluster.pause(GATEWAY)
        directory.unlink()
        moved_directory.rename(directory)
        cluster.resume(GATEWAY)
        wait_until(admin.get_policy)
    assert (admin.list_tokens(), admin.get_policy()) == expected_state


@pytest.mark.parametrize("is_search", [False, True], ids=["write", "search"])
def test_request_is_refused_when_its_record_is_the_first_failed_write(tmp_path, monkeypatch, is_search):
    audit, handler = open_log(tmp_path), AsyncMock(return_value=web.Response())

    def fail_flush(callback):
        audit.write_failure = "No space left on device"
        callback(OSError(audit.write_failure))

    monkeypatch.setattr(audit, "start_flush", fail_flush)
    options = {"is_read_only": True, "decode_timeout": lambda body: 60} if is_search else {}
    assert fetch_status(RevocableAuthenticator(), "POST", handler, audit, **options) == 503
    assert handler.called == is_search


def test_nodes_refuse_other_sites_but_serve_their_own_gateway(cluster):
    with fail_audit_writes(cluster, "site-01", *cluster.list_names("node", "site-01")):
        wait_until(lambda: not cluster.create_client().get_status().healthy)
        with pytest.raises(InsufficientCoverageError):
            cluster.create_client(read_retry_timeout_s=0).search("invoice")
        with pytest.raises(UnavailableError, match="cannot write its audit log"):
            cluster.create_client(write_retry_timeout_s=0).request_access("site-01", "case-1", "review")
        with pytest.raises(UnavailableError, match="cannot write its audit log"):
            cluster.create_client(read_retry_timeout_s=0).get_access_request(f"site-01.0.{'0' * 32}")
        assert not cluster.create_client("site-01").get_status().healthy
        assert cluster.create_client("site-01").search("invoice").missing_sites == []
    assert cluster.create_client().search("invoice").missing_sites == []


def test_search_fails_over_to_the_only_node_that_can_record_it(cluster):
    *failing_names, intact_name = cluster.list_names("node", "site-01")
    client = cluster.create_client(read_retry_timeout_s=0)
    # A node notices the failure only when it has a record to write, so the searches must avoid this one.
    cluster.pause(intact_name)
    with fail_audit_writes(cluster, "site-01", *failing_names):
        cluster.resume(intact_name)
        cluster.wait_until_healthy()
        wait_until(lambda: client.search("invoice"))
        request_ids = {client.search("invoice", timeout_ms=20_000).request_id for _ in range(50)}
    records = cluster.create_client("site-01", "auditor").query_audit(kind="foreign_search").records
    assert request_ids <= {record.request_id for record in records if record.process == intact_name}


def test_refused_token_counts_as_a_failed_search(cluster):
    with open_http_client(cluster) as http:
        for path in ("/v1/search", "/v1/search/batch", "/v1/deletions"):
            assert http.post(cluster.state.sites[0].gateway_urls[0] + path).status_code == 401
    assert read_metric(cluster, "search_errors_total", "code")["unauthenticated"] == 2


def test_expired_files_that_are_not_archived_are_reported(cluster):
    with get_config_path(cluster, GATEWAY).open("a") as file:
        file.write("\n[audit]\nretention_s = 0.001\n")
    for _ in range(2):
        cluster.terminate(GATEWAY)
        cluster.start()
    wait_until(lambda: any("audit archive" in each for each in cluster.create_client().get_status().problems))
    assert read_metric(cluster, "audit_archive_overdue", "process")[GATEWAY] == 1
