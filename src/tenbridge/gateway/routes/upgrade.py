"""The routes that show and finalise an upgrade of the site."""

import asyncio
from collections.abc import Awaitable, Callable

from aiohttp import web
from msgspec.structs import replace

from tenbridge.errors import UnavailableError
from tenbridge.gateway.writes.legacy_flags import apply_legacy_flags
from tenbridge.protocol.status import ProcessFigures
from tenbridge.protocol.upgrade_api import UpgradeStatus
from tenbridge.protocol.upgrades import (
    EXCHANGE_SITE_SOFTWARE,
    RAISE_SHARD_LEVEL,
    NodeSoftware,
    RaiseLevelRequest,
    SoftwareReport,
)
from tenbridge.rollout.upgrades import describe_process, require_unblocked_upgrade, summarize_upgrade
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response
from tenbridge.web.routes import Route, annotate_request

NODE_TIMEOUT_S = 3.0
COMMIT_TIMEOUT_S = 20.0


class UpgradeRoutes:
    def __init__(self, site: SiteClient, read_figures: Callable[[], Awaitable[ProcessFigures]]) -> None:
        self._site = site
        self._read_figures = read_figures

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "GET",
                "/v1/upgrade",
                self._get_status,
                "The site's feature level, and the release of each process",
                ("admin",),
                response_type=UpgradeStatus,
            ),
            Route(
                "POST",
                "/v1/upgrade/finalize",
                self._finalize_upgrade,
                "Raise the site's feature level, which rules out a downgrade",
                ("admin",),
                response_type=UpgradeStatus,
            ),
        ]

    async def _get_status(self, request: web.Request) -> web.Response:
        return create_json_response(self._summarize_replies(await self._ask_nodes()))

    async def _finalize_upgrade(self, request: web.Request) -> web.Response:
        replies = await self._ask_nodes()
        status = self._summarize_replies(replies)
        require_unblocked_upgrade(status)
        level = status.target_level
        if level > status.feature_level and not any(each.knows_all_gateways for each in replies.values()):
            raise UnavailableError("every node has just started, and may not have heard from all gateways")
        annotate_request(request, feature_level=level)
        await asyncio.gather(
            *(
                self._site.call_leader(
                    shard, RAISE_SHARD_LEVEL, RaiseLevelRequest(shard, level), COMMIT_TIMEOUT_S
                )
                for shard in range(self._site.entry.shard_count)
            )
        )
        await self._ask_nodes(level)
        hidden_count = await apply_legacy_flags(self._site)
        annotate_request(request, hidden_document_count=hidden_count)
        return create_json_response(replace(status, feature_level=level, hidden_document_count=hidden_count))

    async def _ask_nodes(self, finalised_level: int = 0) -> dict[str, NodeSoftware]:
        figures = await self._read_figures()
        level = max(figures.feature_level, finalised_level)
        report = SoftwareReport(figures.software_version, figures.supported_feature_level, level)
        if replies := await self._site.call_all(EXCHANGE_SITE_SOFTWARE, report, NODE_TIMEOUT_S):
            return replies
        raise UnavailableError("no node of the site answered")

    def _summarize_replies(self, replies: dict[str, NodeSoftware]) -> UpgradeStatus:
        """Nodes disagree about a gateway that has just restarted. Its lowest report then counts."""
        reports = {name: reply.report for name, reply in replies.items()}
        gateways = [item for reply in replies.values() for item in reply.gateways.items()]
        gateways.sort(key=lambda item: (item[0], -item[1].supported_level))
        participants = [
            *(describe_process(peer.name, "node", reports.get(peer.name)) for peer in self._site.peers),
            *(describe_process(name, "gateway", report) for name, report in dict(gateways).items()),
        ]
        return summarize_upgrade(max(report.feature_level for report in reports.values()), participants)
