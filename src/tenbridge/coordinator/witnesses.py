"""Calls to the sites in their role as witnesses of numbers and manifests."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Collection, Sequence
from pathlib import Path
from typing import TypeVar

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.errors import ConflictError, TenbridgeError, UnavailableError
from tenbridge.protocol.method import Empty
from tenbridge.protocol.versions import (
    READ_COORDINATOR_MODEL,
    READ_MODEL,
    READ_WITNESS,
    RESERVE_NUMBER,
    STORE_MODEL,
    STORE_MODEL_TIMEOUT_S,
    AbandonedVersions,
    Manifest,
    NumberKind,
    Reservation,
    Signed,
    StoreModelRequest,
    WitnessReport,
)
from tenbridge.registry.leadership import Lease
from tenbridge.rollout.quorums import is_witness_quorum
from tenbridge.rollout.signing import decode_signed
from tenbridge.rollout.witness import MAX_ROUND_KEYS
from tenbridge.service import TaskSet
from tenbridge.storage.models import SERVED_VERIFICATION_INTERVAL_S, ModelSource

T = TypeVar("T")

CALL_TIMEOUT_S = 5.0
# How long a takeover waits for the remaining sites once a majority has answered.
STRAGGLER_TIMEOUT_S = 0.5
MAX_RESERVATION_ATTEMPTS = 5
RETRY_INTERVAL_S = 0.5


class NumberTakenError(UnavailableError):
    code = "number_taken"


async def retry_while_unavailable(operation: Callable[[], Awaitable[T]], timeout_s: float) -> T:
    """Repeat `operation` after an UnavailableError. The first such error after `timeout_s` is raised."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    while True:
        try:
            return await operation()
        except UnavailableError:
            if loop.time() >= deadline:
                raise
        await asyncio.sleep(RETRY_INTERVAL_S)


