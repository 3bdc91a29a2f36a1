from unittest.mock import MagicMock

import pytest

from tenbridge.cli import policy
from tenbridge.errors import ConflictError


def create_client(*closed_reasons):
    client = MagicMock()
    client.get_policy.side_effect = [
        MagicMock(revision=revision, closed_reason=reason) for revision, reason in enumerate(closed_reasons)
    ]
    client.change_policy.side_effect = [ConflictError("if_revision differs"), "reopened"]
    return client


def test_reopening_is_repeated_after_a_recovered_policy_arrives():
    client = create_client("restored", "restored")
    assert policy._end_closure(client) == "reopened"
    client.change_policy.assert_called_with(reopen=True, if_revision=1)


def test_reopening_is_not_repeated_after_another_loss():
    with pytest.raises(ConflictError):
        policy._end_closure(create_client("restored", "shard 1 lost entries"))
