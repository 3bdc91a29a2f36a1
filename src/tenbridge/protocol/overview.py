"""What every member may know about the consortium, and who a caller is."""

from msgspec import Struct

from tenbridge.protocol.coordinator_api import ModelInfo, RoundInfo, SiteRolloutStatus
from tenbridge.protocol.method import Caller, Empty, Method

MAX_HISTORY_LENGTH = 12


class ConsortiumOverview(Struct, frozen=True, kw_only=True):
    """`models` and `rounds` hold the newest 12, newest first. `active_version` is null unless confirmed.

    Builds list no `blockers`, which would reveal a site's node names and document counts. `refusing_sites`
    is set while their blocks hold a cutover beyond the rollout timeout.
    """

    active_version: int | None
    building_version: int | None
    estimated_remaining_s: float | None
    next_round_time: float
    sites: list[SiteRolloutStatus]
    models: list[ModelInfo]
    rounds: list[RoundInfo]
    refusing_sites: list[str] = []


class CallerIdentity(Struct, frozen=True):
    """Only an OIDC user can have several `roles`. `role` is the first."""

    site: str
    name: str
    role: str
    roles: list[str]


# Served by the leading coordinator; the others answer NotLeaderError.
GET_OVERVIEW = Method("get_overview", Empty, ConsortiumOverview, Caller.FOREIGN_GATEWAY)
# A standby answers its leader with the sites that it can call.
LIST_REACHABLE_SITES = Method("list_reachable_sites", Empty, frozenset[str], Caller.COORDINATOR)
