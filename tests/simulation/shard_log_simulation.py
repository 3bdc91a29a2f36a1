"""Runs the shard log under seeded random faults, then heals them and requires progress.

python -m tests.simulation.shard_log_simulation --seeds 100000 --processes 10
python -m tests.simulation.shard_log_simulation --first-seed 1234 --seeds 1
"""

from collections import Counter
from dataclasses import replace

from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_cluster import SimulatedCluster
from tests.simulation.shard_log_node import Disk

FAULT_PERIOD_S = 20.0
PROGRESS_TIMEOUT_LEASES = 6
MEMBER_COUNTS = (3, 3, 3, 3, 3, 3, 3, 5, 5, 1, 2, 4)


class RandomWorkload:
    """Each seed enables its own subset of the faults, so that rare combinations recur within a run."""

    max_lease_duration_s = 2.5

    def __init__(self, cluster):
        self.cluster = cluster
        self.random = random = cluster.random
        self.nodes = list(cluster.nodes.values())
        self.is_healed = False
        self._backups = {node.name: [Disk()] for node in self.nodes}
        faults = [
            self.crash_node,
            self.crash_all_nodes,
            self.damage_disk,
            self.damage_disk,
            self.isolate_node,
            self.isolate_node,
            self.block_links,
            self.pause_node,
            self.freeze_node,
            self.slow_down_node,
            self.degrade_network,
            self.report_false_disconnect,
            self.transfer_leadership,
            self.transfer_leadership,
        ]
        self._faults = random.sample(faults, random.randint(2, len(faults)))
        self._repeat(self.inject_fault, random.choice((0.3, 0.8, 2.0)))
        self._repeat(self.submit_writes, random.choice((0.15, 0.4, 1.5)))
        self._repeat(self.submit_read, 0.2)
        self._repeat(self.run_checkpoint, random.choice((0.5, 5.0)))

    def _repeat(self, action, mean_interval_s):
        def run_action():
            if not self.is_healed:
                action()
                self._repeat(action, mean_interval_s)

        self.cluster.schedule(self.random.expovariate(1 / mean_interval_s), run_action)

    def _draw_duration(self):
        return self.random.random() * self.random.choice((0.02, 0.5, 3.0, 7.0))

    def _draw_node(self):
        leaders = self.cluster.list_leaders()
        return self.random.choice(leaders if leaders and self.random.random() < 0.25 else self.nodes)

    def submit_writes(self):
        for _ in range(self.random.choice((1, 1, 1, 4))):
            self.cluster.submit_write(is_barrier=self.random.random() < 0.4)

    def submit_read(self):
        self.cluster.submit_read(self._draw_node(), is_confirmed=self.random.random() < 0.15)

    def run_checkpoint(self):
        node = self._draw_node()
        node.deliver_event(node.run_checkpoint, self.random.random() < 0.5)

    def inject_fault(self):
        fault = self.random.choice(self._faults)
        self.cluster.counters[fault.__name__] += 1
        for node in self.nodes:
            self._backups[node.name].append(node.disk)
        # Faults do the most harm while an entry is in flight.
        self.cluster.submit_write(is_barrier=self.random.random() < 0.4)
        self.cluster.schedule(self.random.random() * 0.005, fault, self._draw_node())

    def crash_node(self, node):
        if self.random.random() < 0.5:
            self.cluster.kill(node)
        else:
            node.crash()
        self.cluster.schedule(self._draw_duration(), node.start)

    def crash_all_nodes(self, _node):
        for node in self.nodes:
            node.crash()
            self.cluster.schedule(self.random.random() * 0.5, node.start)

    def damage_disk(self, node):
        """Empty, roll back or cut one disk. The guarantees cover one damaged disk at a time."""
        if len(self.nodes) == 1 or any(other.has_lost_data for other in self.nodes if other is not node):
            return
        disk, backup = node.disk, self.random.choice(self._backups[node.name])
        damaged_disks = (
            Disk(),
            backup,
            replace(disk, entries=disk.entries[: self.random.randint(0, len(disk.entries))]),
            replace(disk, flushed_entries=backup.flushed_entries),
            replace(backup, flushed_entries=disk.flushed_entries),
        )
        node.replace_disk(self.random.choice(damaged_disks))
        self.cluster.schedule(self._draw_duration(), node.start)

    def isolate_node(self, node):
        peers = [name for name in self.cluster.names if name != node.name]
        self._block({link for peer in peers for link in ((node.name, peer), (peer, node.name))})

    def block_links(self, _node):
        names = self.cluster.names
        self._block({(sender, peer) for sender in names for peer in names if self.random.random() < 0.35})

    def _block(self, links):
        self.cluster.blocked_links |= links
        self.cluster.schedule(self._draw_duration(), self.cluster.blocked_links.difference_update, links)

    def pause_node(self, node):
        node.pause(self._draw_duration())

    def freeze_node(self, node):
        node.pause(self._draw_duration(), freezes_clock=True)

    def slow_down_node(self, node):
        node.write_delay_s = self.random.choice((0.002, 0.05, 0.6))
        node.apply_delay_s = self.random.choice((0.0, 0.0, 0.05, 3.0))

    def degrade_network(self, _node):
        cluster, choose = self.cluster, self.random.choice
        cluster.loss_rate = choose((0, 0.05, 0.3))
        cluster.duplication_rate = choose((0, 0.2))
        cluster.long_delay_rate = choose((0, 0.05, 0.2))
        cluster.delay_s = choose((0.001, 0.02, 0.15))

    def report_false_disconnect(self, node):
        for peer in self.nodes:
            peer.deliver_event(peer.report_disconnect, node.name)

    def transfer_leadership(self, node):
        """Move the leadership to or from `node`, often with another fault while the transfer is in flight."""
        node.deliver_event(node.request_leadership)
        node.deliver_event(node.resign_leadership)
        if self.random.random() < 0.5:
            self.cluster.schedule(self.random.random() * 0.003, self._inject_unless_healed)

    def _inject_unless_healed(self):
        if not self.is_healed:
            self.inject_fault()

    def clear_faults(self):
        self.is_healed = True
        cluster = self.cluster
        cluster.run_for(0.01)
        cluster.blocked_links.clear()
        cluster.loss_rate = cluster.duplication_rate = cluster.long_delay_rate = 0
        cluster.delay_s = 0.001
        for node in self.nodes:
            node.write_delay_s, node.apply_delay_s = 0.002, 0.0
            node.start()


