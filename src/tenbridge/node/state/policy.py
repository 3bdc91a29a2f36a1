"""Commits, spreads and enforces the site's policy, and stores its named tokens.

A node needs no lease on the policy. A foreign search names the revision that admitted it, every node that
scans for it must hold that same revision, and one of them is a replica of shard 0 with a read lease. A change
is a barrier in shard 0, so no search that starts after its acknowledgement completes under an older revision.
"""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from itertools import takewhile
from pathlib import Path

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import ConflictError, TenbridgeError, UnavailableError
from tenbridge.node.state.data_loss import NODE_TIMEOUT_S, is_policy_flushed, require_chunk_links
from tenbridge.node.state.shards import LocalShards
from tenbridge.node.state.write_keys import get_user_digest, prepare_key
from tenbridge.protocol.admin_api import PolicyResponse
from tenbridge.protocol.administration import (
    CANCEL_ADMIN_ACTION,
    COMMIT_ADMIN_ACTION,
    DESCRIBE_POLICY,
    AdminOutcome,
    AdminRequest,
    PolicyUpdate,
)
from tenbridge.protocol.audit import decode_origins
from tenbridge.protocol.data_loss import READ_FLUSHED_REVISION
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.policy import (
    ANNOUNCE_POLICY,
    READ_POLICY,
    READ_TOKENS,
    READ_WALL_TIME,
    REPORT_QUOTA_USAGE,
    RESTORE_REASON,
    QuotaUsage,
    SitePolicy,
    TokensReply,
    is_stated_purpose,
)
from tenbridge.protocol.restore import LIST_RESTORING_SHARDS
from tenbridge.protocol.search import Failure, SiteRequest
from tenbridge.security.quotas import QuotaLedger
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.access_state import AccessState
from tenbridge.storage.commands import AdminCommand, RestoreKeysCommand
from tenbridge.transport.network import IncomingCall, Network

SPREAD_INTERVAL_S = 0.5
FLUSH_POLL_INTERVAL_S = 0.05


def _count_permitted_queries(policy: SitePolicy, site: str, request: SiteRequest) -> int:
    """Return how many of the batch's first queries the policy permits, apart from the quota."""
    if not policy.is_serving(site) or policy.revision < request.min_policy_revision:
        return 0
    # A readiness probe has no query.
    if not (query_count := len(request.batch.limits)) or not policy.require_purpose:
        return query_count or 1
    purposes = (origin.purpose for origin in decode_origins(request.origins, query_count))
    return len(list(takewhile(is_stated_purpose, purposes)))


def _is_blocking(policy: SitePolicy, site: str, request: SiteRequest) -> bool:
    return not _count_permitted_queries(policy, site, request)


