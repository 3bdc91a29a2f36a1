"""The rollout simulation with fences, by which a leader rules out an activation in a lost registry."""

from unittest.mock import patch

import pytest

from tenbridge.rollout.recovery import is_record_rolled_back, select_newest_record
from tenbridge.rollout.state import RolloutState
from tests.simulation import rollout_simulation
from tests.simulation.rollout_simulation import ReconfiguredWorld, SimulatedLeader, simulate_rollouts


class FencingLeader(SimulatedLeader):
    def __init__(self, world):
        super().__init__(world)
        self.inherited_fences = {}

    def lose_activation(self):
        """End the term and lose the registry. An announcement, if the fences allow one, stays in flight."""
        world, signed = self.world, rollout_simulation.wrap_message(self.state.record)
        for name in self.sites if self.state.may_announce_record else ():
            arrival_time = world.now + world.random.randint(1, 30)
            world.delayed_calls.append(
                (arrival_time, world.sites[name], lambda site: site.adopt_record(signed, world.now))
            )
        world.backups.append(world.registry)
        world.registry = rollout_simulation.RegistryContent()
        world.sites[world.random.choice(self.sites)].build_end_times[self.state.record.active] = (
            world.now + 30
        )
        raise rollout_simulation.TermEndedError

    def update_site(self, name):
        world, state = self.world, self.state
        version = state.record.active.version

        def read_fence(site):
            return self.read_witness(site) and site.record and max(site.fenced_below, site.active_version)

        def fence_versions(site):
            site.fenced_below = max(site.fenced_below, version)
            return self.read_witness(site)

        if name not in self.inherited_fences and (fenced_version := world.call_site(name, read_fence)):
            self.inherited_fences[name] = fenced_version
        state.observe_inherited_fences(self.inherited_fences)
        if not state.may_announce_record and world.call_site(name, fence_versions):
            state.observe_fence(name, version)
            if world.has_faults and world.random.random() < 0.2:
                self.lose_activation()
        if state.may_announce_record:
            super().update_site(name)
        elif world.sites[name].witness.get_highest_number("epoch") > self.epoch:
            raise rollout_simulation.TermEndedError


def select_valid_record(records):
    registered, *site_records = records
    is_rolled_back = is_record_rolled_back(registered, filter(None, site_records))
    return select_newest_record(site_records if is_rolled_back else records)


def simulate_fenced_rollouts(seeds):
    with patch.multiple(
        rollout_simulation, SimulatedLeader=FencingLeader, select_newest_record=select_valid_record
    ):
        for seed in seeds:
            simulate_rollouts(seed, ReconfiguredWorld)


def test_promises_hold_when_fences_end_the_raised_confirmation_count():
    simulate_fenced_rollouts([*range(1000), 4293, 5539, 5873, 10919])


def test_ignoring_the_inherited_fences_is_caught(monkeypatch):
    monkeypatch.setattr(
        RolloutState,
        "observe_inherited_fences",
        lambda state, _: setattr(state, "_knows_all_activations", True),
    )
    with pytest.raises(AssertionError, match="P5"):
        simulate_fenced_rollouts(range(0, 2_000, 2))
