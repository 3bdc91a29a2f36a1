"""A site's nodes agree on a member's usage, although their reports are late, repeated or lost."""

import time

import pytest

from tenbridge.protocol.policy import SitePolicy
from tenbridge.security.quotas import QuotaLedger
from tests.support import wait_until

QUOTA = 600
POLICY = SitePolicy(default_quota=QUOTA)


def admit_queries(ledger, query_count, now):
    return ledger.admit_queries("north", query_count, QUOTA, now)


def exchange_reports(ledgers, now, policy=POLICY):
    for report in [ledger.report_usage(policy, now) for ledger in ledgers]:
        for ledger in ledgers:
            ledger.add_peer_usage(report, policy, now)


@pytest.mark.parametrize("first_count", [9, QUOTA])
@pytest.mark.parametrize("pause_s", [10, 66, 1_000])
def test_resumed_node_has_the_usage_of_its_peers(first_count, pause_s):
    paused, running = QuotaLedger("a"), QuotaLedger("b")
    admit_queries(paused, first_count, now=0)
    exchange_reports([paused, running], now=0)
    queued_reports = []
    for now in range(1, pause_s + 1):
        assert admit_queries(running, 9, now) == 9
        queued_reports.append(running.report_usage(POLICY, now))
    running.add_peer_usage(paused.report_usage(POLICY, pause_s), POLICY, pause_s)
    for report in queued_reports:
        paused.add_peer_usage(report, POLICY, pause_s)
    expected_count = QUOTA - max(first_count - pause_s, 9)
    assert [admit_queries(each, QUOTA, pause_s) for each in (paused, running)] == [expected_count] * 2


@pytest.mark.parametrize("admitting_node", ["a", "b", "c"])
def test_new_ledger_learns_the_usage_of_every_node(admitting_node):
    ledgers = {name: QuotaLedger(name) for name in "abc"}
    admit_queries(ledgers[admitting_node], QUOTA, now=0)
    exchange_reports(ledgers.values(), now=0)
    restarted = QuotaLedger("a")
    exchange_reports([restarted, ledgers["b"]], now=5)
    assert admit_queries(restarted, QUOTA, now=5) == 50
    exchange_reports([restarted, ledgers["b"]], now=5)
    assert admit_queries(ledgers["b"], QUOTA, now=5) == 0


def test_concurrent_bursts_are_repaid():
    ledgers = [QuotaLedger(name) for name in "abc"]
    assert [admit_queries(each, QUOTA, now=0) for each in ledgers] == [QUOTA] * 3
    for now in range(121):
        exchange_reports(ledgers, now)
        assert not any(admit_queries(each, 1, now) for each in ledgers)
    assert admit_queries(ledgers[0], QUOTA, now=121) == 10


def test_permitted_usage_during_a_partition_is_no_debt():
    ledgers = [QuotaLedger("a"), QuotaLedger("b")]
    for now in range(600):
        assert admit_queries(ledgers[now // 300], 9, now) == 9
    exchange_reports(ledgers, now=600)
    assert [admit_queries(each, QUOTA, now=600) for each in ledgers] == [QUOTA] * 2


@pytest.mark.parametrize("new_quota", [10, 30, 300])
def test_lowered_quota_keeps_the_fraction_of_unreported_queries(new_quota):
    ledgers = [QuotaLedger(name) for name in "abc"]
    admit_queries(ledgers[0], 330, now=0)
    exchange_reports(ledgers, now=0)
    for ledger in ledgers:
        admit_queries(ledger, 30, now=0)
    exchange_reports(ledgers, now=0, policy=SitePolicy(default_quota=new_quota))
    admitted_counts = [each.admit_queries("north", new_quota, new_quota, now=0.01) for each in ledgers]
    assert admitted_counts == [new_quota * 3 // 10] * 3


def test_node_that_was_down_admits_no_second_bucket(start_cluster):
    settings = {"encoder_buckets": 4096, "min_coverage": 0.5}
    cluster = start_cluster(settings=settings, sites=2, shards=1, replicas=3, nodes_per_site=3)
    analyst, name = cluster.create_client("site-01"), cluster.list_names("node", "site-00")[0]
    cluster.create_client("site-00", "admin").change_policy(default_quota=1)
    cluster.kill(name)
    start_time = time.monotonic()
    wait_until(lambda: [each.reason for each in analyst.search("cash").missing_sites] == ["refused"])
    # Reports that are sent in this interval cannot reach the node.
    time.sleep(2)
    cluster.start()
    wait_until((cluster.directory / "data" / name / "quota-usage.json").exists)
    is_refused = all(analyst.search("cash").missing_sites for _ in range(20))
    assert is_refused or time.monotonic() - start_time > 60
