"""Helpers of the tests that move replicas in a running cluster."""

from pathlib import Path

from tenbridge.storage.placement import list_stored_shards
from tests.support import wait_until
from tests.support.commands import run_command

SITE = "site-00"


def list_nodes(*indexes):
    return [f"{SITE}-node-{index}" for index in indexes]


def list_resize_arguments(cluster, node_count):
    options = {"--directory": cluster.directory, "--site": SITE, "--nodes": node_count, "--timeout": 240}
    return ["cluster", "resize", *(f"{name}={value}" for name, value in options.items())]


def resize_site(cluster, node_count):
    return run_command(*list_resize_arguments(cluster, node_count))


def read_stored_shards(cluster, name):
    return sorted(list_stored_shards(Path(cluster.get_process(name).data_directory)))


def wait_for_placement(admin, condition):
    """Return the shards by node, once no replica moves and they satisfy `condition`."""

    def read_settled_shards():
        if (placement := admin.get_status().placement) is None or placement.is_moving:
            return None
        shards = {node.name: node.shards for node in placement.nodes}
        return shards if condition(shards) else None

    return wait_until(read_settled_shards)


def check_documents(cluster, ids):
    loader = cluster.create_client(SITE, "loader")
    assert sorted(each.id for each in loader.read_documents(ids)) == sorted(ids)
