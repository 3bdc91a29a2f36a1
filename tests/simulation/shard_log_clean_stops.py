"""The shard log's three simulations, with clean stops. Another replica is often absent at the next start.

python -m tests.simulation.shard_log_clean_stops --seeds 100000 --processes 10
"""

from tests.simulation import shard_log_generations, shard_log_simulation
from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_lease_changes import LeaseChangeWorkload


def stop_cleanly(cluster, node):
    if node.core is not None:
        cluster.send_messages(node.name, node.core.create_stop_notice(cluster.names))
        cluster.kill(node)


class CleanStops:
    def __init__(self, cluster):
        super().__init__(cluster)
        self._repeat(self.restart_cleanly, self.random.choice((1.0, 3.0)))

    def restart_cleanly(self):
        node, absent_node = self._draw_node(), self._draw_node()
        stop_cleanly(self.cluster, node)
        self._backups[node.name].append(node.disk)
        if self.random.random() < 0.7:
            self.random.choice((self.crash_node, self.isolate_node))(absent_node)
        if self.random.random() < 0.3:
            self.damage_disk(node)
        self.cluster.schedule(self.random.random() * 0.3, node.start)


class CleanStopWorkload(CleanStops, shard_log_simulation.RandomWorkload):
    pass


class CleanStopLeaseWorkload(CleanStops, LeaseChangeWorkload):
    def change_lease_duration(self, node):
        stop_cleanly(self.cluster, node)
        super().change_lease_duration(node)


class CleanStopLossWorkload(CleanStops, shard_log_generations.LossWorkload):
    pass


def run_seed(seed):
    if seed % 5 == 0:
        return shard_log_generations.run_seed(seed, CleanStopLossWorkload)
    return shard_log_simulation.run_seed(seed, CleanStopLeaseWorkload if seed % 5 == 1 else CleanStopWorkload)


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
