"""Decides whether a site or the consortium may raise its feature level. No I/O."""

from typing import Literal

from tenbridge.errors import ConflictError
from tenbridge.protocol.upgrade_api import UpgradeParticipant, UpgradeStatus
from tenbridge.protocol.upgrades import SoftwareReport


def describe_process(
    name: str, role: Literal["node", "gateway", "coordinator"], report: SoftwareReport | None
) -> UpgradeParticipant:
    if report is None:
        return UpgradeParticipant(name, role)
    return UpgradeParticipant(name, role, report.software_version, report.supported_level)


def summarize_upgrade(feature_level: int, participants: list[UpgradeParticipant]) -> UpgradeStatus:
    """A silent participant blocks only an upgrade that another has begun."""
    target_level = max([feature_level, *(each.supported_feature_level or 0 for each in participants)])
    blockers = [
        _describe_blocker(each, target_level)
        for each in participants
        if feature_level < target_level != each.supported_feature_level
    ]
    return UpgradeStatus(
        feature_level=feature_level, target_level=target_level, participants=participants, blockers=blockers
    )


def require_unblocked_upgrade(status: UpgradeStatus) -> None:
    if status.blockers:
        raise ConflictError(
            f"feature_level={status.target_level} cannot be finalised: {'; '.join(status.blockers)}",
            blockers=status.blockers,
        )


def _describe_blocker(participant: UpgradeParticipant, target_level: int) -> str:
    if participant.supported_feature_level is None:
        return f"{participant.name} does not answer"
    if participant.role == "site":
        return f"{participant.name} has not finalised level {target_level}"
    return (
        f"{participant.name} runs release {participant.software_version}, which supports only level "
        f"{participant.supported_feature_level}"
    )
