"""JSON types of the coordinator's HTTP API, shared with the SDK."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from tenbridge.protocol.status import BuildProgress
from tenbridge.protocol.versions import RolloutRecord

RoundState = Literal["running", "committed", "failed", "unknown"]
ModelState = Literal["committed", "building", "active", "retired", "skipped", "rejected"]


class RoundAccepted(Struct, frozen=True):
    round: int


class RoundInfo(Struct, frozen=True, kw_only=True):
    """Times are Unix seconds, and null for a round that was recovered from the sites.

    An `unknown` round has ended after sites were sent its model. It becomes `failed` once a majority of sites
    has stored that decision, or `committed` if the registry is lost first.
    """

    round: int
    state: RoundState
    contributors: tuple[str, ...] = ()
    model_version: int | None = None
    base_version: int | None = None
    phase: str | None = None
    phase_deadline: float | None = None
    start_time: float | None = None
    deadline: float | None = None
    end_time: float | None = None
    failure_reason: str | None = None
    statistics_contributors: tuple[str, ...] = ()
    training_skip_reason: str | None = None
    awaited_sites: tuple[str, ...] = ()


class RoundList(Struct, frozen=True):
    rounds: list[RoundInfo]


class ModelInfo(Struct, frozen=True, kw_only=True):
    version: int
    sha256: str
    state: ModelState
    round: int | None
    dimension: int
    encoder: dict[str, str]
    contributors: tuple[str, ...]
    private_updates: bool
    rollback_of: int | None
    evaluation: dict[str, float]
    rejection_reason: str | None
    statistics_contributors: tuple[str, ...] = ()
    training_skip_reason: str | None = None


class ModelList(Struct, frozen=True):
    """`active_version` is null while it cannot be confirmed."""

    active_version: int | None
    models: list[ModelInfo]


class RollbackRequest(Struct, frozen=True, forbid_unknown_fields=True):
    version: Annotated[int, Meta(ge=1)]


class ModelAccepted(Struct, frozen=True):
    """The reply to a rollback or an upload: the version is committed, and its rollout has started."""

    model_version: int


class SiteRolloutStatus(Struct, frozen=True, kw_only=True):
    """A site's last report. `reachable` is false once that report is no longer fresh."""

    site: str
    reachable: bool
    report_age_s: float | None
    builds: list[BuildProgress]


class CoordinatorStatus(Struct, frozen=True, kw_only=True):
    """`blockers` says in words what the next cutover waits for, such as the blocks of `refusing_sites`."""

    leader: str
    epoch: int
    active_version: int | None
    building_version: int | None
    record: RolloutRecord | None
    estimated_remaining_s: float | None
    blockers: list[str]
    sites: list[SiteRolloutStatus]
    running_round: RoundInfo | None
    next_round_time: float
    refusing_sites: list[str] = []
