from itertools import combinations

import msgspec
import pytest

from tenbridge.config import Settings
from tenbridge.protocol.status import BuildProgress
from tenbridge.protocol.versions import Manifest, ModelReference, RolloutRecord
from tenbridge.rollout.progress import (
    estimate_remaining_time,
    list_blockers,
    list_refusing_sites,
    select_poll_interval,
)
from tenbridge.rollout.quorums import change_membership, compute_activation_quorum, compute_required
from tenbridge.rollout.recovery import recover_checkpoint, select_recovered_manifests
from tenbridge.rollout.state import REPORT_FRESHNESS_S, RolloutState, SiteReport

TIMEOUT_S = 100


def create_manifest(version, **fields):
    model = ModelReference(version, f"digest-{version}", 8)
    return Manifest(model=model, encoder={}, **{"round": version - 1 or None, **fields})


def create_state(site_count=3, min_coverage=0.6):
    sites = [f"site-{index}" for index in range(site_count)]
    manifests = {1: create_manifest(1)}
    checkpoint = recover_checkpoint(None, None, manifests, sites, min_coverage, 0)
    settings = Settings(min_coverage=min_coverage, rollout_timeout_s=TIMEOUT_S)
    state = RolloutState(1, sites, settings, manifests, checkpoint)
    advance_state(state, 0)
    return state


def advance_state(state, now):
    while checkpoint := state.plan_checkpoint(now):
        assert checkpoint.record.supersedes(state.record)
        state.apply_checkpoint(checkpoint)
    return state.record.active.version, state.record.building and state.record.building.version


def publish_version(state, version, **fields):
    state.manifests[version] = create_manifest(version, **fields)
    return advance_state(state, 0)


def submit_reports(state, sites, now, remaining_s=0, sha256=None):
    builds = [
        BuildProgress(
            version=model.version,
            sha256=sha256 or model.sha256,
            ready=not remaining_s,
            fraction=0.5 if remaining_s else 1,
            estimated_remaining_s=remaining_s,
            blockers=["shard 3 lacks 7 vectors"] if remaining_s else [],
        )
        for model in state.record.models
    ]
    for site in sites:
        state.observe_report(
            site, SiteReport(time=now, record=state.record, builds=builds, holds_all_versions=True)
        )
    return advance_state(state, now)


@pytest.mark.parametrize(
    ("site_count", "min_coverage", "expected"),
    [(40, 0.9, 36), (3, 0.9, 3), (25, 0.28, 7), (10, 0.1, 1), (100, 0.07, 7), (3, 1e-9, 1), (5, 1, 5)],
)
def test_required_is_exact(site_count, min_coverage, expected):
    assert compute_required(site_count, min_coverage) == expected


@pytest.mark.parametrize(
    ("site_count", "min_coverage", "expected"),
    [(40, 0.9, 37), (3, 0.6, 2), (3, 0.9, 3), (10, 0.9, 9), (10, 0.3, 9), (1, 0.9, 1)],
)
def test_activation_quorum_adds_a_spare_only_if_a_site_is_still_left_out(site_count, min_coverage, expected):
    assert compute_activation_quorum(create_state(site_count, min_coverage).record) == expected


@pytest.mark.parametrize("min_coverage", [0.1, 0.5, 0.7, 0.9, 1])
@pytest.mark.parametrize("site_count", [3, 4, 5])
def test_retirement_quorum_intersects_every_earlier_confirmation_quorum(site_count, min_coverage):
    first = create_state(site_count, min_coverage).record
    added = change_membership(first, [*first.members, "new-0"], min_coverage)
    histories = [
        [first, added, change_membership(added, [*added.members, "new-1"], min_coverage)],
        [first, change_membership(first, first.members[1:], min_coverage)],
        [first, change_membership(first, first.members, 1)],
    ]
    for records in histories:
        for retired in combinations(records[-1].members, records[-1].retirement_quorum):
            assert all(
                len(set(record.members) - set(retired)) < record.confirmation_count for record in records
            )


@pytest.mark.parametrize(
    ("site_count", "min_coverage", "expected"),
    [(40, 0.9, (21, 20)), (3, 0.9, (2, 2)), (2, 0.9, (2, 1)), (1, 0.9, (1, 1)), (10, 0.3, (5, 8))],
)
def test_a_majority_confirms_a_version(site_count, min_coverage, expected):
    record = create_state(site_count, min_coverage).record
    assert (record.confirmation_count, record.retirement_quorum) == expected


@pytest.mark.parametrize(("newest_version", "expected_count"), [(1, 3), (2, 5)])
def test_stored_record_keeps_its_count_while_a_newer_version_may_be_released(newest_version, expected_count):
    earlier = create_state(5, 0.9)
    fields = msgspec.to_builtins(earlier.record)
    del fields["majority_confirms"]
    stored = msgspec.convert(fields, RolloutRecord)
    assert (stored.confirmation_count, stored.retirement_quorum) == (5, 3)
    manifests = {version: create_manifest(version) for version in range(1, newest_version + 1)}
    checkpoint = recover_checkpoint(None, stored, manifests, earlier.sites, 0.9, 0)
    state = RolloutState(2, earlier.sites, earlier.settings, manifests, checkpoint)
    advance_state(state, 0)
    assert state.record.confirmation_count == expected_count
    assert submit_reports(state, state.sites, 1) == (newest_version, None)
    assert state.record.confirmation_count == 3


