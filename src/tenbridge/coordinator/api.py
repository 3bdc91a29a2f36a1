"""The coordinator's HTTP routes."""

import asyncio
import errno
import hashlib
from collections.abc import Awaitable, Callable
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from tenbridge.coordinator.leader import Leader
from tenbridge.coordinator.proxy import LeaderProxy
from tenbridge.coordinator.service import CoordinatorService
from tenbridge.coordinator.upgrades import ConsortiumUpgrades
from tenbridge.coordinator.uploads import MAX_UPLOAD_BYTES, import_model
from tenbridge.errors import InvalidRequestError, NotLeaderError, OverloadedError, UnavailableError
from tenbridge.protocol.coordinator_api import (
    CoordinatorStatus,
    ModelAccepted,
    ModelList,
    RollbackRequest,
    RoundAccepted,
    RoundInfo,
    RoundList,
)
from tenbridge.protocol.upgrade_api import UpgradeStatus
from tenbridge.web.json import JSON_MEDIA_TYPE, create_json_response, decode_json
from tenbridge.web.routes import Route, read_body

LeaderHandler = Callable[[web.Request, Leader], Awaitable[web.StreamResponse]]

BINARY_MEDIA_TYPE = "application/octet-stream"
MAX_COMMAND_BYTES = 4096
MAX_NUMBER_DIGITS = 18
DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO)


class CoordinatorApi:
    def __init__(self, service: CoordinatorService, proxy: LeaderProxy, scratch_directory: Path) -> None:
        self._service = service
        self._proxy = proxy
        self._scratch_directory = scratch_directory
        self._upload_lock = asyncio.Lock()

    def create_routes(self) -> list[Route]:
        def create_query(path: str, handler: LeaderHandler, summary: str, response_type: type) -> Route:
            return Route(
                "GET",
                path,
                self._run_at_leader(handler),
                summary,
                roles=("admin",),
                response_type=None if response_type is bytes else response_type,
                response_media_type=BINARY_MEDIA_TYPE if response_type is bytes else JSON_MEDIA_TYPE,
            )

        def create_command(
            path: str, handler: LeaderHandler, summary: str, request_type: type | None, response_type: type
        ) -> Route:
            return Route(
                "POST",
                path,
                self._run_at_leader(handler),
                summary,
                roles=("admin",),
                request_type=request_type,
                response_type=response_type,
                status=202,
                request_media_type=BINARY_MEDIA_TYPE if request_type is bytes else JSON_MEDIA_TYPE,
                accepts_idempotency_key=True,
            )

        return [
            create_query("/v1/status", _get_status, "Rollout and round progress", CoordinatorStatus),
            create_query("/v1/rounds", _list_rounds, "All rounds", RoundList),
            create_query("/v1/rounds/{round}", _get_round, "One round", RoundInfo),
            create_query("/v1/models", _list_models, "All model versions", ModelList),
            create_query("/v1/models/{version}/weights", _get_weights, "A safetensors file", bytes),
            create_command("/v1/rounds", _start_round, "Start a training round", None, RoundAccepted),
            create_command(
                "/v1/models", self._upload_model, "Publish a safetensors file", bytes, ModelAccepted
            ),
            create_command(
                "/v1/rollbacks", _roll_back, "Republish a version", RollbackRequest, ModelAccepted
            ),
            Route("GET", "/readyz", self._get_readiness, "Succeeds while leading or following a leader", ()),
        ]

    def create_upgrade_routes(self, upgrades: ConsortiumUpgrades) -> list[Route]:
        def create_route(
            method: str, path: str, operation: Callable[[Leader], Awaitable[UpgradeStatus]], summary: str
        ) -> Route:
            async def handle_request(request: web.Request, leader: Leader) -> web.Response:
                return create_json_response(await operation(leader))

            handler = self._run_at_leader(handle_request)
            return Route(method, path, handler, summary, roles=("admin",), response_type=UpgradeStatus)

        return [
            create_route("GET", "/v1/upgrade", upgrades.get_status, "The consortium's feature level"),
            create_route("POST", "/v1/upgrade/finalize", upgrades.finalize_upgrade, "Raise that level"),
        ]

    def _run_at_leader(self, handler: LeaderHandler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            try:
                leader = await self._service.get_leader()
            except NotLeaderError as error:
                return await self._proxy.forward_request(request, error.fields["leader"])
            try:
                return await handler(request, leader)
            except OSError as error:
                if error.errno in DISK_ERRORS:
                    self._service.context.disk_failed.set()
                raise

        return handle_request

    async def _get_readiness(self, request: web.Request) -> web.Response:
        leader_name = self._service.election.leader
        if self._service.leader is None and leader_name in (None, self._service.context.name):
            raise UnavailableError("no coordinator leads yet")
        return create_json_response({"ready": True, "leader": leader_name})

    async def _upload_model(self, request: web.Request, leader: Leader) -> web.Response:
        if self._upload_lock.locked():
            raise OverloadedError("another model is being uploaded")
        async with self._upload_lock:
            content = await read_body(request, MAX_UPLOAD_BYTES)
            context = self._service.context
            lexical_weight = context.consortium.settings.lexical_weight
            draft = await asyncio.to_thread(
                import_model, content, context.models, self._scratch_directory, lexical_weight
            )
        version = await leader.publish_model(draft, _get_request_key(request, draft.model.sha256))
        return create_json_response(ModelAccepted(version), 202)


async def _get_status(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(await leader.get_status())


async def _list_rounds(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(RoundList(list(map(leader.get_round, sorted(leader.history.rounds)))))


async def _get_round(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(leader.get_round(_parse_number(request, "round")))


async def _list_models(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(await leader.list_models())


async def _get_weights(request: web.Request, leader: Leader) -> web.FileResponse:
    path = await leader.fetch_weights(_parse_number(request, "version"))
    return web.FileResponse(path, headers={"Content-Type": BINARY_MEDIA_TYPE})


async def _start_round(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(RoundAccepted(await leader.start_round(_get_request_key(request))), 202)


async def _roll_back(request: web.Request, leader: Leader) -> web.Response:
    target_version = decode_json(await read_body(request, MAX_COMMAND_BYTES), RollbackRequest).version
    version = await leader.roll_back(target_version, _get_request_key(request, str(target_version)))
    return create_json_response(ModelAccepted(version), 202)


def _parse_number(request: web.Request, name: str) -> int:
    text = request.match_info[name]
    if not (text.isascii() and text.isdigit() and len(text) <= MAX_NUMBER_DIGITS):
        raise InvalidRequestError(
            f"{name}={text[:80]!r} is not an integer of 1 to {MAX_NUMBER_DIGITS} digits"
        )
    return int(text)


def _get_request_key(request: web.Request, argument: str = "") -> str | None:
    """Identify a command by its Idempotency-Key, route and argument."""
    key = request.headers.get("Idempotency-Key")
    return hashlib.sha256(ascii((key, request.path, argument)).encode()).hexdigest() if key else None
