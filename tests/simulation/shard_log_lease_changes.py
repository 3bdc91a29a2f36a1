"""The shard log's simulation, with replicas that restart with another `lease_duration_s`.

python -m tests.simulation.shard_log_lease_changes --seeds 100000 --processes 10
"""

from tests.simulation import shard_log_simulation
from tests.simulation.seeds import run_seeds

LEASE_DURATIONS_S = (2.0, 2.5, 6.0, 25.0, 25.0)


class LeaseChangeWorkload(shard_log_simulation.RandomWorkload):
    max_lease_duration_s = max(LEASE_DURATIONS_S)

    def __init__(self, cluster):
        super().__init__(cluster)
        for node in self.nodes:
            self.change_lease_duration(node)
        self._repeat(lambda: self.change_lease_duration(self._draw_node()), self.random.choice((1.5, 5.0)))

    def change_lease_duration(self, node):
        self.cluster.counters["change_lease_duration"] += 1
        node.lease_duration_s = self.random.choice(LEASE_DURATIONS_S)
        self.cluster.kill(node)
        self.cluster.schedule(self.random.random() * 0.1, node.start)


def run_seed(seed):
    return shard_log_simulation.run_seed(seed, LeaseChangeWorkload)


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
