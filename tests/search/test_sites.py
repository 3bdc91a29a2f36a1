from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import SearchOptions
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
