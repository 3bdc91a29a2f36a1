"""A node's part in moving replicas: it opens and deletes shards, and gives their logs the placement."""

import asyncio
import logging
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.files import sync_path
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.placement.following import PlacementFollower
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.placement import (
    ANNOUNCE_PLACEMENT,
    CONFIRM_REMOVAL,
    READ_PLACEMENT,
    PlacementReply,
)
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.commands import SetPlacementCommand
from tenbridge.storage.placement import list_stored_shards
from tenbridge.storage.staging import STAGING_DIRECTORY, remove_staging_directory
from tenbridge.transport.network import IncomingCall, Network

logger = logging.getLogger(__name__)

RETRY_INTERVAL_S = 0.5
CALL_TIMEOUT_S = 5.0
RECOVERY_TIMEOUT_S = 10.0


class ShardHosting:
    """A process restarts to change its set of shards. `leftover_shards` are only on its disk."""

    def __init__(
        self,
        network: Network,
        follower: PlacementFollower,
        shards: LocalShards,
        slots: VersionSlots,
        loss_guard: DataLossGuard,
        directory: Path,
        tasks: TaskSet,
        request_stop: Callable[[], None],
    ) -> None:
        self.is_restart_requested = False
        self.leftover_shards = list_stored_shards(directory).intersection(range(shards.shard_count))
        self.leftover_shards -= shards.replicas.keys()
        self._name = network.identity.name
        self._site = site = network.get_site(network.identity.site)
        self._follower = follower
        self._shards = shards
        self._slots = slots
        self._loss_guard = loss_guard
        self._directory = directory
        self._request_stop = request_stop
        self._recovery_deadline = read_clock() + RECOVERY_TIMEOUT_S
        network.register_callback(READ_PLACEMENT, self._send_placement)
        network.register_callback(
            ANNOUNCE_PLACEMENT, lambda _, placement: follower.learn_placement(placement)
        )
        shards.host.on_missing_replica = self._announce_placement
        network.register(CONFIRM_REMOVAL, self._confirm_removal)
        for function, name in (
            (self._update_members, "update the members of shards"),
            (self._restart_if_moved, "change the hosted shards"),
            (self._delete_leftover_shards, "delete moved shards"),
        ):
            event = shards.create_change_event()
            site.watch_placement(event.set)
            tasks.run_periodically(function, self._get_interval, name, event, RETRY_INTERVAL_S)

    def require_placement(self, revision: int) -> None:
        """Raise unless the caller's `revision` lists every node with data, and no moved shard remains."""
        if revision < self._site.placement.revision:
            raise UnavailableError("waiting until the gateway has the site's placement")
        if self.leftover_shards:
            raise UnavailableError(f"deleting the moved shards {sorted(self.leftover_shards)}")

    def _get_interval(self) -> float:
        """No event reports that this node has become a leader."""
        return RETRY_INTERVAL_S if self._site.placement.is_moving else FALLBACK_INTERVAL_S

    def _send_placement(self, call: IncomingCall, known_revision: int) -> None:
        placement = self._site.placement
        if placement.revision == known_revision:
            call.reply(PlacementReply(known_revision, None))
        else:
            is_own_site = call.caller.site == self._site.entry.name
            call.reply(
                PlacementReply(
                    placement.revision, placement if is_own_site else placement.describe_to_members()
                )
            )

    def _announce_placement(self, name: str) -> None:
        """With an outdated placement, the peer would count this node as a lost disk, and omit the voters."""
        if self._site.placement.revision and (peer := self._site.find_peer(name)):
            peer.notify(ANNOUNCE_PLACEMENT, self._site.placement)

    async def _update_members(self) -> None:
        for replica in self._shards.replicas.values():
            if (placement := replica.state.control.placement) is not None:
                self._follower.learn_placement(placement)
        leaders = [replica for replica in self._shards.replicas.values() if replica.log.is_leader]
        if self._site.placement.revision and self._site.placement.is_movable:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                await asyncio.gather(*map(self._update_shard_members, leaders))

    async def _update_shard_members(self, replica: ShardReplica) -> None:
        """The shard's log holds the placement too, so a leader that has missed one undoes no move."""
        placement = self._site.placement
        target = placement.list_voters(replica.shard), placement.list_learners(replica.shard)
        if list(map(set, target)) == list(map(set, replica.log.configuration.target)):
            return
        await replica.commit_command(SetPlacementCommand(placement, placement.revision))
        if replica.state.control.placement == placement:
            await replica.log.change_members(*target)

    async def _restart_if_moved(self) -> None:
        hosted = self._site.placement.get_hosted_shards(self._name)
        if self._shards.replicas.keys() != set(hosted) and not self.is_restart_requested:
            self._require_recovered_replicas(hosted)
            await self._follower.save_placements()
            logger.info("restarting to host shards=%s", list(hosted))
            self.is_restart_requested = True
            self._request_stop()

    def _require_recovered_replicas(self, shards: Sequence[int]) -> None:
        """A replica that has not recovered leaves no stop record, so its next start awaits every voter."""
        for shard in self._shards.replicas.keys() & shards:
            is_recovered = self._shards.replicas[shard].log.core.recovery.is_recovered
            if not is_recovered and read_clock() < self._recovery_deadline:
                raise UnavailableError(f"the restart waits for the recovery of shard={shard}")

    async def _delete_leftover_shards(self) -> None:
        for shard in sorted(self.leftover_shards):
            await self._site.call_leader(shard, CONFIRM_REMOVAL, shard, CALL_TIMEOUT_S)
            await self._slots.remove_retired_index()
            await asyncio.to_thread(_delete_shard_files, self._directory, shard)
            self.leftover_shards.remove(shard)
            logger.info("deleted the moved shard=%d", shard)

    async def _confirm_removal(self, caller: Identity, shard: int) -> Empty:
        """After a loss of data, the caller's files may be the only copy of acknowledged writes."""
        replica = self._shards.get_replica(shard)
        replica.require_leadership()
        if caller.name in (await replica.log.read_configuration()).replicas:
            raise UnavailableError(f"{caller.name} is still a replica of shard={shard}")
        replica.require_writable()
        if reason := await self._loss_guard.read_closed_reason(replica):
            raise UnavailableError(f"no files are deleted while the site is closed, because {reason}")
        return Empty()


def _delete_shard_files(directory: Path, shard: int) -> None:
    """The database and the log mark the shard as stored. So they go last, and never in part."""
    name = f"shard-{shard}"
    if (terms_directory := directory / "terms" / name).exists():
        shutil.rmtree(terms_directory)
        sync_path(terms_directory.parent)
    for path in directory.glob(f"indexes/*/{name}.*"):
        path.unlink(missing_ok=True)
        sync_path(path.parent)
    remove_staging_directory(directory)
    (directory / STAGING_DIRECTORY).mkdir()
    for parent in ("documents", "log"):
        if (path := directory / parent / name).exists():
            path.rename(directory / STAGING_DIRECTORY / parent)
            sync_path(path.parent)
    remove_staging_directory(directory)