class PolicyService:
    def __init__(self, network: Network, shards: LocalShards, directory: Path, tasks: TaskSet) -> None:
        self._shards = shards
        self._site_name = network.identity.site
        self._tasks = tasks
        self._quotas = QuotaLedger(network.identity.name)
        usage_file = directory / "quota-usage.json"
        self._quotas.load_usage(usage_file)
        tasks.run_periodically(
            partial(self._quotas.save_usage, usage_file),
            FALLBACK_INTERVAL_S,
            "save quota usage",
            self._quotas.needs_save,
        )
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        network.register(READ_POLICY, self._read_policy)
        network.register(READ_FLUSHED_REVISION, self._read_flushed_revision)
        network.register(READ_TOKENS, self._read_tokens)
        network.register(DESCRIBE_POLICY, self._describe_policy)
        network.register(COMMIT_ADMIN_ACTION, self._commit_action)
        network.register(CANCEL_ADMIN_ACTION, self._cancel_action)
        network.register_callback(READ_WALL_TIME, lambda call, _: call.reply(time.time()))
        network.register_callback(ANNOUNCE_POLICY, lambda _, policy: shards.learn_policy(policy))
        network.register_callback(REPORT_QUOTA_USAGE, self._add_peer_usage)
        tasks.run_periodically(
            self._notify_peers, self._get_interval, "spread policy", shards.create_change_event()
        )

    def admit_queries(self, site: str, request: SiteRequest) -> int:
        """Return how many queries of the other member `site` are served, and charge its quota."""
        return self.charge_quota(site, _count_permitted_queries(self._shards.policy, site, request))

    def charge_quota(self, site: str, query_count: int) -> int:
        """Return how many of the queries fit into the member's quota."""
        if (quota := self._shards.policy.get_quota(site)) is None or not query_count:
            return query_count
        admitted_count = self._quotas.admit_queries(site, query_count, quota, read_clock())
        if self._quotas.is_report_due(site, len(self._site.peers)):
            self._report_usage()
        return admitted_count

    def confirm_refusal(
        self, site: str, request: SiteRequest, deadline: float, report: Callable[[Failure], None]
    ) -> Callable[[], object] | None:
        """Report why `site` was not served, and return a function that cancels a later report.

        A block is `refused` only if shard 0 confirms it, because this node may have missed its end.
        A closure needs no confirmation, which the loss of shard 0 would prevent.
        """
        policy, replica = self._shards.policy, self._shards.replicas.get(0)
        if self._is_replaying():
            report("incomplete")
        elif (
            (policy.closed_reason and policy.revision >= request.min_policy_revision)
            or not _is_blocking(policy, site, request)
            or (replica is not None and replica.log.has_lease(read_clock()))
        ):
            report("refused")
        else:
            confirmation = self._confirm_block(site, request, deadline, report)
            return self._tasks.spawn(confirmation, "confirm a block").cancel
        return None

    async def _confirm_block(
        self, site: str, request: SiteRequest, deadline: float, report: Callable[[Failure], None]
    ) -> None:
        try:
            policy = await self._site.call_any(READ_POLICY, Empty(), deadline - read_clock(), 0)
        except TenbridgeError:
            report("incomplete")
        else:
            self._shards.learn_policy(policy)
            report("refused" if _is_blocking(policy, site, request) else "incomplete")

    def _is_replaying(self) -> bool:
        """A replica that replays its log passes through every earlier policy."""
        return 0 in self._shards.replicas and not self._shards.replicas[0].log.is_caught_up

    async def _commit_action(self, caller: Identity, request: AdminRequest) -> AdminOutcome:
        is_reopening = isinstance(request.action, PolicyUpdate) and request.action.change.reopen
        if is_reopening:
            await self._require_announced_restore()
            await self._require_finished_imports()
            if (await self._read_state()).policy.closed_reason is not None:
                await require_chunk_links(self._site)
        replica = self._shards.get_replica(0)
        await prepare_key(replica, request.key, request.origin, [0])
        time_ms = self._shards.clock.read_time_ms() if replica.state.store.feature_level >= 2 else 0
        command = AdminCommand(request.key, request.action, get_user_digest(replica, request.origin), time_ms)
        outcome = await replica.commit_command(command, barrier=True)
        if is_reopening:
            # A replica that crashes before its flush reports the closure to `replace`.
            revision = replica.state.control.access.policy.revision
            while not await is_policy_flushed(self._site, revision):
                await asyncio.sleep(FLUSH_POLL_INTERVAL_S)
        return msgspec.msgpack.decode(outcome, type=AdminOutcome)

    async def _cancel_action(self, caller: Identity, key: bytes) -> Empty:
        """Unlike an empty deletion, this command is accepted while the shard awaits its restore."""
        await self._shards.get_replica(0).commit_command(RestoreKeysCommand([key]), barrier=True)
        return Empty()

    async def _read_flushed_revision(self, caller: Identity, request: Empty) -> int:
        replica = self._shards.get_replica(0)
        revision = replica.state.control.access.policy.revision
        await replica.log.storage.wait_for_requested_flush()
        return revision

    async def _require_announced_restore(self) -> None:
        """Other members learn from the rollout record that the site's former hosts are outdated.

        An open site also confirms versions, which a shard 0 that has lost state must not do.
        """
        policy, record = (await self._read_state()).policy, self._shards.record
        if RESTORE_REASON in policy.list_closed_reasons() and (
            record is None or record.get_closure_revision(self._site_name) < policy.closure_revision
        ):
            raise UnavailableError(
                "no coordinator has announced the restore to the other members yet; "
                "one must run, reach a majority of the sites, and have this site's present addresses in its "
                "consortium file. If half of the sites or more are down, restore or start them first"
            )
        if self._shards.get_replica(0).is_witness_recovering:
            raise UnavailableError(
                "no coordinator has repaired the site's model versions yet; one must run, and reach "
                "a majority of intact sites or else every site. `tenbridge status --coordinator` names the "
                "absent ones"
            )

    async def _require_finished_imports(self) -> None:
        """A leader that this call misses closes the site again."""
        replies = await self._site.call_all(LIST_RESTORING_SHARDS, Empty(), NODE_TIMEOUT_S)
        if shards := sorted({shard for reply in replies.values() for shard in reply}):
            raise ConflictError(
                f"shards={shards} hold only a part of a backup; run `tenbridge backup restore` again, or "
                "abandon the restore with `tenbridge backup accept-loss`"
            )

    async def _read_state(self) -> AccessState:
        replica = self._shards.get_replica(0)
        if not replica.log.has_lease(read_clock()):
            await replica.log.confirm_read()
        return replica.state.control.access

    async def _describe_policy(self, caller: Identity, request: Empty) -> PolicyResponse:
        """Under a lease alone, a change could appear at one replica and then be absent at another."""
        await self._shards.get_replica(0).log.confirm_read()
        return (await self._read_state()).describe_policy()

    async def _read_policy(self, caller: Identity, request: Empty) -> SitePolicy:
        return (await self._read_state()).policy

    async def _read_tokens(self, caller: Identity, known_token_revision: int) -> TokensReply:
        state = await self._read_state()
        tokens = None if state.token_revision == known_token_revision else list(state.tokens.values())
        return TokensReply(state.token_revision, tokens)

    def _add_peer_usage(self, call: IncomingCall, usage: dict[str, QuotaUsage]) -> None:
        self._quotas.add_peer_usage(usage, self._shards.policy, read_clock())

    def _get_interval(self) -> float:
        """The default policy has nothing to announce and no quota."""
        return SPREAD_INTERVAL_S if self._shards.policy.revision else 2 * SPREAD_INTERVAL_S

    async def _notify_peers(self) -> None:
        policy = self._shards.policy
        for peer in (each for each in self._site.peers if each.name != self._name):
            # Not only the leader announces, so that a restarted node also learns during an election.
            if policy.revision and 0 in self._shards.replicas and not self._is_replaying():
                peer.notify(ANNOUNCE_POLICY, policy)
        self._report_usage()

    def _report_usage(self) -> None:
        usage = {} if self._is_replaying() else self._quotas.report_usage(self._shards.policy, read_clock())
        for peer in self._site.peers if usage else ():
            if peer.name != self._name:
                peer.notify(REPORT_QUOTA_USAGE, usage)
