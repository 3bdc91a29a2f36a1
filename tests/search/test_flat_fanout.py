"""Which sites of a flat fan-out are tracked and hedged."""

import asyncio

import pytest

from tenbridge.fanout.driver import create_peer_target
from tenbridge.fanout.flat import FlatFanout
from tenbridge.fanout.routing import HedgePolicy, Route
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import READ_ROWS
from tests.search.support import FakeNetwork

# Long enough that no real timer fires during a test.
HEDGE_DELAY_S = 1_000


class AcceptingFanout(FlatFanout):
    def encode_request(self, site, tie):
        return b"\x90"

    def accept_reply(self, site, target, reply, now):
        return True

    def is_complete(self, now):
        return False


def list_hedged_sites(silent_count, site_count, elapsed_s, receive_timeout_s=1e6, report_s=None):
    async def run_fanout():
        network = FakeNetwork(Identity("site-00", "gateway", "gateway"), site_count, lambda _: lambda _: None)
        policy = HedgePolicy(2, HEDGE_DELAY_S, receive_timeout_s, 128)
        routes = [
            (site, Route(list(map(create_peer_target, peers)), policy))
            for site, peers in network.sites.items()
        ]
        fanout = AcceptingFanout(network, READ_ROWS, 1.0, 1e12)
        fanout.start_calls(routes, backup_round_trip_s=1)
        for peers in list(network.sites.values())[silent_count:]:
            for peer in peers:
                for call_id in list(peer.open_calls):
                    peer._deliver_result(call_id, [])
        for peer in network.sites["site-00"] if report_s else ():
            peer.progress_times = dict.fromkeys(peer.open_calls, fanout.start_time + report_s)
        assert not fanout.subrequests
        fanout.send_hedges(fanout.start_time + elapsed_s)
        assert list(fanout.subrequests) == list(network.sites)[:silent_count]
        fanout.stop_fanout()
        assert not any(peer.open_calls for peers in network.sites.values() for peer in peers)
        return [site for site, each in fanout.subrequests.items() if each.attempt_count > 1]

    return asyncio.run(run_fanout())


@pytest.mark.parametrize(("silent_count", "site_count"), [(1, 1), (2, 2), (1, 3), (5, 10)])
def test_late_minority_of_sites_is_hedged(silent_count, site_count):
    assert len(list_hedged_sites(silent_count, site_count, HEDGE_DELAY_S + 1)) == silent_count


@pytest.mark.parametrize("elapsed_s", [HEDGE_DELAY_S + 1, 50 * HEDGE_DELAY_S])
def test_batch_that_is_slow_at_most_sites_is_not_hedged(elapsed_s):
    assert list_hedged_sites(6, 10, elapsed_s) == []


@pytest.mark.parametrize(("elapsed_s", "expected_sites"), [(2.9, ["site-01"]), (3.1, ["site-00", "site-01"])])
def test_site_is_hedged_only_once_its_reports_of_progress_stop(elapsed_s, expected_sites):
    assert list_hedged_sites(2, 5, elapsed_s * HEDGE_DELAY_S, report_s=HEDGE_DELAY_S) == expected_sites


def test_silent_nodes_are_replaced_although_most_sites_are_late():
    assert len(list_hedged_sites(6, 10, 3 * HEDGE_DELAY_S, receive_timeout_s=2 * HEDGE_DELAY_S)) == 6


@pytest.mark.parametrize(
    ("service_times_s", "expected_count"),
    [
        ((0.005, 0.005, 0.005), 1),
        ((0.005, 0.005, 0.04), 1),
        ((0.005, 0.04, 0.04), 0),
        ((0.04, 0.04, 0.04), 0),
    ],
)
def test_node_that_needs_longer_than_the_round_trip_gets_no_backup(service_times_s, expected_count):
    async def count_backups():
        network = FakeNetwork(Identity("site-00", "gateway", "gateway"), 1, lambda _: lambda _: None)
        targets = list(map(create_peer_target, network.sites["site-00"]))
        for target, service_time_s in zip(targets, service_times_s, strict=True):
            target.link.round_trip_s, target.service_time_s = 0.03, service_time_s
        fanout = AcceptingFanout(network, READ_ROWS, 1.0, 1e12)
        route = Route(targets, HedgePolicy(2, HEDGE_DELAY_S, 1e6, 128))
        backup_count = fanout.start_calls([("site-00", route)], backup_round_trip_s=0.015)
        assert sum(len(target.link.requests) for target in targets) == 1 + backup_count
        fanout.stop_fanout()
        return backup_count

    assert asyncio.run(count_backups()) == expected_count
