"""A closure does not make the settings of a policy newer than a copy's."""

import pytest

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
