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
from tests.process.support import Gateway
from tests.support import wait_until
from tests.support.commands import run_command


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


def test_first_restored_site_reopens_or_names_the_missing_majority(start_cluster, tmp_path):
    cluster = start_cluster(
        settings={"encoder_buckets": 4096}, sites=3, shards=1, replicas=1, nodes_per_site=1
    )
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    admin.create_backup(tmp_path / "backup")
    cluster.wipe(*cluster.list_names("node"), "coordinator-0")
    cluster.restart("coordinator-0")
    options = ("--without-coordinator", "--directory", cluster.directory)
    run_command("cluster", "restore", tmp_path / "backup", *options)
    wait_until(lambda: admin.get_policy().closed_reason)
    response = Gateway(cluster).send("PATCH", "/v1/policy", "admin", {"reopen": True})
    assert response.is_success or "majority" in response.text, response.text
