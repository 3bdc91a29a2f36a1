"""Access requests on a running cluster. `site-00` owns the documents."""

import asyncio
import contextlib
import http.client
import json
import secrets
import ssl
from pathlib import Path

import httpx
import pytest

from tenbridge import AsyncClient, Client
from tenbridge.errors import ConflictError, InvalidRequestError, NotFoundError, PermissionDeniedError
from tests.audit.support import read_records
from tests.support import LocalCluster, wait_until
from tests.support.commands import run_command, run_json_command

OWNER = "site-00"
METADATA = {"branch": "north", "customer": "A. Example", "amount": 10**25}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"encoder_buckets": 4096, "min_coverage": 0.6}
    with LocalCluster(tmp_path_factory.mktemp("access") / "cluster", settings, sites=3, shards=2) as cluster:
        yield cluster


@pytest.fixture
def loader(cluster):
    return cluster.create_client(OWNER, "loader")


@pytest.fixture
def approver(cluster):
    return cluster.create_client(OWNER, "approver")


@pytest.fixture
def analyst(cluster):
    return cluster.create_client("site-01")


@pytest.fixture
def document(loader):
    return loader.put_document(f"case/{secrets.token_hex(4)}", "the whole case file", METADATA)


@pytest.fixture
def request_id(analyst, document):
    return analyst.request_access(OWNER, document.id, "same mule account").request_id


def send_request(cluster, site, role, method, path, headers=None, **options):
    access = cluster.state.get_site(site)
    return httpx.request(
        method,
        access.gateway_urls[0] + path,
        headers={"Authorization": f"Bearer {access.tokens[role]}", **(headers or {})},
        verify=ssl.create_default_context(cafile=cluster.state.ca_file),
        trust_env=False,
        **options,
    )


def test_requester_reads_only_the_chosen_content(analyst, approver, document, request_id):
    assert analyst.get_access_request(request_id).content is None
    newest = approver.list_access_inbox("pending").requests[0]
    assert (newest.request_id, newest.requester_site) == (request_id, "site-01")
    assert newest.justification == "same mule account"
    review = approver.review_access_request(request_id)
    assert (review.document.text, review.document.revision) == ("the whole case file", document.revision)

    approver.approve_access_request(
        request_id, document.revision, excerpt="the [redacted] file", metadata_fields=["amount"], note="ok"
    )

    approved = analyst.get_access_request(request_id)
    assert (approved.state, approved.note) == ("approved", "ok")
    assert (approved.content.text, approved.content.is_excerpt) == ("the [redacted] file", True)
    assert approved.content.metadata == {"amount": 10**25}
    assert analyst.list_access_requests().requests[0].content is None


def test_other_sites_and_roles_cannot_read_or_decide(cluster, analyst, approver, document, request_id):
    approver.approve_access_request(request_id, document.revision, full_text=True)
    third_party = cluster.create_client("site-02")
    with pytest.raises(NotFoundError):
        third_party.get_access_request(request_id)
    assert third_party.list_access_requests().requests == []
    with pytest.raises(NotFoundError):
        cluster.create_client("site-01", "approver").decline_access_request(request_id)
    with pytest.raises(PermissionDeniedError):
        cluster.create_client(OWNER).decline_access_request(request_id)
    with pytest.raises(PermissionDeniedError):
        approver.request_access("site-01", "a", "reason")


def test_denial_withdraws_an_approval_and_is_final(analyst, approver, document, request_id):
    first = approver.approve_access_request(request_id, document.revision, full_text=True)
    assert approver.approve_access_request(request_id, document.revision, full_text=True) == first
    with pytest.raises(ConflictError, match="state='approved'"):
        approver.approve_access_request(request_id, document.revision, excerpt="other")
    approver.decline_access_request(request_id, "released in error")
    with pytest.raises(ConflictError, match="state='declined'"):
        approver.approve_access_request(request_id, document.revision, full_text=True)
    declined = analyst.get_access_request(request_id)
    assert (declined.state, declined.content, declined.note) == ("declined", None, "released in error")


def test_overwrite_releases_no_unreviewed_text(analyst, approver, loader, document, request_id):
    revision = loader.put_document(document.id, "second text").revision
    with pytest.raises(ConflictError, match="review it again"):
        approver.approve_access_request(request_id, document.revision, full_text=True)
    approver.approve_access_request(request_id, revision, full_text=True)
    loader.put_document(document.id, "second text")
    assert analyst.get_access_request(request_id).content.text == "second text"
    loader.put_document(document.id, "third text")
    ended = analyst.get_access_request(request_id)
    assert (ended.state, ended.content) == ("ended", None)


