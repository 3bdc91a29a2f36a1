"""Three sites at the default coverage: a search of all needs three, and a version needs two."""

import pytest

from tests.process.support import (
    Gateway,
    ScoreChecker,
    create_cluster,
    create_text,
    create_texts,
    list_replica_nodes,
    publish_permutation,
    put_texts,
    run_searches,
    wait_for_observations,
)
from tests.process.test_consortium_promises import find_version_regressions
from tests.support import wait_until

SITES = ["site-00", "site-01", "site-02"]


class OwnSiteGateway(Gateway):
    def __init__(self, cluster, site):
        super().__init__(cluster, site)
        self._site = site

    def search(self, query, **fields):
        return super().search(query, filter={"site": self._site}, **fields)


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), sites=3, shards=1) as cluster:
        for site in SITES:
            put_texts(cluster, create_texts(site, 50), site)
        yield cluster


def test_filtered_search_needs_a_majority_of_the_sites(cluster):
    gateway, query = OwnSiteGateway(cluster, "site-00"), create_text("query")
    cluster.kill(*cluster.list_names(site="site-02"))
    body = gateway.search(query)
    assert ({hit["site"] for hit in body["hits"]}, body["missing_sites"]) == ({"site-00"}, [])
    assert Gateway(cluster).search(query)["code"] == "insufficient_coverage"
    cluster.kill(*cluster.list_names(site="site-01"))
    body = gateway.search(query)
    assert (body["status"], body["code"]) == (503, "version_unconfirmed")
    assert [each["site"] for each in body["unconfirmed_sites"]] == SITES[1:]


def test_filtered_searches_succeed_through_a_cutover_with_paused_nodes_at_a_majority(cluster):
    coordinator = cluster.create_coordinator_client(read_retry_timeout_s=60)
    cluster.pause(*[list_replica_nodes(cluster.create_client(site), 0)[-1] for site in SITES[1:]])
    with run_searches([OwnSiteGateway(cluster, site) for site in SITES]) as observations:
        version = publish_permutation(coordinator)
        wait_until(lambda: any(each.body.get("model_version") == version for each in observations))
        wait_for_observations(observations)
    ScoreChecker(cluster).check_observations(observations)
    assert find_version_regressions(observations) == []
