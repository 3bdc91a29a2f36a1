"""The gateway process."""

import asyncio
import logging
from dataclasses import replace
from functools import partial
from pathlib import Path

from aiohttp import web
from prometheus_client import CollectorRegistry

from tenbridge.audit.log import AuditLog
from tenbridge.audit.origins import SearchAuditor
from tenbridge.config import Consortium, GatewayConfig, prepare_process
from tenbridge.errors import TenbridgeError
from tenbridge.gateway.access_request_routes import AccessRequestRoutes
from tenbridge.gateway.admin_routes import AdminRoutes
from tenbridge.gateway.audit_routes import AuditRoutes
from tenbridge.gateway.authentication import GatewayAuthenticator, NamedTokens
from tenbridge.gateway.backup_routes import BackupRoutes
from tenbridge.gateway.console_routes import ConsoleRoutes
from tenbridge.gateway.document_routes import DocumentRoutes
from tenbridge.gateway.erasure_route import ErasureRoute
from tenbridge.gateway.models import ModelSlots
from tenbridge.gateway.search.engine import SearchEngine
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.gateway.search_route import SearchRoute
from tenbridge.gateway.site_id import SiteIdWitness
from tenbridge.gateway.status_routes import StatusRoutes
from tenbridge.operations.metrics import ProcessMonitor
from tenbridge.operations.reloading import Reloader
from tenbridge.rollout.signing import Verifier
from tenbridge.service import TaskSet, run_service
from tenbridge.transport.network import Network
from tenbridge.web.routes import create_application
from tenbridge.web.server import start_https_server

logger = logging.getLogger(__name__)


def create_gateway(
    config: GatewayConfig,
    consortium: Consortium,
    network: Network,
    tasks: TaskSet,
    audit: AuditLog,
    reloader: Reloader[GatewayConfig],
) -> web.Application:
    """Start the background work in `tasks`, and return the HTTP application."""
    site = network.get_site(consortium.get_site(config.site).name)
    versions = VersionTracker(Verifier(consortium.signing_public_key))
    registry = CollectorRegistry()
    metrics = SearchMetrics(registry)
    engine = SearchEngine(network, consortium, versions, metrics, tasks)
    reloader.callbacks.append(lambda _, reloaded: engine.create_routes(network, reloaded))
    monitor = ProcessMonitor(config.data_directory, network, reloader, audit)
    ModelSlots(config.data_directory, site, versions, len(consortium.sites)).start(tasks)
    SiteIdWitness(config.data_directory, site, tasks)
    named_tokens = NamedTokens(site, tasks)

    def count_search_error(error: TenbridgeError) -> None:
        metrics.errors.labels(error.code).inc()

    search_routes = SearchRoute(engine, metrics, SearchAuditor(config)).list_routes()
    routes = [
        *(replace(route, count_refusal=count_search_error) for route in search_routes),
        *AdminRoutes(config, network, site, named_tokens, audit).list_routes(),
        *ConsoleRoutes(network, consortium).list_routes(),
        *AuditRoutes(audit, site).list_routes(),
        *DocumentRoutes(site, consortium.settings.lease_duration_s).list_routes(),
        *AccessRequestRoutes(network, audit).list_routes(),
        *ErasureRoute(site, audit).list_routes(),
        *BackupRoutes(site).list_routes(),
        *StatusRoutes(engine, versions, site, registry, monitor).list_routes(),
    ]
    return create_application(routes, GatewayAuthenticator(config, named_tokens), "Tenbridge gateway", audit)


async def serve(
    config_path: Path, config: GatewayConfig, consortium: Consortium, stop_requested: asyncio.Event
) -> None:
    network = Network(config, consortium)
    tasks = TaskSet()
    reloader = Reloader(config_path, config, network, tasks)
    audit = AuditLog(config)
    try:
        application = create_gateway(config, consortium, network, tasks, audit, reloader)
        runner = await start_https_server(
            application, config.https_address, config.certificate_file, config.key_file
        )
        reloader.callbacks.append(lambda new, _: runner.load_certificate(new.certificate_file, new.key_file))
        logger.info("listening on https_address=%s", config.https_address)
        async with audit.run_writer():
            await stop_requested.wait()
            # Requests in progress finish first, while the connections to the nodes are still open.
            await runner.drain_requests()
            await runner.cleanup()
    finally:
        await tasks.close()
        network.close()


def run(config_path: Path) -> None:
    config, consortium = prepare_process(config_path, GatewayConfig)
    run_service(config.name, partial(serve, config_path, config, consortium))
