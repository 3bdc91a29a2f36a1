"""Closes the site when it has lost data, until an administrator reopens it.

No shard serves without a rollout record, so a loss is handled before the shard adopts one. A shard that has
lost some entries drops its record when its new generation starts; shard 0 closes the site in that same entry.

A shard that has lost every copy looks like a new one. Shard 0 stores a *site id* once every shard has a
record: another shard is lost if the id exists, so its first write waits for the id. Shard 0 is lost if
another shard has a record, or if the record lists the site as initialized. The gateways store the id too,
for records that predate that list.
"""

import asyncio
import time
from collections.abc import Iterable

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import PermissionDeniedError, TenbridgeError, UnavailableError, VersionNotReadyError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.data_loss import (
    CLOSE_SITE,
    READ_FLUSHED_REVISION,
    READ_NODE_HISTORY,
    UPDATE_POLICY_COPY,
    VERIFY_SITE_ID,
    DataLoss,
    NodeHistory,
    PolicyCopy,
    create_random_id,
)
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.method import Empty, Identity, Method
from tenbridge.protocol.policy import READ_POLICY, SitePolicy
from tenbridge.protocol.restore import AWAIT_CHUNK_LINKS
from tenbridge.protocol.site import READ_LOCAL_WITNESS
from tenbridge.protocol.versions import RolloutRecord
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.chunk_links import may_lack_links
from tenbridge.storage.commands import (
    CloseSiteCommand,
    RecordLossCommand,
    ReinstatePolicyCommand,
    SetSiteIdCommand,
)
from tenbridge.transport.network import Network
from tenbridge.transport.site_client import SiteClient

CALL_TIMEOUT_S = 60.0
NODE_TIMEOUT_S = 2.0
RETRY_INTERVAL_S = 0.25
TOTAL_LOSS_REASON = "shard {} lost every copy"


async def is_policy_flushed(site: SiteClient, min_revision: int) -> bool:
    """Return whether a majority of shard 0 has flushed every closure and reopening up to `min_revision`."""
    revisions = await site.call_all(READ_FLUSHED_REVISION, Empty(), NODE_TIMEOUT_S)
    nodes = site.entry.get_replica_nodes(0)
    return 2 * sum(revisions.get(node.name, -1) >= min_revision for node in nodes) > len(nodes)


async def require_chunk_links(site: SiteClient, method: Method[int, Empty] = AWAIT_CHUNK_LINKS) -> None:
    """Until the links exist, a delete or a private flag of `ID` misses a revived chunk `ID#N`."""

    async def require_shard_links(shard: int) -> None:
        try:
            await site.call_leader(shard, method, shard, NODE_TIMEOUT_S)
        except TenbridgeError as error:
            raise UnavailableError(
                f"shard={shard} has not yet listed the legacy chunks that a loss may have revived; "
                f"that needs a leader: {error.detail}"
            ) from error

    await asyncio.gather(*map(require_shard_links, range(site.entry.shard_count)))


