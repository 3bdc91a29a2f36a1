"""Steps that the scenarios of configuration changes share."""

from tenbridge.protocol.configuration import find_configuration
from tests.simulation.shard_log_membership import (
    change_members,
    create_replica,
    erase_replica,
    get_committed_configuration,
    has_reached_target,
)

get_configuration = get_committed_configuration


def demote_node(cluster, node):
    """Isolate `node`, and return once it is a learner."""
    cluster.isolate(node)
    cluster.run_until(lambda: node.name in get_configuration(cluster).learners, timeout_s=20)


def move_replicas(cluster, members, observers=(), on_step=lambda: None, timeout_s=30):
    """Return once the replicas are `members` and `observers`, and all others are erased."""

    def take_step():
        change_members(cluster, members, observers)
        on_step()
        configuration = get_configuration(cluster)
        for node in cluster.nodes.values():
            if node.name in configuration.replicas and node.is_running:
                create_replica(node)
            elif node.has_replica and node.name not in configuration.replicas:
                erase_replica(node)
        is_requested = configuration.target == configuration.assign_target(members, observers).target
        return is_requested and has_reached_target(cluster)

    cluster.run_until(take_step, timeout_s, step_s=0.1)


def list_configurations(message):
    return list(filter(None, (find_configuration(each.payload) for each in getattr(message, "entries", ()))))