def check_progress(cluster, timeout_s):
    """Without new traffic all replicas converge; then a barrier is acknowledged."""
    cluster.run_until(cluster.has_converged, timeout_s, step_s=0.1)
    old_index = len(cluster.history.entries)

    def has_acknowledged_barrier():
        cluster.submit_write(is_barrier=True)
        return cluster.history.barrier_index > old_index

    cluster.run_until(has_acknowledged_barrier, timeout_s, step_s=0.2)
    cluster.run_until(cluster.has_converged, timeout_s, step_s=0.1)


def run_seed(seed, workload_type=RandomWorkload):
    """Return the run's event counts, or raise with the seed in a note."""
    try:
        member_count = MEMBER_COUNTS[seed % len(MEMBER_COUNTS)]
        cluster = SimulatedCluster(seed, member_count, workload_type.max_lease_duration_s)
        workload = workload_type(cluster)
        cluster.run_for(FAULT_PERIOD_S)
        workload.clear_faults()
        lease_duration_s = min(node.lease_duration_s for node in workload.nodes)
        check_progress(cluster, PROGRESS_TIMEOUT_LEASES * lease_duration_s)
    except Exception as error:
        error.add_note(f"failing seed: {seed}")
        raise
    return cluster.counters + Counter(elections=len(cluster.history.leaders))


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
