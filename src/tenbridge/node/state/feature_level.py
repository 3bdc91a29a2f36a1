"""A node's part in raising its site's feature level."""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.errors import FeatureLevelError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.feature_levels import FIRST_LEVEL, SUPPORTED_LEVEL
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.upgrades import (
    EXCHANGE_SITE_SOFTWARE,
    RAISE_SHARD_LEVEL,
    READ_SITE_LEVEL,
    REPORT_TIMEOUT_S,
    NodeSoftware,
    RaiseLevelRequest,
    SoftwareReport,
)
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.commands import RaiseFeatureLevelCommand
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.transport.network import Network


class FeatureLevelService:
    """The first shard that commits a level decides it for the site.

    Gateways pass it on to every node, and each leader raises its shards to it. That completes an interrupted
    finalisation, and repairs a shard that has lost the entry. A new site starts at the consortium's level.
    """

    def __init__(self, network: Network, shards: LocalShards, file: FeatureLevelFile, tasks: TaskSet) -> None:
        self._shards = shards
        self._file = file
        self._start_time = read_clock()
        self._gateways: dict[str, tuple[float, SoftwareReport]] = {}
        network.register(EXCHANGE_SITE_SOFTWARE, self._exchange_software)
        network.register(RAISE_SHARD_LEVEL, self._handle_raise_request)
        network.register_callback(READ_SITE_LEVEL, lambda call, _: call.reply(file.level))
        tasks.run_periodically(
            self._spread_level, FALLBACK_INTERVAL_S, "spread feature level", shards.create_change_event(), 1.0
        )

    async def _exchange_software(self, caller: Identity, report: SoftwareReport) -> NodeSoftware:
        self._gateways[caller.name] = (read_clock(), report)
        await self._learn_level(report.feature_level)
        oldest_time = read_clock() - REPORT_TIMEOUT_S
        gateways = {name: each for name, (time, each) in self._gateways.items() if time > oldest_time}
        return NodeSoftware(self._file.create_report(), gateways, self._start_time < oldest_time)

    async def _handle_raise_request(self, caller: Identity, request: RaiseLevelRequest) -> Empty:
        if request.level > SUPPORTED_LEVEL:
            raise FeatureLevelError(f"level={request.level} exceeds this node's level={SUPPORTED_LEVEL}")
        await _raise_shard_level(self._shards.get_replica(request.shard), request.level)
        return Empty()

    async def _learn_level(self, level: int) -> None:
        record, replicas = self._shards.record, self._shards.replicas.values()
        shard_levels = [replica.state.store.feature_level for replica in replicas]
        await self._file.learn_level(max(level, record.feature_level if record else level, *shard_levels))

    async def _spread_level(self) -> None:
        await self._learn_level(FIRST_LEVEL)
        level, replicas = self._file.level, self._shards.replicas.values()
        leaders = [each for each in replicas if each.log.is_leader and each.state.store.feature_level < level]
        await asyncio.gather(*(_raise_shard_level(replica, level) for replica in leaders))


async def _raise_shard_level(replica: ShardReplica, level: int) -> None:
    if replica.state.store.feature_level < level:
        await replica.commit_command(RaiseFeatureLevelCommand(level))