def test_activation_is_announced_once_the_retirement_quorum_is_fenced():
    state = create_state(5, 0.9)
    publish_version(state, 2)
    assert state.may_announce_record
    submit_reports(state, state.sites, 1)
    state.observe_fence("site-4", 1)
    for site in state.sites[:3]:
        assert not state.may_announce_record
        state.observe_fence(site, 2)
    assert state.may_announce_record


def test_activation_waits_for_all_sites_until_the_timeout():
    state = create_state()
    assert publish_version(state, 2) == (1, 2)
    assert submit_reports(state, state.sites[:2], TIMEOUT_S - 1) == (1, 2)
    assert advance_state(state, TIMEOUT_S) == (2, None)


def test_stale_failed_and_mismatched_reports_do_not_count():
    state = create_state()
    publish_version(state, 2)
    submit_reports(state, ["site-0"], TIMEOUT_S)
    now = TIMEOUT_S + REPORT_FRESHNESS_S + 1
    assert submit_reports(state, ["site-1"], now) == (1, 2)
    assert submit_reports(state, ["site-2"], now, sha256="other weights") == (1, 2)
    state.observe_failure("site-1")
    assert submit_reports(state, ["site-0"], now) == (1, 2)
    assert submit_reports(state, ["site-1"], now) == (2, None)


def test_only_the_newest_waiting_model_is_built_and_after_retirement():
    state = create_state(5)
    for version in (2, 3, 4):
        assert publish_version(state, version) == (1, 2)
    publish_version(state, 5, rejection_reason="worse")
    assert list(state.get_model_states(1).values()) == [
        "active",
        "building",
        "skipped",
        "committed",
        "rejected",
    ]
    assert submit_reports(state, state.sites, 1) == (2, 4)
    submit_reports(state, state.sites[:2], 2)
    assert not state.record.retirement_complete
    assert "active" not in state.get_model_states(None).values()
    assert submit_reports(state, state.sites, 3) == (4, None)
    assert list(state.get_model_states(4).values()) == ["retired", "retired", "skipped", "active", "rejected"]


def test_rollback_replaces_the_running_build():
    state = create_state()
    publish_version(state, 2)
    assert publish_version(state, 3, round=None, rollback_of=1) == (1, 3)
    assert state.get_model_states(1)[2] == "skipped"


def test_higher_active_version_at_one_site_is_adopted():
    lost_state, state = create_state(), create_state()
    for each in (lost_state, state):
        publish_version(each, 2)
    submit_reports(lost_state, lost_state.sites, 1)
    state.observe_report(
        "site-2", SiteReport(time=1, record=lost_state.record, builds=[], holds_all_versions=True)
    )
    assert advance_state(state, 1) == (2, None)
    assert not state.record.retirement_complete


def test_manifest_of_a_failed_round_is_recovered_only_if_it_may_be_committed():
    manifest = create_manifest(2)
    assert select_recovered_manifests([], {1}, {"a": {2: manifest}, "b": {}, "c": {}}, 3) == []
    assert select_recovered_manifests([], {1}, {"a": {2: manifest}, "b": {}}, 3) == [manifest]
    assert select_recovered_manifests([], (), {"a": {2: manifest}, "b": {}, "c": {}}, 3) == [manifest]


def test_progress_names_the_late_sites_and_estimates_the_cutover():
    state = create_state()
    publish_version(state, 2)
    submit_reports(state, ["site-0"], 60)
    submit_reports(state, ["site-1"], 60, remaining_s=10)
    assert list_blockers(state, 60) == [
        "site-1 has built 50% of version 2; shard 3 lacks 7 vectors",
        "site-2 is unreachable",
        "version 2 is ready at 1 of 3 sites; 2 suffice after rollout_timeout_s, of which 40 s remain",
    ]
    assert estimate_remaining_time(state, 60) == 40
    submit_reports(state, ["site-2"], 60, remaining_s=0.1)
    assert estimate_remaining_time(state, 60) == 10
    assert [select_poll_interval(state, site, 60) for site in state.sites] == [2, 2, 0.2]


@pytest.mark.parametrize(("newest_version", "expected_count"), [(1, 3), (2, 4)])
def test_membership_change_raises_the_confirmations_while_an_activation_may_be_unknown(
    newest_version, expected_count
):
    earlier = create_state(4, 0.9)
    publish_version(earlier, newest_version)
    sites = [*earlier.sites, "site-4"]
    state = RolloutState(2, sites, earlier.settings, earlier.manifests, earlier.checkpoint)
    submit_reports(state, ["site-4"], 1)
    assert (len(state.record.members), state.record.confirmation_count) == (5, 4)
    submit_reports(state, sites[2:], 2)
    assert state.record.confirmation_count == expected_count
    for now in (3, 4, 5):
        submit_reports(state, sites, now)
    assert (state.record.active.version, state.record.confirmation_count) == (newest_version, 3)


