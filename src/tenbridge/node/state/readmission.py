"""Readmits a replica that has missed a generation, if that generation continues its whole log.

Such a disk equals one of that generation whose log was cut, as when a node ran before its volume was mounted.
Any other disk stays excluded, because it may hold the only copy of acknowledged entries.
"""

import logging

from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.configuration import ConfigureCommand, ReplicaState
from tenbridge.protocol.data_loss import FIND_CONTINUATION, ContinuationRequest, EntryId
from tenbridge.protocol.method import Identity
from tenbridge.service import TaskSet
from tenbridge.storage.commands import StartTermCommand, decode_command
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 1.0
CALL_TIMEOUT_S = 2.0


class ReadmissionService:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        network.register(FIND_CONTINUATION, self._find_continuation)
        tasks.run_periodically(self._readmit_replicas, CHECK_INTERVAL_S, "readmit outdated replicas")

    async def _readmit_replicas(self) -> None:
        """All replicas join together, because the process then restarts."""
        generations: dict[ShardReplica, int] = {}
        for replica in self._shards.replicas.values():
            if replica.get_state() == ReplicaState.OUTDATED and (
                entry := await _find_last_entry(replica, replica.log.last_position.term)
            ):
                request = ContinuationRequest(replica.shard, entry, self._shards.generation.number)
                replies = await self._site.call_all(FIND_CONTINUATION, request, CALL_TIMEOUT_S)
                generations[replica] = max(replies.values(), default=0)
        for replica, generation in generations.items():
            if replica.log.join_generation(generation):
                logger.warning(
                    "shard=%d joins generation=%d, which continues its log", replica.shard, generation
                )

    async def _find_continuation(self, caller: Identity, request: ContinuationRequest) -> int:
        replica, entry = self._shards.replicas.get(request.shard), request.last_entry
        # A restore changes the database without a log entry.
        if replica is None or request.restore_time_ms != self._shards.generation.number:
            return 0
        generation = replica.log.entry_generation
        own_entry = await _find_last_entry(replica, entry.term)
        return generation if own_entry is not None and own_entry.extends(entry) else 0


async def _find_last_entry(replica: ShardReplica, term: int) -> EntryId | None:
    """Include the entries that are not applied: a shard without a majority commits none."""
    applied_entry = replica.state.term_history.find_last_entry(term)
    if not (indexes := replica.log.find_term_indexes(term)):
        return applied_entry
    if applied_entry is not None:
        return applied_entry._replace(log_index=indexes[-1])
    first_entry = await replica.log.storage.read_entry(indexes[0])
    if first_entry is None or first_entry.term != term:
        return None
    command = decode_command(first_entry.payload) if first_entry.payload else None
    if isinstance(command, ConfigureCommand) and command.payload:
        command = decode_command(command.payload)
    return EntryId(term, indexes[-1], command.leader_id if isinstance(command, StartTermCommand) else 0)
