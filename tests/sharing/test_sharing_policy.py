"""`share_filters`, `require_purpose`, `default_private` and the audit of hits, on a running cluster."""

import msgspec
import pytest

from tenbridge.errors import InvalidRequestError, NotFoundError, UnavailableError
from tenbridge.protocol.documents import compute_shard
from tests.process.support import list_replica_nodes
from tests.support import LocalCluster, wait_until
from tests.support.commands import run_command, run_json_command

OWNER, MEMBER, OTHER_MEMBER = "site-00", "site-01", "site-02"
HIGH, LOW = {"risk": "high"}, {"risk": "low"}
SEARCH_OPTIONS = {"k": 100, "timeout_ms": 30_000}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"encoder_buckets": 4096, "min_coverage": 0.6, "max_hedges": 0}
    with LocalCluster(
        tmp_path_factory.mktemp("sharing"), settings, sites=3, shards=2, replicas=1, nodes_per_site=2
    ) as cluster:
        yield cluster


@pytest.fixture
def admin(cluster):
    client = cluster.create_client(OWNER, "admin")
    client.change_policy(share_filters=None, require_purpose=False, default_private=False, released_fields=[])
    return client


@pytest.fixture
def loader(cluster):
    client = cluster.create_client(OWNER, "loader")
    client.delete_cases(["1", "2"])
    return client


def put_note(loader, document_id, metadata, text="cash deposits", **options):
    loader.put_document(document_id, text, {"case_id": "1"} | metadata, **options)


def find_ids(cluster, site, **options):
    response = cluster.create_client(site).search("cash deposits", **SEARCH_OPTIONS, **options)
    assert not response.missing_sites
    return {hit.id for hit in response.hits}


def test_each_member_finds_what_its_filter_passes(cluster, admin, loader):
    put_note(loader, "low", LOW)
    put_note(loader, "unrated", {})
    put_note(loader, "private", HIGH, private=True)
    put_note(loader, "high", HIGH, None, chunks=["cash", "deposits"])
    high_ids = {"high", "high#chunk=2"}

    policy = admin.change_policy(share_filters={MEMBER: LOW, "*": HIGH})
    assert policy.share_filters == admin.get_policy().share_filters == {MEMBER: LOW, "*": HIGH}
    for options in ({}, {"exact": True}, {"ranking": "dense"}):
        assert find_ids(cluster, MEMBER, **options) == {"low"}
        assert find_ids(cluster, OTHER_MEMBER, **options) == high_ids
    assert find_ids(cluster, OWNER) == {"low", "unrated", "private", *high_ids}

    put_note(loader, "high", LOW, None, chunks=["cash", "deposits"])
    assert find_ids(cluster, OTHER_MEMBER) == set()
    assert find_ids(cluster, MEMBER) == {"low", *high_ids}

    admin.change_policy(share_filters={MEMBER: {}, "*": HIGH})
    assert find_ids(cluster, MEMBER) == {"low", "unrated", *high_ids}


def test_filtered_documents_change_no_response(cluster, admin, loader):
    admin.change_policy(share_filters={"*": HIGH}, released_fields=["case_id", "amount", "kind"])
    put_note(loader, "shared", HIGH | {"kind": "aml"}, "cash deposits of Maria Lopez to 4471882903")
    searches = [
        {"query": "cash deposits smurfing"},
        {"query": "4471882903"},
        {"query": "998877665544"},
        {"query": "ACC161803398874"},
        {"query": "cash", "terms": ["Maria Lopez"]},
        {"query": "cash", "terms": ["2026-03-04"]},
        {"query": "cash", "names": ["Lopez, Maria"]},
        {"query": "cash", "exclude_terms": ["deposits"]},
        {"query": "cash", "group_by": "case_id"},
        {"query": "cash", "filter": {"amount": 8}},
        {"query": "cash", "filter": {"kind": "fraud"}},
        {"query": "cash", "filter": HIGH},
    ]

    def read_responses(site):
        analyst = cluster.create_client(site)
        responses = [msgspec.to_builtins(analyst.search(**each, **SEARCH_OPTIONS)) for each in searches]
        return [each | {"request_id": None, "took_ms": None} for each in responses]

    before = {site: read_responses(site) for site in (OWNER, MEMBER)}
    text = "cash smurfing of Maria Lopez to 4471882903, 998877665544 and 161803398874 on 3/4/2026"
    put_note(loader, "hidden", LOW | {"case_id": "2", "amount": "8", "kind": "Fraud"}, text)
    assert read_responses(MEMBER) == before[MEMBER]
    assert all(old != new for old, new in zip(before[OWNER][:-1], read_responses(OWNER), strict=False))


