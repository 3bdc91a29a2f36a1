"""One search's cost falls on that search, and every holder of an identifier is listed."""

import pytest

from tenbridge.errors import LimitExceededError
from tenbridge.limits import MAX_RESPONSE_DOCUMENT_BYTES
from tenbridge.protocol.api import IdentifierSite
from tenbridge.terms.scan import MAX_READ_COUNT
from tests.process.support import Gateway
from tests.support import LocalCluster

ACCOUNT = "5500-2211-7788-3344"
TIMEOUT_MS = 120_000
LARGE_TEXT = "customer this from not were funds " * 7_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, settings = tmp_path_factory.mktemp("isolation"), {"encoder_buckets": 4096}
    with LocalCluster(directory, settings, sites=3, shards=2, replicas=1, nodes_per_site=2) as cluster:
        yield cluster


def put_documents(cluster, site, documents):
    assert not cluster.create_client(site, "loader").put_documents(documents).errors


def test_every_holder_of_an_identifier_is_counted_as_the_caller_may_see_it(cluster):
    for site, count in (("site-00", 2), ("site-01", 120), ("site-02", 2)):
        notes = [
            {
                "id": f"note-{index}",
                "text": f"{'paid to' if index % 2 else 'to paid'} {ACCOUNT}",
                "private": not index,
            }
            for index in range(count)
        ]
        put_documents(cluster, site, notes)
    client = cluster.create_client()

    def count_documents(**options):
        response = client.search(f"transfers to {ACCOUNT}", k=1, timeout_ms=TIMEOUT_MS, **options)
        assert response.identifiers == [ACCOUNT]
        return {each.site: each.document_count for each in response.identifier_sites}

    assert count_documents() == {"site-00": 2, "site-01": 119, "site-02": 1}
    assert count_documents(terms=["paid to"]) == {"site-00": 1, "site-01": 60, "site-02": 1}
    assert count_documents(filter={"site": "site-02"}) == {"site-02": 1}
    cluster.create_client("site-02", "loader").delete_documents(["note-1"])
    response = client.search(ACCOUNT, timeout_ms=TIMEOUT_MS)
    assert response.identifier_sites == [IdentifierSite("site-00", 2), IdentifierSite("site-01", 119)]


def test_large_texts_are_returned_whole_up_to_the_response_limit(cluster):
    max_count = MAX_RESPONSE_DOCUMENT_BYTES // len(LARGE_TEXT)
    put_documents(
        cluster, "site-00", [{"id": f"large-{index}", "text": LARGE_TEXT} for index in range(max_count + 5)]
    )
    client = cluster.create_client()
    search = {"query": "funds", "terms": ["funds"], "timeout_ms": TIMEOUT_MS}
    assert [hit.text for hit in client.search(k=max_count, **search).hits] == [LARGE_TEXT] * max_count
    with pytest.raises(LimitExceededError, match="lower k"):
        client.search(k=1_000, **search)
    searches = [search | {"k": max_count - 5}] * 2 + [search | {"k": 1}]
    results = (
        Gateway(cluster).send("POST", "/v1/search/batch", "analyst", {"searches": searches}).json()["results"]
    )
    errors = [result["error"] for result in results if result.get("error")]
    assert [(error["code"], error["retryable"]) for error in errors] == [("limit_exceeded", True)]
    assert len(results[2]["response"]["hits"]) == 1
    *results, oversized = client.search_batch([*searches, search | {"k": 1_000}])
    assert [len(result.response.hits) for result in results] == [each["k"] for each in searches]
    assert (oversized.error.code, oversized.error.retryable) == ("limit_exceeded", False)


def test_read_limit_fails_only_the_search_that_exceeds_it(cluster):
    documents = [
        {
            "id": f"giant-{index}",
            "text": "mule ring at O'Neil branch 500, sort code 20-45-77",
            "metadata": {"case_id": "giant"},
        }
        for index in range(2 * MAX_READ_COUNT + 2_000)
    ]
    put_documents(cluster, "site-00", [*documents, {"id": "small", "text": "ring forged payslip"}])
    options = {"group_by": "case_id", "terms": ["ring"], "timeout_ms": TIMEOUT_MS}
    searches = [
        {"query": "ring forged payslip", "k": 1},
        {"query": "mule ring", "k": 3},
        # Only the documents can exclude a phrase with a key of two words.
        {"query": "mule ring", "k": 3, "terms": ["oneil mule"]},
    ]
    result, grouped, failed = cluster.create_client().search_batch(searches, **options)
    assert [hit.metadata.get("case_id") for hit in grouped.response.hits] == ["giant", None]
    assert [hit.id for hit in result.response.hits] == ["small"]
    assert failed.error.code == "limit_exceeded" and "group_by" in failed.error.detail
    response = cluster.create_client().search("20-45-77", terms=["500"], timeout_ms=TIMEOUT_MS)
    assert response.identifier_sites == [IdentifierSite("site-00", len(documents))]
