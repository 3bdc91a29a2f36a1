import asyncio
import math
from types import SimpleNamespace

from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import SearchOptions
from tenbridge.search import sites
from tenbridge.search.sites import SiteRoutes
from tests.search.support import FakeNetwork


def test_searches_spread_only_while_the_first_node_is_busy():
    network = FakeNetwork(Identity("site-00", "gateway", "site-00-gateway-0"), 2, lambda _: None)
    routes = SiteRoutes(network, network.consortium, SearchOptions())
    route = routes.get_route("site-01")
    node_counts = []
    for utilization in (0.5, 0.8, 0.27, 0.1):
        routes.record_utilization("site-01", utilization)
        node_counts.append(len({route.select_target(0, rotation).name for rotation in range(6)}))
    assert node_counts == [1, 3, 3, 1]
    assert route.select_target(0, 5).name == "site-01-node-0"


def test_node_is_pinged_in_the_first_step_after_each_connection(monkeypatch):
    network = FakeNetwork(Identity("site-00", "gateway", "site-00-gateway-0"), 10, lambda _: None)
    routes = SiteRoutes(network, network.consortium, SearchOptions())
    targets = [target for site in network.sites for target in routes.get_route(site).targets]
    pings_by_step = []
    for target in targets:
        target.link.last_receive_time = math.inf
        target.send_ping = lambda name=target.name: pings_by_step[-1].append(name)

    async def start_step(delay_s):
        targets[-1].link.is_connected = len(pings_by_step) != 2
        pings_by_step.append([])

    monkeypatch.setattr(sites, "asyncio", SimpleNamespace(sleep=start_step))
    asyncio.run(routes.ping_entry_nodes())
    assert pings_by_step[:4] == [[target.name for target in targets], [], [], [targets[-1].name]]
    assert not any(pings_by_step[4:])
