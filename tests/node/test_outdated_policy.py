"""A node whose copy of the policy may be outdated asks shard 0 before it acts on that copy."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge.clock import read_clock
from tenbridge.errors import UnreachableError
from tenbridge.node.state import data_loss
from tenbridge.node.state.policy import PolicyService
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.method import Identity
from tenbridge.protocol.policy import SitePolicy
from tenbridge.protocol.search import QueryBatch, SearchOptions, SiteRequest
from tenbridge.service import TaskSet

BLOCKED = SitePolicy(revision=1, blocked_sites=frozenset({"south"}))
UNBLOCKED = SitePolicy(revision=2)
CLOSED = SitePolicy(revision=1, closed_reason="shard 0 lost every copy")
CUT_OFF = UnreachableError("no replica of shard 0 answers")


def create_replica(*, has_lease, is_caught_up=True):
    return SimpleNamespace(log=SimpleNamespace(has_lease=lambda now: has_lease, is_caught_up=is_caught_up))


def create_node(local_policy, replica, shard_0_reply):
    async def read_policy(*_):
        if isinstance(shard_0_reply, Exception):
            raise shard_0_reply
        return shard_0_reply

    network = Mock(identity=Identity("north", "node", "north-node-0"))
    network.get_site.return_value.call_any = read_policy
    shards = Mock(policy=local_policy, replicas={0: replica} if replica else {})
    shards.learn_policy = lambda policy: LocalShards.learn_policy(shards, policy)
    return network, shards


@pytest.mark.parametrize(
    ("local_policy", "replica", "shard_0_reply", "min_revision", "expected_failure"),
    [
        (BLOCKED, None, CUT_OFF, 0, "incomplete"),
        (BLOCKED, create_replica(has_lease=False), CUT_OFF, 0, "incomplete"),
        (BLOCKED, create_replica(has_lease=False), UNBLOCKED, 0, "incomplete"),
        (BLOCKED, create_replica(has_lease=True, is_caught_up=False), BLOCKED, 0, "incomplete"),
        (BLOCKED, None, BLOCKED, 0, "refused"),
        (BLOCKED, create_replica(has_lease=True), CUT_OFF, 0, "refused"),
        (SitePolicy(revision=1, require_purpose=True), None, UNBLOCKED, 0, "incomplete"),
        (CLOSED, None, CUT_OFF, 0, "refused"),
        (SitePolicy(revision=1, default_quota=1), None, CUT_OFF, 0, "refused"),
        (SitePolicy(), None, UNBLOCKED, 2, "incomplete"),
        (UNBLOCKED, None, UNBLOCKED, 3, "refused"),
    ],
)
def test_block_is_reported_only_once_shard_0_confirms_it(
    tmp_path, local_policy, replica, shard_0_reply, min_revision, expected_failure
):
    async def confirm_refusal():
        network, shards = create_node(local_policy, replica, shard_0_reply)
        service = PolicyService(network, shards, tmp_path, Mock(spawn=TaskSet().spawn))
        failure = asyncio.get_running_loop().create_future()
        request = SiteRequest(
            QueryBatch(1, "", b"", (10,), SearchOptions()), min_policy_revision=min_revision
        )
        service.confirm_refusal("south", request, read_clock() + 60, failure.set_result)
        assert await failure == expected_failure
        assert shards.policy == (UNBLOCKED if shard_0_reply is UNBLOCKED else local_policy)

    asyncio.run(confirm_refusal())


def test_leader_cut_off_from_shard_0_accepts_no_write_that_may_lack_chunk_links(monkeypatch):
    monkeypatch.setattr(data_loss, "may_lack_links", lambda store, ids: ids == ["upgraded"])
    guard = data_loss.DataLossGuard(*create_node(SitePolicy(), None, CUT_OFF), Mock())
    asyncio.run(guard.require_record_links(Mock(), ["new"]))
    with pytest.raises(UnreachableError):
        asyncio.run(guard.require_record_links(Mock(), ["upgraded"]))