@pytest.mark.xfail(reason="half of the sites can confirm a version after their removal", strict=True)
def test_removed_half_of_the_sites_cannot_confirm_a_version():
    record = create_state(4, 0.5).record
    changed = change_membership(record, record.members[2:], 0.5)
    assert len(record.members) - changed.retirement_quorum < record.confirmation_count


def test_cutover_waits_for_a_late_site_if_a_ready_one_refuses_other_members():
    state = create_state(10, 0.9)
    publish_version(state, 2)
    submit_reports(state, state.sites[1:], TIMEOUT_S - 1)
    state.observe_report("site-9", msgspec.structs.replace(state.reports["site-9"], serves_members=False))
    assert submit_reports(state, ["site-0"], TIMEOUT_S, remaining_s=1) == (1, 2)
    assert submit_reports(state, ["site-0"], TIMEOUT_S + 1) == (2, None)


def test_confirmations_after_a_removal_intersect_an_unknown_retirement_of_the_first_release():
    record = msgspec.structs.replace(create_state(3, 0.9).record, majority_confirms=False)
    changed = change_membership(record, record.members[1:], 0.9)
    # Such a retirement leaves `required - 1` sites serving the version.
    assert changed.confirmation_count >= record.required


def test_cutover_waits_for_a_late_site_if_a_ready_one_blocks_a_member():
    state = create_state(4, 0.75)
    publish_version(state, 2)
    submit_reports(state, state.sites[1:], TIMEOUT_S - 1)
    state.observe_report("site-3", msgspec.structs.replace(state.reports["site-3"], blocks_members=True))
    assert submit_reports(state, ["site-0"], TIMEOUT_S, remaining_s=1) == (1, 2)
    state.observe_failure("site-0")
    assert advance_state(state, TIMEOUT_S) == (2, None)


@pytest.mark.parametrize(
    ("blocks", "expected_version"),
    [
        ({1: 0, 2: 0, 3: 0, 4: 0}, 2),
        ({1: 2, 2: 3, 3: 4, 4: 1}, 2),
        ({1: 4, 2: 4}, 1),
        ({1: 4, 2: 4, 3: 4}, 2),
        ({0: 4, 1: 4, 2: 4}, 2),
    ],
)
def test_overdue_cutover_waits_only_if_a_ready_site_would_lose_its_coverage(blocks, expected_version):
    """`blocks` maps the index of a site to that of the site which it blocks. Site 0 is late."""
    state = create_state(5, 0.6)
    publish_version(state, 2)
    submit_reports(state, state.sites[1:], TIMEOUT_S - 1)
    submit_reports(state, ["site-0"], TIMEOUT_S - 1, remaining_s=1)
    for index, blocked_index in blocks.items():
        site, blocked_members = state.sites[index], frozenset([state.sites[blocked_index]])
        state.reports[site] = msgspec.structs.replace(
            state.reports[site], blocks_members=True, blocked_members=blocked_members
        )
    assert [state.may_omit_late_sites(now) for now in (TIMEOUT_S - 1, TIMEOUT_S)] == [False, True]
    refusing_sites = list_refusing_sites(state, TIMEOUT_S)
    assert refusing_sites == ([state.sites[index] for index in blocks] if expected_version == 1 else [])
    assert (estimate_remaining_time(state, TIMEOUT_S) == 0) == (expected_version == 2)
    assert advance_state(state, TIMEOUT_S)[0] == expected_version


def test_remaining_members_cannot_rule_out_an_activation_at_a_removed_site():
    earlier = create_state(4, 0.9)
    publish_version(earlier, 2)
    sites = earlier.sites[1:]
    stored = change_membership(msgspec.structs.replace(earlier.record, majority_confirms=False), sites, 0.9)
    checkpoint = recover_checkpoint(None, stored, earlier.manifests, sites, 0.9, 0)
    state = RolloutState(2, sites, earlier.settings, earlier.manifests, checkpoint)
    state.observe_inherited_fences(dict.fromkeys(sites, 1))
    advance_state(state, 0)
    assert state.record.confirmation_count == 4


@pytest.mark.parametrize(("site_versions", "expected_count"), [([1, 1, 1], 2), ([1, 1], 3), ([1, 1, 2], 3)])
def test_majority_confirms_once_every_member_rules_out_an_earlier_activation(site_versions, expected_count):
    earlier = create_state(3, 0.9)
    publish_version(earlier, 2)
    stored = msgspec.structs.replace(earlier.record, majority_confirms=False)
    checkpoint = recover_checkpoint(None, stored, earlier.manifests, earlier.sites, 0.9, 0)
    state = RolloutState(2, earlier.sites, earlier.settings, earlier.manifests, checkpoint)
    state.observe_inherited_fences(dict(zip(state.sites, site_versions, strict=False)))
    advance_state(state, 0)
    assert state.record.confirmation_count == expected_count
