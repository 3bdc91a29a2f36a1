"""A site as witness of model versions, and its adoption of rollout records."""

import asyncio
import time

from msgspec.structs import replace

from tenbridge.errors import TenbridgeError, UnavailableError, VersionNotReadyError
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.models import NodeModels
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.feature_levels import SUPPORTED_LEVEL
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.site import (
    ANNOUNCE_RECORD,
    COMMIT_ABANDONED_VERSIONS,
    COMMIT_MANIFEST,
    COMMIT_RECORD,
    COMMIT_RESERVATION,
    COMMIT_WITNESS_REPAIR,
    FETCH_MODEL,
    READ_LOCAL_WITNESS,
)
from tenbridge.protocol.versions import (
    ABANDON_VERSIONS,
    ADOPT_RECORD,
    AWAIT_RETIREMENT,
    FENCE_VERSIONS,
    FINISH_WITNESS_REPAIR,
    READ_WITNESS,
    RESERVE_NUMBER,
    STORE_MODEL,
    AbandonedVersions,
    Manifest,
    Reservation,
    ReservationReply,
    Signed,
    StoreModelRequest,
    WitnessRepair,
    WitnessReport,
    WitnessStatus,
)
from tenbridge.rollout.signing import Verifier, decode_signed
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.commands import (
    AbandonVersionsCommand,
    AdoptRecordCommand,
    FenceCommand,
    FinishWitnessRepairCommand,
    ReserveCommand,
    StoreManifestCommand,
)
from tenbridge.storage.models import REPAIR_INTERVAL_S
from tenbridge.transport.network import IncomingCall, Network

# Upper bounds only: a handler is cancelled when its caller stops waiting.
FORWARD_TIMEOUT_S = 60.0
FETCH_TIMEOUT_S = 1_800.0


