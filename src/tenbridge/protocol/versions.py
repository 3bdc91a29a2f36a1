"""Model versions, the rollout record, and the calls that make sites their witnesses."""

from typing import Annotated, Literal

from msgspec import Struct

from tenbridge.protocol.feature_levels import FIRST_LEVEL, gate_field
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
    """`contributors` trained the weights. If too few sites did, `training_skip_reason` says why, the weights
    are those of the round's base, and `contributors` equals `statistics_contributors`.

    `counted_document_count` is the size of the statistics' sample; it is None in manifests that predate it.
    `best_version` is the release gate's reference for the next round, unless that is this version.
    `request_key` is the digest of the idempotency key of the request that created the version.
    `previous_version` was the highest committed version at that time, which this manifest therefore proves.
    """

    model: ModelReference
    encoder: dict[str, str]
    round: int | None = None
    contributors: tuple[str, ...] = ()
    private_updates: bool = False
    rollback_of: int | None = None
    evaluation: dict[str, float] = {}
    rejection_reason: str | None = None
    statistics_contributors: tuple[str, ...] = ()
    counted_document_count: int | None = None
    training_skip_reason: str | None = None
    best_version: int | None = None
    request_key: str | None = None
    previous_version: int | None = None


class RolloutRecord(Struct, frozen=True, kw_only=True, tag=True):
    """Decides both index slots at every site.

    `retirement_complete` states that too few sites serve any version below `active` to confirm it.
    `retirement_margin` enlarges `retirement_quorum` while gateways may still use an earlier membership.
    `min_confirmations` enlarges `confirmation_count` while a retirement may still use an earlier membership.
    `majority_confirms` is false in stored records that predate it. Their retirements could end at
    `len(members) - required + 1` sites, so a majority does not prove that their version is current.
    `initialized_sites` have reported a record, so an empty one has lost its data. It is None in stored
    records that predate it.
    """

    sequence: int
    active: ModelReference
    building: ModelReference | None
    members: tuple[str, ...]
    required: int
    retirement_complete: bool
    retirement_margin: int = 0
    majority_confirms: bool = False
    initialized_sites: tuple[str, ...] | None = None

    def list_initialized_sites(self) -> tuple[str, ...]:
        return self.members if self.initialized_sites is None else self.initialized_sites

    min_confirmations: int = 0
    # The `revision` of the leader's consortium file.
    consortium_revision: int = 0
    # Each site's highest `SitePolicy.closure_revision`. Hosts with a lower revision predate its restore.
    closure_revisions: tuple[tuple[str, int], ...] = ()
    # Every site and coordinator supports this level. It never decreases.
    feature_level: int = FIRST_LEVEL
    # The newest of the accepted versions below `active` that were never active, for a registry's recovery.
    skipped_versions: Annotated[tuple[int, ...], gate_field(2, is_ignorable=True)] = ()

    def get_closure_revision(self, site: str) -> int:
        return dict(self.closure_revisions).get(site, 0)

    @property
    def models(self) -> tuple[ModelReference, ...]:
        return (self.active,) if self.building is None else (self.active, self.building)

    @property
    def confirmation_count(self) -> int:
        """The number of sites that must confirm the version of every search (P5).

        It is at least half of the members, so that a minority that is later removed never suffices.
        """
        count = min(self.required, self._majority_count) if self.majority_confirms else self.required
        return max(count, (len(self.members) + 1) // 2, self.min_confirmations)

    @property
    def confirmation_overlap(self) -> int:
        """The fewest of `members` among the sites that confirm a search, under this or an earlier record."""
        return min(self.required - self.retirement_margin, self._majority_count)

    @property
    def retirement_quorum(self) -> int:
        return len(self.members) - self.confirmation_overlap + 1

    @property
    def _majority_count(self) -> int:
        return len(self.members) // 2 + 1

    def supersedes(self, other: "RolloutRecord | None") -> bool:
        """The active version is compared first, so no record can move it backward."""
        return other is None or (self.active.version, self.sequence) > (other.active.version, other.sequence)


NumberKind = Literal["epoch", "round", "version"]


class Reservation(Struct, frozen=True):
    """A site accepts only increasing numbers of each kind; a resend with the same `nonce` succeeds again.

    With `request_key`, it also stores that digest as the idempotency key of the round `number`.
    """

    kind: NumberKind
    number: int
    nonce: bytes
    request_key: str | None = None


class WitnessStatus(Struct, frozen=True):
    """Accompanies each vote, and tells whether the site may have forgotten earlier ones.

    `generation` is that of shard 0, so it changes with every loss. A site that has lost every disk sets
    `is_recovering` only when it gets a record; until then, only `has_record` distinguishes it.
    """

    generation: int = 0
    is_recovering: bool = False
    has_record: bool = True


class ReservationReply(Struct, frozen=True):
    accepted: bool
    highest_number: int
    status: WitnessStatus = WitnessStatus()


class AbandonedVersions(Struct, frozen=True):
    """Reserved numbers that the leader of `epoch` will never commit. Sites may hold their manifests.

    `ranges` has the first and last of the numbers that a takeover found unused. They can span a jump.
    `recovery_version` was published by the last full recovery, after which lost epochs may be used again.
    """

    epoch: int = 0
    versions: tuple[int, ...] = ()
    ranges: tuple[tuple[int, int], ...] = ()
    recovery_version: int = 0

    def __contains__(self, version: int) -> bool:
        return version in self.versions or any(first <= version <= last for first, last in self.ranges)

    def get_highest_version(self) -> int:
        return max([0, *self.versions, *(last for _, last in self.ranges)])

    def get_sort_key(self) -> tuple[int, int, int]:
        """The latest leader's list is the valid one, and one leader only appends to its list."""
        return self.recovery_version, self.epoch, len(self.versions) + len(self.ranges)


class StoreModelRequest(Struct, frozen=True):
    """Refused with ConflictError when `epoch` is below the site's reserved epoch, or when the version
    is already stored with another manifest.

    Without `has_weights`, the site does not wait for the weights. That is only for an existing version.
    Log entries of earlier releases have `abandoned_versions` instead of `abandoned`.
    """

    epoch: int
    manifest: Signed
    abandoned_versions: tuple[int, ...] = ()
    has_weights: bool = True
    abandoned: AbandonedVersions | None = None


class WitnessRepair(Struct, frozen=True):
    """States that the site has received, in `generation`, all that it may have promised before its loss.

    It is refused with ConflictError in another generation, or if `abandoned.epoch` is outdated.
    """

    generation: int
    abandoned: AbandonedVersions
    fenced_below: int


class WitnessReport(Struct, frozen=True):
    highest_numbers: dict[NumberKind, int]
    manifests: list[Signed]
    record: Signed | None
    abandoned: AbandonedVersions = AbandonedVersions()
    # The highest version whose activation has begun at this site.
    fenced_below: int | None = None
    round_keys: dict[int, str] = {}
    status: WitnessStatus = WitnessStatus()
    # The answering node's Unix time.
    wall_time: Annotated[float | None, gate_field(2, is_ignorable=True)] = None
    # The level that the site has finalised, and the highest one of the answering node.
    feature_level: Annotated[int, gate_field(2, is_ignorable=True)] = FIRST_LEVEL
    supported_level: Annotated[int, gate_field(2, is_ignorable=True)] = FIRST_LEVEL


class ReadModelRequest(Struct, frozen=True):
    """With `needs_verification`, a node first verifies its file, and replaces a damaged one."""

    sha256: str
    offset: int
    needs_verification: bool = False


class ModelChunk(Struct, frozen=True):
    total_bytes: int
    content: bytes


# Any node of a site accepts these six, and forwards them to the leader of shard 0 where needed.
_CONTROL = Caller.COORDINATOR | Caller.OWN_NODE
RESERVE_NUMBER = Method("reserve_number", Reservation, ReservationReply, _CONTROL)
STORE_MODEL = Method("store_model", StoreModelRequest, WitnessStatus, _CONTROL)
ABANDON_VERSIONS = Method("abandon_versions", AbandonedVersions, WitnessStatus, _CONTROL)
FINISH_WITNESS_REPAIR = Method("finish_witness_repair", WitnessRepair, Empty, _CONTROL)
READ_WITNESS = Method("read_witness", Empty, WitnessReport, _CONTROL)
STORE_MODEL_TIMEOUT_S = 120.0
ADOPT_RECORD = Method("adopt_record", Signed, Empty, _CONTROL | Caller.OWN_GATEWAY)
# The leader of shard 0 replies once no replica serves a version below the given one under a lease.
FENCE_VERSIONS = Method("fence_versions", int, Empty, Caller.COORDINATOR)
# Offers a record. The reply follows once the site has retired every version below its active one.
AWAIT_RETIREMENT = Method("await_retirement", Signed, Empty, Caller.OWN_GATEWAY | Caller.FOREIGN_GATEWAY)

READ_MODEL = Method("read_model", ReadModelRequest, ModelChunk, _CONTROL | Caller.OWN_GATEWAY, bulk=True)
# Serves only the models of the rollout record, which every member receives.
READ_MEMBER_MODEL = Method(
    "read_member_model",
    ReadModelRequest,
    ModelChunk,
    Caller.FOREIGN_NODE | Caller.FOREIGN_GATEWAY,
    bulk=True,
)
READ_COORDINATOR_MODEL = Method(
    "read_coordinator_model",
    ReadModelRequest,
    ModelChunk,
    Caller.COORDINATOR | Caller.FOREIGN_NODE,
    bulk=True,
)
