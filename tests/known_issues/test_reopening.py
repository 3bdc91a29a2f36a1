"""A reopening that a recovered copy of the policy overtakes."""

from unittest.mock import MagicMock

import pytest

from tenbridge.cli import policy
from tenbridge.errors import ConflictError


@pytest.mark.xfail(reason="a recovered policy takes a new revision", raises=ConflictError, strict=True)
def test_reopening_succeeds_while_a_recovered_policy_arrives(monkeypatch):
    connection, printed_policies = MagicMock(), []
    client = connection.open_gateway.return_value.__enter__.return_value
    client.get_policy.side_effect = [MagicMock(revision=each, closed_reason="restored") for each in (1, 2)]
    client.change_policy.side_effect = [ConflictError("if_revision differs"), "reopened"]
    monkeypatch.setattr(policy, "_print_policy", lambda response, _: printed_policies.append(response))
    policy.reopen_site.__wrapped__(connection)
    assert printed_policies == ["reopened"]
