"""A site's record of reserved numbers and model manifests, replicated by shard 0. No I/O."""

from msgspec import Struct
from msgspec.structs import replace

from tenbridge.errors import ConflictError
from tenbridge.protocol.versions import (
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
from tenbridge.rollout.signing import decode_signed

MAX_ROUND_KEYS = 1_024


class WitnessState(Struct):
    """While `is_recovering`, the site may have forgotten promises. It stores all, but its vote is ignored."""

    reservations: dict[NumberKind, Reservation] = {}
    manifests: dict[int, Signed] = {}
    abandoned: AbandonedVersions = AbandonedVersions()
    round_keys: dict[int, str] = {}
    is_recovering: bool = False

    def get_highest_number(self, kind: NumberKind) -> int:
        """A stored manifest also takes its version number, even if the reservation never arrived."""
        reservation = self.reservations.get(kind)
        reserved_number = 0 if reservation is None else reservation.number
        return max([reserved_number, *self.manifests]) if kind == "version" else reserved_number

    def reserve_number(self, reservation: Reservation) -> ReservationReply:
        if reservation.request_key is not None:
            round_keys = {**self.round_keys, reservation.number: reservation.request_key}
            self.round_keys = dict(sorted(round_keys.items())[-MAX_ROUND_KEYS:])
            reservation = replace(reservation, request_key=None)
        if reservation.number > self.get_highest_number(reservation.kind):
            self.reservations[reservation.kind] = reservation
        return self.check_reservation(reservation)

    def check_reservation(self, reservation: Reservation) -> ReservationReply:
        accepted = self.reservations.get(reservation.kind) == reservation
        return ReservationReply(accepted, self.get_highest_number(reservation.kind))

    def store_manifest(self, request: StoreModelRequest) -> None:
        """Raise ConflictError, changing nothing, for a deposed coordinator or a renumbered model."""
        self._check_epoch(request.epoch)
        version = decode_signed(request.manifest, Manifest).model.version
        if self.manifests.setdefault(version, request.manifest).payload != request.manifest.payload:
            raise ConflictError(f"version={version} is already stored with another manifest")
        self.store_abandoned(
            request.abandoned or AbandonedVersions(request.epoch, request.abandoned_versions)
        )

    def store_abandoned(self, abandoned: AbandonedVersions) -> None:
        """Raise ConflictError, changing nothing, for a deposed coordinator."""
        self._check_epoch(abandoned.epoch)
        if abandoned.epoch > self.abandoned.epoch or abandoned.get_sort_key() > self.abandoned.get_sort_key():
            self.abandoned = abandoned

    def finish_repair(self, repair: WitnessRepair, generation: int) -> None:
        """Raise ConflictError, changing nothing, if a further loss or a later leader followed the repair."""
        if repair.generation != generation:
            raise ConflictError(f"the repair is for generation={repair.generation}, not for {generation}")
        self.store_abandoned(repair.abandoned)
        self.is_recovering = False

    def create_status(self, generation: int, record: Signed | None) -> WitnessStatus:
        return WitnessStatus(generation, self.is_recovering, record is not None)

    def create_report(
        self, record: Signed | None, fenced_below: int | None = None, generation: int = 0
    ) -> WitnessReport:
        kinds: tuple[NumberKind, ...] = ("epoch", "round", "version")
        manifests = [self.manifests[version] for version in sorted(self.manifests)]
        numbers = {kind: self.get_highest_number(kind) for kind in kinds}
        status = self.create_status(generation, record)
        return WitnessReport(
            numbers, manifests, record, self.abandoned, fenced_below, self.round_keys, status
        )

    def _check_epoch(self, epoch: int) -> None:
        reserved_epoch = self.get_highest_number("epoch")
        if epoch < reserved_epoch:
            raise ConflictError(f"epoch={epoch} is below the reserved epoch={reserved_epoch}")
