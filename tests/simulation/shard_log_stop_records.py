"""The membership simulation with stop records: clean stops, restarts by `execv`, and old disks with records.

python -m tests.simulation.shard_log_stop_records --seeds 100000 --processes 10
"""

from dataclasses import replace

from tests.simulation import shard_log_membership
from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_lease_changes import LeaseChangeWorkload
from tests.simulation.shard_log_membership import LossMembershipWorkload, MembershipChanges
from tests.simulation.shard_log_simulation import RandomWorkload

POLL_DURATION_S = 0.01


def enable_stop_records(cluster):
    cluster.has_stop_records = True
    for node in cluster.nodes.values():
        if node.core is not None:
            node.core.tokens.is_enabled = True


def poll_nodes(cluster, node):
    if node.core is not None:
        names = [name for name in cluster.names if name != node.name]
        node.core.tokens.start_poll()
        cluster.send_messages(node.name, [(name, node.core.tokens.create_request()) for name in names])


def stop_with_record(cluster, node):
    if node.core is not None:
        record = node.core.create_stop_record(is_stored=True)
        cluster.kill(node)
        node.disk = replace(node.disk, stop_record=record)


def stop_after_poll(cluster, *nodes):
    for node in nodes:
        poll_nodes(cluster, node)
    cluster.run_for(POLL_DURATION_S)
    for node in nodes:
        stop_with_record(cluster, node)


def stop_for_exec(cluster, node):
    if node.core is not None:
        record = node.core.create_stop_record(is_stored=False)
        cluster.kill(node)
        node.inherited_record = record


class PlannedRestarts:
    """Another node is often absent at the next start, and an old disk is often one with a record."""

    def __init__(self, cluster):
        enable_stop_records(cluster)
        super().__init__(cluster)
        self._stopped_disks = {node.name: [] for node in self.nodes}
        self._repeat(self.restart_nodes, self.random.choice((1.0, 3.0, 6.0)))

    def restart_nodes(self):
        for node in self.random.sample(self.nodes, self.random.choice((1, 1, 2))):
            poll_nodes(self.cluster, node)
            self.cluster.schedule(self.random.random() * 2 * POLL_DURATION_S, self._restart_node, node)
        if self.random.random() < 0.7:
            fault = self.random.choice((self.crash_node, self.isolate_node))
            self.cluster.schedule(self.random.random() * 4 * POLL_DURATION_S, self._run_fault, fault)

    def _run_fault(self, fault):
        if not self.is_healed:
            fault(self._draw_node())

    def _restart_node(self, node):
        if self.is_healed or node.core is None:
            return
        self.random.choice((stop_with_record, stop_with_record, stop_for_exec))(self.cluster, node)
        if node.disk.stop_record is not None:
            self._stopped_disks[node.name].append(node.disk)
        if self.random.random() < 0.3:
            self._backups[node.name] += self._stopped_disks[node.name][-2:] * 5
            self.damage_disk(node)
        self.cluster.schedule(self.random.random() * 0.3, self._start_node, node)

    def _start_node(self, node):
        node.start()
        self.cluster.schedule(2.0, self._count_confirmation, node.core)

    def _count_confirmation(self, core):
        if core is not None and core.recovery.is_disk_confirmed:
            self.cluster.counters["confirmed_disks"] += 1
            self.cluster.counters["omitted_peers"] += core.recovery._has_silent_peer


class StopRecordWorkload(MembershipChanges, PlannedRestarts, RandomWorkload):
    pass


class FixedMembersWorkload(StopRecordWorkload):
    """The site's other nodes are only witnesses, and every record names the current configuration."""

    def choose_members(self):
        pass


class ReplayWorkload(StopRecordWorkload):
    """Few other faults, and a disk that returns with its record after a later process has written.

    Random faults almost never put these steps in order.
    """

    def __init__(self, cluster):
        super().__init__(cluster)
        self._other_fault_rate = self.random.choice((0.0, 0.05, 0.2))
        self._run_steps(self._generate_replays())

    def inject_fault(self):
        if self.random.random() < self._other_fault_rate:
            super().inject_fault()

    def restart_nodes(self):
        if self.random.random() < self._other_fault_rate:
            super().restart_nodes()

    def choose_members(self):
        if self.random.random() < 2 * self._other_fault_rate:
            super().choose_members()

    def _run_steps(self, steps):
        if not self.is_healed:
            self.cluster.schedule(next(steps), self._run_steps, steps)

    def _generate_replays(self):
        cluster, random = self.cluster, self.random
        while True:
            yield random.uniform(1, 3)
            node, *others = random.sample(self.nodes, len(self.nodes))
            others.sort(key=lambda each: not each.has_replica)
            stopped_nodes = [node, others[0]][: random.choice((1, 1, 2))]
            for each in stopped_nodes:
                poll_nodes(cluster, each)
                yield POLL_DURATION_S
                stop_with_record(cluster, each)
            backups = {each: each.disk for each in stopped_nodes}
            if random.random() < 0.3:
                node.disk = replace(node.disk, stop_record=None)
            for each in random.sample(others, random.choice((0, 1, 1, 2))):
                cluster.blocked_links |= {(node.name, each.name), (each.name, node.name)}
            for each in stopped_nodes:
                each.start()
            yield random.uniform(0, 2)
            if len(stopped_nodes) > 1 and random.random() < 0.5:
                self._roll_back(others[0], backups[others[0]])
                yield random.uniform(0, 1)
            cluster.isolate(others[0])
            yield random.uniform(0, 2)
            self.submit_writes()
            yield 0.1
            others[1].crash()
            cluster.blocked_links.clear()
            self._roll_back(node, backups[node])
            yield random.uniform(2, 4)
            others[1].start()

    def _roll_back(self, node, disk):
        if not any(other.has_lost_data for other in self.nodes if other is not node):
            self.cluster.counters["replayed_records"] += disk.stop_record is not None
            node.replace_disk(disk)
            node.start()


class LeaseStopRecordWorkload(MembershipChanges, PlannedRestarts, LeaseChangeWorkload):
    def change_lease_duration(self, node):
        if self.random.random() < 0.7:
            stop_with_record(self.cluster, node)
        super().change_lease_duration(node)


class LossStopRecordWorkload(PlannedRestarts, LossMembershipWorkload):
    pass


WORKLOAD_TYPES = (
    StopRecordWorkload,
    FixedMembersWorkload,
    *[ReplayWorkload] * 3,
    LeaseStopRecordWorkload,
    LossStopRecordWorkload,
)


def run_seed(seed):
    return shard_log_membership.run_seed(seed, WORKLOAD_TYPES)


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