def test_concurrent_denial_conflicts_with_an_approval(cluster, analyst, approver, document, request_id):
    secret = cluster.create_client(OWNER, "admin").create_token("second-approver", "approver").secret
    approved = approver.approve_access_request(request_id, document.revision, full_text=True, note="ok")
    decline = ("access", "decline", request_id, "--directory", cluster.directory, "--token", secret)
    assert "state='approved', expected 'pending'" in run_command(*decline, expected_exit_code=1).stderr
    with pytest.raises(ConflictError) as conflict:
        approver.decline_access_request(request_id, if_state="pending")
    assert conflict.value.fields["state"] == "approved"
    assert analyst.get_access_request(request_id) == approved
    assert run_json_command(*decline, "--if-state", "approved")["state"] == "declined"


@pytest.mark.parametrize(
    "excerpt", ["the whole case file", "Second", "line [redacted] second", "second ... line"]
)
def test_excerpt_must_be_text_of_the_present_document(approver, loader, document, request_id, excerpt):
    revision = loader.put_document(document.id, "second text\r\nnext line").revision
    with pytest.raises(InvalidRequestError, match="excerpt is not text of the document"):
        approver.approve_access_request(request_id, revision, excerpt=excerpt)
    assert approver.approve_access_request(request_id, revision, excerpt="text\nnext ").state == "approved"


def test_excerpt_never_shows_a_part_of_a_number(analyst, approver, loader, document, request_id):
    revision = loader.put_document(document.id, "paid 148,000 EUR").revision
    with pytest.raises(InvalidRequestError, match="outside numbers"):
        approver.approve_access_request(request_id, revision, excerpt="48,000 EUR")
    approver.approve_access_request(request_id, revision, excerpt="148,000 EUR")
    loader.put_document(document.id, "paid 1,148,000 EUR")
    assert analyst.get_access_request(request_id).end_reason == "content_changed"


@pytest.mark.parametrize(
    ("selection", "text", "metadata", "is_kept"),
    [
        ({"full_text": True}, "the whole case file", METADATA | {"status": "closed"}, True),
        ({"full_text": True}, "the whole case file, amended", METADATA, False),
        ({"excerpt": "whole [redacted] file"}, "the whole other file, amended", {}, True),
        ({"excerpt": "whole case"}, "the whole other file", METADATA, False),
        ({"metadata_fields": ["amount", "branch"]}, "other text", METADATA | {"customer": "B"}, True),
        ({"metadata_fields": ["amount"]}, "the whole case file", METADATA | {"amount": 10**25 + 1}, False),
        ({"metadata_fields": ["amount"]}, "the whole case file", {"branch": "north"}, False),
    ],
)
def test_approval_ends_only_when_its_content_changes(
    analyst, approver, loader, document, request_id, selection, text, metadata, is_kept
):
    content = approver.approve_access_request(request_id, document.revision, **selection).content
    loader.put_document(document.id, text, metadata)
    request = analyst.get_access_request(request_id)
    expected = ("approved", content, None) if is_kept else ("ended", None, "content_changed")
    assert (request.state, request.content, request.end_reason) == expected


def test_ended_request_names_its_reason(cluster, analyst, approver, loader, document, request_id):
    loader.delete_document(document.id)
    output = run_command("access", "show", request_id, "--directory", cluster.directory, "--site", "site-01")
    assert "document_deleted" in output.stdout
    loader.put_document(document.id, "text")
    analyst.request_access(OWNER, document.id, "reason")
    loader.put_document(document.id, "text", private=True)
    assert approver.list_access_inbox("ended").requests[0].end_reason == "document_private"


def test_delete_ends_the_request_for_good(analyst, approver, loader, document, request_id):
    approver.approve_access_request(request_id, document.revision, full_text=True, note="ok")
    loader.delete_document(document.id)
    loader.put_document(document.id, "the whole case file", METADATA)
    ended = analyst.get_access_request(request_id)
    assert (ended.state, ended.content, ended.justification, ended.note) == ("ended", None, None, None)
    assert approver.review_access_request(request_id).document is None


