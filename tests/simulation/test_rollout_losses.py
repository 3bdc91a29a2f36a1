"""A fixed set of seeds with old and empty disks, and proof that the checkers catch each disabled rule."""

import re
from collections import Counter
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tenbridge.coordinator.rollout_driver import RolloutDriver
from tenbridge.coordinator.weights import WeightsFetcher
from tenbridge.coordinator.witnesses import Witnesses
from tenbridge.rollout.voters import Voters
from tests.simulation.rollout_loss_simulation import simulate_losses

FULL_RECOVERY, TAKEOVER = "tenbridge.coordinator.full_recovery", "tenbridge.coordinator.takeover"


def test_promises_hold_with_old_and_empty_disks():
    counts = sum(map(simulate_losses, range(100)), Counter())
    faults = {"old_disk", "empty_disk", "lost_majority", "lost_consortium", "late_gateway", "restore"}
    assert faults | {"full_recovery", "failed_operation", "unknown_operation"} <= counts.keys()


def test_seed_determines_the_run():
    assert list(map(simulate_losses, range(3))) == list(map(simulate_losses, range(3)))


def find_violation(seed):
    try:
        simulate_losses(seed)
    except AssertionError as error:
        return str(error)
    return ""


def falsify_statuses(monkeypatch, **changes):
    """The repetition of a void election is disabled too, because it would end the leader's term in time."""
    can_vote = Voters.can_vote
    monkeypatch.setattr(
        Voters, "can_vote", lambda self, site, each: can_vote(self, site, replace(each, **changes))
    )
    monkeypatch.setattr(Voters, "is_election_void", lambda _: False)


def count_recovering_sites(monkeypatch):
    falsify_statuses(monkeypatch, is_recovering=False)


def count_empty_sites(monkeypatch):
    falsify_statuses(monkeypatch, has_record=True)


def recover_without_absent_sites(monkeypatch):
    def list_absent_sites(voters, answering_sites):
        return [] if voters.is_quorum(answering_sites) else list(voters.sites)

    monkeypatch.setattr(Voters, "list_absent_sites", list_absent_sites)


def omit_jump(monkeypatch):
    monkeypatch.setattr(f"{FULL_RECOVERY}.compute_recovery_version", lambda highest, _: highest + 1)


def serve_old_version_during_recovery(monkeypatch):
    monkeypatch.setattr(f"{TAKEOVER}.activate_recovery_version", lambda checkpoint, *_: checkpoint)


def roll_back_without_weights(monkeypatch):
    monkeypatch.setattr(WeightsFetcher, "fetch_from_holders", AsyncMock(return_value=True))


def finish_repair_at_once(monkeypatch):
    async def finish_repair(driver, site, report):
        await driver._witnesses.finish_repair(site, report.status.generation, 0)

    monkeypatch.setattr(RolloutDriver, "_finish_repair", finish_repair)


def report_failure_without_a_majority(monkeypatch):
    monkeypatch.setattr(Witnesses, "store_abandoned_at_quorum", AsyncMock())


@pytest.mark.parametrize(
    ("mutate", "expected_violation"),
    [
        (count_recovering_sites, "P5|P6|P10"),
        (count_empty_sites, "P5|P6|P10"),
        (recover_without_absent_sites, "P5|P6|P10"),
        (omit_jump, "P5|P6|P10"),
        (serve_old_version_during_recovery, "P5"),
        (roll_back_without_weights, "TimeoutError"),
        (finish_repair_at_once, "P5|P6"),
        (report_failure_without_a_majority, "a failed operation took effect"),
    ],
)
def test_disabled_rule_is_caught(monkeypatch, mutate, expected_violation):
    mutate(monkeypatch)
    assert any(re.search(expected_violation, find_violation(seed)) for seed in range(200))
