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
from tenbridge.protocol.training import MODEL_SUM_KINDS, RevealedShares, SumKind, TrainStep
from tenbridge.training.coordinator_round import Phase
from tenbridge.training.errors import RoundFailedError
from tests.training.support import SITES, ModelRound

TICK_S = 0.25


class RoundSimulation:
    """Both sums share the clock, the network and the faults of a site.

    Without faults, the network still delays, reorders and duplicates, and both sums must succeed.
    """

    def __init__(self, seed, *, has_faults, has_pairless_sites):
        self._random = generator = random.Random(seed)
        self.timeout_s = generator.choice([0.01, 3, 20, 60, 600]) if has_faults else 600
        sites = SITES[: generator.randint(1, 7)]
        self.models = {
            kind: ModelRound(len(sites), timeout_s=self.timeout_s, seed=2 * seed + index, kind=kind)
            for index, kind in enumerate(MODEL_SUM_KINDS)
        }
        self.now = 0.0
        self.failed_phases = dict.fromkeys(MODEL_SUM_KINDS)
        self._loss_rate = generator.choice([0, 0.1, 0.4]) if has_faults else 0
        self._max_delay_s = generator.choice([0.01, 0.3, 3])
        self._events = []
        self._sequence = itertools.count()
        # A site's entry is None while its node has no state for the round.
        self._nodes = dict.fromkeys(sites)
        self._pause_end_times = defaultdict(float)
        self._training_end_times = {site: generator.choice([0, 1, 30]) for site in sites}
        opted_out = {site for site in sites if has_faults and generator.random() < 0.1}
        self._fault_rate = generator.choice([0, 0.01, 0.05]) if has_faults else 0
        without_pairs = set()
        if has_faults and has_pairless_sites:
            pairless_share = generator.choice([0, 0, 0.4, 1])
            without_pairs = {site for site in sites if generator.random() < pairless_share}
        self._abstaining_sites = {SumKind.WEIGHTS: opted_out | without_pairs, SumKind.STATISTICS: opted_out}
        self._revealed_shares = defaultdict(set)

    def run_round(self):
        """Record in `failed_phases` where each sum failed."""
        kinds = list(MODEL_SUM_KINDS)
        for phase in list(Phase)[:-1]:
            failed_kinds = self._run_phase(phase, kinds)
            self.failed_phases |= dict.fromkeys(failed_kinds, phase)
            kinds = [kind for kind in kinds if kind not in failed_kinds]
        for kind in kinds:
            self.models[kind].check_aggregate()
        for kind in self._run_phase(Phase.EVALUATE, kinds[:1]):
            coordinator = self.models[kind].coordinator
            assert len(coordinator.get_reports()) < coordinator.threshold

    def check_round_ended_in_time(self):
        assert self.now <= self.timeout_s + TICK_S

    def check_revealed_shares(self):
        """Delivers the remaining delayed messages first. Covers the sums that failed, too."""
        self._advance_time(float("inf"))
        for (kind, _, _), shares in self._revealed_shares.items():
            assert len(shares) == 1
            contributors, members = set(self.models[kind].coordinator.contributors), set(self._nodes)
            assert not contributors & self._abstaining_sites[kind]
            assert 3 * len(contributors) > 2 * len(members - self._abstaining_sites[kind])
            assert len(contributors) >= 3 or len(members) < 3, f"unmasked the {kind} of {contributors}"

    def _run_phase(self, phase, kinds):
        """Return the sums that failed."""
        running = {kind: self.models[kind].coordinator for kind in kinds}
        failed_kinds = []
        for coordinator in running.values():
            coordinator.start_phase(phase, self.now)
        while True:
            for kind, coordinator in list(running.items()):
                try:
                    if coordinator.check_phase(self.now):
                        del running[kind]
                except RoundFailedError:
                    failed_kinds.append(kind)
                    del running[kind]
            if not running:
                return failed_kinds
            for kind, coordinator in running.items():
                assert self.now < coordinator.get_deadline(phase)
                for site in coordinator.awaited_sites:
                    self._send(partial(self._receive_step, kind, phase, site, coordinator.create_step(site)))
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

    def _receive_step(self, kind, phase, site, step):
        if self._random.random() < self._fault_rate:
            self._inject_fault(site)
        if self.now < self._pause_end_times[site]:
            return
        if self._nodes[site] is None and isinstance(step, TrainStep):
            self._nodes[site] = {each: self._create_node(each, site) for each in MODEL_SUM_KINDS}
        node = self._nodes[site] and self._nodes[site][kind]
        try:
            if node is None:
                raise NotFoundError("restarted")
            result = None if self.now < self._training_end_times[site] else node.run_step(step)
        except TenbridgeError as error:
            result = error
        if isinstance(result, RevealedShares):
            for owner, share in result.by_owner.items():
                self._revealed_shares[kind, site, owner].add(share)
        self._send(partial(self._receive_reply, kind, phase, site, node, result))

    def _create_node(self, kind, site):
        node = self.models[kind].create_site(site)
        node.abstention_reason = "opted out of training" if site in self._abstaining_sites[kind] else None
        return node

    def _inject_fault(self, site):
        if self._random.random() < 0.3:
            self._nodes[site] = None
        else:
            self._pause_end_times[site] = self.now + self._random.choice([1, 5, 1000])

    def _receive_reply(self, kind, phase, site, node, result):
        coordinator = self.models[kind].coordinator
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
            self.models[kind].sites[site] = node
        coordinator.record_result(phase, site, result)


def simulate_seed(seed, *, has_pairless_sites=True):
    """Every fifth seed has no faults. Returns the phase in which each sum failed, or None."""
    has_faults = seed % 5 != 0
    simulation = RoundSimulation(seed, has_faults=has_faults, has_pairless_sites=has_pairless_sites)
    try:
        simulation.run_round()
        for kind, model in simulation.models.items():
            assert has_faults or model.coordinator.contributors == model.policy.members
            assert has_faults or simulation.failed_phases[kind] is None
        simulation.check_round_ended_in_time()
        simulation.check_revealed_shares()
    except Exception as error:
        error.add_note(f"failing seed={seed}")
        raise
    return simulation.failed_phases


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    outcomes = Counter(
        f"{kind} aggregated" if phase is None else f"{kind} failed in {phase}"
        for seed in range(first_seed, first_seed + seed_count)
        for kind, phase in simulate_seed(seed).items()
    )
    print(dict(outcomes))
