"""A fixed set of seeds, and proof that the checkers catch a disabled safety rule."""

import pytest
from msgspec.structs import replace

from tenbridge.protocol.versions import ReservationReply
from tenbridge.rollout.quorums import change_membership
from tenbridge.rollout.state import RolloutState
from tenbridge.rollout.witness import WitnessState
from tests.simulation.rollout_coordinator_simulation import simulate_coordinators
from tests.simulation.rollout_simulation import simulate_rollouts

ROLLOUT_SEEDS = range(500)
COORDINATOR_SEEDS = range(40)


def run_all_seeds(simulate, seeds):
    return [simulate(seed) for seed in seeds]


def test_rollout_logic_keeps_its_promises():
    counts = run_all_seeds(simulate_rollouts, ROLLOUT_SEEDS)
    assert {"retired", "skipped", "rejected", "restore", "members"} <= set().union(*counts)


def test_coordinator_keeps_its_promises():
    counts = run_all_seeds(simulate_coordinators, COORDINATOR_SEEDS)
    assert {"retired", "skipped", "restore", "pause"} <= set().union(*counts)


@pytest.mark.parametrize("simulate", [simulate_rollouts, simulate_coordinators])
def test_seed_determines_the_run(simulate):
    assert run_all_seeds(simulate, range(3)) == run_all_seeds(simulate, range(3))


@pytest.mark.parametrize("simulate", [simulate_rollouts, simulate_coordinators])
def test_dropping_the_retirement_wait_is_caught(monkeypatch, simulate):
    monkeypatch.setattr(RolloutState, "has_retired", lambda state, site: True)
    with pytest.raises(AssertionError, match=r"seed=\d+.*P5"):
        run_all_seeds(simulate, ROLLOUT_SEEDS)


def test_dropping_the_retirement_margin_is_caught(monkeypatch):
    monkeypatch.setattr(
        "tenbridge.rollout.state.change_membership",
        lambda *arguments: replace(change_membership(*arguments), retirement_margin=0),
    )
    with pytest.raises(AssertionError, match="P5"):
        run_all_seeds(simulate_rollouts, range(10_000))


def test_trusting_a_repaired_registry_for_the_active_version_is_caught(monkeypatch):
    monkeypatch.setattr(RolloutState, "may_miss_activation", False)
    with pytest.raises(AssertionError, match="P5: reported"):
        run_all_seeds(simulate_rollouts, range(10_000))


def test_dropping_the_registry_repair_is_caught(monkeypatch):
    monkeypatch.setattr("tenbridge.coordinator.takeover.select_recovered_manifests", lambda *_: [])
    with pytest.raises(AssertionError, match=r"P6|no progress"):
        run_all_seeds(simulate_coordinators, COORDINATOR_SEEDS)


def test_dropping_the_reservations_is_caught(monkeypatch):
    monkeypatch.setattr(WitnessState, "reserve_number", lambda _, each: ReservationReply(True, each.number))
    with pytest.raises(AssertionError, match="seed="):
        run_all_seeds(simulate_rollouts, range(10_000))
