"""Closes the site to other members when it has lost data, until an administrator reopens it.

A shard that has lost every copy looks like a new one. Neither can serve before it adopts its first rollout
record, so that adoption is where they are told apart. Shard 0 stores a *site id* once every shard has a
record: another shard is lost if the id exists, and shard 0 is lost if another shard has a record. The
gateways store the id too, which reveals the loss of all shards.
"""

import contextlib
import time
from operator import attrgetter

from tenbridge.errors import ConflictError, UnavailableError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.data_loss import (
    CLOSE_SITE,
    READ_NODE_HISTORY,
    VERIFY_SITE_ID,
    DataLoss,
    NodeHistory,
    create_random_id,
)
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.policy import READ_POLICY
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.commands import CloseSiteCommand, SetPolicyCommand, SetSiteIdCommand
from tenbridge.transport.network import Network

CALL_TIMEOUT_S = 60.0
NODE_TIMEOUT_S = 2.0
RETRY_INTERVAL_S = 0.25


class DataLossGuard:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        network.register(CLOSE_SITE, lambda _, loss: self._commit_closure(loss))
        network.register(VERIFY_SITE_ID, self._verify_site_id)
        network.register(READ_NODE_HISTORY, self._read_history)
        tasks.run_periodically(
            self._report_replacements,
            FALLBACK_INTERVAL_S,
            "report data loss",
            shards.create_change_event(),
            RETRY_INTERVAL_S,
        )
        if 0 in shards.replicas:
            tasks.run_periodically(
                self._assign_site_id,
                lambda: FALLBACK_INTERVAL_S if self._get_site_id() else RETRY_INTERVAL_S,
                "assign site id",
                shards.create_change_event(),
            )

    async def close_site(self, reason: str) -> None:
        """Return once the site is closed, with `reason` among the causes."""
        policy = await self._site.call_any(READ_POLICY, Empty(), CALL_TIMEOUT_S, 0)
        if reason not in policy.list_closed_reasons():
            await self._site.call_leader(0, CLOSE_SITE, DataLoss(reason), CALL_TIMEOUT_S)

    async def detect_shard_loss(self, replica: ShardReplica) -> None:
        """Close the site if the shard has lost every copy. Its leader calls this before adopting a record."""
        if replica.record is not None or not await self._was_initialized(replica.shard):
            return
        # A new leader may not yet have applied the record that its predecessor committed.
        await replica.log.confirm_read()
        if replica.record is None:
            await self.close_site(f"shard {replica.shard} lost every copy")

    async def _was_initialized(self, shard: int) -> bool:
        if shard != 0:
            return bool(await self._site.call_leader(0, VERIFY_SITE_ID, "", CALL_TIMEOUT_S))
        histories = await self._collect_histories()
        if any(history.initialized_shards for history in histories.values()):
            return True
        if silent_names := [peer.name for peer in self._site.peers if peer.name not in histories]:
            raise UnavailableError(f"shard 0 is empty, and nodes={silent_names} did not report their shards")
        return False

    async def _assign_site_id(self) -> None:
        replica = self._shards.get_replica(0)
        if replica.log.is_leader and replica.record is not None and not self._get_site_id():
            histories = (await self._collect_histories()).values()
            initialized_shards = {shard for history in histories for shard in history.initialized_shards}
            if len(initialized_shards) == self._shards.shard_count:
                await replica.commit_command(SetSiteIdCommand(create_random_id()))

    async def _verify_site_id(self, caller: Identity, stored_id: str) -> str:
        replica = self._shards.get_replica(0)
        replica.require_leadership()
        if not stored_id or not self._is_expected_id(stored_id):
            await replica.log.confirm_read()
        if stored_id and not self._is_expected_id(stored_id):
            await self._commit_closure(DataLoss("shard 0 lost every copy", stored_id))
        return self._get_site_id()

    def _is_expected_id(self, stored_id: str) -> bool:
        """After a recorded loss, gateways keep the id from before it."""
        access = self._shards.get_replica(0).state.control.access
        return stored_id == access.site_id or bool(access.policy.loss_ids)

    async def _report_replacements(self) -> None:
        shard_0_names = [node.name for node in self._site.entry.get_replica_nodes(0)]
        for loss_id, name in list(self._shards.pending_losses.items()):
            loss = DataLoss(f"{name} was replaced with --accept-data-loss", loss_id, name in shard_0_names)
            await self._site.call_leader(0, CLOSE_SITE, loss, CALL_TIMEOUT_S)

    async def _commit_closure(self, loss: DataLoss) -> Empty:
        replica = self._shards.get_replica(0)
        replica.require_leadership()
        if not replica.state.control.access.policy.revision:
            await self._reinstate_policy(replica)
        await replica.commit_command(CloseSiteCommand(loss, time.time_ns() // 1_000_000), barrier=True)
        return Empty()

    async def _reinstate_policy(self, replica: ShardReplica) -> None:
        """Give an empty shard 0 the newest copy of the policy that a running node holds."""
        policies = [history.policy for history in (await self._collect_histories()).values()]
        newest = max([self._shards.policy, *policies], key=attrgetter("revision"))
        if newest.revision:
            # A conflict means that shard 0 has a policy by now.
            with contextlib.suppress(ConflictError):
                await replica.commit_command(SetPolicyCommand(newest))

    async def _collect_histories(self) -> dict[str, NodeHistory]:
        return await self._site.call_all(READ_NODE_HISTORY, Empty(), NODE_TIMEOUT_S)

    async def _read_history(self, caller: Identity, request: Empty) -> NodeHistory:
        replicas = self._shards.replicas.values()
        return NodeHistory(self._shards.policy, [each.shard for each in replicas if each.record is not None])

    def _get_site_id(self) -> str:
        return self._shards.get_replica(0).state.control.access.site_id