def test_next_page_obeys_a_filter_that_was_set_after_the_first(cluster, admin, loader):
    for index in range(6):
        put_note(loader, f"note-{index}", HIGH if index % 2 else LOW)
    pages = cluster.create_client(MEMBER).search_pages("cash deposits", 1, timeout_ms=30_000)
    assert [hit.id for hit in next(pages).hits] == ["note-0"]
    admin.change_policy(share_filters={"*": HIGH})
    assert [hit.id for page in pages for hit in page.hits] == ["note-1", "note-3", "note-5"]


def test_access_requests_treat_a_filtered_document_as_private(cluster, admin, loader):
    analyst, approver = cluster.create_client(MEMBER), cluster.create_client(OWNER, "approver")
    request_ids = {}
    for document_id, metadata in {"by-policy": LOW, "by-put": HIGH, "kept": HIGH}.items():
        put_note(loader, document_id, metadata)
        request_id = request_ids[document_id] = analyst.request_access(
            OWNER, document_id, "Case 7"
        ).request_id
        revision = approver.review_access_request(request_id).document.revision
        approver.approve_access_request(request_id, revision, full_text=True)

    admin.change_policy(share_filters={MEMBER: HIGH})
    assert analyst.get_access_request(request_ids["by-policy"]).state == "ended"
    put_note(loader, "by-put", LOW)
    put_note(loader, "kept", HIGH | {"reviewed": True})

    for document_id in ("by-policy", "by-put"):
        request = analyst.get_access_request(request_ids[document_id])
        assert (request.state, request.end_reason, request.content) == ("ended", "document_private", None)
    assert analyst.get_access_request(request_ids["kept"]).content.text == "cash deposits"
    details = set()
    for document_id in ("by-put", "absent"):
        with pytest.raises(NotFoundError) as error:
            analyst.request_access(OWNER, document_id, "Case 7")
        details.add(error.value.detail.replace(document_id, ""))
    assert len(details) == 1
    assert cluster.create_client(OTHER_MEMBER).request_access(OWNER, "by-put", "Case 8").state == "pending"


def test_each_search_of_a_batch_needs_its_own_purpose(cluster, admin, loader):
    put_note(loader, "note", HIGH)
    admin.change_policy(require_purpose=True)
    purposes = [None, "Case 7", " ", "Case 8", "", "Case 9"]
    searches = [{"query": "cash deposits", "purpose": each} for each in purposes]
    results = cluster.create_client(MEMBER).search_batch(searches, **SEARCH_OPTIONS)
    for purpose, result in zip(purposes, results, strict=True):
        response, is_stated = result.response, bool(purpose and purpose.strip())
        assert [hit.id for hit in response.hits] == (["note"] if is_stated else [])
        missing_sites = [(each.site, each.reason) for each in response.missing_sites]
        assert missing_sites == ([] if is_stated else [(OWNER, "refused")])
    assert find_ids(cluster, OWNER) == {"note"}


def test_private_default_applies_only_to_new_documents_without_a_flag(cluster, admin, loader):
    put_note(loader, "earlier", HIGH)
    admin.change_policy(default_private=True)
    put_note(loader, "earlier", HIGH, None, chunks=["cash", "deposits"])
    put_note(loader, "flagged", HIGH, private=False)
    put_note(loader, "new", HIGH, None, chunks=["cash", "deposits"])
    loader.put_documents(
        [{"id": f"bulk-{each}", "text": "cash", "metadata": {"case_id": "1"}} for each in range(8)]
    )
    assert find_ids(cluster, MEMBER) == {"earlier", "earlier#chunk=2", "flagged"}
    assert loader.get_document("new#chunk=2").private


def test_private_default_holds_while_shard_0_is_down(cluster, admin, loader):
    document_id = next(each for each in map(str, range(100)) if compute_shard(each, 2) == 1)
    (control_node,), (other_node,) = (list_replica_nodes(admin, shard) for shard in (0, 1))
    admin.change_policy(default_private=True)
    cluster.kill(control_node)
    cluster.restart(other_node)
    try:
        put_note(loader, document_id, HIGH)
        assert loader.get_document(document_id).private
    finally:
        cluster.restart(control_node)
        cluster.wait_until_healthy(OWNER)


