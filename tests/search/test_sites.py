import asyncio
import math
from types import SimpleNamespace

from tenbridge.gateway.search import sites
from tenbridge.gateway.search.sites import SiteRoutes
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import CostClass
from tests.search.support import FakeNetwork


def test_node_is_pinged_in_the_first_step_after_each_connection(monkeypatch):
    network = FakeNetwork(Identity("site-00", "gateway", "site-00-gateway-0"), 10, lambda _: None)
    routes = SiteRoutes(network, network.consortium, CostClass.SHORT)
    targets = [target for site in network.sites for target in routes.get_route(site).targets]
    pings_by_step = []
    for target in targets:
        target.link.last_receive_time = math.inf
        target.send_ping = lambda name=target.name: pings_by_step[-1].append(name)

    async def start_step(delay_s):
        targets[-1].link.is_connected = len(pings_by_step) != 2
        pings_by_step.append([])

    monkeypatch.setattr(sites, "asyncio", SimpleNamespace(sleep=start_step))
    asyncio.run(routes.ping_nodes())
    assert pings_by_step[:4] == [[target.name for target in targets], [], [], [targets[-1].name]]
    assert not any(pings_by_step[4:])
