"""A fixed set of seeds, and proof that the checkers catch a disabled safety rule."""

import pytest
from msgspec.structs import replace

from tenbridge.protocol.versions import ReservationReply, RolloutRecord
from tenbridge.rollout.quorums import change_membership
from tenbridge.rollout.recovery import recover_checkpoint
from tenbridge.rollout.state import RolloutState
from tenbridge.rollout.witness import WitnessState
from tests.simulation.rollout_coordinator_simulation import simulate_coordinators
from tests.simulation.rollout_simulation import ReconfiguredWorld, simulate_rollouts

ROLLOUT_SEEDS = range(500)
COORDINATOR_SEEDS = range(40)


def run_all_seeds(simulate, seeds):
    return [simulate(seed) for seed in seeds]


def test_rollout_logic_keeps_its_promises():
    counts = run_all_seeds(simulate_rollouts, ROLLOUT_SEEDS)
    assert {"retired", "skipped", "rejected", "restore", "members", "upgrade"} <= set().union(*counts)


def test_promises_hold_when_reconfiguration_and_registry_loss_coincide():
    """Odd seeds add an upgrade from 0.1.0. The last three remove a site during its rollout."""
    for seed in (*range(1000), 4293, 8283, 9007):
        simulate_rollouts(seed, ReconfiguredWorld)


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


def test_retirement_quorum_that_blocks_only_unfiltered_searches_is_caught(monkeypatch):
    quorum = property(lambda record: len(record.members) - record.required + 1 + record.retirement_margin)
    monkeypatch.setattr(RolloutRecord, "retirement_quorum", quorum)
    with pytest.raises(AssertionError, match="P5"):
        run_all_seeds(simulate_rollouts, ROLLOUT_SEEDS)


def test_confirming_a_stored_record_by_a_majority_is_caught(monkeypatch):
    count = property(lambda record: min(record.required, len(record.members) // 2 + 1))
    monkeypatch.setattr(RolloutRecord, "confirmation_count", count)
    with pytest.raises(AssertionError, match="P5"):
        run_all_seeds(simulate_rollouts, ROLLOUT_SEEDS)


def test_setting_majority_confirms_at_every_takeover_is_caught(monkeypatch):
    def recover_with_majority(*arguments):
        checkpoint = recover_checkpoint(*arguments)
        is_upgraded = RolloutState.plan_checkpoint is plan_checkpoint
        return replace(checkpoint, record=replace(checkpoint.record, majority_confirms=is_upgraded))

    plan_checkpoint = RolloutState.plan_checkpoint
    monkeypatch.setattr("tests.simulation.rollout_simulation.recover_checkpoint", recover_with_majority)
    with pytest.raises(AssertionError, match="P5"):
        run_all_seeds(simulate_rollouts, ROLLOUT_SEEDS)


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
