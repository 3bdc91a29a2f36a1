import pytest

from tenbridge.protocol.training import MODEL_SUM_KINDS, SumKind
from tenbridge.training.aggregation import MaskedSum
from tenbridge.training.coordinator_round import CoordinatorRound, Phase
from tenbridge.training.quorum import QuorumPolicy
from tests.simulation.round_simulation import simulate_seed

SEEDS = range(200)


def test_rounds_end_and_count_each_update_once():
    outcomes = [simulate_seed(seed, has_pairless_sites=False) for seed in SEEDS]
    for kind in MODEL_SUM_KINDS:
        failed_phases = [outcome[kind] for outcome in outcomes]
        assert failed_phases.count(None) > len(SEEDS) / 3
        assert {Phase.TRAIN, Phase.SHARE, Phase.MASK} <= set(failed_phases)


def test_sums_end_independently_when_sites_have_no_pairs():
    outcomes = [simulate_seed(seed) for seed in SEEDS]
    for kind in MODEL_SUM_KINDS:
        failed_phases = [outcome[kind] for outcome in outcomes]
        assert failed_phases.count(None) > len(SEEDS) / 4
        assert {Phase.TRAIN, Phase.SHARE, Phase.MASK} <= set(failed_phases)
    assert {SumKind.WEIGHTS: Phase.TRAIN, SumKind.STATISTICS: None} in outcomes


def test_checker_detects_a_sum_of_fewer_than_three_sites(monkeypatch):
    monkeypatch.setattr(QuorumPolicy, "compute_required_contributors", lambda self, threshold: threshold)
    with pytest.raises(AssertionError, match="unmasked the"):
        for seed in SEEDS:
            simulate_seed(seed)


def test_seed_determines_the_outcome():
    assert [simulate_seed(seed) for seed in range(10)] == [simulate_seed(seed) for seed in range(10)]


def test_checker_detects_missing_deduplication(monkeypatch):
    add_update = MaskedSum.add_update

    def add_update_again(self, site, header, payload):
        if not self._is_closed:
            self._headers.pop(site, None)
        add_update(self, site, header, payload)

    monkeypatch.setattr(MaskedSum, "add_update", add_update_again)
    with pytest.raises(Exception, match="masks did not cancel"):
        for seed in SEEDS:
            simulate_seed(seed)


def test_checker_detects_missing_deadlines(monkeypatch):
    monkeypatch.setattr(CoordinatorRound, "get_deadline", lambda self, phase: float("inf"))
    with pytest.raises(AssertionError):
        for seed in SEEDS:
            simulate_seed(seed)
