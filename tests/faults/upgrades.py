"""Moves the consortium to the next release, with downgrades before each finalisation."""

import asyncio
import signal
import time
from contextlib import suppress

from tenbridge.cluster.rolling_restart import RECONNECTION_WAIT_S
from tests.faults.audit import is_site_healthy, poll_until
from tests.faults.fault import PreconditionError
from tests.faults.history import Record
from tests.faults.schedule import LocalInjector
from tests.support.next_release import build_next_release

COMPLETION_TIMEOUT_S = 180


class UpgradeInjector(LocalInjector):
    """Follows the manual's procedure, without other faults: bank by bank, and one process at a time.

    Each bank first upgrades and downgrades a part of its processes. The coordinators go after the first bank.
    """

    def __init__(self, machine, seed):
        super().__init__(machine, seed)
        self._environment = {"PYTHONPATH": build_next_release(machine.directory.parent / "next_release")}

    async def _run_episodes(self, client, models, deadline):
        cluster = self._machine.cluster
        for site in cluster.sites:
            names = cluster.list_names(site=site.name)
            trial_names = self._generator.sample(names, self._generator.randint(1, len(names)))
            for selected_names, is_upgrade in ((trial_names, True), (trial_names, False), (names, True)):
                for name in selected_names:
                    await self._restart_gracefully(client, site, name, is_upgrade)
            await self._finalize_upgrade(client, site)
            for name in cluster.list_names("coordinator") if site == cluster.sites[0] else ():
                await self._restart_gracefully(client, None, name, True)
        await self._finalize_upgrade(client, None)
        await asyncio.sleep(deadline - time.monotonic())

    async def _restart_gracefully(self, client, site, name, is_upgrade):
        request = {"type": "rolling_upgrade" if is_upgrade else "rolling_downgrade"}
        record = Record("fault", time.monotonic(), request=request, response={"names": [name]})
        await self._install_release(name, is_upgrade, signal.SIGTERM)
        if site is not None:
            await poll_until(is_site_healthy, client, site)
            for url in site.gateway_urls:
                await poll_until(_is_gateway_ready, client, site, url)
        await asyncio.sleep(RECONNECTION_WAIT_S)
        record.end = time.monotonic()
        client.recorder.append(record)

    async def _install_release(self, name, is_upgrade, signal_number):
        self._machine.environments[name] = self._environment if is_upgrade else {}
        await self._machine.kill([name], signal_number)
        await self._machine.start([name])

    async def _finalize_upgrade(self, client, site):
        """After a timeout the run continues, and `check_upgrades` reports the unfinished upgrade."""

        async def is_finalised():
            return (await client.finalize_upgrade(site)).status == 200

        with suppress(TimeoutError):
            await asyncio.wait_for(poll_until(is_finalised), COMPLETION_TIMEOUT_S)
        if site is not None:
            await client.set_notice(site)


class RandomUpgradeInjector(UpgradeInjector):
    """The random schedule, with upgrades, downgrades and interrupted finalisations among its faults."""

    def __init__(self, machine, seed):
        super().__init__(machine, seed)
        # A finalisation has been sent to these sites, so they may not downgrade. None is the operator.
        self._finalising_sites = set()

    async def _run_episodes(self, client, models, deadline):
        await LocalInjector._run_episodes(self, client, models, deadline)
        cluster = self._machine.cluster
        for site in [*cluster.sites, None]:
            for name in filter(self._runs_old_release, self._list_names(site)):
                await self._install_release(name, True, signal.SIGTERM)
            await self._finalize_upgrade(client, site)

    def _generate_schedule(self, parameters):
        for inject in super()._generate_schedule(parameters):
            if self._generator.random() < 0.6:
                yield self.change_releases
            yield inject

    def _list_names(self, site):
        cluster = self._machine.cluster
        return cluster.list_names(site=site.name) if site else cluster.list_names("coordinator")

    def _runs_old_release(self, name):
        return not self._machine.environments.get(name)

    async def change_releases(self, fault):
        """Restart up to four processes of one organisation, and finalise once all of them are upgraded."""
        sites = fault.shuffle([*fault.cluster.sites, None])
        site = min(sites, key=lambda each: (each and each.name) in self._finalising_sites)
        site_name, names = site and site.name, fault.shuffle(self._list_names(site))
        is_upgrade = fault.generator.random() < 0.8
        fault.details["is_upgrade"] = is_upgrade
        for name in [each for each in names if self._runs_old_release(each) == is_upgrade][:4]:
            if is_upgrade or site_name not in self._finalising_sites:
                with suppress(PreconditionError):
                    fault.reserve([name])
                    signal_number = fault.generator.choice([signal.SIGTERM, signal.SIGKILL])
                    await self._install_release(name, is_upgrade, signal_number)
        if site is not None:
            await fault.client.set_notice(site)
        if not any(map(self._runs_old_release, names)):
            self._finalising_sites.add(site_name)
            await asyncio.sleep(fault.generator.uniform(1, 4))
            request = asyncio.create_task(fault.client.finalize_upgrade(site))
            await asyncio.sleep(fault.generator.uniform(0, 0.03))
            with suppress(PreconditionError):
                held_names = fault.details["names"]
                await fault.machine.kill(held_names[:1] or fault.reserve(names[:1]))
            await request


async def _is_gateway_ready(client, site, url):
    return (await client.get_site_status(site, url)).response.get("healthy")
