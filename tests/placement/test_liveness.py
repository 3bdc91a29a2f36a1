"""With one node dead for ever and a spare, every shard regains three serving voters.

The planner runs against the voter changes of the real `Reconfiguration`, and the real rule of the reports.
"""

from types import SimpleNamespace

import pytest

from tenbridge.placement.planning import list_settled_voters
from tenbridge.placement.progress import describe_placement
from tenbridge.protocol.configuration import create_configuration
from tenbridge.replication.membership import Reconfiguration
from tests.placement.site_model import REPAIR_DELAY_S, SiteModel

TIMING = SimpleNamespace(quorum_timeout_s=3, demotion_timeout_s=15, election_timeout_s=1)
SEED_COUNT = 40
MAX_REPAIR_STEP_COUNT = 700


class ReconfiguringSite(SiteModel):
    """Each shard's log changes its voters one at a time. A running replica has every entry."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.configurations = {shard: create_configuration(names) for shard, names in self.voters.items()}
        self.leaders = {}

    def is_running(self, name, shard):
        return name not in self.death_times and shard in self.opened.get(name, ())

    def elect_leader(self, shard):
        configuration = self.configurations[shard]
        candidates = [name for name in configuration.voters if self.is_running(name, shard)]
        if len(candidates) < configuration.quorum_size:
            return None
        if self.leaders.get(shard) not in candidates:
            self.leaders[shard] = candidates[0]
        return self.leaders[shard]

    def report_voters(self, name, shard):
        return list_settled_voters(self.configurations[shard]) if name == self.elect_leader(shard) else None

    def describe_follower(self, name, shard):
        is_running = self.is_running(name, shard)
        reply_time = self.time if is_running else self.death_times.get(name, self.time - 2)
        return SimpleNamespace(reply_time=reply_time, match_index=1, exchange_index=1, is_running=is_running)

    def create_reconfiguration(self, leader, shard):
        configuration = self.configurations[shard]
        followers = {
            name: self.describe_follower(name, shard) for name in configuration.replicas if name != leader
        }
        leadership = SimpleNamespace(
            followers=followers,
            voters={name: followers[name] for name in configuration.voters if name != leader},
            keeps_up=lambda follower, _: follower.is_running,
        )
        log = SimpleNamespace(configuration=configuration, commit_index=1, configuration_index=1)
        reconfiguration = Reconfiguration(leader, leadership, log, None, TIMING)
        reconfiguration.members, reconfiguration.observers = configuration.assign_target(
            self.placement.list_voters(shard), self.placement.list_learners(shard)
        ).target
        return reconfiguration

    def change_voters(self, shard):
        for _ in range(self.random.randrange(4)):
            if (leader := self.elect_leader(shard)) is None:
                break
            reconfiguration = self.create_reconfiguration(leader, shard)
            if (configuration := reconfiguration.plan_change(self.time)) is not None:
                self.configurations[shard] = configuration
            elif reconfiguration.must_resign(self.time):
                self.leaders[shard] = next(
                    name
                    for name in self.configurations[shard].voters
                    if name in reconfiguration.members and self.is_running(name, shard)
                )
        self.voters[shard] = set(self.configurations[shard].voters)

    def kill_random_node(self):
        self.run_steps(self.random.randrange(60))
        names = [node.name for node in self.placement.nodes if node.name not in self.death_times]
        self.death_times[self.random.choice(names)] = self.time
        self.run_steps(REPAIR_DELAY_S + 1)

    def is_repaired(self):
        return all(
            len(self.list_serving_nodes(shard).intersection(self.placement.list_voters(shard))) == 3
            for shard in self.voters
        )

    def run_until(self, condition):
        for _ in range(MAX_REPAIR_STEP_COUNT):
            if condition():
                return True
            self.run_step()
        return False


@pytest.mark.parametrize(
    ("node_count", "target_count"), [(3, 4), (3, 5), (3, 6), (4, 3), (5, 4), (6, 3), (4, 6), (6, 5)]
)
def test_resize_ends_after_a_permanent_death(node_count, target_count):
    def is_finished(seed):
        site = ReconfiguringSite(seed, node_count, 1)
        site.resize(range(target_count + 1), spare_count=1)
        site.kill_random_node()
        return site.run_until(lambda: site.is_repaired() and not site.placement.is_moving)

    assert [seed for seed in range(SEED_COUNT) if not is_finished(seed)] == []


@pytest.mark.parametrize(("node_count", "target_count"), [(3, 6), (4, 8)])
def test_spare_takes_over_while_a_resize_awaits_its_hosts(node_count, target_count):
    def is_repaired(seed):
        site = ReconfiguringSite(seed, node_count, 1)
        site.resize(range(target_count + 1), spare_count=1)
        site.death_times |= {f"n{index}": 0 for index in range(node_count + 1, target_count + 1)}
        site.kill_random_node()
        return site.run_until(site.is_repaired)

    assert [seed for seed in range(SEED_COUNT) if not is_repaired(seed)] == []


def test_status_names_a_silent_voter_without_a_target():
    site = ReconfiguringSite(0, 3, 1)
    site.death_times["n1"] = 0
    site.run_steps(REPAIR_DELAY_S)
    assert site.placement.get_node("n1").shards and not site.placement.get_node("n1").target_shards
    assert (
        "n1 does not answer" in describe_placement(site.placement, site.create_reports(), False, 0).blockers
    )