def test_private_overwrite_and_case_deletion_end_pending_requests(analyst, loader, document, request_id):
    loader.put_document(document.id, "text", private=True)
    assert analyst.get_access_request(request_id).state == "ended"
    loader.put_document("in-case", "text", {"case_id": "77"})
    request_id = analyst.request_access(OWNER, "in-case", "reason").request_id
    loader.delete_cases(["77"])
    assert analyst.get_access_request(request_id).state == "ended"


def test_unavailable_documents_get_the_same_answer(analyst, loader):
    def describe_refusal():
        with pytest.raises(NotFoundError) as refusal:
            analyst.request_access(OWNER, "hidden", "reason")
        return refusal.value.detail

    unknown_detail = describe_refusal()
    loader.put_document("hidden", "text", private=True)
    assert describe_refusal() == unknown_detail
    loader.delete_document("hidden")
    assert describe_refusal() == unknown_detail


def test_suspended_member_gets_nothing(cluster, analyst, approver, document, request_id):
    approver.approve_access_request(request_id, document.revision, full_text=True)
    admin = cluster.create_client(OWNER, "admin")
    admin.change_policy(block_sites=["site-01"])
    try:
        with pytest.raises(PermissionDeniedError):
            analyst.get_access_request(request_id)
        with pytest.raises(PermissionDeniedError):
            analyst.request_access(OWNER, document.id, "reason")
        assert [(each.site, each.reason) for each in analyst.list_access_requests().missing_sites] == [
            (OWNER, "refused")
        ]
    finally:
        admin.change_policy(unblock_sites=["site-01"])


def test_colleague_cannot_read_another_users_request(cluster, request_id):
    secret = cluster.create_client("site-01", "admin").create_token("colleague", "analyst").secret
    with Client(cluster.state.get_site("site-01").gateway_urls, secret, cluster.state.ca_file) as colleague:
        with pytest.raises(NotFoundError):
            colleague.get_access_request(request_id)
        assert colleague.list_access_requests().requests == []


def test_idempotency_key_names_one_request(cluster, document):
    body = {"site": OWNER, "id": document.id, "justification": "reason"}
    first, repeated, other = (
        send_request(
            cluster, "site-01", "analyst", "POST", "/v1/access-requests", {"Idempotency-Key": key}, json=body
        ).json()
        for key in ("a", "a", "b")
    )
    assert first == repeated
    assert first["request_id"] != other["request_id"]


def test_pages_cover_every_request_once(cluster, analyst):
    expected_ids = []
    for index in range(7):
        site = (OWNER, "site-02")[index % 2]
        cluster.create_client(site, "loader").put_document(f"page-{index}", "text")
        expected_ids.insert(0, analyst.request_access(site, f"page-{index}", "reason").request_id)
    page = analyst.list_access_requests(limit=3)
    listed = list(page.requests)
    while page.next_cursor is not None:
        page = analyst.list_access_requests(limit=3, cursor=page.next_cursor)
        listed += page.requests
    assert [request.request_id for request in listed[:7]] == expected_ids
    assert listed == analyst.list_access_requests(limit=200).requests


def test_invalid_input_is_named(cluster, analyst, approver, document, request_id):
    revision = document.revision
    for expected_text, send in [
        ("site='site-01'", lambda: analyst.request_access("site-01", "a", "reason")),
        ("justification=", lambda: analyst.request_access(OWNER, "a", " ")),
        ("justification=", lambda: analyst.request_access(OWNER, "a", "x" * 2001)),
        ("limit=", lambda: analyst.list_access_requests(limit=0)),
        ("state=", lambda: approver.list_access_inbox("open")),
        ("releases nothing", lambda: approver.approve_access_request(request_id, revision)),
        (
            "releases nothing",
            lambda: approver.approve_access_request(request_id, revision, excerpt="[redacted] "),
        ),
        ("'iban'", lambda: approver.approve_access_request(request_id, revision, metadata_fields=["iban"])),
    ]:
        with pytest.raises(InvalidRequestError, match=expected_text):
            send()
    for path in ("nonsense", f"{OWNER}.63.{'0' * 32}", f"site-09.0.{'0' * 32}"):
        assert (
            send_request(cluster, "site-01", "analyst", "GET", f"/v1/access-requests/{path}").status_code
            == 404
        )
        assert send_request(cluster, OWNER, "approver", "GET", f"/v1/access-inbox/{path}").status_code == 404
    paths = send_request(cluster, OWNER, "analyst", "GET", "/openapi.json").json()["paths"]
    assert "cursor" in [parameter["name"] for parameter in paths["/v1/access-inbox"]["get"]["parameters"]]


