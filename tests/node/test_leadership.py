"""What each impairment of a replica does to its shard's leadership."""

import asyncio
from unittest.mock import Mock

import pytest

from tenbridge.node.maintenance.health import Impairment
from tenbridge.node.maintenance.leadership import REQUIRED_CHECK_COUNT, LeadershipBalancer
from tenbridge.protocol.configuration import ReplicaState


@pytest.mark.parametrize(
    ("state", "impairments", "expected_actions"),
    [
        (ReplicaState.FOLLOWER, Impairment(0), {"succeeds", "requests"}),
        (ReplicaState.FOLLOWER, Impairment.BACKFILL_STALLED, {"succeeds", "requests"}),
        (ReplicaState.LAGGING, Impairment(0), {"succeeds"}),
        (ReplicaState.FOLLOWER, Impairment.DISK_LAGGED, {"succeeds"}),
        (ReplicaState.FOLLOWER, Impairment.RECENTLY_OPENED, set()),
        (ReplicaState.LEADER, Impairment.RECENTLY_OPENED, set()),
        (ReplicaState.LEADER, Impairment.ENCODER_STALLED, {"resigns"}),
    ],
)
def test_leadership_follows_the_state_and_the_health(state, impairments, expected_actions):
    replica, tasks = Mock(get_state=lambda: state), Mock()
    LeadershipBalancer(Mock(replicas={0: replica}), Mock(assess_replica=lambda _: impairments), tasks)
    for _ in range(REQUIRED_CHECK_COUNT):
        asyncio.run(tasks.run_periodically.call_args.args[0]())
    actions = {
        "succeeds": replica.log.set_writable.call_args.args[0],
        "requests": replica.log.request_leadership.called,
        "resigns": replica.log.resign_to_writable_follower.called,
    }
    assert {name for name, is_taken in actions.items() if is_taken} == expected_actions
