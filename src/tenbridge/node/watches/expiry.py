"""Removes expired events, which a lane's update does only while some watch is polled."""

import time

from tenbridge.node.state.shards import ShardReplica


async def expire_events(replica: ShardReplica) -> None:
    """`replica` must lead its shard. Nothing is removed while that awaits a restore."""
    while not replica.state.recovery.refuses_writes and (
        command := replica.state.watches.create_expiry_command(time.time())
    ):
        await replica.commit_command(command)
