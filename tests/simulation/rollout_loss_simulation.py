"""The production coordinator among sites that return with old or empty disks, under all its other faults.

Run many seeds with `python -m tests.simulation.rollout_loss_simulation --seeds 2000 --processes 4`.
"""

import asyncio
import contextlib
import itertools
import random
from collections import Counter

from tenbridge.errors import OutcomeUnknownError, TenbridgeError, UnavailableError
from tests.simulation.rollout_consortium import read_time, run_seeded_scenario, start_consortium
from tests.simulation.rollout_coordinator_simulation import (
    FAULT_DURATION_S,
    HEALING_TIMEOUT_S,
    check_model_list,
    has_converged,
    heal_faults,
    inject_faults,
    report_logged_errors,
)
from tests.simulation.seeds import run_seeds

LOSSES = ["site_backup", "old_disk", "empty_disk", "lost_majority", "lost_consortium", "late_gateway"]
LOSSES += ["site_backup", "lost_replies", "lost_replies", "lost_intersection", "lost_intersection"]


class LossInjector:
    def __init__(self, world, counts):
        self.world = world
        self.counts = counts
        self.backups = {name: [site.create_backup()] for name, site in world.sites.items()}
        self.gateway_records = []
        self.muted_sites = set()
        self._handle_call, world.handle_call = world.handle_call, self.handle_call

    def handle_call(self, site, method_name, request):
        """A muted site stores manifests without a reply, so their operations have an uncertain outcome."""
        reply = self._handle_call(site, method_name, request)
        if site.name in self.muted_sites and method_name == "store_model":
            site.is_reachable = self.world.random.random() < 0.5
            self.muted_sites.remove(site.name)
            raise UnavailableError("the reply was lost")
        if method_name == "adopt_record":
            self.gateway_records.append(request)
        return reply

    def empty_disks(self, site):
        """A majority of sites that know nothing, not even of their loss, equals a new consortium."""
        others = [each for each in self.world.sites.values() if each is not site]
        unaware_count = 1 + sum(each.record is None and not each.witness.is_recovering for each in others)
        site.empty_disks(is_detected=2 * unaware_count > len(self.world.sites))

    async def lose_sites(self, sites):
        world, rng = self.world, self.world.random
        for site in sites:
            if rng.random() < 0.8:
                site.restore_backup(rng.choice(self.backups[site.name]))
            else:
                self.empty_disks(site)
        if rng.random() < 0.7:
            world.registry = {}
            for site in world.sites.values():
                site.is_reachable = site in sites or rng.random() < 0.5

    async def lose_intersection(self, sites):
        """One majority commits, and the next leader reaches another. Their common site loses its state."""
        common_site, late_sites = sites[0], sites[1 : len(sites) // 2 + 1]
        heal_faults(self.world)
        for site in late_sites:
            site.is_reachable = False
        await asyncio.sleep(3)
        if self.world.random.random() < 0.5:
            common_site.restore_backup(self.world.random.choice(self.backups[common_site.name]))
        else:
            self.empty_disks(common_site)
        self.world.registry = {}
        for site in sites:
            site.is_reachable = site is common_site or site in late_sites

    async def lose_consortium(self):
        """Only the gateways and the backups survive. These hold the weights of their records' models."""
        world = self.world
        for name in world.coordinator_names:
            await world.stop_coordinator(name)
        world.registry = {}
        await self.lose_sites(list(world.sites.values()))
        records = [site.record for site in world.sites.values() if site.record]
        kept_digests = {model.sha256 for record in records for model in record.models}
        world.models.lost_digests |= set(world.checker.committed_digests.values()) - kept_digests
        for name in world.coordinator_names:
            await world.restart_coordinator(name)

    async def inject_losses(self):
        world, rng = self.world, self.world.random
        while read_time() < FAULT_DURATION_S:
            await asyncio.sleep(rng.uniform(0, 5))
            sites = rng.sample(list(world.sites.values()), len(world.sites))
            fault = rng.choice(LOSSES)
            self.counts[fault] += 1
            match fault:
                case "site_backup":
                    for site in sites[: rng.randint(1, len(sites))]:
                        if not site.has_lost_state:
                            self.backups[site.name].append(site.create_backup())
                case "old_disk":
                    sites[0].restore_backup(rng.choice(self.backups[sites[0].name]))
                case "empty_disk":
                    self.empty_disks(sites[0])
                case "lost_majority":
                    await self.lose_sites(sites[: len(sites) // 2 + 1])
                case "lost_intersection":
                    await self.lose_intersection(sites)
                case "lost_consortium" if rng.random() < 0.5:
                    await self.lose_consortium()
                case "late_gateway" if self.gateway_records:
                    sites[0].adopt_record(rng.choice(self.gateway_records[-20:]), read_time())
                case "lost_replies":
                    self.muted_sites = {site.name for site in sites[: rng.randint(1, len(sites))]}
            # A round's number is used again once every site has forgotten it.
            highest_round = max(site.witness.get_highest_number("round") for site in sites)
            world.base_versions = {
                key: each for key, each in world.base_versions.items() if key <= highest_round
            }


def count_losses(world):
    return sum(site.generation for site in world.sites.values())


async def run_operation(world, leader, request_key, counts):
    """Record a reported failure, unless a loss of state overlapped the operation."""
    loss_count = count_losses(world)
    if world.random.random() < 0.3:
        try:
            await leader.roll_back(world.random.choice(sorted(leader.history.manifests)), request_key)
            outcome = "committed"
        except OutcomeUnknownError:
            outcome = "unknown"
        except UnavailableError:
            outcome = "failed"
    else:
        number = await leader.start_round(request_key)
        while (outcome := leader.get_round(number).state) == "running":
            await asyncio.sleep(0.05)
    counts[f"{outcome}_operation"] += 1
    if outcome == "failed" and count_losses(world) == loss_count:
        world.checker.failed_keys.add(request_key)


async def send_requests(world, process_name, counts):
    for index in itertools.count():
        await asyncio.sleep(world.random.uniform(0.1, 1.5))
        expectations = world.checker.released_version, set(world.checker.committed_digests)
        if process_name not in world.processes:
            continue
        with contextlib.suppress(TenbridgeError, TimeoutError):
            async with asyncio.timeout(8):
                leader = await world.processes[process_name].service.get_leader()
                if world.random.random() < 0.5:
                    await run_operation(world, leader, f"{process_name}-{index}", counts)
                else:
                    await check_model_list(world, leader, *expectations)
                    world.checker.check_failed_operations(leader.history.manifests.values())


async def check_final_state(world):
    # The commands of cancelled clients continue.
    await asyncio.sleep(15)
    while True:
        leader = await world.get_leader()
        is_repaired = not any(site.has_lost_state for site in world.sites.values())
        states = {info.state for info in leader.history.rounds.values()}
        if is_repaired and "unknown" not in states and has_converged(world, leader):
            break
        assert read_time() < FAULT_DURATION_S + HEALING_TIMEOUT_S, "no progress after healing"
        await asyncio.sleep(1)
    await check_model_list(world, leader, world.checker.released_version, world.checker.committed_digests)
    world.checker.check_failed_operations(leader.history.manifests.values())
    assert leader.rollout.state.record.active.sha256 not in world.models.lost_digests, "no weights are served"
    assert (await world.run_round()).state == "committed", "no round commits after healing"


async def run_scenario(seed):
    rng, counts = random.Random(seed), Counter()
    async with start_consortium(
        rng.choice([1, 2, 3, 3, 3, 4, 5]),
        rng.choice([1, 3]),
        seed,
        min_coverage=rng.choice([0.5, 0.6, 0.9]),
        rollout_timeout_s=rng.choice([2, 1000]),
        round_timeout_s=20,
    ) as world:
        # No put is accepted, and so no backup is made, before the record lists the site as initialized.
        while not all(
            site.record and len(site.record.initialized_sites) == len(world.sites)
            for site in world.sites.values()
        ):
            await asyncio.sleep(0.5)
        world.loss_rate = rng.choice([0, 0, 0.02, 0.1])
        for site in world.sites.values():
            site.build_duration_s = rng.choice([0, 0, 1, 8])
        injector = LossInjector(world, counts)
        with report_logged_errors(world.checker):
            async with asyncio.TaskGroup() as group:
                clients = [group.create_task(send_requests(world, name, counts)) for name in world.processes]
                await asyncio.gather(inject_faults(world, counts), injector.inject_losses())
                for client in clients:
                    client.cancel()
            heal_faults(world)
            world.loss_rate, injector.muted_sites = 0, set()
            world.checker.raise_violations()
            await check_final_state(world)
        versions = sorted((await world.get_leader()).history.manifests)
        counts["full_recovery"] += sum(
            later - earlier > 500 for earlier, later in itertools.pairwise(versions)
        )
        return +counts


def simulate_losses(seed):
    return run_seeded_scenario(run_scenario, seed)


if __name__ == "__main__":
    run_seeds(simulate_losses, __doc__)
