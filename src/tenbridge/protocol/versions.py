"""Model versions, the rollout record, and the calls that make sites their witnesses."""

from typing import Literal

from msgspec import Struct

from tenbridge.protocol.method import Caller, Empty, Method


class Signed(Struct, frozen=True):
    """A MessagePack `Manifest` or `RolloutRecord` with the coordinators' Ed25519 signature."""

    payload: bytes
    signature: bytes


class ModelReference(Struct, frozen=True):
    version: int
    sha256: str
    dimension: int


class Manifest(Struct, frozen=True, kw_only=True, tag=True):
    model: ModelReference
    encoder: dict[str, str]
    round: int | None = None
    contributors: tuple[str, ...] = ()
    private_updates: bool = False
    rollback_of: int | None = None
    evaluation: dict[str, float] = {}
    rejection_reason: str | None = None


class RolloutRecord(Struct, frozen=True, kw_only=True, tag=True):
    """Decides both index slots at every site.

    `retirement_complete` states that `retirement_quorum` sites have retired every version below `active`.
    `retirement_margin` enlarges that quorum while gateways may still use an earlier membership.
    """

    sequence: int
    active: ModelReference
    building: ModelReference | None
    members: tuple[str, ...]
    required: int
    retirement_complete: bool
    retirement_margin: int = 0

    @property
    def models(self) -> tuple[ModelReference, ...]:
        return (self.active,) if self.building is None else (self.active, self.building)

    @property
    def confirmation_count(self) -> int:
        """The number of sites that must confirm the version of every search (P5)."""
        return self.required

    @property
    def retirement_quorum(self) -> int:
        return len(self.members) - self.confirmation_count + 1 + self.retirement_margin

    def supersedes(self, other: "RolloutRecord | None") -> bool:
        """The active version is compared first, so no record can move it backward."""
        return other is None or (self.active.version, self.sequence) > (other.active.version, other.sequence)


NumberKind = Literal["epoch", "round", "version"]


class Reservation(Struct, frozen=True):
    """A site accepts only increasing numbers of each kind; a resend with the same `nonce` succeeds again."""

    kind: NumberKind
    number: int
    nonce: bytes


class ReservationReply(Struct, frozen=True):
    accepted: bool
    highest_number: int


class StoreModelRequest(Struct, frozen=True):
    """Refused with ConflictError when `epoch` is below the site's reserved epoch, or when the version
    is already stored with another manifest."""

    epoch: int
    manifest: Signed


class WitnessReport(Struct, frozen=True):
    highest_numbers: dict[NumberKind, int]
    manifests: list[Signed]
    record: Signed | None


class ReadModelRequest(Struct, frozen=True):
    sha256: str
    offset: int


class ModelChunk(Struct, frozen=True):
    total_bytes: int
    content: bytes


# Any node of a site accepts these four, and forwards them to the leader of shard 0 where needed.
_CONTROL = Caller.COORDINATOR | Caller.OWN_NODE
RESERVE_NUMBER = Method("reserve_number", Reservation, ReservationReply, _CONTROL)
STORE_MODEL = Method("store_model", StoreModelRequest, Empty, _CONTROL)
READ_WITNESS = Method("read_witness", Empty, WitnessReport, _CONTROL)
ADOPT_RECORD = Method("adopt_record", Signed, Empty, _CONTROL | Caller.OWN_GATEWAY)

READ_MODEL = Method("read_model", ReadModelRequest, ModelChunk, _CONTROL | Caller.OWN_GATEWAY, bulk=True)
READ_COORDINATOR_MODEL = Method(
    "read_coordinator_model",
    ReadModelRequest,
    ModelChunk,
    Caller.COORDINATOR | Caller.FOREIGN_NODE,
    bulk=True,
)
