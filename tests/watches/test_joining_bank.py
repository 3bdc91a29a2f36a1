"""A watch, and a bank that joins with documents that are older than it."""

from tenbridge import Client
from tenbridge.cluster import provisioning
from tenbridge.cluster.ports import PortReservation
from tests.known_issues.support import SINGLE_NODE
from tests.operations.support import SETTINGS, open_organisation, publish_entries, reload_processes
from tests.operations.test_membership import describe_site, run_site
from tests.support import wait_until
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
