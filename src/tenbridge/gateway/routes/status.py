"""`/v1/status`, `/readyz` and `/metrics`."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from tenbridge.audit.log import STALL_DURATION_S
from tenbridge.clock import read_clock
from tenbridge.config import ALL_ROLES
from tenbridge.errors import TenbridgeError, UnavailableError
from tenbridge.gateway.search.coverage import count_required_members
from tenbridge.gateway.search.engine import SearchEngine
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.gateway.site_metrics import SiteScrape
from tenbridge.protocol.api import MissingSite, NodeSummary, ReadinessResponse, StatusResponse
from tenbridge.protocol.method import Empty
from tenbridge.protocol.search import GET_SEARCH_COUNTERS
from tenbridge.protocol.status import GET_SITE_STATUS, NodeStatus, ProcessFigures, SiteStatus
from tenbridge.transport.network import SiteClient
from tenbridge.transport.peer import MAX_RECONNECT_DELAY_S
from tenbridge.web.json import create_json_response
from tenbridge.web.routes import Route

VERSION_TIMEOUT_S = 1.0
SITE_STATUS_TIMEOUT_S = 2.5
COUNTERS_TIMEOUT_S = 0.5
# A site that is up is connected after one reconnection delay and a handshake. Any other is unreachable.
CONNECT_WAIT_S = MAX_RECONNECT_DELAY_S + 0.2
CONNECT_POLL_INTERVAL_S = 0.02

# By field of `ProcessFigures`.
_PROCESS_FAILURES = {
    "audit_failing": "cannot write its audit log and refuses requests; its log has the cause",
    "audit_stalled": (
        f"needs over {STALL_DURATION_S:g} s for a write to its audit disk, which delays or fails requests"
    ),
}
# These leave `healthy` true, because no request fails.
_PROCESS_PROBLEMS = {
    "reload_failed": "could not reload its files; its log has the cause",
    "audit_archive_overdue": "keeps expired audit files that are not archived; run `tenbridge audit archive`",
}


def _summarize_node(name: str, status: NodeStatus | None) -> NodeSummary:
    if status is None:
        return NodeSummary(name=name, reachable=False, replicas=[])
    return NodeSummary(
        name=name,
        reachable=True,
        replicas=status.replicas,
        embedded_row_count=status.embedded_row_count,
        backbone_row_count=status.backbone_row_count,
        closed_reason=status.closed_reason,
        policy_revision=status.policy_revision,
        software_version=status.figures.software_version if status.figures else None,
    )


def _list_process_problems(
    figures_by_name: dict[str, ProcessFigures | None], descriptions: dict[str, str]
) -> list[str]:
    return [
        f"{name} {description}"
        for name, figures in figures_by_name.items()
        for field, description in descriptions.items()
        if figures is not None and getattr(figures, field)
    ]


class StatusRoutes:
    def __init__(
        self,
        gateway_name: str,
        engine: SearchEngine,
        versions: VersionTracker,
        site: SiteClient,
        read_figures: Callable[[], Awaitable[ProcessFigures]],
        render_metrics: Callable[[], Awaitable[bytes]],
    ) -> None:
        self._engine = engine
        self._versions = versions
        self._site = site
        self._gateway_name = gateway_name
        self._read_figures = read_figures
        self._render_metrics = render_metrics
        # Scrapes need no token, and must not occupy the threads that write the audit log.
        self._render_lock = asyncio.Lock()

    def list_routes(self) -> list[Route]:
        roles = ALL_ROLES
        return [
            Route(
                "GET",
                "/v1/status",
                self._get_status,
                "This site's status",
                roles,
                None,
                StatusResponse,
                is_audit_deferrable=True,
            ),
            Route("GET", "/readyz", self._get_readiness, "Ready for searches", (), None, ReadinessResponse),
            Route(
                "GET",
                "/metrics",
                self._get_metrics,
                "Prometheus metrics",
                (),
                response_media_type="text/plain",
            ),
        ]

    async def _get_status(self, request: web.Request) -> web.Response:
        (active_version, missing_sites), status = await asyncio.gather(
            self._engine.prober.confirm_active_version(VERSION_TIMEOUT_S), self._fetch_site_status()
        )
        builds = status.progress.builds if status else []
        nodes = {node.name: node for node in status.nodes} if status else {}
        problems = status.problems if status else ["no node of the site answered"]
        cut_off_names = await self._site.list_unreachable_nodes(list(nodes))
        problems = problems + [f"{self._gateway_name} cannot reach {name}" for name in cut_off_names]
        figures_by_name = {name: node.figures for name, node in nodes.items()}
        figures_by_name[self._gateway_name] = own_figures = await self._read_figures()
        problems += self._list_search_problems(active_version, missing_sites)
        problems += _list_process_problems(figures_by_name, _PROCESS_FAILURES)
        replicas_healthy = status is not None and status.healthy
        notices = _list_process_problems(figures_by_name, _PROCESS_PROBLEMS) + [
            f"{node.name} does not answer, and serves no shard; start it, or remove it by a resize"
            for node in self._site.entry.nodes
            if status and not node.shards and node.name not in nodes
        ]
        return create_json_response(
            StatusResponse(
                site=self._site.entry.name,
                active_version=active_version,
                index_versions=sorted(build.version for build in builds),
                document_count=status.document_count if status else None,
                healthy=not problems,
                replicas_healthy=replicas_healthy,
                software_version=own_figures.software_version,
                feature_level=max(each.feature_level for each in figures_by_name.values() if each),
                supported_feature_level=own_figures.supported_feature_level,
                builds=builds,
                problems=problems + notices,
                placement=status.placement if status else None,
                nodes=[_summarize_node(peer.name, nodes.get(peer.name)) for peer in self._site.peers],
            )
        )

    def _list_search_problems(
        self, active_version: int | None, missing_sites: list[MissingSite]
    ) -> list[str]:
        """Return why a search of all sites would be refused now, if it would."""
        record = self._versions.record
        required_count = count_required_members(record, self._engine.get_min_coverage()) if record else 0
        if record is not None and len(record.members) - len(missing_sites) < required_count:
            names = ", ".join(f"{missing.site} ({missing.reason})" for missing in missing_sites)
            return [
                f"searches are refused: they need {required_count} of {len(record.members)} sites, "
                f"and these are missing: {names}"
            ]
        if MissingSite(self._site.entry.name, "refused") in missing_sites:
            return ["this site is closed, so no search covers it"]
        if active_version is None:
            return ["searches are refused: no model version is confirmed"]
        if self._versions.get_active_encoder() is None:
            return [f"searches are refused: {self._gateway_name} has not loaded version {active_version}"]
        return []

    async def _fetch_site_status(self) -> SiteStatus | None:
        with contextlib.suppress(TenbridgeError):
            if any(peer.is_connected for peer in self._site.peers):
                return await self._site.call_any(GET_SITE_STATUS, Empty(), SITE_STATUS_TIMEOUT_S)
        return None

    async def _get_readiness(self, request: web.Request) -> web.Response:
        if self._versions.get_active_encoder() is None:
            raise UnavailableError("this gateway has not loaded the active model")
        if (await self._read_figures()).audit_failing:
            raise UnavailableError("this gateway cannot write its audit log")
        deadline = read_clock() + CONNECT_WAIT_S
        while not self._engine.routes.is_every_site_connected() and read_clock() < deadline:
            await asyncio.sleep(CONNECT_POLL_INTERVAL_S)
        return create_json_response(ReadinessResponse(ready=True))

    async def _get_metrics(self, request: web.Request) -> web.Response:
        status, counters_by_node = await asyncio.gather(
            self._fetch_site_status(), self._site.call_all(GET_SEARCH_COUNTERS, Empty(), COUNTERS_TIMEOUT_S)
        )
        figures = {self._gateway_name: await self._read_figures()}
        scrape = SiteScrape(
            self._site.entry, status, counters_by_node, figures, self._versions.released_version
        )
        async with self._render_lock:
            body = await self._render_metrics() + await asyncio.to_thread(generate_latest, scrape)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})