class DataLossGuard:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        # The last closure after which every shard has sent its chunk links.
        self._linked_closure_revision = -1
        network.register(CLOSE_SITE, lambda _, loss: self._commit_closure(loss))
        network.register(VERIFY_SITE_ID, self._verify_site_id)
        network.register(READ_NODE_HISTORY, self._read_history)
        network.register(UPDATE_POLICY_COPY, self._update_policy_copy)
        tasks.run_periodically(
            shards.generation.announce_restore,
            lambda: RETRY_INTERVAL_S if shards.generation.number else FALLBACK_INTERVAL_S,
            "announce the last restore",
        )
        if 0 in shards.replicas:
            tasks.run_periodically(
                self._assign_site_id,
                lambda: FALLBACK_INTERVAL_S if self._get_site_id() else RETRY_INTERVAL_S,
                "assign site id",
                shards.create_change_event(),
            )

    async def close_site(self, reason: str, *, resets_policy: bool = False, loss_id: str = "") -> None:
        """Return once the site is closed, with `reason` among the causes. A new `loss_id` closes it again."""
        policy = await self._read_policy()
        is_new_loss = loss_id and loss_id not in policy.loss_ids
        if is_new_loss or reason not in policy.list_closed_reasons():
            loss = DataLoss(
                reason, loss_id if is_new_loss else create_random_id(), resets_policy=resets_policy
            )
            await self._site.call_leader(0, CLOSE_SITE, loss, CALL_TIMEOUT_S)

    async def read_closed_reason(self, replica: ShardReplica) -> str | None:
        """A shard that never lost data holds no deleted document, so its reads need not ask shard 0."""
        replica.require_verified_history()
        if not replica.state.store.loss_generation and not self._shards.policy.closed_reason:
            return None
        is_closure_pending = replica.record is None and replica.rows.row_count > 0
        reason = (await self._read_policy()).closed_reason
        if is_closure_pending and not reason:
            raise UnavailableError(f"shard={replica.shard} has lost data, and has not yet closed the site")
        return reason

    async def require_open_site(self, replica: ShardReplica) -> None:
        if reason := await self.read_closed_reason(replica):
            raise PermissionDeniedError(
                f"the site may hold deleted documents, because {reason}; "
                "only the role loader can read until `tenbridge policy reopen`"
            )

    async def require_record_links(self, replica: ShardReplica, ids: list[str]) -> None:
        """Call it before a write of `ids`. A site reopens only after all shards have sent their links."""
        control = self._shards.replicas.get(0)
        if control and control.log.has_lease(read_clock()) and not self._shards.policy.closed_reason:
            return
        if may_lack_links(replica.state.store, ids):
            # A node that is cut off from shard 0 has missed the announcement of any closure.
            policy = await self._read_policy()
            if policy.closed_reason and policy.closure_revision != self._linked_closure_revision:
                await require_chunk_links(self._site)
                self._linked_closure_revision = policy.closure_revision

    async def require_detectable_loss(self, replica: ShardReplica) -> None:
        """Call it before a write. Without a site id, a shard that lost that write would count as new."""
        if not replica.shard or replica.rows.row_count:
            return
        if 0 in self._shards.replicas and self._get_site_id():
            return
        if not await self._have_all_shards_started():
            raise VersionNotReadyError("some shard of the site has not yet received its first model")

    async def detect_shard_loss(self, replica: ShardReplica, record: RolloutRecord) -> None:
        """Close the site if the shard has lost data. Call it before the shard adopts `record`."""
        await self._detect_missing_record(replica, record)
        revision = record.get_closure_revision(self._site.entry.name)
        if revision and replica.shard == 0 and replica.state.control.access.policy.revision < revision:
            await replica.log.confirm_read()
            if replica.state.control.access.policy.revision < revision:
                loss = DataLoss(
                    "shard 0 predates the site's last restore or loss",
                    f"record-{revision}",
                    suspends_tokens=True,
                )
                await replica.commit_command(CloseSiteCommand(loss, revision), barrier=True)

    async def _detect_missing_record(self, replica: ShardReplica, record: RolloutRecord) -> None:
        # The first entry of a generation drops the record, and may not have been applied yet.
        is_generation_applied = get_generation(replica.state.applied_term) == replica.log.generation
        if replica.record is not None and is_generation_applied:
            return
        replica.require_leadership()
        # A new leader may not yet have applied the record that its predecessor committed.
        await replica.log.confirm_read()
        # Shard 0 loses its earlier closures together with its entries.
        loss_id = f"shard-{replica.shard}-{replica.log.generation}" if replica.shard else ""
        if replica.shard and replica.record is None and replica.rows.row_count:
            await self.close_site(f"shard {replica.shard} may have lost acknowledged writes", loss_id=loss_id)
            await self._require_flushed_closure()
        elif await self._was_initialized(replica, record):
            await replica.log.confirm_read()
            if replica.record is None:
                await self.close_site(
                    TOTAL_LOSS_REASON.format(replica.shard), resets_policy=not replica.shard, loss_id=loss_id
                )
                if replica.shard:
                    await self._require_flushed_closure()
                await replica.commit_command(RecordLossCommand())

    async def _require_flushed_closure(self) -> None:
        """After a crash, `replace` must not find a shard's new record without the preceding closure."""
        closure_revision = (await self._read_policy()).closure_revision
        if not await is_policy_flushed(self._site, closure_revision):
            raise UnavailableError(f"no majority of shard 0 has flushed closure_id={closure_revision}")

    async def _read_policy(self) -> SitePolicy:
        return await self._site.call_any(READ_POLICY, Empty(), CALL_TIMEOUT_S, 0)

    async def _have_all_shards_started(self) -> bool:
        site_id = await self._site.call_leader(0, VERIFY_SITE_ID, "", CALL_TIMEOUT_S)
        return bool(site_id or (await self._read_policy()).loss_ids)

    async def _was_initialized(self, replica: ShardReplica, record: RolloutRecord) -> bool:
        if replica.record is not None:
            return False
        if replica.shard != 0:
            if (await self._site.call_any(READ_LOCAL_WITNESS, Empty(), CALL_TIMEOUT_S, 0)).record is None:
                raise UnavailableError("shard 0 has no record, and may not yet know that it has lost data")
            return await self._have_all_shards_started()
        if (
            self._site.entry.name in record.list_initialized_sites()
            or replica.state.control.access.policy.loss_ids
        ):
            return True
        histories = await self._collect_histories()
        if any(history.initialized_shards for history in histories.values()):
            return True
        if silent_names := [peer.name for peer in self._site.serving_peers if peer.name not in histories]:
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
        if not self._get_site_id() and not replica.log.generation and replica.record is not None:
            # Release 0.1.0 stored no site id, and its logs have generation 0.
            await replica.commit_command(SetSiteIdCommand(create_random_id()))
        if stored_id and not self._is_expected_id(stored_id):
            # A gateway reports every loss with the same `stored_id`, but each empty log has a new generation.
            loss_id = f"{stored_id}-{replica.log.generation}"
            await self._commit_closure(DataLoss(TOTAL_LOSS_REASON.format(0), loss_id, resets_policy=True))
        return self._get_site_id()

    def _is_expected_id(self, stored_id: str) -> bool:
        """After a recorded loss, gateways keep the id from before it.

        A restore by release 0.1.0, as in a downgrade, drops the id without recording a loss.
        """
        replica = self._shards.get_replica(0)
        access = replica.state.control.access
        is_legacy_restore = replica.record and self._shards.generation.number and not replica.log.generation
        return stored_id == access.site_id or bool(access.policy.loss_ids or is_legacy_restore)

    async def _commit_closure(self, loss: DataLoss) -> Empty:
        replica = self._shards.get_replica(0)
        replica.require_leadership()
        await replica.log.confirm_read()
        if replica.record is None:
            # Another shard reports its loss first. The default policy of an empty shard 0 must not spread.
            loss = replace(loss, resets_policy=True)
        # The closure replaces the nodes' copies. A node with revision 0 may merely have restarted.
        histories = (await self._collect_histories()).values() if loss.resets_policy else ()
        copies = [PolicyCopy(history.policy) for history in histories if history.policy.revision]
        await replica.commit_command(CloseSiteCommand(loss, time.time_ns() // 1_000_000), barrier=True)
        await self._reinstate_policy(replica, copies)
        return Empty()

    async def _update_policy_copy(self, caller: Identity, copies: list[PolicyCopy]) -> list[PolicyCopy]:
        """A policy change must succeed before shard 0 has a record, so the caller then keeps `copies`."""
        replica = self._shards.get_replica(0)
        replica.require_leadership()
        await replica.log.confirm_read()
        if replica.record is None:
            return copies
        await self._reinstate_policy(replica, copies)
        replica.require_witnessed_entries(caller.name)
        if replica.record is None or get_generation(replica.state.applied_term) != replica.log.generation:
            raise UnavailableError("shard 0 may not yet know that it has lost the policy")
        return [replica.state.control.access.create_copy()]

    async def _reinstate_policy(self, replica: ShardReplica, copies: Iterable[PolicyCopy]) -> None:
        for copy in copies:
            if replica.state.control.access.needs_policy_copy(copy):
                await replica.commit_command(ReinstatePolicyCommand(copy), barrier=True)

    async def _collect_histories(self) -> dict[str, NodeHistory]:
        return await self._site.call_all(READ_NODE_HISTORY, Empty(), NODE_TIMEOUT_S)

    async def _read_history(self, caller: Identity, request: Empty) -> NodeHistory:
        replicas = self._shards.replicas.values()
        return NodeHistory(self._shards.policy, [each.shard for each in replicas if each.record is not None])

    def _get_site_id(self) -> str:
        return self._shards.get_replica(0).state.control.access.site_id
