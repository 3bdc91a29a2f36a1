"""The SDK's upgrade calls, which concern the site at a gateway and the consortium at a coordinator."""

from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.protocol.upgrade_api import UpgradeStatus


def get_upgrade_status(session: Session, /) -> Operation[UpgradeStatus]:
    """Return the feature level, each participant's release, and what blocks the next level."""
    return session.fetch_json(Call("GET", "/v1/upgrade"), UpgradeStatus)


def finalize_upgrade(session: Session, /) -> Operation[UpgradeStatus]:
    """Raise the feature level, which rules out a downgrade. Raises ConflictError while there are blockers."""
    return session.fetch_json(create_write("POST", "/v1/upgrade/finalize"), UpgradeStatus)