def test_commands_and_asynchronous_client(cluster, document):
    owner, requester = (("--directory", cluster.directory, "--site", site) for site in (OWNER, "site-01"))
    request_id = run_json_command(
        "access", "request", OWNER, document.id, "--justification", "urgent\x1b[2J", *requester
    )["request_id"]
    inbox = run_command("access", "inbox", "--state", "pending", *owner).stdout
    assert request_id in inbox
    assert "\x1b" not in inbox
    assert f"revision {document.revision}" in run_command("access", "review", request_id, *owner).stdout
    run_command(
        "access",
        "approve",
        request_id,
        "--revision",
        document.revision,
        "--full-text",
        "--field",
        "branch",
        *owner,
    )
    assert "the whole case file" in run_command("access", "show", request_id, *requester).stdout
    assert request_id in run_command("access", "list", *requester).stdout

    async def read_metadata():
        access = cluster.state.get_site("site-01")
        async with AsyncClient(
            access.gateway_urls, access.tokens["analyst"], cluster.state.ca_file
        ) as client:
            return (await client.get_access_request(request_id)).content.metadata

    assert asyncio.run(read_metadata()) == {"branch": "north"}
    assert run_json_command("access", "decline", request_id, *owner)["state"] == "declined"


def test_request_survives_a_cutover_and_a_restart(cluster, analyst, approver, document, request_id):
    approver.approve_access_request(request_id, document.revision, full_text=True)
    cluster.create_coordinator_client().roll_back_model(1)
    cluster.wait_until(lambda: analyst.get_status().active_version == 2)
    nodes = cluster.list_names("node", OWNER)
    cluster.kill(*nodes)
    assert [missing.site for missing in analyst.list_access_requests().missing_sites] == [OWNER]
    cluster.restart(*nodes)
    cluster.wait_until_healthy(OWNER)
    assert analyst.get_access_request(request_id).content.text == "the whole case file"


def test_approval_is_recorded_before_its_commit_and_after_a_disconnection(
    cluster, analyst, document, request_id
):
    def find_record(kind):
        directory = Path(cluster.get_process(f"{OWNER}-gateway-0").data_directory, "audit")
        records = read_records(directory, kind=kind)
        return next((each for each in records if each.fields["access_request_id"] == request_id), None)

    nodes, access = cluster.list_names("node", OWNER), cluster.state.get_site(OWNER)
    url, context = httpx.URL(access.gateway_urls[0]), ssl.create_default_context(cafile=cluster.state.ca_file)
    cluster.pause(*nodes)
    try:
        with contextlib.closing(
            http.client.HTTPSConnection(url.host, url.port, context=context)
        ) as connection:
            connection.request(
                "POST",
                f"/v1/access-inbox/{request_id}/approval",
                json.dumps({"revision": document.revision, "full_text": True}),
                {"Authorization": f"Bearer {access.tokens['approver']}"},
            )
            attempt = wait_until(lambda: find_record("access_decision"), 30)
    finally:
        cluster.resume(*nodes)
    assert (attempt.user, attempt.fields["revision"], attempt.fields["full_text"]) == (
        "approver",
        document.revision,
        True,
    )
    assert wait_until(lambda: find_record("access_approved"), 30).request_id == attempt.request_id
    assert analyst.get_access_request(request_id).content.text == "the whole case file"
    cluster.wait_until_healthy(OWNER)


def test_owner_records_a_refused_read(cluster, analyst):
    with pytest.raises(NotFoundError) as refusal:
        analyst.get_access_request(f"{OWNER}.0.{'0' * 32}")
    page = cluster.create_client(OWNER, "auditor").query_audit(request_id=refusal.value.fields["request_id"])
    assert {(each.kind, each.fields["site"]) for each in page.records} == {("access_read_refused", "site-01")}


def test_equal_decision_of_another_approver_is_a_conflict(cluster, approver, document, request_id):
    secret = cluster.create_client(OWNER, "admin").create_token("late-approver", "approver").secret
    for _ in range(2):
        approver.approve_access_request(request_id, document.revision, full_text=True)
    with (
        Client(cluster.state.get_site(OWNER).gateway_urls, secret, cluster.state.ca_file) as other,
        pytest.raises(ConflictError),
    ):
        other.approve_access_request(request_id, document.revision, full_text=True)
