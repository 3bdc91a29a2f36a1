"""The simulation of generations, in which a disk joins a generation that continues its whole log.

python -m tests.simulation.shard_log_readmission --seeds 4000 --processes 4
"""

from tests.simulation import shard_log_generations
from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_node import Disk

POLL_INTERVAL_S = 0.1


def list_entries(disk):
    """Return the history that the log and the state machine hold together."""
    last_entries = disk.entries[len(disk.flushed_entries) - disk.base.log_index :]
    return disk.flushed_entries + last_entries


class ReadmissionWorkload(shard_log_generations.LossWorkload):
    def __init__(self, cluster):
        super().__init__(cluster)
        self._poll_peers()

    def is_prefix(self, disk, peer_disk):
        entries = list_entries(disk)
        return list_entries(peer_disk)[: len(entries)] == entries

    def _poll_peers(self):
        running_nodes = [node for node in self.nodes if node.core is not None]
        for node in (each for each in running_nodes if each.core.recovery.is_outdated):
            for peer in running_nodes:
                if self.is_prefix(node.disk, peer.disk):
                    generation = peer.core.get_entry_generation()
                    node.schedule_event(self._draw_duration() / 4, self._join_generation, node, generation)
        self.cluster.schedule(POLL_INTERVAL_S, self._poll_peers)

    def _join_generation(self, now, node, generation):
        self.cluster.counters["readmissions"] += node.core.join_generation(generation, now)


class LateMountWorkload(ReadmissionWorkload):
    """All nodes but one run on empty disks, and then return to their own. No other disk fails."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self._unmounted_disks = {}

    def damage_disk(self, node):
        self.damage_disks(node)

    def damage_disks(self, node):
        if not self._unmounted_disks and node.core and not any(each.has_lost_data for each in self.nodes):
            self._unmounted_disks = {other: other.disk for other in self.nodes if other is not node}
            for other in self._unmounted_disks:
                self._replace_disk(other, Disk())
            self._mount_disks(node, node.core.generation)

    def _mount_disks(self, survivor, previous_generation):
        """Before the survivor has an entry of the new generation, only a gateway could tell."""
        if survivor.core is None or survivor.core.get_entry_generation() <= previous_generation:
            self.cluster.schedule(self.random.random(), self._mount_disks, survivor, previous_generation)
            return
        while self._unmounted_disks:
            self._replace_disk(*self._unmounted_disks.popitem())


def run_seed(seed):
    return shard_log_generations.run_seed(seed, LateMountWorkload if seed % 5 < 2 else ReadmissionWorkload)


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
