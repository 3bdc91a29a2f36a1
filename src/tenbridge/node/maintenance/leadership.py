"""Keeps each shard's leadership at its preferred replica, and transfers it before a shutdown.

A leader embeds its shard's writes, so a site that has all leaders on one node writes at that node's speed.
"""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.service import TaskSet

CHECK_INTERVAL_S = 1.0
# A replica must pass this many consecutive checks before each request, so an unstable node gets no shards.
REQUIRED_CHECK_COUNT = 10
TRANSFER_TIMEOUT_S = 1.0
TRANSFER_POLL_INTERVAL_S = 0.01


class LeadershipBalancer:
    def __init__(self, shards: LocalShards, slots: VersionSlots, tasks: TaskSet) -> None:
        self._shards = shards
        self._slots = slots
        preferred_shards = [shard for shard, each in shards.replicas.items() if each.log.is_preferred_leader]
        self._passed_check_counts = dict.fromkeys(preferred_shards, 0)
        self._task = tasks.run_periodically(
            self._request_leaderships, CHECK_INTERVAL_S, "balance shard leaders"
        )

    async def transfer_leadership(self) -> None:
        """Return once other replicas lead this node's shards, or after `TRANSFER_TIMEOUT_S`."""
        self._task.cancel()
        logs = [replica.log for replica in self._shards.replicas.values() if replica.log.resign_leadership()]
        deadline = read_clock() + TRANSFER_TIMEOUT_S
        while any(log.is_leader or log.leader is None for log in logs) and read_clock() < deadline:
            await asyncio.sleep(TRANSFER_POLL_INTERVAL_S)

    async def _request_leaderships(self) -> None:
        for shard, previous_count in self._passed_check_counts.items():
            replica = self._shards.replicas[shard]
            check_count = previous_count + 1 if self._is_candidate(replica) else 0
            if check_count == REQUIRED_CHECK_COUNT:
                replica.log.request_leadership()
            self._passed_check_counts[shard] = check_count % REQUIRED_CHECK_COUNT

    def _is_candidate(self, replica: ShardReplica) -> bool:
        """Whether `replica` is a follower that could accept writes at once."""
        status, record = replica.log.get_status(), replica.record
        has_encoder = record is not None and record.active.sha256 in self._slots.encoders
        is_intact = not replica.state.directory.is_marked_corrupt()
        return status.caught_up and not status.is_leader and has_encoder and is_intact
