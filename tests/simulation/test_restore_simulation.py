"""A restore never merges histories under random faults, and each rule of `RecoveryState` is needed."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tenbridge.gateway.writes import restore_plan
from tenbridge.storage.recovery_state import RecoveryState
from tests.simulation.restore_simulation import run_seed
from tests.simulation.shard_log_checkers import GuaranteeViolationError

EXPECTED_EVENTS = {
    *("old_disks", "damage_disks", "interruptions", "snapshots", "refusals"),
    *("begin_empty", "begin_interrupted", "begin_restoring", "discard_diverged", "keep_diverged"),
    *("ended_restored", "ended_intact", "ended_kept"),
}


@pytest.mark.parametrize("first_seed", [0, 60])
def test_shard_holds_one_history(first_seed):
    counters = sum(map(run_seed, range(first_seed, first_seed + 60)), Counter())
    assert counters.keys() >= EXPECTED_EVENTS
    assert counters["final_writes"] == 60


def change_state(name, **changes):
    """Return a method of `RecoveryState` that sees other values of some fields."""
    method = getattr(RecoveryState, name)
    return name, lambda state, *arguments: method(replace(state, **changes), *arguments)


def change_history(*names, **changes):
    def wrap_method(method):
        return lambda state, history, *arguments: method(state, history._replace(**changes), *arguments)

    return [(name, wrap_method(getattr(RecoveryState, name))) for name in names]


def classify_without_generation(state, history, backup, classify_shard=RecoveryState.classify_shard):
    return classify_shard(replace(state, import_generation=history.generation), history, backup)


def contains_preceding_entry(state, history, entry, contains_entry=RecoveryState._contains_entry):
    return contains_entry(replace(state, import_index=state.import_index - 1), history, entry)


accepts_import = RecoveryState.accepts_import
MUTATIONS = {
    "writes_after_a_loss": (
        [("refuses_writes", lambda state, _: state.is_restoring)],
        "write_before_recovery",
    ),
    "import_into_a_nonempty_shard": (
        change_history("classify_shard", "apply_action", is_empty=True),
        "verbatim_import",
    ),
    "import_of_another_backup": (
        [("accepts_import", lambda state, _, generation: accepts_import(state, state.backup_id, generation))],
        "verbatim_import",
    ),
    "finish_after_a_loss": (
        [
            (
                "accepts_import",
                lambda state, backup_id, _: accepts_import(state, backup_id, state.import_generation),
            ),
            ("classify_shard", classify_without_generation),
            ("get_revision", lambda state, _: str(state.change_count)),
        ],
        "verbatim_import",
    ),
    "revision_without_the_generation": (
        [("get_revision", lambda state, _: str(state.change_count))],
        "write_before_recovery",
    ),
    "revision_without_the_change_count": (
        [("get_revision", lambda _, generation: str(generation))],
        "late_discard",
    ),
    "history_from_before_an_import": ([change_state("_contains_entry", import_index=0)], "single_history"),
    "backup_that_directly_precedes_a_discard": (
        [("_contains_entry", contains_preceding_entry)],
        "single_history",
    ),
    "every_shard_is_intact": ([("_contains_entry", lambda *_: True)], "single_history"),
}


def find_violation(expected_guarantee):
    for seed in range(500):
        try:
            run_seed(seed)
        except GuaranteeViolationError as violation:
            if violation.guarantee == expected_guarantee:
                return violation
    return None


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_checkers_expose_a_disabled_rule(mutation, monkeypatch):
    replacements, expected_guarantee = MUTATIONS[mutation]
    for name, replacement in replacements:
        monkeypatch.setattr(RecoveryState, name, replacement)
    assert find_violation(expected_guarantee)


def test_checkers_expose_a_finish_of_another_clients_import(monkeypatch):
    plan_finish = restore_plan.plan_finish

    def plan_without_revisions(request, reports, **options):
        return plan_finish(replace(request, revisions=[]), reports, **options)

    monkeypatch.setattr(restore_plan, "plan_finish", plan_without_revisions)
    assert find_violation("verbatim_import")
