"""The shard log's simulations, with demotions, promotions, moves and erased replicas.

python -m tests.simulation.shard_log_membership --seeds 100000 --processes 10
"""

from collections import Counter
from contextlib import suppress

from tenbridge.errors import NotLeaderError
from tenbridge.protocol.configuration import find_configuration
from tenbridge.protocol.generations import get_generation
from tests.simulation import shard_log_generations
from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_clean_stops import CleanStops
from tests.simulation.shard_log_cluster import SimulatedCluster
from tests.simulation.shard_log_lease_changes import LeaseChangeWorkload
from tests.simulation.shard_log_node import Disk, find_last_configuration, get_last_position
from tests.simulation.shard_log_readmission import ReadmissionWorkload, list_entries
from tests.simulation.shard_log_simulation import RandomWorkload

FAULT_PERIOD_S = 40.0
PROGRESS_TIMEOUT_S = 60.0
# The number of first members and of spare nodes.
SITE_SIZES = ((3, 0), (3, 0), (3, 0), (3, 1), (3, 2), (3, 3), (2, 2), (5, 0), (4, 2), (5, 1), (3, 1))


def get_committed_configuration(cluster):
    node = max(cluster.nodes.values(), key=lambda each: get_last_position(each.applied_entries))
    return node.get_applied_configuration()


def change_members(cluster, members, observers=()):
    def request_change(now, node):
        with suppress(NotLeaderError):
            node.core.change_members(members, observers)

    for node in cluster.list_leaders():
        node.deliver_event(request_change, node)


def create_replica(node):
    node.has_replica = True
    if node.is_running:
        node.start()


def erase_replica(node):
    was_running = node.is_running
    node.crash()
    node.disk, node.applied_entries = Disk(), []
    node.has_replica = node.has_lost_data = False
    node.is_running = was_running


def has_reached_target(cluster):
    """Every member votes and holds a lease, every observer keeps up, and no other replica exists."""
    if len(leaders := cluster.list_leaders()) != 1:
        return False
    configuration = leaders[0].core.log.configuration
    nodes = [node for node in cluster.nodes.values() if node.has_replica]
    return (
        (configuration.voters, configuration.learners) == configuration.target
        and [node.name for node in nodes] == sorted(configuration.replicas)
        and all(node.applied_entries == leaders[0].applied_entries for node in nodes)
        and all(node.core and node.read_clock() < node.core.lease.granted_expiry for node in nodes)
        and all(node.has_lease() == (node.name in configuration.voters) for node in nodes)
    )


class MembershipChanges:
    """A short demotion timeout makes changes frequent, and further faults strike while one is in flight."""

    def __init__(self, cluster):
        random = cluster.random
        demotion_timeout_s = random.choice((0.4, 1.0, 3.0, None))
        for node in cluster.nodes.values():
            node.demotion_timeout_s = demotion_timeout_s
            node.crash()
            node.start()
        super().__init__(cluster)
        self._faults += [random.choice((self.isolate_node, self.crash_node)), self.remove_node_for_long]
        self._strike_rate = random.choice((0.0, 0.1, 0.4))
        cluster.filter_message = self._observe_message
        self._observed_entries = set()
        if len(cluster.names) > 3 or random.random() < 0.2:
            self._repeat(self.choose_members, random.choice((1.5, 5.0)))
        self._update_replicas()

    def remove_node_for_long(self, node):
        if not self.cluster.counters["long_outages"] and self.cluster.time < FAULT_PERIOD_S - 20:
            self.cluster.counters["long_outages"] += 1
            node.crash()
            self.cluster.schedule(self.random.uniform(15, 20), node.start)

    def choose_members(self):
        names = self.random.sample(self.cluster.names, len(self.cluster.names))
        member_count = min(self.random.choice((2, 3, 3, 3, 4, 5)), len(names))
        observers = names[member_count:][: self.random.choice((0, 0, 1))]
        change_members(self.cluster, names[:member_count], observers)

    def _observe_message(self, sender, recipient, message):
        """Cut some of the leader's links as it sends a configuration, so that few replicas receive it."""
        for offset, entry in enumerate(getattr(message, "entries", ())):
            key = (entry.term, message.previous_index + offset)
            if find_configuration(entry.payload) and key not in self._observed_entries:
                self._observed_entries.add(key)
                self.cluster.counters["configurations"] += 1
                if not self.is_healed and self.random.random() < self._strike_rate:
                    self._block({(sender, name) for name in self.cluster.names if self.random.random() < 0.5})
                    self.cluster.schedule(self.random.random() * 0.02, self._inject_unless_healed)
        return True

    def _update_replicas(self):
        """A node creates a listed replica, and erases an unlisted one, each after a random delay."""
        node = self.random.choice(self.nodes)
        is_listed = node.name in get_committed_configuration(self.cluster).replicas
        if node.is_running and is_listed and not node.has_replica:
            create_replica(node)
        elif node.is_running and node.has_replica and not is_listed and self._may_erase(node):
            self.cluster.counters["erased_replicas"] += 1
            erase_replica(node)
        self.cluster.schedule(self.random.random() * 0.4, self._update_replicas)

    def _may_erase(self, node):
        """The removal is committed, and no leader is adding the replica again."""
        entries = max((each.applied_entries for each in self.nodes), key=get_last_position)
        leaders = self.cluster.list_leaders()
        return (
            (self.is_healed or self.random.random() < 0.3)
            and any(leader.applied_entries == entries for leader in leaders)
            and not any(node.name in leader.core.log.configuration.replicas for leader in leaders)
        )


