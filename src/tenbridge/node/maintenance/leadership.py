"""Keeps each shard's leadership at its preferred replica, and transfers it on a stall or a shutdown.

A leader embeds its shard's writes, so a site that has all leaders on one node writes at that node's speed.
"""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.node.maintenance.health import BLOCKS_LEADERSHIP, BLOCKS_SUCCESSION, BLOCKS_WRITES, NodeHealth
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.configuration import ReplicaState
from tenbridge.service import TaskSet

CHECK_INTERVAL_S = 1.0
# A replica must pass this many consecutive checks before each request, so an unstable node gets no shards.
REQUIRED_CHECK_COUNT = 10
# A leader resigns after failing this many, so one that is merely loading a model keeps its shards.
RESIGNATION_CHECK_COUNT = 3
TRANSFER_TIMEOUT_S = 1.0
TRANSFER_POLL_INTERVAL_S = 0.01


class LeadershipBalancer:
    def __init__(self, shards: LocalShards, health: NodeHealth, tasks: TaskSet) -> None:
        self._shards = shards
        self._health = health
        self._passed_check_counts = dict.fromkeys(shards.replicas, 0)
        self._failed_check_counts = dict.fromkeys(shards.replicas, 0)
        self._task = tasks.run_periodically(
            self._update_leaderships, CHECK_INTERVAL_S, "balance shard leaders"
        )

    async def transfer_leadership(self) -> None:
        """Return once other replicas lead this node's shards, or after `TRANSFER_TIMEOUT_S`."""
        self._task.cancel()
        logs = [replica.log for replica in self._shards.replicas.values() if replica.log.resign_leadership()]
        deadline = read_clock() + TRANSFER_TIMEOUT_S
        while any(log.is_leader or log.leader is None for log in logs) and read_clock() < deadline:
            await asyncio.sleep(TRANSFER_POLL_INTERVAL_S)

    async def _update_leaderships(self) -> None:
        for shard, replica in self._shards.replicas.items():
            impairments = self._health.assess_replica(replica)
            replica.log.set_writable(not impairments & BLOCKS_SUCCESSION)
            is_writable = not impairments & BLOCKS_WRITES
            self._failed_check_counts[shard] = 0 if is_writable else self._failed_check_counts[shard] + 1
            if self._failed_check_counts[shard] >= RESIGNATION_CHECK_COUNT:
                replica.log.resign_to_writable_follower()
        self._request_leaderships()

    def _request_leaderships(self) -> None:
        for shard, previous_count in self._passed_check_counts.items():
            replica = self._shards.replicas[shard]
            check_count = previous_count + 1 if self._is_candidate(replica) else 0
            if check_count == REQUIRED_CHECK_COUNT:
                replica.log.request_leadership()
            self._passed_check_counts[shard] = check_count % REQUIRED_CHECK_COUNT

    def _is_candidate(self, replica: ShardReplica) -> bool:
        """Whether `replica` is the preferred leader, and a follower that could accept writes at once."""
        return (
            replica.log.is_preferred_leader
            and replica.get_state() == ReplicaState.FOLLOWER
            and replica.record is not None
            and not self._health.assess_replica(replica) & BLOCKS_LEADERSHIP
        )
