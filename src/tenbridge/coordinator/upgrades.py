"""Shows and raises the consortium's feature level."""

import asyncio
from contextlib import suppress

from tenbridge.coordinator.leader import Leader
from tenbridge.coordinator.service import CoordinatorService
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.upgrade_api import UpgradeParticipant, UpgradeStatus
from tenbridge.protocol.upgrades import (
    EXCHANGE_COORDINATOR_SOFTWARE,
    READ_SITE_LEVEL,
    REPORT_INTERVAL_S,
    SoftwareReport,
)
from tenbridge.rollout.upgrades import describe_process, require_unblocked_upgrade, summarize_upgrade
from tenbridge.service import TaskSet
from tenbridge.storage.feature_level import FeatureLevelFile

CALL_TIMEOUT_S = 3.0


class ConsortiumUpgrades:
    """The level rises only once every site has finalised it, so no bank can downgrade after its report."""

    def __init__(self, service: CoordinatorService, file: FeatureLevelFile, tasks: TaskSet) -> None:
        self._service = service
        self._context = service.context
        self._file = file
        self._context.network.register(EXCHANGE_COORDINATOR_SOFTWARE, self._exchange_software)
        tasks.run_periodically(self._spread_level, REPORT_INTERVAL_S, "spread feature level")

    async def get_status(self, leader: Leader) -> UpgradeStatus:
        sites, coordinators = await asyncio.gather(
            asyncio.gather(*map(self._ask_site, self._context.sites)), self._ask_coordinators(leader)
        )
        return summarize_upgrade(leader.rollout.state.record.feature_level, [*coordinators, *sites])

    async def finalize_upgrade(self, leader: Leader) -> UpgradeStatus:
        status = await self.get_status(leader)
        require_unblocked_upgrade(status)
        await leader.raise_feature_level(status.target_level)
        await self._ask_coordinators(leader)
        return summarize_upgrade(status.target_level, status.participants)

    async def _exchange_software(self, caller: Identity, report: SoftwareReport) -> SoftwareReport:
        await self._file.learn_level(report.feature_level)
        return self._file.create_report()

    async def _spread_level(self) -> None:
        if (leader := self._service.leader) is not None:
            await self._ask_coordinators(leader)

    async def _ask_coordinators(self, leader: Leader) -> list[UpgradeParticipant]:
        await self._file.learn_level(leader.rollout.state.record.feature_level)
        names = [each.name for each in self._context.consortium.coordinators]
        return await asyncio.gather(*map(self._ask_coordinator, names))

    async def _ask_coordinator(self, name: str) -> UpgradeParticipant:
        report = self._file.create_report()
        if name == self._context.name:
            return describe_process(name, "coordinator", report)
        with suppress(TenbridgeError):
            peer = self._context.network.get_peer(name)
            report = await peer.call(EXCHANGE_COORDINATOR_SOFTWARE, report, CALL_TIMEOUT_S)
            return describe_process(name, "coordinator", report)
        return describe_process(name, "coordinator", None)

    async def _ask_site(self, name: str) -> UpgradeParticipant:
        level = None
        with suppress(TenbridgeError):
            level = await self._context.network.get_site(name).call_any(
                READ_SITE_LEVEL, Empty(), CALL_TIMEOUT_S
            )
        return UpgradeParticipant(name, "site", None, level)
