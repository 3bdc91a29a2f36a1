"""Copies the policy's `default_private` and `share_filters` into every shard's log.

A shard then applies them to its puts and access requests by itself, also while shard 0 is down.
"""

import asyncio

from tenbridge.errors import UnavailableError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.policy import ADOPT_SHARING_RULES, ShardPolicy
from tenbridge.service import TaskSet
from tenbridge.storage.commands import AdoptSharingRulesCommand
from tenbridge.transport.network import Network

CHECK_INTERVAL_S = 1.0


class SharingService:
    """A gateway acknowledges a change once all shards have it. Leaders copy that of a restore unasked."""

    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._shards = shards
        network.register(ADOPT_SHARING_RULES, self._adopt_rules)
        tasks.run_periodically(
            self._update_shards, CHECK_INTERVAL_S, "copy the sharing rules", shards.create_change_event()
        )

    async def _adopt_rules(self, caller: Identity, request: ShardPolicy) -> Empty:
        """Unchanged rules are committed too, so that no leader can adopt those of a revision in between."""
        self._shards.learn_policy(request.policy)
        await _commit_rules(self._shards, self._shards.get_replica(request.shard))
        return Empty()

    async def _update_shards(self) -> None:
        replicas = [
            replica
            for replica in self._shards.replicas.values()
            if replica.log.is_leader
            and replica.record is not None
            and _has_outdated_rules(self._shards, replica)
        ]
        if replicas:
            await asyncio.gather(*(_commit_rules(self._shards, replica) for replica in replicas))


async def update_sharing_rules(shards: LocalShards, replica: ShardReplica) -> None:
    """Prepare a shard that this node leads for a put or a new access request."""
    may_share = replica.state.store.loss_generation and not replica.state.control.sharing.default_private
    if may_share and _lacks_private_default(shards):
        raise UnavailableError(
            f"shard={replica.shard} has lost data, and awaits a gateway's policy with default_private=true"
        )
    if _has_outdated_rules(shards, replica):
        await _commit_rules(shards, replica)


def require_current_rules(shards: LocalShards, replica: ShardReplica) -> None:
    if _has_outdated_rules(shards, replica):
        raise UnavailableError(
            f"shard={replica.shard} has not applied policy revision={shards.policy.revision}"
        )


def _lacks_private_default(shards: LocalShards) -> bool:
    """Return whether a gateway's copy has the setting, and is newer than the policy or precedes a closure."""
    policy = shards.policy
    closure_revision = policy.closure_revision if policy.closed_reason else 0
    return not policy.default_private and any(
        report.private_revision > policy.revision or 0 < report.private_revision < closure_revision
        for _, report in shards.gateway_reports.values()
    )


def _has_outdated_rules(shards: LocalShards, replica: ShardReplica) -> bool:
    rules, policy = replica.state.control.sharing, shards.policy
    return policy.revision > rules.revision and (
        rules.get_private_default(policy) != rules.default_private
        or policy.share_filters != rules.share_filters
    )


async def _commit_rules(shards: LocalShards, replica: ShardReplica) -> None:
    # After the barrier, no replica returns metadata that a put without a barrier has replaced.
    await replica.commit_command(AdoptSharingRulesCommand(shards.policy), barrier=True)
