"""Entry point of the coordinator process."""

import asyncio
import logging
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key, load_pem_public_key
from msgspec.structs import replace
from prometheus_client import CollectorRegistry, ProcessCollector

from tenbridge.config import Consortium, CoordinatorConfig, prepare_process
from tenbridge.coordinator.api import CoordinatorApi
from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.metrics import CoordinatorCollector
from tenbridge.coordinator.overview import describe_consortium
from tenbridge.coordinator.proxy import LeaderProxy
from tenbridge.coordinator.reachability import ReachabilityMonitor
from tenbridge.coordinator.service import CoordinatorService
from tenbridge.coordinator.upgrades import ConsortiumUpgrades
from tenbridge.errors import ConfigurationError, NewerDataError
from tenbridge.operations.metrics import ProcessMonitor
from tenbridge.operations.reloading import Reloader
from tenbridge.placement.following import PlacementFollower
from tenbridge.protocol.backup import READ_VERSION_HISTORY
from tenbridge.protocol.overview import GET_OVERVIEW
from tenbridge.protocol.versions import READ_COORDINATOR_MODEL
from tenbridge.registry.base import Registry
from tenbridge.registry.etcd import EtcdRegistry
from tenbridge.registry.sqlite import SqliteRegistry
from tenbridge.rollout.quorums import check_remaining_members
from tenbridge.security.tokens import TokenVerifier
from tenbridge.service import TaskSet, run_service
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.storage.models import ModelStore
from tenbridge.transport.network import Network
from tenbridge.web.routes import create_application, create_metrics_route
from tenbridge.web.server import start_https_server

logger = logging.getLogger(__name__)

Files = tuple[CoordinatorConfig, Consortium]


def run(config_path: Path) -> None:
    config, _ = prepare_process(config_path, CoordinatorConfig)

    async def serve_until_stopped(stop_requested: asyncio.Event) -> None:
        files = await serve(config_path, stop_requested)
        while not stop_requested.is_set():
            try:
                files = await serve(config_path, stop_requested)
            except (ConfigurationError, OSError) as error:
                if isinstance(error, NewerDataError):
                    raise
                logger.error("reload failed: %s", error)
                files = await serve(config_path, stop_requested, files)

    run_service(config.name, serve_until_stopped)


async def serve(
    config_path: Path, stop_requested: asyncio.Event, earlier_files: Files | None = None
) -> Files:
    """Return on `stop_requested`, or after a reload that needs a new term as leader or new clients.

    The result is the last files that it served. They are the `earlier_files` if the reloaded ones fail.
    """
    config, consortium = earlier_files or prepare_process(config_path, CoordinatorConfig)
    level_file = FeatureLevelFile(config.data_directory)
    level_file.on_unsupported_level = stop_requested.set
    signing_key = _load_signing_key(config.signing_key_file, consortium)
    async with AsyncExitStack() as resources:
        registry = _open_registry(config, consortium)
        resources.push_async_callback(registry.close)

        model_directory = config.data_directory / "models"
        models = ModelStore(model_directory)
        network = Network(config, consortium)
        resources.callback(network.close)
        tasks = TaskSet()
        resources.push_async_callback(tasks.close)
        reloader = Reloader(config_path, config, network, tasks)
        reloader.has_failed = earlier_files is not None
        PlacementFollower(network, config.data_directory, tasks)

        context = CoordinatorContext(config.name, consortium, network, models, signing_key)
        service = CoordinatorService(context, registry)
        network.register(READ_COORDINATOR_MODEL, service.read_model_chunk)
        network.register(READ_VERSION_HISTORY, service.read_version_history)
        network.register(GET_OVERVIEW, partial(describe_consortium, service))
        ReachabilityMonitor(service, tasks)
        upgrades = ConsortiumUpgrades(service, level_file, tasks)
        await network.listen(config.listen_address)
        proxy = LeaderProxy(consortium, service.election)
        resources.push_async_callback(proxy.close)

        metrics = CollectorRegistry()
        metrics.register(CoordinatorCollector(service))
        metrics.register(ProcessMonitor(config.data_directory, level_file, network, reloader))
        ProcessCollector(registry=metrics)
        api = CoordinatorApi(service, proxy, model_directory)
        routes = [
            *api.create_routes(),
            *api.create_upgrade_routes(upgrades),
            create_metrics_route(metrics),
        ]
        application = create_application(routes, TokenVerifier(config.tokens), "Tenbridge coordinator")
        server = await start_https_server(
            application, config.https_address, config.certificate_file, config.key_file
        )
        resources.push_async_callback(server.cleanup)

        restart_requested = asyncio.Event()
        initial_certificate, files = network.certificate, (config, consortium)

        def validate_reload(new_config: CoordinatorConfig, new_consortium: Consortium) -> None:
            _load_signing_key(new_config.signing_key_file, new_consortium)
            if new_consortium.revision < consortium.revision:
                raise ConfigurationError(
                    f"consortium_file={new_config.consortium_file} has revision={new_consortium.revision}, "
                    f"below the running revision={consortium.revision}; install the current file"
                )
            check_remaining_members(service.list_members(), [site.name for site in new_consortium.sites])

        def apply_reload(new_config: CoordinatorConfig, new_consortium: Consortium) -> None:
            nonlocal files
            server.load_certificate(new_config.certificate_file, new_config.key_file)
            has_stale_etcd_client = config.etcd is not None and network.certificate != initial_certificate
            is_changed = new_config != config or _get_term_inputs(new_consortium) != _get_term_inputs(
                consortium
            )
            if is_changed or has_stale_etcd_client:
                logger.info("restarting the service to apply the reloaded files")
                restart_requested.set()
            else:
                files = new_config, new_consortium

        reloader.validators.append(validate_reload)
        reloader.callbacks.append(apply_reload)
        async with asyncio.TaskGroup() as group:
            service_task = group.create_task(service.run())
            waits = [tasks.spawn(event.wait(), "wait") for event in (stop_requested, restart_requested)]
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            service_task.cancel()
    level_file.check_learned_level()
    return files


def _get_term_inputs(consortium: Consortium) -> object:
    """Return the part of `consortium` that the service reads only at its start."""
    return replace(consortium, sites=(), revoked_serials=()), [site.name for site in consortium.sites]


def _open_registry(config: CoordinatorConfig, consortium: Consortium) -> Registry:
    if config.etcd is not None:
        return EtcdRegistry(config.etcd)
    if len(consortium.coordinators) > 1:
        raise ConfigurationError(
            f"the consortium lists {len(consortium.coordinators)} coordinators, which need a shared "
            "registry: set the [etcd] table"
        )
    return SqliteRegistry(config.data_directory / "registry.sqlite")


def _load_signing_key(path: Path, consortium: Consortium) -> Ed25519PrivateKey:
    try:
        key = load_pem_private_key(path.read_bytes(), password=None)
        expected_public_key = load_pem_public_key(consortium.signing_public_key.encode())
    except (OSError, ValueError, TypeError) as error:
        raise ConfigurationError(
            f"cannot load signing_key_file={path} or signing_public_key: {error}"
        ) from error
    if not isinstance(key, Ed25519PrivateKey) or key.public_key() != expected_public_key:
        raise ConfigurationError(f"signing_key_file={path} is not the Ed25519 key of signing_public_key")
    return key
