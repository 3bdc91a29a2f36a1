import pytest

from tenbridge.training.aggregation import MaskedSum
from tenbridge.training.coordinator_round import CoordinatorRound, Phase
from tests.simulation.round_simulation import simulate_seed

SEEDS = range(100)


def test_rounds_end_and_count_each_update_once():
    outcomes = [simulate_seed(seed) for seed in SEEDS]
    assert outcomes.count(None) > len(SEEDS) / 3
    assert {Phase.TRAIN, Phase.SHARE, Phase.MASK} <= set(outcomes)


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