class MembershipWorkload(MembershipChanges, RandomWorkload):
    pass


class CleanStopMembershipWorkload(MembershipChanges, CleanStops, RandomWorkload):
    pass


class LeaseMembershipWorkload(MembershipChanges, LeaseChangeWorkload):
    pass


class SeparateLosses:
    """An old disk of one of two voters looks intact if every later disk is lost as well."""

    def damage_disk(self, node):
        if any(other.has_lost_data for other in self.nodes if other is not node):
            backups = self._backups[node.name]
            backups[:] = [Disk(), *(each for each in backups if self._count_voters(each) > 2)]
        super().damage_disk(node)

    def _count_voters(self, disk):
        configuration = find_last_configuration(list_entries(disk))
        return len(configuration.voters if configuration else self.cluster.initial_members)

    def damage_disks(self, node):
        if not (self._node_with_old_disk and self._node_with_old_disk.has_lost_data):
            super().damage_disks(node)


class LossMembershipWorkload(MembershipChanges, SeparateLosses, shard_log_generations.LossWorkload):
    pass


class ReadmissionMembershipWorkload(MembershipChanges, SeparateLosses, ReadmissionWorkload):
    pass


WORKLOAD_TYPES = (
    *[MembershipWorkload] * 4,
    CleanStopMembershipWorkload,
    LeaseMembershipWorkload,
    LossMembershipWorkload,
    ReadmissionMembershipWorkload,
)


def run_seed(seed, workload_types=WORKLOAD_TYPES):
    """Return the run's event counts, or raise with the seed in a note."""
    workload_type = workload_types[seed % len(workload_types)]
    member_count, spare_count = SITE_SIZES[seed % len(SITE_SIZES)]
    tolerates_losses = issubclass(workload_type, shard_log_generations.LossWorkload)
    try:
        if tolerates_losses:
            cluster = shard_log_generations.create_cluster(seed, member_count, spare_count)
        else:
            cluster = SimulatedCluster(seed, member_count, workload_type.max_lease_duration_s, spare_count)
        workload = workload_type(cluster)
        cluster.run_for(FAULT_PERIOD_S)
        workload.clear_faults()
        timeout_s = PROGRESS_TIMEOUT_S * workload_type.max_lease_duration_s / 2.5
        cluster.run_until(lambda: has_reached_target(cluster), timeout_s, step_s=0.2)
        if not tolerates_losses:
            check_single_generation(cluster)
    except Exception as error:
        error.add_note(f"failing seed: {seed}")
        raise
    return cluster.counters + Counter(elections=len(cluster.history.leaders))


def check_single_generation(cluster):
    """One damaged disk at a time loses nothing, so it must not close the site."""
    generations = {get_generation(entry.term) for entry in cluster.history.entries}
    if len(generations) > 1:
        raise GuaranteeViolationError("single_generation", f"the entries have generations={generations}")


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
