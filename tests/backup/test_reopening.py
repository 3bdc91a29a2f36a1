"""A reopening ends the closure that it names, and no later one."""

from unittest.mock import MagicMock

import pytest

from tenbridge.cli.policy import reopen_site
from tenbridge.errors import ConflictError
from tenbridge.protocol.admin_api import PolicyChange
from tenbridge.protocol.administration import PolicyUpdate
from tenbridge.protocol.data_loss import DataLoss, PolicyCopy
from tenbridge.protocol.policy import SitePolicy
from tenbridge.storage.access_state import AccessState


def close_site(state):
    state.close_site(DataLoss("shard 0 lost every copy", resets_policy=True), 1_000)


def reopen_with_race(state, concurrent_change):
    def change_policy(**fields):
        concurrent_change()
        outcome = state.apply_action(PolicyUpdate(PolicyChange(**fields), []))
        if outcome.refusal:
            raise ConflictError(outcome.refusal[1])
        return outcome.policy

    connection = MagicMock()
    client = connection.open_gateway.return_value.__enter__.return_value
    client.get_policy, client.change_policy = state.describe_policy, change_policy
    reopen_site.__wrapped__(connection)


def test_reopening_succeeds_while_a_recovered_policy_arrives():
    close_site(state := AccessState())
    copy = PolicyCopy(SitePolicy(revision=3, blocked_sites=frozenset({"south"})))
    reopen_with_race(state, lambda: state.reinstate_policy(copy))
    assert (state.policy.closed_reason, state.policy.blocked_sites) == (None, {"south"})


def test_reopening_does_not_end_a_later_closure_with_the_same_reason():
    close_site(state := AccessState())
    with pytest.raises(ConflictError, match="lost data again"):
        reopen_with_race(state, lambda: close_site(state))
    assert state.policy.closed_reason is not None
