"""Waits for what the gateway of `site-00` saves in the background."""

import msgspec

from tenbridge.protocol.data_loss import PolicyCopy, PositionReport
from tests.process.support import get_data_directory
from tests.support import wait_until


def read_gateway_file(cluster, name, value_type):
    path = get_data_directory(cluster, "site-00-gateway-0") / name
    wait_until(path.exists)
    return msgspec.msgpack.decode(path.read_bytes()[4:], type=value_type)


def wait_for_policy_copy(cluster, revision=0):
    wait_until(lambda: read_gateway_file(cluster, "policy", PolicyCopy).policy.revision >= revision)


def wait_for_saved_position(cluster):
    """The site has one shard."""
    nodes = cluster.create_client().get_status().nodes
    index = max(replica.applied_index for node in nodes for replica in node.replicas)
    wait_until(
        lambda: read_gateway_file(cluster, "positions", PositionReport).positions.get(0, (0, 0))[1] >= index
    )
