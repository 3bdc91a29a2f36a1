"""The gateway's routes on a real cluster of two sites, of which one is required."""

import gzip
import json
import ssl
from urllib.parse import quote

import httpx
import pytest

from tenbridge.limits import (
    MAX_BODY_BYTES,
    MAX_ID_BYTES,
    MAX_METADATA_BYTES,
    MAX_QUERY_BYTES,
    MAX_TEXT_BYTES,
)
from tests.support import LocalCluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("gateway")
    # Writes await a follower for an eighth of the lease, and a loaded test machine can stall one for long.
    settings = {"min_coverage": 0.5, "lease_duration_s": 20}
    with LocalCluster(directory, settings=settings, sites=2, shards=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def send_request(cluster):
    state = cluster.state
    with httpx.Client(
        verify=ssl.create_default_context(cafile=state.ca_file), timeout=60, trust_env=False
    ) as http:

        def send(role, method, path, site="site-00", headers=None, **options):
            access = state.get_site(site)
            authorization = {"Authorization": f"Bearer {access.tokens[role]}"} if role else {}
            url = access.gateway_urls[0] + path
            return http.request(method, url, headers=authorization | (headers or {}), **options)

        yield send


@pytest.fixture
def search(send_request):
    def send(query, **options):
        body = {"query": query, "timeout_ms": 30_000} | options
        return send_request("analyst", "POST", "/v1/search", json=body)

    return send


def test_search_merges_sites_and_shows_only_own_text(send_request, search):
    for site in ("site-00", "site-01"):
        body = {"text": "structured cash deposits", "metadata": {"bank": site}}
        send_request("loader", "PUT", "/v1/documents/merged", site, json=body).raise_for_status()
    own_hit, foreign_hit = search("structured cash deposits", k=2).json()["hits"]
    scores = {
        "score": own_hit["score"],
        "dense_score": pytest.approx(1, abs=0.01),
        "matched_terms": ["structured", "cash", "deposits"],
    }
    assert own_hit == {
        "site": "site-00",
        "id": "merged",
        **scores,
        "metadata": {"bank": "site-00"},
        "text": "structured cash deposits",
    }
    assert foreign_hit == {"site": "site-01", "id": "merged", **scores, "metadata": {}}
    send_request("loader", "POST", "/v1/deletions", json={"ids": ["merged", "unknown"]}).raise_for_status()
    hits = search("structured cash deposits", exact=True).json()["hits"]
    assert [hit["site"] for hit in hits if hit["id"] == "merged"] == ["site-01"]


@pytest.mark.parametrize("site", ["site-00", "site-01"])
def test_search_right_after_a_put_finds_the_document(send_request, search, site):
    ids = [f"fresh-{word}" for word in ("alder", "birch", "cedar", "elm", "fir", "hazel", "larch", "maple")]
    for document_id in ids:
        body = {"text": document_id}
        send_request("loader", "PUT", f"/v1/documents/{document_id}", site, json=body).raise_for_status()
        assert [(hit["site"], hit["id"]) for hit in search(document_id, k=1).json()["hits"]] == [
            (site, document_id)
        ]
    send_request("loader", "POST", "/v1/deletions", site, json={"ids": ids}).raise_for_status()


def test_hits_beyond_the_reply_size_still_carry_their_text(send_request, search):
    texts = {f"large-{index}": "zebra " * 40_000 + str(index) for index in range(45)}
    body = "\n".join(json.dumps({"id": key, "text": text}) for key, text in texts.items())
    assert send_request("loader", "POST", "/v1/documents", content=body).json()["acknowledged"] == 45
    assert {hit["id"]: hit["text"] for hit in search("zebra", k=45).json()["hits"]} == texts
    send_request("loader", "POST", "/v1/deletions", json={"ids": list(texts)}).raise_for_status()


@pytest.mark.parametrize(
    "document_id", ["a/b", "/a//b/", "..", "a/../b", "100%", "%2F", "%252F", "a b+c?d#e", "a\nb", "é" * 256]
)
def test_ids_are_decoded_once(send_request, document_id):
    path = "/v1/documents/" + quote(document_id, safe="").replace(".", "%2E")
    assert send_request("loader", "PUT", path, json={"text": document_id}).json()["id"] == document_id
    assert send_request("analyst", "GET", path).json()["text"] == document_id
    assert send_request("loader", "DELETE", path).status_code == 200
    assert send_request("loader", "GET", path).status_code == 404


def test_path_ids_may_hold_plain_slashes_but_not_invalid_utf8(send_request):
    assert send_request("loader", "PUT", "/v1/documents/case/3", json={"text": "t"}).json()["id"] == "case/3"
    assert send_request("loader", "GET", "/v1/documents/%FF").status_code == 400


def test_long_url_and_long_token_get_problem_details(send_request):
    assert "512" in send_request("loader", "GET", f"/v1/documents/{'a' * 20_000}").json()["detail"]
    response = send_request(None, "GET", "/v1/status", headers={"Authorization": f"Bearer {'a' * 20_000}"})
    assert response.json()["status"] == 401


@pytest.mark.parametrize("is_compressed", [False, True])
def test_bulk_load_reports_each_bad_line_and_saves_the_others(send_request, is_compressed):
    lines = [
        b'\xef\xbb\xbf{"id": "bulk", "text": "first"}',
        b"",
        b'{"id": "bad-type", "text": 5}',
        b'{"id": "bad-utf8", "text": "\xff"}',
        b'{"id": "surrogate", "text": "\\ud800"}',
        b'{"id": "deep", "text": "t", "metadata": {"a": ' + b"[" * 100_000 + b"]" * 100_000 + b"}}",
        b'{"id": "nested", "text": "t", "metadata": {"a": ' + b"[" * 64 + b"]" * 64 + b"}}",
        b'{"id": "huge-number", "text": "t", "metadata": {"a": 1e999}}',
        b"[1]",
        b'{"id": "no-text"}',
        b"  ",
        b'{"id": "bulk", "text": "last", "metadata": {"n": 123456789012345678901234567890}}',
    ]
    body = b"\r\n".join(lines)
    options = {"content": gzip.compress(body), "headers": {"Content-Encoding": "gzip"}}
    response = send_request(
        "loader", "POST", "/v1/documents", **(options if is_compressed else {"content": body})
    )
    errors = response.json()["errors"]
    assert (response.json()["acknowledged"], [error["line"] for error in errors]) == (2, list(range(3, 11)))
    assert errors[0]["id"] == "bad-type"
    assert "text=5" in errors[0]["detail"]
    document = send_request("loader", "GET", "/v1/documents/bulk").json()
    assert (document["text"], document["metadata"]) == ("last", {"n": 123456789012345678901234567890})


@pytest.mark.parametrize("excess", [0, 1])
def test_limits_are_inclusive(send_request, search, excess):
    lines = [
        {"id": "i" * (MAX_ID_BYTES + excess), "text": "t"},
        {"id": "text", "text": "é" * (MAX_TEXT_BYTES // 2) + "x" * excess},
        {"id": "metadata", "text": "t", "metadata": {"k": "v" * (MAX_METADATA_BYTES - 8 + excess)}},
    ]
    response = send_request(
        "loader", "POST", "/v1/documents", content="\n".join(map(json.dumps, lines))
    ).json()
    assert [error["detail"].split()[0] for error in response["errors"]] == ["id", "text", "metadata"] * excess
    for response in (search("q" * (MAX_QUERY_BYTES + excess)), search("q", k=1000 + excess)):
        assert response.status_code == (400 if excess else 200)
    body = gzip.compress(b" " * (MAX_BODY_BYTES + excess), 1)
    response = send_request(
        "loader", "POST", "/v1/documents", content=body, headers={"Content-Encoding": "gzip"}
    )
    assert response.status_code == (413 if excess else 200)


@pytest.mark.parametrize(
    ("options", "expected_detail"),
    [
        ({"k": 0}, "k=0"),
        ({"k": "5"}, "k='5'"),
        ({"min_coverage": 2}, "min_coverage=2"),
        ({"size": 1}, "size"),
    ],
)
def test_bad_search_names_the_field(search, options, expected_detail):
    response = search("q", **options)
    assert (response.status_code, response.json()["code"]) == (400, "invalid_request")
    assert expected_detail in response.json()["detail"]


def test_repeated_write_does_not_restore_a_deleted_document(send_request):
    def put_document(path, text):
        headers = {"Idempotency-Key": "key"}
        return send_request("loader", "PUT", path, json={"text": text}, headers=headers).json()["revision"]

    revision = put_document("/v1/documents/re/peat", "first")
    send_request("loader", "DELETE", "/v1/documents/re/peat").raise_for_status()
    assert put_document("/v1/documents/re%2Fpeat", "first") == revision
    assert send_request("loader", "GET", "/v1/documents/re/peat").status_code == 404
    assert put_document("/v1/documents/re/peat", "second") > revision


def test_training_pair_of_an_unknown_document_is_a_line_error(send_request):
    send_request("loader", "PUT", "/v1/documents/paired", json={"text": "t"}).raise_for_status()
    body = '{"query": "q", "document_id": "absent"}\n{"query": "q", "document_id": "paired"}\n'
    response = send_request("loader", "POST", "/v1/training-pairs", content=body).json()
    assert response["acknowledged"] == 1
    assert [(each["line"], each["id"], each["code"]) for each in response["errors"]] == [
        (1, "absent", "not_found")
    ]


@pytest.mark.parametrize(
    ("method", "path", "roles"),
    [
        ("POST", "/v1/search", {"analyst"}),
        ("POST", "/v1/documents", {"loader"}),
        ("POST", "/v1/deletions", {"loader"}),
        ("POST", "/v1/training-pairs", {"loader"}),
        ("PUT", "/v1/documents/x", {"loader"}),
        ("DELETE", "/v1/documents/x", {"loader"}),
        ("GET", "/v1/documents/x", {"analyst", "loader"}),
        ("GET", "/v1/status", {"analyst", "loader", "admin"}),
    ],
)
def test_roles(send_request, method, path, roles):
    assert send_request(None, method, path).status_code == 401
    for role in ("analyst", "loader", "admin"):
        assert (send_request(role, method, path).status_code == 403) == (role not in roles)


def test_public_routes(send_request, search):
    search("q").raise_for_status()
    assert [send_request(None, "GET", path).status_code for path in ("/livez", "/readyz")] == [200, 200]
    assert "/v1/documents/{id}" in send_request(None, "GET", "/openapi.json").json()["paths"]
    metrics = send_request(None, "GET", "/metrics").text
    assert "tenbridge_site_hedges_total" in metrics
    assert 'tenbridge_hedged_shard_scans_total{node="site-00-node-' in metrics


def test_restarted_gateway_serves_other_sites_while_its_own_is_down(cluster, send_request, search):
    cluster.kill(*cluster.list_names("node", "site-00"))
    try:
        cluster.restart("site-00-gateway-0")
        wait_until(lambda: send_request(None, "GET", "/readyz").status_code == 200)
        missing_sites = [{"site": "site-00", "reason": "unreachable"}]
        assert search("q", ranking="dense").json()["missing_sites"] == missing_sites
        # The site's `send_terms` is unknown once its saved copy has expired.
        wait_until(lambda: search("q").status_code == 503)
        assert "send_terms" in search("q").json()["detail"]
        refusal = search("q", ranking="dense", min_coverage=1)
        assert (refusal.status_code, refusal.json()["code"]) == (503, "insufficient_coverage")
        assert "Retry-After" in refusal.headers
        status = send_request("admin", "GET", "/v1/status").json()
        assert (status["healthy"], [node["reachable"] for node in status["nodes"]]) == (False, [False] * 3)
    finally:
        cluster.start()


def test_query_parameters_are_refused_and_change_nothing(send_request):
    path = "/v1/documents/queried"
    send_request("loader", "PUT", path, json={"text": "first"}).raise_for_status()
    responses = [
        send_request("loader", "PUT", f"{path}?private=true", json={"text": "second"}),
        send_request("loader", "POST", "/v1/deletions?dry_run=true", json={"ids": ["queried"]}),
        send_request("loader", "DELETE", f"{path}?suffix"),
    ]
    assert [response.status_code for response in responses] == [400] * 3
    assert send_request("loader", "GET", path).json()["text"] == "first"
