"""Commits, spreads and enforces the site's policy, and stores its named tokens.

A node needs no lease on the policy. A foreign search names the revision that admitted it, every node that
scans for it must hold that same revision, and one of them is a replica of shard 0 with a read lease. A change
is a barrier in shard 0, so no search that starts after its acknowledgement completes under an older revision.
"""

from tenbridge.clock import read_clock
from tenbridge.node.shards import LocalShards
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.policy import (
    ADD_TOKEN,
    ANNOUNCE_POLICY,
    COMMIT_POLICY,
    READ_POLICY,
    READ_TOKENS,
    REINSTATE_POLICY,
    REPORT_QUOTA_USAGE,
    REVOKE_TOKEN,
    SitePolicy,
    TokensReply,
)
from tenbridge.security.quotas import QuotaLedger
from tenbridge.service import TaskSet
from tenbridge.storage.access_state import AccessState
from tenbridge.storage.commands import AddTokenCommand, Command, RevokeTokenCommand, SetPolicyCommand
from tenbridge.transport.network import IncomingCall, Network

SPREAD_INTERVAL_S = 0.5


class PolicyService:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._shards = shards
        self._tasks = tasks
        self._quotas = QuotaLedger()
        site = network.get_site(network.identity.site)
        self._peers = [peer for peer in site.peers if peer.name != network.identity.name]
        self._shard_0_peers = [network.get_peer(node.name) for node in site.entry.get_replica_nodes(0)]
        network.register(READ_POLICY, self._read_policy)
        network.register(READ_TOKENS, self._read_tokens)
        network.register(COMMIT_POLICY, lambda _, policy: self._commit_barrier(SetPolicyCommand(policy)))
        network.register(ADD_TOKEN, lambda _, token: self._commit_barrier(AddTokenCommand(token)))
        network.register(REVOKE_TOKEN, lambda _, sha256: self._commit_barrier(RevokeTokenCommand(sha256)))
        network.register_callback(ANNOUNCE_POLICY, lambda _, policy: shards.learn_policy(policy))
        network.register_callback(REINSTATE_POLICY, self._reinstate_policy)
        network.register_callback(REPORT_QUOTA_USAGE, self._add_peer_usage)
        tasks.repeat(self._notify_peers, self._get_interval, "spread policy", shards.create_change_event())

    def admit_queries(self, site: str, query_count: int) -> bool:
        """Return whether the other member `site` is served, and charge its quota."""
        policy = self._shards.policy
        if not policy.is_serving(site):
            return False
        quota = policy.get_quota(site)
        return quota is None or self._quotas.admit_queries(site, query_count, quota, read_clock())

    async def _commit_barrier(self, command: Command) -> Empty:
        await self._shards.get_replica(0).commit_command(command, barrier=True)
        return Empty()

    async def _read_state(self) -> AccessState:
        replica = self._shards.get_replica(0)
        if not replica.log.has_lease(read_clock()):
            await replica.log.confirm_read()
        return replica.state.control.access

    async def _read_policy(self, caller: Identity, request: Empty) -> SitePolicy:
        return (await self._read_state()).policy

    async def _read_tokens(self, caller: Identity, known_token_revision: int) -> TokensReply:
        state = await self._read_state()
        tokens = None if state.token_revision == known_token_revision else list(state.tokens.values())
        return TokensReply(state.token_revision, tokens)

    def _reinstate_policy(self, call: IncomingCall, policy: SitePolicy) -> None:
        """The default policy would expose the surviving shards, whose nodes also ignore lower revisions."""
        replica = self._shards.get_replica(0)
        if replica.log.is_leader and not replica.state.control.access.policy.revision:
            self._tasks.spawn(self._commit_barrier(SetPolicyCommand(policy)), "reinstate the policy")

    def _add_peer_usage(self, call: IncomingCall, usage: dict[str, int]) -> None:
        self._quotas.add_peer_usage(usage, self._shards.policy, read_clock())

    def _get_interval(self) -> float:
        """The default policy has nothing to announce and no quota."""
        return SPREAD_INTERVAL_S if self._shards.policy.revision else 2 * SPREAD_INTERVAL_S

    async def _notify_peers(self) -> None:
        policy, usage = self._shards.policy, self._quotas.take_unreported_usage()
        for peer in self._peers:
            # Not only the leader announces, so that a restarted node also learns during an election.
            if policy.revision and 0 in self._shards.replicas:
                peer.notify(ANNOUNCE_POLICY, policy)
            if usage:
                peer.notify(REPORT_QUOTA_USAGE, usage)
        if policy.revision and 0 not in self._shards.replicas:
            for peer in self._shard_0_peers:
                peer.notify(REINSTATE_POLICY, policy)
