"""The web console's files, and the two routes that exist for it: `/v1/identity` and `/v1/consortium`."""

import asyncio
import contextlib
from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

from tenbridge.config import ALL_ROLES, Consortium
from tenbridge.errors import NotFoundError, TenbridgeError, UnavailableError
from tenbridge.protocol.method import Empty
from tenbridge.protocol.overview import GET_OVERVIEW, CallerIdentity, ConsortiumOverview
from tenbridge.transport.network import Network
from tenbridge.web.json import create_json_response
from tenbridge.web.routes import Route, get_token

OVERVIEW_TIMEOUT_S = 4.0

_MEDIA_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# Trusted Types without a policy make the browser refuse innerHTML and every other sink that parses a string.
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cross-Origin-Opener-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


class ConsoleRoutes:
    def __init__(self, network: Network, consortium: Consortium) -> None:
        self._site_name = network.identity.site
        self._coordinators = [network.get_peer(entry.name) for entry in consortium.coordinators]
        self._files = {
            file.name: file.read_bytes()
            for file in (files("tenbridge.gateway") / "console").iterdir()
            if PurePath(file.name).suffix in _MEDIA_TYPES
        }

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/", self._get_file, "The web console", (), response_media_type="text/html"),
            Route(
                "GET",
                "/console/{name}",
                self._get_file,
                "A file of the console",
                (),
                response_media_type="*/*",
            ),
            Route("GET", "/v1/identity", self._get_identity, "Who you are", ALL_ROLES, None, CallerIdentity),
            Route(
                "GET",
                "/v1/consortium",
                self._get_overview,
                "Every site's versions, and the latest rounds and models",
                ALL_ROLES,
                response_type=ConsortiumOverview,
            ),
        ]

    async def _get_file(self, request: web.Request) -> web.Response:
        name = request.match_info.get("name", "index.html")
        if name not in self._files:
            raise NotFoundError(f"name={name[:80]!r} is not a file of the console")
        media_type = _MEDIA_TYPES[PurePath(name).suffix]
        return web.Response(
            body=self._files[name], content_type=media_type, charset="utf-8", headers=_HEADERS
        )

    async def _get_identity(self, request: web.Request) -> web.Response:
        token = get_token(request)
        identity = CallerIdentity(self._site_name, token.name, token.role, [*token.list_roles()])
        return create_json_response(identity)

    async def _get_overview(self, request: web.Request) -> web.Response:
        """Ask all coordinators at once; only the leader answers. A cache could name an old version."""
        calls = [
            asyncio.create_task(peer.call(GET_OVERVIEW, Empty(), OVERVIEW_TIMEOUT_S))
            for peer in self._coordinators
        ]
        try:
            for call in asyncio.as_completed(calls):
                with contextlib.suppress(TenbridgeError):
                    return create_json_response(await call)
        finally:
            for task in calls:
                task.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        raise UnavailableError("no coordinator answered as the leader; searches and writes do not need one")
