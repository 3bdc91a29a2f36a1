"""The entry point of a gateway."""

import asyncio
import logging
from functools import partial
from pathlib import Path

from tenbridge.config import Consortium, GatewayConfig, prepare_process
from tenbridge.gateway.processes.parent import ParentGateway
from tenbridge.gateway.shard_count import ShardCountGuard
from tenbridge.service import run_service
from tenbridge.storage.feature_level import FeatureLevelFile

logger = logging.getLogger(__name__)


async def serve(
    config_path: Path, config: GatewayConfig, consortium: Consortium, stop_requested: asyncio.Event
) -> None:
    level_file = FeatureLevelFile(config.data_directory)
    level_file.on_unsupported_level = stop_requested.set
    async with (
        ParentGateway(config_path, config, consortium, level_file) as gateway,
        gateway.audit.run_writer(),
    ):
        shard_count_guard = ShardCountGuard(gateway.site, gateway.tasks, stop_requested.set)
        await gateway.server.start_listening(config.https_address)
        logger.info("listening on https_address=%s", config.https_address)
        await stop_requested.wait()
        # Requests in progress finish first, while the connections to the nodes are still open.
        await asyncio.gather(gateway.stop_serving(), gateway.pool.stop_children())
    level_file.check_learned_level()
    shard_count_guard.check_shard_count()


def run(config_path: Path) -> None:
    config, consortium = prepare_process(config_path, GatewayConfig)
    run_service(config.name, partial(serve, config_path, config, consortium))