def test_change_is_not_acknowledged_while_a_shard_lacks_it(cluster, admin):
    (node,) = list_replica_nodes(admin, 1)
    cluster.kill(node)
    try:
        assert admin.change_policy(require_purpose=True).require_purpose
        with pytest.raises(UnavailableError):
            cluster.create_client(
                OWNER, "admin", write_retry_timeout_s=0, read_retry_timeout_s=0
            ).change_policy(default_private=True)
    finally:
        cluster.restart(node)
        cluster.wait_until_healthy(OWNER)


def test_audit_log_has_the_ids_that_a_member_received(cluster, admin, loader):
    admin.change_policy(share_filters={"*": HIGH})
    long_id = "é" * 200
    put_note(loader, long_id, HIGH)
    put_note(loader, "holder", HIGH, "account 4471882903")
    put_note(loader, "hidden", LOW, "cash deposits to 4471882903")
    queries = ["cash deposits", "cash deposits cash deposits 4471882903"]
    results = cluster.create_client(MEMBER).search_batch(queries, k=1, timeout_ms=30_000)
    records = (
        cluster.create_client(OWNER, "auditor")
        .query_audit(kind="foreign_search", request_id=results[0].response.request_id)
        .records
    )
    expected_ids = [
        {hit.id for hit in (*result.response.hits, *(result.response.identifier_hits or ()))}
        for result in results
    ]
    assert expected_ids[0] == {long_id} and "holder" in expected_ids[1]
    assert [set(record.fields["hit_ids"]) for record in records] == expected_ids


def test_commands_change_and_show_the_settings(cluster, admin):
    options = ["--directory", cluster.directory, "--site", OWNER]
    run_command("policy", "share", "--filter", "risk=high", *options)
    run_command("policy", "share", MEMBER, OTHER_MEMBER, "--everything", *options)
    run_command("policy", "share", OTHER_MEMBER, "--remove", *options)
    run_command("policy", "require-purpose", "on", *options)
    policy = run_json_command("policy", "default-private", "on", *options)
    assert policy["share_filters"] == {"*": {"risk": {"in": ["high"]}}, MEMBER: {}}
    assert policy["require_purpose"] and policy["default_private"]
    with pytest.raises(InvalidRequestError, match="site-1"):
        admin.change_policy(share_filters={"site-1": HIGH})


def test_restore_adds_the_restrictions_of_its_backup(cluster, admin, loader, tmp_path):
    put_note(loader, "both", HIGH | {"country": "IT"})
    put_note(loader, "foreign", HIGH | {"country": "FR"})
    put_note(loader, "low", LOW | {"country": "IT"})
    admin.change_policy(share_filters={"*": HIGH}, default_private=True)
    admin.create_backup(tmp_path / "site.backup")
    admin.change_policy(share_filters={MEMBER: {"country": "IT"}}, default_private=False)

    admin.restore_backup(tmp_path / "site.backup")

    put_note(loader, "new", HIGH | {"country": "IT"})
    assert admin.change_policy(reopen=True).share_filters == {"*": HIGH, MEMBER: [{"country": "IT"}, HIGH]}
    assert find_ids(cluster, MEMBER) == {"both"}


def test_settings_survive_the_loss_of_every_node(cluster, admin, loader):
    admin.change_policy(default_private=True, require_purpose=True, share_filters={"*": HIGH})
    nodes = cluster.list_names("node", OWNER)
    cluster.wipe(*nodes)
    cluster.restart(*nodes)
    wait_until(lambda: admin.get_policy().closed_reason)
    accepted_shards = set()
    wait_until(lambda: accepted_shards.update(admin.accept_data_loss().shards) or len(accepted_shards) == 2)
    put_note(loader, "new", HIGH)
    assert loader.get_document("new").private
    put_note(loader, "low", LOW, private=False)
    put_note(loader, "high", HIGH, private=False)
    wait_until(lambda: admin.change_policy(reopen=True).closed_reason is None)
    wait_until(lambda: find_ids(cluster, MEMBER, purpose="Case 7") == {"high"})
    assert cluster.create_client(MEMBER).search("cash", **SEARCH_OPTIONS).missing_sites
