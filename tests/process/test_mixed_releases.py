"""Banks whose releases offer different wire versions."""

from importlib.metadata import version

from tests.process.support import Gateway, apply_patches
from tests.support import wait_until


def upgrade_site(cluster, site, patch_name):
    names = cluster.list_names(site=site)
    cluster.terminate(*names)
    with apply_patches(patch_name):
        cluster.restart(*names)


def list_missing_sites(cluster, site):
    return Gateway(cluster, site).search("text", min_coverage=0.6).get("missing_sites")


def test_only_a_bank_without_a_common_wire_version_is_missing(start_cluster):
    cluster = start_cluster(settings={"min_coverage": 0.6}, sites=3, shards=1, replicas=1, nodes_per_site=1)
    status = cluster.create_client().get_status()
    assert status.software_version == status.nodes[0].software_version == version("tenbridge")
    metrics = Gateway(cluster).send("GET", "/metrics", "analyst").text
    assert (
        f'software_info{{process="site-00-node-0",software_version="{status.software_version}"}} 1' in metrics
    )
    upgrade_site(cluster, "site-01", "add_next_wire_version")
    for site in cluster.site_names:
        wait_until(lambda site=site: list_missing_sites(cluster, site) == [])
    upgrade_site(cluster, "site-02", "keep_only_next_wire_version")
    wait_until(lambda: list_missing_sites(cluster, "site-01") == [])
    wait_until(
        lambda: list_missing_sites(cluster, "site-00") == [{"site": "site-02", "reason": "incompatible"}]
    )
