"""Removes expired events, which a lane's update does only while some watch is polled."""

from tenbridge.node.state.shards import ShardReplica
from tenbridge.node.state.steady_clock import SteadyClock


async def expire_events(replica: ShardReplica, clock: SteadyClock) -> None:
    """`replica` must lead its shard. Nothing is removed while that awaits a restore."""
    while not replica.state.recovery.refuses_writes and (
        command := replica.state.watches.create_expiry_command(clock.read_wall_time())
    ):
        await replica.commit_command(command)
