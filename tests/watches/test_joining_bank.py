"""A watch, and a bank that joins with documents that are older than it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tenbridge import Client
from tenbridge.cluster import provisioning
from tenbridge.cluster.ports import PortReservation
from tenbridge.errors import UnavailableError
from tenbridge.node.watches.registry import WatchRegistry
from tests.known_issues.support import SINGLE_NODE
from tests.operations.support import SETTINGS, open_organisation, publish_entries, reload_processes
from tests.operations.test_membership import describe_site, run_site
from tests.support import wait_until
from tests.watches import test_lane
from tests.watches.support import create_watch, get_delays, list_events


def test_documents_of_a_joining_bank_give_events(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    east, analyst = open_organisation(cluster, "east"), cluster.create_client()
    with PortReservation() as reservation:
        site = describe_site(cluster.directory / "east-data", reservation.allocate_ports(2))
        provisioning.provision_site(site, east)
        provisioning.install_consortium(east, publish_entries(cluster, [*cluster.site_names, "east"]))
        reload_processes(cluster, ["coordinator-0"], "leading with epoch")
        token = east.load_tokens().secrets["loader"]
        with run_site(site, east), Client(site.gateways[0].url, token, east.ca_file) as loader:
            wait_until(lambda: loader.put_documents([{"id": "older", "text": "heron"}]))
            watch = create_watch(analyst, terms=["heron"])
            assert not analyst.search("heron", terms=["heron"]).hits
            reload_processes(cluster, cluster.list_names("node") + cluster.list_names("gateway"))
            wait_until(lambda: analyst.search("heron", terms=["heron"]).hits)
            wait_until(lambda: not get_delays(analyst, watch))
            assert list_events(analyst, watch) == [("east", "older")]


def test_bank_that_only_the_consortium_file_lists_counts_as_a_later_member():
    """Searches omit it until it has built the active version, which can take hours."""
    network, shards = MagicMock(), MagicMock()
    network.consortium.sites = [SimpleNamespace(name=name) for name in ("own", "joining")]
    replica = shards.get_replica.return_value = shards.replicas.get.return_value
    replica.record.members, replica.state.store.feature_level = ("own",), 2
    registry = WatchRegistry(network, shards, MagicMock())
    registry._commit_command = AsyncMock(side_effect=UnavailableError("stop before the commit"))
    with pytest.raises(UnavailableError):
        asyncio.run(registry._decide_creation(Mock(), test_lane.create_watch(0, "ana").stored))
    stored = registry._commit_command.call_args.args[1].watch
    assert (stored.precedes_member("own"), stored.precedes_member("joining")) == (False, True)
