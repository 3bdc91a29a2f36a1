"""A batch gets from each site what its searches would get one by one."""

import pytest

from tenbridge.errors import InsufficientCoverageError
from tenbridge.protocol.policy import SitePolicy
from tenbridge.security.quotas import QuotaLedger
from tests.support import wait_until

QUOTAS = {"site-00": 5, "site-01": 2}


@pytest.mark.parametrize(
    ("query", "options"),
    [("cash", {}), ("cash 4471882903", {"terms": ["cash"]}), ("cash", {"min_coverage": 1, "exact": True})],
)
def test_sites_answer_the_part_of_a_batch_that_fits_their_quotas(start_cluster, query, options):
    settings = {"encoder_buckets": 4096, "min_coverage": 0.6, "max_hedges": 0}
    cluster = start_cluster(settings=settings, sites=3, shards=2, replicas=1, nodes_per_site=1)
    analyst = cluster.create_client("site-02", read_retry_timeout_s=0)
    for site in QUOTAS:
        cluster.create_client(site, "loader").put_document("note", "cash deposits to 4471882903")
    wait_until(lambda: len(cluster.create_client("site-02").search("cash", timeout_ms=30_000).hits) == 2)
    for site, quota in QUOTAS.items():
        cluster.create_client(site, "admin").change_policy(default_quota=quota)

    searches = [{"query": query, "purpose": str(index)} for index in range(5)]
    results = analyst.search_batch(searches, timeout_ms=30_000, **options)

    answered_count = 2 if "min_coverage" in options else 5
    for index, result in enumerate(results[:answered_count]):
        response, sites = result.response, [site for site, quota in QUOTAS.items() if index < quota]
        assert sorted(hit.site for hit in response.hits) == sites
        assert [each.site for each in response.identifier_sites] == (sites if "terms" in options else [])
        assert response.coverage.covered_site_count == len(sites) + 1
        missing_sites = {each.site: each.reason for each in response.missing_sites}
        assert missing_sites == dict.fromkeys(QUOTAS.keys() - sites, "refused")
    assert all(result.error.code == "insufficient_coverage" for result in results[answered_count:])
    for site, quota in QUOTAS.items():
        records = cluster.create_client(site, "auditor").query_audit(kind="foreign_search").records
        outcomes = {(each.fields["purpose"], each.fields["admitted"]) for each in records}
        for index in range(5):
            assert ((str(index), True) in outcomes) == (index < quota)
            assert index < quota or (str(index), False) in outcomes


@pytest.mark.parametrize("method", ["search_batch", "search"])
def test_refused_search_is_charged_once_by_the_other_sites(start_cluster, method):
    settings = {"encoder_buckets": 4096, "max_hedges": 0}
    cluster = start_cluster(settings=settings, sites=3, shards=1, replicas=1, nodes_per_site=1)
    cluster.create_client("site-01", "admin").change_policy(block_sites=["site-02"])
    analyst = cluster.create_client("site-02", read_retry_timeout_s=10)
    if method == "search":
        with pytest.raises(InsufficientCoverageError):
            analyst.search("cash", timeout_ms=30_000)
    else:
        assert analyst.search_batch(["cash"], timeout_ms=30_000)[0].error
    assert all(result.error for result in analyst.search_batch(["cash"] * 3, timeout_ms=30_000))
    assert len(cluster.create_client("site-00", "auditor").query_audit(kind="foreign_search").records) == 4


def test_burst_is_reported_to_the_peers_before_it_uses_their_share():
    """Each query reaches another node, and no periodic report is sent."""
    policy, ledgers = SitePolicy(default_quota=100), [QuotaLedger(f"node-{index}") for index in range(3)]
    admitted_count = report_count = 0
    for ledger in ledgers * 100:
        admitted_count += ledger.admit_queries("member", 1, 100, now=0)
        if ledger.is_report_due("member", len(ledgers)):
            usage, report_count = ledger.report_usage(policy, now=0), report_count + 1
            for peer in set(ledgers) - {ledger}:
                peer.add_peer_usage(usage, policy, now=0)
    assert admitted_count == 100
    assert report_count < 25
