"""JSON types of the upgrade routes of gateways and coordinators, shared with the SDK."""

from typing import Annotated, Literal

from msgspec import Struct

from tenbridge.protocol.feature_levels import gate_field


class UpgradeParticipant(Struct, frozen=True):
    """A process, or for a coordinator also a site, which supports the level that it has finalised.

    `supported_feature_level` is null without an answer.
    """

    name: str
    role: Literal["node", "gateway", "coordinator", "site"]
    software_version: str | None = None
    supported_feature_level: int | None = None


class UpgradeStatus(Struct, frozen=True, kw_only=True):
    """`feature_level` is the finalised level of the site, or at a coordinator that of the consortium.

    `target_level` is the highest that a participant supports. `blockers` says what keeps it from being
    finalised. `hidden_document_count` counts those that a finalisation made private for their metadata.
    """

    feature_level: int
    target_level: int
    participants: list[UpgradeParticipant]
    blockers: list[str]
    hidden_document_count: Annotated[int, gate_field(2, is_ignorable=True)] = 0
