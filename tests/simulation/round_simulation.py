"""Runs the round state machines under seeded loss, delay, duplication, pauses and crashes.

Many seeds: python -m tests.simulation.round_simulation FIRST_SEED SEED_COUNT
"""

import heapq
import itertools
import random
import sys
from collections import Counter, defaultdict
from functools import partial

from tenbridge.errors import NotFoundError, TenbridgeError
from tenbridge.protocol.training import RevealedShares, TrainStep
from tenbridge.training.coordinator_round import Phase
from tenbridge.training.errors import RoundFailedError
from tests.training.support import ModelRound

TICK_S = 0.25


class RoundSimulation:
    """Without faults, the network still delays, reorders and duplicates, and the round must succeed."""

    def __init__(self, seed, *, has_faults):
        self._random = generator = random.Random(seed)
        self.timeout_s = generator.choice([0.01, 3, 20, 60, 600]) if has_faults else 600
        self.model = ModelRound(generator.randint(1, 7), timeout_s=self.timeout_s, seed=seed)
        self.now = 0.0
        self._coordinator = self.model.coordinator
        self._loss_rate = generator.choice([0, 0.1, 0.4]) if has_faults else 0
        self._max_delay_s = generator.choice([0.01, 0.3, 3])
        self._events = []
        self._sequence = itertools.count()
        # A site's entry is None while its node has no state for the round.
        self._nodes = dict.fromkeys(self.model.sites)
        self._pause_end_times = defaultdict(float)
        self._training_end_times = {site: generator.choice([0, 1, 30]) for site in self._nodes}
        self._abstaining_sites = {site for site in self._nodes if has_faults and generator.random() < 0.1}
        self._fault_rate = generator.choice([0, 0.01, 0.05]) if has_faults else 0
        self._revealed_shares = defaultdict(set)

    def run_round(self):
        """Return the phase in which the round failed, or None."""
        try:
            for phase in Phase:
                if phase is Phase.EVALUATE:
                    break
                self._run_phase(phase)
        except RoundFailedError:
            return self._coordinator.phase
        self.model.check_aggregate()
        self._check_contributors()
        self._run_evaluation()
        return None

    def check_round_ended_in_time(self):
        assert self.now <= self.timeout_s + TICK_S

    def check_one_kind_of_share(self):
        """Delivers the remaining delayed messages first."""
        self._advance_time(float("inf"))
        assert all(len(shares) == 1 for shares in self._revealed_shares.values())

    def _run_evaluation(self):
        try:
            self._run_phase(Phase.EVALUATE)
        except RoundFailedError:
            assert len(self._coordinator.get_reports()) < self._coordinator.threshold

    def _check_contributors(self):
        contributors, members = set(self._coordinator.contributors), set(self._nodes)
        assert not contributors & self._abstaining_sites
        assert 3 * len(contributors) > 2 * len(members - self._abstaining_sites)
        assert len(contributors) >= 3 or len(members) < 3

    def _run_phase(self, phase):
        self._coordinator.start_phase(phase, self.now)
        while not self._coordinator.check_phase(self.now):
            assert self.now < self._coordinator.get_deadline(phase)
            for site in self._coordinator.awaited_sites:
                self._send(partial(self._receive_step, phase, site, self._coordinator.create_step(site)))
            self._advance_time(self.now + TICK_S)

    def _advance_time(self, end_time):
        while self._events and self._events[0][0] <= end_time:
            self.now, _, deliver = heapq.heappop(self._events)
            deliver()
        self.now = end_time

    def _send(self, deliver):
        for _ in range(2 if self._random.random() < 0.1 else 1):
            if self._random.random() >= self._loss_rate:
                delay_s = self._random.uniform(0, self._max_delay_s)
                heapq.heappush(self._events, (self.now + delay_s, next(self._sequence), deliver))

    def _receive_step(self, phase, site, step):
        if self._random.random() < self._fault_rate:
            self._inject_fault(site)
        if self.now < self._pause_end_times[site]:
            return
        if self._nodes[site] is None and isinstance(step, TrainStep):
            self._nodes[site] = self.model.create_site(site)
            self._nodes[site].abstention_reason = (
                "no training pairs" if site in self._abstaining_sites else None
            )
        node = self._nodes[site]
        try:
            if node is None:
                raise NotFoundError("restarted")
            result = None if self.now < self._training_end_times[site] else node.run_step(step)
        except TenbridgeError as error:
            result = error
        if isinstance(result, RevealedShares):
            for owner, share in result.by_owner.items():
                self._revealed_shares[site, owner].add(share)
        self._send(partial(self._receive_reply, phase, site, node, result))

    def _inject_fault(self, site):
        if self._random.random() < 0.3:
            self._nodes[site] = None
        else:
            self._pause_end_times[site] = self.now + self._random.choice([1, 5, 1000])

    def _receive_reply(self, phase, site, node, result):
        coordinator = self._coordinator
        if isinstance(result, TenbridgeError):
            if phase is coordinator.phase:
                coordinator.record_failure(site, result)
            return
        coordinator.record_progress(site, self.now)
        if result is None:
            return
        if phase is Phase.MASK:
            try:
                coordinator.masked_sum.add_update(site, result, node.masked_payload)
            except TenbridgeError:
                assert coordinator.phase is not Phase.MASK
                return
            self.model.sites[site] = node
        coordinator.record_result(phase, site, result)


def simulate_seed(seed):
    """Every fifth seed has no faults. Returns the phase in which the round failed, or None."""
    has_faults = seed % 5 != 0
    simulation = RoundSimulation(seed, has_faults=has_faults)
    try:
        failed_phase = simulation.run_round()
        assert has_faults or simulation.model.coordinator.contributors == simulation.model.policy.members
        assert has_faults or failed_phase is None
        simulation.check_round_ended_in_time()
        simulation.check_one_kind_of_share()
    except Exception as error:
        error.add_note(f"failing seed={seed}")
        raise
    return failed_phase


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    outcomes = Counter(map(simulate_seed, range(first_seed, first_seed + seed_count)))
    print(
        {"aggregated" if phase is None else f"failed in {phase}": count for phase, count in outcomes.items()}
    )
