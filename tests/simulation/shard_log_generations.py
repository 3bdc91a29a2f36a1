"""Runs the shard log while any number of disks are emptied or cut, and disks of earlier generations return.

Acknowledged entries are then lost. Each loss must start a generation, within which every guarantee holds.

python -m tests.simulation.shard_log_generations --seeds 20000 --processes 4
"""

from collections import Counter, defaultdict
from dataclasses import replace

from tenbridge.protocol.generations import get_generation
from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_checkers import GuaranteeViolationError, History
from tests.simulation.shard_log_cluster import SimulatedCluster
from tests.simulation.shard_log_node import Disk, SimulatedNode, get_last_position
from tests.simulation.shard_log_simulation import FAULT_PERIOD_S, MEMBER_COUNTS, RandomWorkload

PROGRESS_TIMEOUT_S = 30.0
REPLACEMENT_INTERVAL_S = 2.0


class GenerationHistory(History):
    """`active_node` is the node whose event is being processed."""

    def __init__(self):
        super().__init__(staleness_bound_s=0)
        self.active_node = None
        self.barrier_indexes = defaultdict(int)
        self._acknowledged_indexes = defaultdict(int)
        self._states = {}

    def get_active_generation(self):
        return get_generation(get_last_position(self.active_node.applied_entries).term)

    def check_agreement(self, name, index, entry):
        """Within a generation, all replicas have the same state at each index, including older entries."""
        state = tuple(self.active_node.applied_entries)
        if self._states.setdefault((self.active_node.core.generation, index), state) != state:
            raise GuaranteeViolationError("agreement", f"{name} has another state at index={index}")

    def check_durability(self, index, nodes, configuration, is_barrier):
        """Any disk may have been lost."""

    def record_acknowledgement(self, index, is_barrier, time):
        generation = get_generation(self.active_node.applied_entries[index - 1].term)
        for indexes in (self._acknowledged_indexes, self.barrier_indexes)[: 1 + is_barrier]:
            indexes[generation] = max(indexes[generation], index)

    def get_read_expectation(self, time):
        return dict(self.barrier_indexes), dict(self._acknowledged_indexes)

    def check_barrier_visibility(self, name, applied_index, expected):
        self._check_read("barrier_visibility", name, applied_index, expected[0])

    def check_bounded_staleness(self, name, applied_index, expected):
        """A loss changes nothing about the duration of leases."""

    def check_confirmed_read(self, name, applied_index, expected):
        self._check_read("confirmed_read", name, applied_index, expected[1])

    def _check_read(self, guarantee, name, applied_index, expected_indexes):
        """A read that lacks an acknowledged entry is of a later generation, and so knows of the loss."""
        if (self.get_active_generation(), applied_index) < max(expected_indexes.items(), default=(0, 0)):
            raise GuaranteeViolationError(guarantee, f"{name} read at {applied_index}: {expected_indexes}")


class ObservedNode(SimulatedNode):
    def _run_event(self, core, handler, arguments):
        self.history.active_node = self
        super()._run_event(core, handler, arguments)


def create_cluster(seed, member_count=3, spare_count=0):
    cluster = SimulatedCluster(seed, member_count, spare_count=spare_count)
    for node in cluster.nodes.values():
        node.crash()
    cluster.history = GenerationHistory()
    cluster.nodes = {name: ObservedNode(name, cluster) for name in cluster.names}
    for node in cluster.nodes.values():
        node.start()
    return cluster


def has_converged(cluster):
    nodes = cluster.nodes.values()
    leaders = cluster.list_leaders()
    return len(leaders) == 1 and all(
        node.has_lease() and node.applied_entries == leaders[0].applied_entries for node in nodes
    )


class LossWorkload(RandomWorkload):
    def __init__(self, cluster):
        super().__init__(cluster)
        self._faults += [self.damage_disks] * 2
        self._node_with_old_disk = None
        self._replace_outdated_nodes()

    def damage_disk(self, node):
        """Return a disk of an earlier generation. One at a time: a majority of them could not tell."""
        disk = node.disk
        generation = get_generation(max(disk.load_log().last_position, disk.base).term)
        backups = [each for each in self._backups[node.name] if get_generation(each.term) < generation]
        if backups and not (self._node_with_old_disk and self._node_with_old_disk.has_lost_data):
            self.cluster.counters["old_disks"] += 1
            self._node_with_old_disk = node
            self._replace_disk(node, self.random.choice(backups) if len(self.nodes) > 2 else Disk())

    def damage_disks(self, _node):
        for node in self.random.sample(self.nodes, self.random.randint(1, len(self.nodes))):
            disk = node.disk
            cut_disk = replace(disk, entries=disk.entries[: self.random.randint(0, len(disk.entries))])
            self._replace_disk(
                node, self.random.choice((Disk(), cut_disk, replace(disk, flushed_entries=())))
            )

    def _replace_disk(self, node, disk):
        node.replace_disk(disk)
        self.cluster.schedule(self._draw_duration(), node.start)

    def _replace_outdated_nodes(self):
        """The administrator follows the status."""
        for node in self.nodes:
            if node.core is not None and node.core.recovery.is_outdated:
                self.cluster.counters["outdated_disks"] += 1
                self._replace_disk(node, Disk())
        self.cluster.schedule(REPLACEMENT_INTERVAL_S, self._replace_outdated_nodes)


def run_seed(seed, workload_type=LossWorkload):
    """Return the run's event counts, or raise with the seed in a note."""
    try:
        cluster = create_cluster(seed, MEMBER_COUNTS[seed % len(MEMBER_COUNTS)])
        workload = workload_type(cluster)
        cluster.run_for(FAULT_PERIOD_S)
        workload.clear_faults()
        cluster.run_until(lambda: has_converged(cluster), PROGRESS_TIMEOUT_S, step_s=0.1)
    except Exception as error:
        error.add_note(f"failing seed: {seed}")
        raise
    return cluster.counters + Counter(generations=len(set(map(get_generation, cluster.history.leaders))))


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
