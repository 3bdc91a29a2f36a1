"""A closure does not make the settings of a policy newer than a copy's."""

import pytest

from tenbridge.protocol.admin_api import PolicyChange
from tenbridge.protocol.administration import PolicyUpdate
from tenbridge.protocol.data_loss import DataLoss, PolicyCopy
from tenbridge.protocol.policy import SitePolicy, TrainingSettings
from tenbridge.storage.access_state import AccessState


@pytest.mark.parametrize("stored_revision", [0, 1], ids=["empty_shard", "stale_shard"])
@pytest.mark.parametrize("resets_policy", [False, True], ids=["other_shard_closes_first", "two_losses"])
def test_copy_replaces_older_settings_that_an_earlier_closure_has_renumbered(stored_revision, resets_policy):
    state = AccessState(SitePolicy(revision=stored_revision))
    state.close_site(DataLoss("first", resets_policy=resets_policy), 1_000)
    outdated_copy = PolicyCopy(state.policy, state.training)
    state.close_site(DataLoss("second", resets_policy=True), 2_000)
    copy = PolicyCopy(
        SitePolicy(revision=2, blocked_sites=frozenset({"south"})), TrainingSettings(True, ("name",))
    )
    for each in (outdated_copy, copy, outdated_copy):
        state.reinstate_policy(each)
    assert (state.policy.blocked_sites, state.training) == ({"south"}, copy.training)


SETTINGS = ("serve_foreign", "send_terms", "release_matched_terms", "train")


@pytest.mark.parametrize("disabled_settings", [(), *((name,) for name in SETTINGS)])
def test_changed_reset_policy_adds_only_its_chosen_restrictions_to_a_backup(disabled_settings):
    emptied, restored = AccessState(), AccessState(SitePolicy(revision=1))
    emptied.close_site(DataLoss("emptied", resets_policy=True), 1_000)
    change = PolicyChange(default_quota=10, **dict.fromkeys(disabled_settings, False))
    emptied.apply_action(PolicyUpdate(change, []))
    restored.close_site(DataLoss("restored", suspends_tokens=True), 2_000)
    restored.reinstate_policy(PolicyCopy(emptied.policy, emptied.training))
    policy = restored.describe_policy()
    assert policy.default_quota == 10
    assert tuple(name for name in SETTINGS if not getattr(policy, name)) == disabled_settings