class Witnesses:
    """One leader's view of the witnesses.

    `stored_versions` has an entry for each site that has reserved this leader's epoch and was read since.
    `inherited_fences` holds the highest version whose activation an earlier leader began at such a site.
    """

    def __init__(self, context: CoordinatorContext, lease: Lease, tasks: TaskSet) -> None:
        self.epoch = 0
        self.members: Sequence[str] = ()
        self.highest_numbers: dict[NumberKind, int] = {"epoch": 0, "round": 0, "version": 0}
        self.stored_versions: dict[str, set[int]] = {}
        self.inherited_fences: dict[str, int] = {}
        self.abandoned_versions: tuple[int, ...] = ()
        self.round_keys: dict[int, str] = {}
        self._context = context
        self._lease = lease
        self._tasks = tasks
        self._verified_manifests: set[Signed] = set()
        self._nonce = secrets.token_bytes(16)
        self._check_lock = asyncio.Lock()
        self._started_check_count = self._confirmed_check_count = 0

    def is_quorum(self, sites: Collection[str]) -> bool:
        return is_witness_quorum(sites, self._context.sites, self.members)

    def observe_number(self, kind: NumberKind, number: int) -> None:
        self.highest_numbers[kind] = max(self.highest_numbers[kind], number)

    def list_reservations(self) -> list[Reservation]:
        """Return what a site must hold to refuse every number that has been used."""
        numbers: dict[NumberKind, int] = {**self.highest_numbers, "epoch": self.epoch}
        return [Reservation(kind, number, self._nonce) for kind, number in numbers.items()]

    async def reserve_next_number(self, kind: NumberKind) -> int:
        """Return a number that nobody else has or will get. Calls for one `kind` must not overlap."""
        for _ in range(MAX_RESERVATION_ATTEMPTS):
            reservation = Reservation(kind, self.highest_numbers[kind] + 1, self._nonce)
            if await self.reserve_number(reservation):
                return reservation.number
        raise UnavailableError(f"another coordinator keeps reserving numbers of kind={kind}")

    async def reserve_number(self, reservation: Reservation) -> bool:
        """Return True once a majority has accepted, or False as soon as one site refuses."""

        async def reserve_at_site(site: str) -> None:
            client = self._context.network.get_site(site)
            reply = await client.call_leader(0, RESERVE_NUMBER, reservation, CALL_TIMEOUT_S)
            if not reply.accepted:
                self.observe_number(reservation.kind, reply.highest_number)
                raise NumberTakenError(f"{reservation.kind}={reservation.number} is taken at site={site}")

        try:
            await self._call_quorum(f"reserve {reservation.kind}={reservation.number}", reserve_at_site)
        except NumberTakenError:
            return False
        self.observe_number(reservation.kind, reservation.number)
        return True

    async def store_round_key(self, number: int, request_key: str) -> None:
        """A round that fails has no manifest, so only this makes its key outlive the registry."""
        await self._call_quorum(
            f"store the key of round={number}", lambda site: self._send_round_key(site, number, request_key)
        )
        self.round_keys[number] = request_key

    async def read_quorum(self) -> dict[str, WitnessReport]:
        return await self._call_quorum("read the version history", self.read_site, STRAGGLER_TIMEOUT_S)

    async def confirm_uncommitted(self, version: int) -> None:
        """Return only if a majority lacks `version`, and has fenced the leaders that could store it.

        A majority reserved the number. If none of the confirming sites did, they were restored from backups
        and may have held the version.
        """

        async def confirm_at_site(site: str) -> int:
            report = await self.read_site(site)
            if any(decode_signed(signed, Manifest).model.version == version for signed in report.manifests):
                raise ConflictError(f"site={site} holds version={version}")
            return report.highest_numbers["version"]

        numbers = await self._call_quorum(f"abandon the undelivered version={version}", confirm_at_site)
        if max(numbers.values()) < version:
            raise UnavailableError(f"the restored sites await the weights of version={version}")

    async def confirm_epoch(self) -> None:
        """Return only if no later leader had taken over when the call began. Waiting calls share a check."""
        earlier_count = self._started_check_count
        async with self._check_lock:
            if self._confirmed_check_count <= earlier_count:
                self._started_check_count += 1
                await self._call_quorum(f"confirm epoch={self.epoch}", self._fence_site)
                self._confirmed_check_count = self._started_check_count

    async def confirm_epoch_at_site(self, site: str) -> None:
        """Return only if every later leader reads `site` after this call began."""
        await self._fence_site(site)

    async def read_site(self, site: str) -> WitnessReport:
        """Fence earlier leaders at `site`, and then read it. A bad signature fails only this site."""
        await self._fence_site(site)
        client = self._context.network.get_site(site)
        report = await client.call_leader(0, READ_WITNESS, Empty(), CALL_TIMEOUT_S)
        if report.record is not None:
            record = self._context.verifier.open_record(report.record)
            if report.fenced_below is not None:
                self.inherited_fences.setdefault(site, max(report.fenced_below, record.active.version))
        for signed in set(report.manifests) - self._verified_manifests:
            self._context.verifier.open_manifest(signed)
            self._verified_manifests.add(signed)
        manifests = [decode_signed(signed, Manifest) for signed in report.manifests]
        self.stored_versions[site] = {manifest.model.version for manifest in manifests}
        self.round_keys |= report.round_keys
        return report

    async def restore_numbers(self, site: str, report: WitnessReport) -> None:
        """Bring the numbers of a new, late or restored site up to those that have been used."""
        client = self._context.network.get_site(site)
        for kind, number in list(self.highest_numbers.items()):
            if kind != "epoch" and report.highest_numbers[kind] < number:
                reservation = Reservation(kind, number, self._nonce)
                await client.call_leader(0, RESERVE_NUMBER, reservation, CALL_TIMEOUT_S)
        for number, request_key in sorted(self.round_keys.items())[-MAX_ROUND_KEYS:]:
            if number not in report.round_keys:
                await self._send_round_key(site, number, request_key)

    def abandon_versions(self, versions: Collection[int]) -> AbandonedVersions:
        """Return the registry's entry, which must be committed before a failure is reported.

        Every site is then read again, and is sent the list if it lacks it.
        """
        self.abandoned_versions = tuple(sorted({*self.abandoned_versions, *versions}))
        self.stored_versions.clear()
        return AbandonedVersions(self.epoch, self.abandoned_versions)

    async def store_at_quorum(self, signed: Signed, has_weights: bool = True) -> None:
        """Return once a majority holds the version. After an error, it must be abandoned."""
        model = decode_signed(signed, Manifest).model
        if has_weights:
            await self.fetch_weights(model.sha256)
        await self._call_quorum(
            f"store version={model.version}", lambda site: self.store_at_site(site, signed, has_weights)
        )

    async def store_at_site(self, site: str, signed: Signed, has_weights: bool) -> None:
        client = self._context.network.get_site(site)
        request = StoreModelRequest(self.epoch, signed, self.abandoned_versions, has_weights)
        try:
            await client.call_leader(0, STORE_MODEL, request, STORE_MODEL_TIMEOUT_S)
        except ConflictError:
            self.stored_versions.pop(site, None)
            raise
        if site in self.stored_versions:
            self.stored_versions[site].add(decode_signed(signed, Manifest).model.version)

    async def fetch_weights(self, sha256: str, max_age_s: float = 0.0) -> Path:
        """Return the local weights file, copying it from a site or another coordinator if needed."""
        network = self._context.network
        sources: list[ModelSource] = [
            (peer, READ_MODEL) for site in self._context.sites for peer in network.get_site(site).peers
        ]
        sources += [
            (network.get_peer(coordinator.name), READ_COORDINATOR_MODEL)
            for coordinator in self._context.consortium.coordinators
            if coordinator.name != self._context.name
        ]
        # A paused peer costs a timeout, so those that answered most recently are asked first.
        sources.sort(key=lambda source: source[0].last_receive_time, reverse=True)
        return await self._context.models.fetch(sha256, sources, max_age_s)

    async def can_fetch_weights(self, sha256: str) -> bool:
        """Backups omit retired weights, so a restored consortium has versions without any."""
        try:
            await self.fetch_weights(sha256, SERVED_VERIFICATION_INTERVAL_S)
        except UnavailableError:
            return False
        return True

    async def fetch_unless_lost(self, sha256: str, timeout_s: float) -> bool:
        """Return False if the weights are lost, and raise UnavailableError if an outage leaves that unknown.

        They are lost if every source lacks them or, after `timeout_s`, if a majority of sites does.
        """

        async def download_weights() -> bool:
            try:
                await self.fetch_weights(sha256)
            except UnavailableError as error:
                if error.fields.get("silent_sources"):
                    raise
                return False
            return True

        try:
            return await retry_while_unavailable(download_weights, timeout_s)
        except UnavailableError as error:
            if not self.is_quorum(self.find_answering_sites(error)):
                raise
            return False

    def find_answering_sites(self, download_error: UnavailableError) -> set[str]:
        """A site stores weights at a majority of shard 0's nodes, so half of those nodes answer for it."""
        silent_names = download_error.fields.get("silent_sources", ())
        sites = set()
        for site in self._context.consortium.sites:
            nodes = site.get_replica_nodes(0)
            if 2 * sum(node.name in silent_names for node in nodes) <= len(nodes):
                sites.add(site.name)
        return sites

    async def _send_round_key(self, site: str, number: int, request_key: str) -> None:
        reservation = Reservation("round", number, self._nonce, request_key)
        await self._context.network.get_site(site).call_leader(0, RESERVE_NUMBER, reservation, CALL_TIMEOUT_S)

    async def _fence_site(self, site: str) -> None:
        client = self._context.network.get_site(site)
        reservation = Reservation("epoch", self.epoch, self._nonce)
        reply = await client.call_leader(0, RESERVE_NUMBER, reservation, CALL_TIMEOUT_S)
        if reply.highest_number > self.epoch:
            raise self._lease.revoke(f"site={site} has reserved epoch={reply.highest_number} > {self.epoch}")

    async def _call_quorum(
        self, purpose: str, call_site: Callable[[str], Awaitable[T]], straggler_timeout_s: float = 0.0
    ) -> dict[str, T]:
        """Call every site, and return once a majority has answered. The remaining calls continue."""
        replies: dict[str, T] = {}
        errors: dict[str, TenbridgeError] = {}

        async def record_outcome(site: str) -> None:
            try:
                replies[site] = await call_site(site)
            except TenbridgeError as error:
                errors[site] = error

        pending = {self._tasks.spawn(record_outcome(site), purpose) for site in self._context.sites}
        while not self.is_quorum(replies):
            for error in errors.values():
                if isinstance(error, NumberTakenError):
                    raise error
            if not pending or not self.is_quorum(set(self._context.sites) - set(errors)):
                reasons = ", ".join(f"{site}: {error.code}" for site, error in sorted(errors.items()))
                raise UnavailableError(f"cannot {purpose} at a majority of sites ({reasons})")
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if pending and straggler_timeout_s:
            await asyncio.wait(pending, timeout=straggler_timeout_s)
        return dict(replies)
