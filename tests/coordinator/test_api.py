"""The HTTP routes over TLS, on a leader and through a follower, with real model files."""

import hashlib
import ssl
from contextlib import AsyncExitStack, asynccontextmanager
from types import SimpleNamespace

import aiohttp
import uvloop
from msgspec.structs import replace
from prometheus_client import CollectorRegistry

from tenbridge.config import Settings
from tenbridge.coordinator.api import CoordinatorApi
from tenbridge.coordinator.metrics import CoordinatorCollector
from tenbridge.coordinator.proxy import LeaderProxy
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.encoder.loading import create_initial_model
from tenbridge.security.tokens import TokenVerifier, create_token
from tenbridge.storage.models import ModelStore
from tenbridge.web.routes import create_application, create_metrics_route
from tenbridge.web.server import start_https_server
from tests.simulation.rollout_consortium import start_consortium
from tests.web.certificates import write_certificates


@asynccontextmanager
async def start_api(directory):
    """Yield the world and one client session each for the leader and the follower."""
    files = write_certificates(directory)
    secret, token = create_token("operator", "admin")
    async with AsyncExitStack() as resources:
        models = ModelStore(directory / "models")
        world = await resources.enter_async_context(
            start_consortium(3, 2, models=models, encoder_buckets=256)
        )
        await world.wait_for_active_version(1)
        leading_process = world.find_leading_process()
        consortium = replace(
            world.describe_consortium(), ca_certificate=files.ca_file.read_text(), coordinators=()
        )
        sessions = []
        for process in sorted(world.processes.values(), key=lambda each: each is not leading_process):
            service = process.service
            proxy = LeaderProxy(consortium, service.election)
            resources.push_async_callback(proxy.close)
            metrics = CollectorRegistry()
            metrics.register(CoordinatorCollector(service))
            routes = [
                *CoordinatorApi(service, proxy, directory).create_routes(),
                create_metrics_route(metrics),
            ]
            application = create_application(routes, TokenVerifier([token]), "coordinator")
            server = await start_https_server(
                application, "127.0.0.1:0", files.certificate_file, files.key_file
            )
            resources.push_async_callback(server.cleanup)
            url = f"https://127.0.0.1:{server.addresses[0][1]}"
            consortium = replace(
                consortium, coordinators=(SimpleNamespace(name=service.context.name, url=url),)
            )
            connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=files.ca_file))
            session = aiohttp.ClientSession(
                url, connector=connector, headers={"Authorization": f"Bearer {secret}"}
            )
            sessions.append(await resources.enter_async_context(session))
        yield world, *sessions


async def send_request(session, method, path, **options):
    async with session.request(method, path, **options) as response:
        return response.status, await response.json(content_type=None)


def test_follower_serves_rounds_uploads_and_rollbacks(tmp_path):
    async def run_scenario():
        async with start_api(tmp_path) as (world, leader, follower):
            world.round_duration_s = 1000
            assert await send_request(follower, "POST", "/v1/rounds") == (202, {"round": 1})
            status, problem = await send_request(follower, "POST", "/v1/rounds")
            assert (status, problem["code"], problem["round"]) == (409, "conflict", 1)
            assert (await send_request(follower, "GET", "/v1/status"))[1]["running_round"]["round"] == 1

            weights = create_initial_model(Settings(encoder_buckets=512))
            assert await send_request(follower, "POST", "/v1/models", data=weights) == (
                202,
                {"model_version": 2},
            )
            assert (await send_request(follower, "GET", "/v1/rounds/1"))[1]["state"] == "failed"
            await world.wait_for_active_version(2)
            options = {"json": {"version": 1}, "headers": {"Idempotency-Key": "once"}}
            for session in (follower, leader):
                assert await send_request(session, "POST", "/v1/rollbacks", **options) == (
                    202,
                    {"model_version": 3},
                )
            await world.wait_for_active_version(3)

            _, listing = await send_request(follower, "GET", "/v1/models")
            assert listing["active_version"] == 3
            assert [model["state"] for model in listing["models"]] == ["retired", "retired", "active"]
            assert listing["models"][1]["sha256"] == hashlib.sha256(weights).hexdigest()
            assert await (await follower.get("/v1/models/2/weights")).read() == weights
            assert "tenbridge_coordinator_active_version 3.0" in await (await leader.get("/metrics")).text()
            assert "tenbridge_coordinator_is_leader 0.0" in await (await follower.get("/metrics")).text()

    uvloop.run(run_scenario())


def test_bad_requests_name_the_cause_and_publish_nothing(tmp_path):
    weights = create_initial_model(Settings(encoder_buckets=256))
    cases = [
        ("GET", "/v1/rounds/7", None, 404, "round=7"),
        ("GET", "/v1/rounds/seven", None, 400, "round='seven'"),
        ("GET", "/v1/models/9/weights", None, 404, "version=9"),
        ("POST", "/v1/rollbacks", b'{"version": 9}', 404, "version=9"),
        ("POST", "/v1/rollbacks", b'{"version": "1"}', 400, "version='1'"),
        ("POST", "/v1/rollbacks", b"{", 400, "invalid JSON"),
        ("POST", "/v1/models", b"", 400, "request body"),
        ("POST", "/v1/models", b"not a model", 400, "request body"),
        ("POST", "/v1/models", weights[:-100], 400, "request body"),
        ("POST", "/v1/models", weights[:-64] + b"\xff" * 64, 400, "NaN"),
        ("POST", "/v1/models", create_hashed_encoder(8, 1040).serialize(), 400, "dimension=1040"),
    ]

    async def run_scenario():
        async with start_api(tmp_path) as (world, leader, _):
            for method, path, body, expected_status, expected_text in cases:
                status, problem = await send_request(leader, method, path, data=body)
                assert status == expected_status, problem
                assert expected_text in problem["detail"]
            assert await world.list_model_states() == ["active"]
            assert len(list((tmp_path / "models").iterdir())) == 1
            _, document = await send_request(leader, "GET", "/openapi.json")
            assert set(document["paths"]["/v1/models"]) == {"get", "post"}
            assert (await send_request(leader, "GET", "/readyz"))[0] == 200

    uvloop.run(run_scenario())
