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
    WitnessReport,
)
from tenbridge.rollout.signing import decode_signed

MAX_ROUND_KEYS = 1_024


class WitnessState(Struct):
    reservations: dict[NumberKind, Reservation] = {}
    manifests: dict[int, Signed] = {}
    abandoned: AbandonedVersions = AbandonedVersions()
    round_keys: dict[int, str] = {}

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
        reserved_epoch = self.get_highest_number("epoch")
        if request.epoch < reserved_epoch:
            raise ConflictError(f"epoch={request.epoch} is below the reserved epoch={reserved_epoch}")
        version = decode_signed(request.manifest, Manifest).model.version
        if self.manifests.setdefault(version, request.manifest).payload != request.manifest.payload:
            raise ConflictError(f"version={version} is already stored with another manifest")
        abandoned = AbandonedVersions(request.epoch, request.abandoned_versions)
        self.abandoned = max(self.abandoned, abandoned, key=AbandonedVersions.get_sort_key)

    def create_report(self, record: Signed | None, fenced_below: int | None = None) -> WitnessReport:
        kinds: tuple[NumberKind, ...] = ("epoch", "round", "version")
        manifests = [self.manifests[version] for version in sorted(self.manifests)]
        numbers = {kind: self.get_highest_number(kind) for kind in kinds}
        return WitnessReport(numbers, manifests, record, self.abandoned, fenced_below, self.round_keys)
