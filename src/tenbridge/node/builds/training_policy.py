"""Reads the policy's training settings, after importing the restrictions in the nodes' configuration."""

import logging

from msgspec.structs import replace

from tenbridge.config import Consortium, NodeConfig
from tenbridge.errors import UnavailableError
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.policy import (
    IMPORT_TRAINING_SETTINGS,
    READ_CONFIGURED_TRAINING,
    ImportReply,
    TrainingSettings,
)
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.commands import ImportTrainingCommand
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 10.0
NODE_TIMEOUT_S = 1.0
RETRY_INTERVAL_S = 0.5


class TrainingPolicy:
    def __init__(self, network: Network, config: NodeConfig, shards: LocalShards, tasks: TaskSet) -> None:
        self._name = config.name
        self._site = network.get_site(config.site)
        self._shards = shards
        self._change_event = shards.create_change_event()
        # The settings that shard 0 has imported, and the data losses before that import.
        self._last_report: tuple[TrainingSettings, frozenset[str]] | None = None
        self.apply_config(config, network.consortium)
        network.register_callback(READ_CONFIGURED_TRAINING, lambda call, _: call.reply(self._configured))
        network.register(IMPORT_TRAINING_SETTINGS, self._import_settings)
        tasks.run_periodically(
            self._report_settings,
            FALLBACK_INTERVAL_S,
            "report training settings",
            self._change_event,
            RETRY_INTERVAL_S,
        )

    def apply_config(self, config: NodeConfig, consortium: Consortium) -> None:
        self._configured = TrainingSettings(config.train, config.excluded_terms)
        self._change_event.set()

    async def read_settings(self) -> TrainingSettings:
        """Return the settings of a round. `train` is false while some node's configuration is unknown."""
        configured = await self._site.call_all(READ_CONFIGURED_TRAINING, Empty(), NODE_TIMEOUT_S)
        reply = await self._site.call_leader(0, IMPORT_TRAINING_SETTINGS, configured, CALL_TIMEOUT_S)
        if reply.blocker is None:
            return reply.settings
        logger.warning("the site abstains from training: %s", reply.blocker)
        return replace(reply.settings, train=False)

    async def _report_settings(self) -> None:
        report = (self._configured, self._shards.policy.loss_ids)
        if report != self._last_report and self._shards.record is not None:
            configured = {self._name: self._configured}
            await self._site.call_leader(0, IMPORT_TRAINING_SETTINGS, configured, CALL_TIMEOUT_S)
            self._last_report = report

    async def _import_settings(
        self, caller: Identity, configured: dict[str, TrainingSettings]
    ) -> ImportReply:
        replica = self._shards.get_replica(0)
        replica.require_leadership()
        await replica.log.confirm_read()
        replica.require_verified_history()
        if replica.record is None:
            # An import would start a new policy before the lost one is reinstated.
            raise UnavailableError("shard 0 has no rollout record yet")
        for name, settings in configured.items():
            if not replica.state.control.access.has_imported(name, settings):
                await replica.commit_command(ImportTrainingCommand(name, settings, keeps_default_policy=True))
        access = replica.state.control.access
        if unknown_names := [
            peer.name for peer in self._site.serving_peers if peer.name not in access.import_digests
        ]:
            return ImportReply(
                access.training, f"nodes={unknown_names} have not reported their configuration"
            )
        return ImportReply(access.training, access.policy.closed_reason)
