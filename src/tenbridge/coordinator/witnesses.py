"""Calls to the sites in their role as witnesses of numbers and manifests."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Collection

from msgspec.structs import replace

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.weights import WeightsFetcher
from tenbridge.errors import ConflictError, TenbridgeError, UnavailableError
from tenbridge.protocol.method import Empty
from tenbridge.protocol.versions import (
    ABANDON_VERSIONS,
    FINISH_WITNESS_REPAIR,
    READ_WITNESS,
    RESERVE_NUMBER,
    STORE_MODEL,
    STORE_MODEL_TIMEOUT_S,
    AbandonedVersions,
    Manifest,
    NumberKind,
    Reservation,
    ReservationReply,
    Signed,
    StoreModelRequest,
    WitnessRepair,
    WitnessReport,
    WitnessStatus,
)
from tenbridge.registry.leadership import Lease
from tenbridge.rollout.signing import decode_signed
from tenbridge.rollout.voters import Voters
from tenbridge.rollout.witness import MAX_ROUND_KEYS
from tenbridge.service import TaskSet

CALL_TIMEOUT_S = 5.0
# How long a takeover waits for the remaining sites once a majority has answered.
STRAGGLER_TIMEOUT_S = 0.5
# A round ends at most 2 s after `round_timeout_s`, which includes this wait.
ABANDONMENT_TIMEOUT_S = 1.0
MAX_RESERVATION_ATTEMPTS = 5


class NumberTakenError(UnavailableError):
    code = "number_taken"


class Witnesses:
    """One leader's view of the witnesses.

    `stored_versions` has an entry for each site that has reserved this leader's epoch and was read since.
    `inherited_fences` holds the highest version whose activation an earlier leader began at such a site.
    """

    def __init__(self, context: CoordinatorContext, lease: Lease, tasks: TaskSet) -> None:
        self.epoch = 0
        self.voters = Voters(context.sites)
        self.weights = WeightsFetcher(context, self.voters)
        self.highest_numbers: dict[NumberKind, int] = {"epoch": 0, "round": 0, "version": 0}
        self.stored_versions: dict[str, set[int]] = {}
        self.inherited_fences: dict[str, int] = {}
        self.abandoned = AbandonedVersions()
        self.round_keys: dict[int, str] = {}
        self._context = context
        self._lease = lease
        self._tasks = tasks
        self._verified_manifests: set[Signed] = set()
        self._nonce = secrets.token_bytes(16)
        self._check_lock = asyncio.Lock()
        self._started_check_count = self._confirmed_check_count = 0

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

        async def reserve_at_site(site: str) -> WitnessStatus:
            reply = await self._send_reservation(site, reservation)
            if not reply.accepted:
                self.observe_number(reservation.kind, reply.highest_number)
                raise NumberTakenError(f"{reservation.kind}={reservation.number} is taken at site={site}")
            return reply.status

        purpose = f"reserve {reservation.kind}={reservation.number}"
        try:
            await self._call_quorum(purpose, reserve_at_site, accepts_all=reservation.kind == "epoch")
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
        """Return the reports of a majority of voters, or else of every site."""
        reports: dict[str, WitnessReport] = {}

        async def read_status(site: str) -> WitnessStatus:
            reports[site] = await self.read_site(site)
            return reports[site].status

        await self._call_quorum(
            "read the version history", read_status, STRAGGLER_TIMEOUT_S, accepts_all=True
        )
        return dict(reports)

    async def confirm_uncommitted(self, version: int) -> None:
        """Return only if a majority lacks `version`, and has fenced the leaders that could store it."""

        async def confirm_at_site(site: str) -> WitnessStatus:
            report = await self.read_site(site)
            if any(decode_signed(signed, Manifest).model.version == version for signed in report.manifests):
                raise ConflictError(f"site={site} holds version={version}")
            return report.status

        await self._call_quorum(f"abandon the undelivered version={version}", confirm_at_site)

    async def confirm_epoch(self) -> None:
        """Return only if no later leader had taken over when the call began. Waiting calls share a check.

        Sites that have lost state may have forgotten that leader. Without a standby there can be none, so
        their answers suffice if no site is absent.
        """
        earlier_count = self._started_check_count
        async with self._check_lock:
            if self._confirmed_check_count <= earlier_count:
                self._started_check_count += 1
                await self._call_quorum(
                    f"confirm epoch={self.epoch}", self._fence_site, accepts_all=not self._context.has_standby
                )
                self._confirmed_check_count = self._started_check_count

    async def confirm_epoch_at_site(self, site: str) -> None:
        """Return only if every later leader reads `site` after this call began."""
        await self._fence_site(site)

    async def read_site(self, site: str) -> WitnessReport:
        """Fence earlier leaders at `site`, and then read it. A bad signature fails only this site."""
        await self._fence_site(site)
        client = self._context.network.get_site(site)
        report = await client.call_leader(0, READ_WITNESS, Empty(), CALL_TIMEOUT_S)
        self._observe_status(site, report.status)
        if report.record is not None:
            record = self._context.verifier.open_record(report.record)
            if report.fenced_below is not None and self.voters.can_vote(site, report.status):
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
        for kind, number in list(self.highest_numbers.items()):
            if kind != "epoch" and report.highest_numbers[kind] < number:
                await self._send_reservation(site, Reservation(kind, number, self._nonce))
        for number, request_key in sorted(self.round_keys.items())[-MAX_ROUND_KEYS:]:
            if number not in report.round_keys:
                await self._send_round_key(site, number, request_key)

    async def finish_repair(self, site: str, generation: int, fenced_below: int) -> None:
        repair = WitnessRepair(generation, self.abandoned, fenced_below)
        await self._context.network.get_site(site).call_leader(
            0, FINISH_WITNESS_REPAIR, repair, CALL_TIMEOUT_S
        )

    def abandon_versions(
        self, versions: Collection[int] = (), ranges: Collection[tuple[int, int]] = ()
    ) -> AbandonedVersions:
        """Return the registry's entry. A failure may be reported only after `store_abandoned_at_quorum`.

        Every site is then read again, and is sent the list if it lacks it.
        """
        self.abandoned = replace(
            self.abandoned,
            versions=tuple(sorted({*self.abandoned.versions, *versions})),
            ranges=tuple(sorted({*self.abandoned.ranges, *ranges})),
        )
        self.stored_versions.clear()
        return self.abandoned

    async def abandon_sent_version(self, version: int) -> bool:
        """Return whether a majority has stored the decision, so that no later leader commits `version`."""
        self.abandon_versions([version])
        try:
            async with asyncio.timeout(ABANDONMENT_TIMEOUT_S):
                await self.store_abandoned_at_quorum()
        except (TimeoutError, UnavailableError):
            return False
        return True

    async def store_abandoned_at_quorum(self) -> None:
        await self._call_quorum("store the abandoned versions", self.store_abandoned_at_site)

    async def store_abandoned_at_site(self, site: str) -> WitnessStatus:
        client = self._context.network.get_site(site)
        status = await client.call_leader(0, ABANDON_VERSIONS, self.abandoned, CALL_TIMEOUT_S)
        self._observe_status(site, status)
        return status

    async def store_at_quorum(self, signed: Signed, has_weights: bool = True) -> None:
        """Return once a majority holds the version. After an error, it must be abandoned."""
        model = decode_signed(signed, Manifest).model
        if has_weights:
            await self.weights.fetch_weights(model.sha256)
        await self._call_quorum(
            f"store version={model.version}", lambda site: self.store_at_site(site, signed, has_weights)
        )

    async def store_at_site(self, site: str, signed: Signed, has_weights: bool) -> WitnessStatus:
        client = self._context.network.get_site(site)
        request = StoreModelRequest(self.epoch, signed, has_weights=has_weights, abandoned=self.abandoned)
        try:
            status = await client.call_leader(0, STORE_MODEL, request, STORE_MODEL_TIMEOUT_S)
        except ConflictError:
            self.stored_versions.pop(site, None)
            raise
        self._observe_status(site, status)
        if site in self.stored_versions:
            self.stored_versions[site].add(decode_signed(signed, Manifest).model.version)
        return status

    def _observe_status(self, site: str, status: WitnessStatus) -> None:
        if self.voters.observe_status(site, status):
            self.stored_versions.pop(site, None)
        if self.voters.is_election_void():
            raise self._lease.revoke("the takeover counted a site that had lost its state")

    async def _send_reservation(self, site: str, reservation: Reservation) -> ReservationReply:
        client = self._context.network.get_site(site)
        reply = await client.call_leader(0, RESERVE_NUMBER, reservation, CALL_TIMEOUT_S)
        self._observe_status(site, reply.status)
        return reply

    async def _send_round_key(self, site: str, number: int, request_key: str) -> WitnessStatus:
        return (
            await self._send_reservation(site, Reservation("round", number, self._nonce, request_key))
        ).status

    async def _fence_site(self, site: str) -> WitnessStatus:
        reply = await self._send_reservation(site, Reservation("epoch", self.epoch, self._nonce))
        if reply.highest_number > self.epoch:
            raise self._lease.revoke(f"site={site} has reserved epoch={reply.highest_number} > {self.epoch}")
        return reply.status

    async def _call_quorum(
        self,
        purpose: str,
        call_site: Callable[[str], Awaitable[WitnessStatus]],
        straggler_timeout_s: float = 0.0,
        *,
        accepts_all: bool = False,
    ) -> None:
        """Call every site, and return once a majority of voters has answered. The remaining calls continue.

        With `accepts_all`, the answers of all sites suffice too, whatever they have lost.
        """
        sites, voters = self._context.sites, self.voters
        statuses: dict[str, WitnessStatus] = {}
        errors: dict[str, TenbridgeError] = {}

        async def record_outcome(site: str) -> None:
            try:
                statuses[site] = await call_site(site)
            except TenbridgeError as error:
                errors[site] = error

        pending = {self._tasks.spawn(record_outcome(site), purpose) for site in sites}
        while not voters.has_quorum(statuses) and (not accepts_all or voters.list_absent_sites(statuses)):
            for error in errors.values():
                if isinstance(error, NumberTakenError):
                    raise error
            lost_sites = sorted(statuses.keys() - voters.list_voters(statuses))
            # After a loss, the remaining calls are awaited, so that the error names every absent site.
            if not pending or not (lost_sites or voters.is_quorum(set(sites) - set(errors))):
                raise _create_quorum_error(purpose, errors, lost_sites)
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if pending and straggler_timeout_s:
            await asyncio.wait(pending, timeout=straggler_timeout_s)


def _create_quorum_error(
    purpose: str, errors: dict[str, TenbridgeError], lost_sites: list[str]
) -> UnavailableError:
    reasons = [f"{site}: {error.code}" for site, error in sorted(errors.items())]
    detail = f"cannot {purpose} at a majority of sites"
    if reasons:
        detail += f" ({', '.join(reasons)})"
    if lost_sites:
        detail += f"; {', '.join(lost_sites)} lost state and cannot vote"
        if errors:
            detail += f", so the recovery waits for {', '.join(sorted(errors))}"
    return UnavailableError(detail)
