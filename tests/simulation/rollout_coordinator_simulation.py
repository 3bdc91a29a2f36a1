"""Seeded faults against the production coordinator in virtual time: slower per seed, but nothing is modelled.

Run many seeds with `python -m tests.simulation.rollout_coordinator_simulation --seeds 2000 --processes 4`.
"""

import asyncio
import contextlib
import logging
import random
from collections import Counter

from tenbridge.errors import TenbridgeError
from tenbridge.rollout.state import select_newest_model
from tests.simulation.rollout_consortium import read_time, run_seeded_scenario, start_consortium
from tests.simulation.seeds import run_seeds

FAULT_DURATION_S = 60
HEALING_TIMEOUT_S = 180
FAULTS = ["partition", "crash", "pause", "isolate", "outage", "backup", "restore", "gossip"] + 3 * ["heal"]


class UnexpectedErrorHandler(logging.Handler):
    """Background tasks log an unexpected exception instead of raising it."""

    def __init__(self, checker):
        super().__init__(logging.ERROR)
        self._checker = checker

    def emit(self, record):
        self._checker.violations.append(self.format(record))


@contextlib.contextmanager
def report_logged_errors(checker):
    handler = UnexpectedErrorHandler(checker)
    logging.getLogger().addHandler(handler)
    try:
        yield
    finally:
        logging.getLogger().removeHandler(handler)


async def check_model_list(world, leader, released_version, committed_versions):
    """The last two arguments are the checker's state from before the request."""
    listing = await leader.list_models()
    digests = {model.version: model.sha256 for model in listing.models}
    world.checker.check_committed_versions(digests, committed_versions)
    if listing.active_version is not None:
        world.checker.check_reported_version(listing.active_version, released_version)


async def send_requests(world, process_name):
    rng, checker = world.random, world.checker
    while True:
        await asyncio.sleep(rng.uniform(0.1, 1.5))
        released_version, committed_versions = checker.released_version, set(checker.committed_digests)
        if process_name not in world.processes:
            continue
        service = world.processes[process_name].service
        with contextlib.suppress(TenbridgeError, TimeoutError):
            async with asyncio.timeout(8):
                leader = await service.get_leader()
                choice = rng.random()
                if choice < 0.4:
                    await leader.start_round()
                elif choice < 0.45:
                    await leader.roll_back(rng.choice(sorted(leader.history.manifests)))
                else:
                    await check_model_list(world, leader, released_version, committed_versions)


async def inject_faults(world, counts):
    rng = world.random
    backups = [{}]
    while read_time() < FAULT_DURATION_S:
        await asyncio.sleep(rng.uniform(0, 3))
        process = world.find_leading_process() or rng.choice(list(world.processes.values()))
        source, target = rng.choices(list(world.sites.values()), k=2)
        fault = rng.choice(FAULTS)
        counts[fault] += 1
        match fault:
            case "partition":
                target.is_reachable = False
            case "crash":
                await world.restart_coordinator(process.service.context.name)
            case "pause":
                process.is_running.clear()
            case "isolate":
                process.is_isolated = True
            case "outage":
                world.is_registry_available = False
            case "backup":
                backups.append(dict(world.registry))
            case "restore":
                world.registry = dict(rng.choice(backups))
            case "gossip" if source.signed_record:
                target.adopt_record(source.signed_record, read_time())
            case "heal":
                heal_faults(world)


def heal_faults(world):
    world.is_registry_available = True
    for site in world.sites.values():
        site.is_reachable = True
    for process in world.processes.values():
        process.is_isolated = False
        process.is_running.set()


def has_converged(world, leader):
    record, manifests = leader.rollout.state.record, leader.history.manifests
    return (
        record.retirement_complete
        and record.active == select_newest_model(manifests).model
        and manifests.keys() >= world.checker.committed_digests.keys() - world.checker.destroyed_versions
        and all(info.state != "running" for info in leader.history.rounds.values())
        and all(site.record == record for site in world.sites.values())
        and all(site.witness.manifests.keys() >= manifests.keys() for site in world.sites.values())
    )


async def run_scenario(seed):
    rng = random.Random(seed)
    counts = Counter()
    async with start_consortium(
        rng.choice([1, 3, 3, 4, 5]),
        rng.choice([1, 3]),
        seed,
        min_coverage=rng.choice([0.5, 0.6, 0.9]),
        rollout_timeout_s=rng.choice([2, 1000]),
        round_timeout_s=20,
    ) as world:
        world.loss_rate = rng.choice([0, 0.02, 0.1])
        for site in world.sites.values():
            site.build_duration_s = rng.choice([0, 0, 1, 8])
        clients = [asyncio.create_task(send_requests(world, name)) for name in world.coordinator_names]
        with report_logged_errors(world.checker):
            await inject_faults(world, counts)
            for client in clients:
                if client.done():
                    client.result()
                client.cancel()
            heal_faults(world)
            world.loss_rate = 0
            while not has_converged(world, await world.get_leader()):
                assert read_time() < FAULT_DURATION_S + HEALING_TIMEOUT_S, "no progress after healing"
                await asyncio.sleep(1)
            return counts + Counter(await world.list_model_states())


def simulate_coordinators(seed):
    return run_seeded_scenario(run_scenario, seed)


if __name__ == "__main__":
    run_seeds(simulate_coordinators, __doc__)