class SiteControl:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        models: NodeModels,
        verifier: Verifier,
        loss_guard: DataLossGuard,
        tasks: TaskSet,
    ) -> None:
        self._site = site = network.get_site(network.identity.site)
        self._shards = shards
        self._models = models
        self._verifier = verifier
        self._loss_guard = loss_guard
        self._offered_record: Signed | None = None
        self._offer_event = asyncio.Event()
        self._change_event = shards.create_change_event()
        self._fence_lock = asyncio.Lock()
        self._acknowledged_fence_version = 0

        network.register(
            RESERVE_NUMBER,
            lambda _, request: site.call_leader(0, COMMIT_RESERVATION, request, FORWARD_TIMEOUT_S),
        )
        network.register(
            ABANDON_VERSIONS,
            lambda _, request: site.call_leader(0, COMMIT_ABANDONED_VERSIONS, request, FORWARD_TIMEOUT_S),
        )
        network.register(
            FINISH_WITNESS_REPAIR,
            lambda _, request: site.call_leader(0, COMMIT_WITNESS_REPAIR, request, FORWARD_TIMEOUT_S),
        )
        network.register(
            READ_WITNESS, lambda _, request: site.call_any(READ_LOCAL_WITNESS, request, FORWARD_TIMEOUT_S, 0)
        )
        network.register(ADOPT_RECORD, lambda _, signed: self._adopt_record(signed))
        network.register(FENCE_VERSIONS, lambda _, version: self._fence_versions(version))
        network.register(AWAIT_RETIREMENT, self._await_retirement)
        network.register(STORE_MODEL, self._store_model)
        network.register(COMMIT_RESERVATION, self._commit_reservation)
        network.register(COMMIT_MANIFEST, self._commit_manifest)
        network.register(COMMIT_ABANDONED_VERSIONS, self._commit_abandoned_versions)
        network.register(COMMIT_WITNESS_REPAIR, self._commit_witness_repair)
        network.register(COMMIT_RECORD, self._commit_record)
        network.register(READ_LOCAL_WITNESS, self._read_witness)
        network.register_callback(ANNOUNCE_RECORD, self._handle_announcement)
        tasks.run_periodically(
            self._adopt_offered_record,
            FALLBACK_INTERVAL_S,
            "adopt offered record",
            self._offer_event,
            retry_s=1.0,
        )
        tasks.run_periodically(
            self._spread_record, 1.0, "spread record", shards.create_change_event(), retry_s=0.5
        )
        tasks.run_periodically(self.maintain_archive, REPAIR_INTERVAL_S, "maintain model archive")

    def offer_record(self, signed: Signed) -> None:
        """Adopt, in the background, a record that arrived with a search. Raises CorruptionError if forged."""
        record = self._verifier.open_record(signed)
        if self._shards.record is None and self._site.entry.name not in record.list_initialized_sites():
            # The sender may have missed the record that lists this site. Only a coordinator knows it is new.
            return
        offered_record = self._verifier.open_record(self._offered_record) if self._offered_record else None
        if record.supersedes(self._shards.record) and record.supersedes(offered_record):
            self._offered_record = signed
            self._offer_event.set()

    def _require_initialized_site(self, replica: ShardReplica) -> None:
        """A shard's first put waits until the record would reveal a loss of all of the site's disks."""
        if replica.rows.row_count:
            return
        if (record := self._shards.record) is None:
            raise VersionNotReadyError("the site has not yet received its first model")
        if self._site.entry.name not in record.list_initialized_sites():
            raise VersionNotReadyError("no coordinator has recorded the site's first start yet")

    async def update_shard_record(self, replica: ShardReplica) -> None:
        """Prepare a shard that this node leads for a write."""
        self._require_initialized_site(replica)
        await self._adopt_site_record(replica)
        await self._loss_guard.require_detectable_loss(replica)

    async def _adopt_site_record(self, replica: ShardReplica) -> None:
        """Bring the slots of a shard that this node leads up to the site's record."""
        record, signed = self._shards.record, self._shards.signed_record
        if record is not None and signed is not None and record.supersedes(replica.record):
            await self._loss_guard.detect_shard_loss(replica, record)
            await replica.commit_command(AdoptRecordCommand(signed))

    async def _adopt_offered_record(self) -> None:
        if self._offered_record is not None:
            await self._adopt_record(self._offered_record)

    async def _adopt_record(self, signed: Signed) -> Empty:
        record = self._verifier.open_record(signed)
        if record.supersedes(self._shards.record):
            await self._site.call_replicas(0, COMMIT_RECORD, signed, FORWARD_TIMEOUT_S)
            self._shards.learn_record(signed, record)
        return Empty()

    async def _commit_record(self, caller: Identity, signed: Signed) -> Empty:
        """Retire older versions in two steps, so that an unreachable replica causes no search outage.

        While the fence waits for that replica's lease to expire, the old version is still served. After
        the fence every such search confirms the log first, so the record takes effect as it commits.
        """
        record = self._verifier.open_record(signed)
        replica = self._shards.get_replica(0)
        await self._loss_guard.detect_shard_loss(replica, record)
        if record.supersedes(replica.record):
            if replica.record is None or record.active.version > replica.record.active.version:
                await self._fence_versions(record.active.version)
            await replica.commit_command(AdoptRecordCommand(signed))
        return Empty()

    async def _fence_versions(self, version: int) -> Empty:
        async with self._fence_lock:
            if version > self._acknowledged_fence_version:
                await self._shards.get_replica(0).commit_command(FenceCommand(version), barrier=True)
                self._acknowledged_fence_version = version
        return Empty()

    async def _await_retirement(self, caller: Identity, signed: Signed) -> Empty:
        self.offer_record(signed)
        version = self._verifier.open_record(signed).active.version
        while self._shards.record is None or self._shards.record.active.version < version:
            self._change_event.clear()
            await self._change_event.wait()
        return Empty()

    async def _spread_record(self) -> None:
        replicas, signed = self._shards.replicas, self._shards.signed_record
        if signed is not None and 0 in replicas and replicas[0].log.is_leader:
            for peer in set(self._site.peers).difference(self._site.list_replica_peers(0)):
                peer.notify(ANNOUNCE_RECORD, signed)
        record = self._shards.record
        leaders = [replica for replica in replicas.values() if replica.log.is_leader]
        if outdated := [replica for replica in leaders if record and record.supersedes(replica.record)]:
            await asyncio.gather(*map(self._adopt_site_record, outdated))

    def _handle_announcement(self, call: IncomingCall, signed: Signed) -> None:
        self._shards.learn_record(signed, self._verifier.open_record(signed))

    async def _read_status(self, replica: ShardReplica) -> WitnessStatus:
        """Call it before a vote is committed, because a repair that follows the vote does not validate it.

        A rolled-back disk looks intact until it has been compared with what the gateways have seen.
        """
        await replica.log.confirm_read()
        control = replica.state.control
        if control.record is not None:
            replica.require_verified_history()
        return control.witness.create_status(get_generation(replica.state.applied_term), control.record)

    async def _commit_reservation(self, caller: Identity, reservation: Reservation) -> ReservationReply:
        """A leader repeats its epoch before every answer. That changes nothing, so a read suffices."""
        replica = self._shards.get_replica(0)
        status = await self._read_status(replica)
        if replica.state.control.witness.reservations.get(reservation.kind) == reservation:
            reply = replica.state.control.witness.check_reservation(reservation)
        else:
            reply = await replica.commit_command(ReserveCommand(reservation))
        return replace(reply, status=status)

    async def _commit_abandoned_versions(
        self, caller: Identity, abandoned: AbandonedVersions
    ) -> WitnessStatus:
        replica = self._shards.get_replica(0)
        status = await self._read_status(replica)
        await replica.commit_command(AbandonVersionsCommand(abandoned))
        return status

    async def _commit_witness_repair(self, caller: Identity, repair: WitnessRepair) -> Empty:
        await self._shards.get_replica(0).commit_command(FinishWitnessRepairCommand(repair))
        return Empty()

    async def _store_model(self, caller: Identity, request: StoreModelRequest) -> WitnessStatus:
        """The manifest is logged only after a majority of shard 0's nodes have fsynced the weights."""
        sha256 = self._verifier.open_manifest(request.manifest).model.sha256
        if request.has_weights:
            await self._replicate_weights(sha256)
        return await self._site.call_leader(0, COMMIT_MANIFEST, request, FORWARD_TIMEOUT_S)

    async def _replicate_weights(self, sha256: str) -> None:
        await self._models.fetch(sha256)
        fetches = [
            asyncio.create_task(peer.call(FETCH_MODEL, sha256, FETCH_TIMEOUT_S))
            for peer in self._site.list_replica_peers(0)
        ]
        try:
            copy_count = 0
            for fetch in asyncio.as_completed(fetches):
                try:
                    await fetch
                except TenbridgeError:
                    continue
                copy_count += 1
                if copy_count > len(fetches) // 2:
                    return
        finally:
            for fetch in fetches:
                fetch.cancel()
            await asyncio.gather(*fetches, return_exceptions=True)
        raise UnavailableError(f"only {copy_count} of {len(fetches)} nodes stored sha256={sha256}")

    async def _commit_manifest(self, caller: Identity, request: StoreModelRequest) -> WitnessStatus:
        self._verifier.open_manifest(request.manifest)
        replica = self._shards.get_replica(0)
        status = await self._read_status(replica)
        await replica.commit_command(StoreManifestCommand(request))
        return status

    async def _read_witness(self, caller: Identity, request: Empty) -> WitnessReport:
        replica = self._shards.get_replica(0)
        status = await self._read_status(replica)
        control = replica.state.control
        report = control.witness.create_report(control.record, control.fenced_below, status.generation)
        level = replica.state.store.feature_level
        return replace(report, wall_time=time.time(), feature_level=level, supported_level=SUPPORTED_LEVEL)

    async def maintain_archive(self) -> None:
        """Only shard 0's nodes know the manifests, so the others keep just the models of the two slots."""
        record = self._shards.record
        if record is None:
            return
        models = list(record.models)
        if (replica := self._shards.replicas.get(0)) is not None:
            # An old disk does not list the newest manifests, whose weights must not be removed.
            if not replica.log.is_caught_up:
                return
            manifests = replica.state.control.witness.manifests.values()
            models += [decode_signed(signed, Manifest).model for signed in manifests]
        await self._models.maintain_archive(record.active.version, models)
