"""The production coordinator, unchanged, among simulated sites, registry and network."""

import asyncio
import random
import selectors
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import patch

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec.structs import replace

from tenbridge.config import Consortium, CoordinatorEntry, Settings, SiteEntry
from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.round_driver import RoundOutcome
from tenbridge.coordinator.service import CoordinatorService
from tenbridge.errors import DeadlineExceededError, UnavailableError
from tenbridge.protocol.method import Empty
from tests.simulation.rollout_sites import PromiseChecker, SimulatedSite, compute_digest

SIGNING_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
PUBLIC_KEY = SIGNING_KEY.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo).decode()


class VirtualTimeSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "deadlock: every task waits and no timer is set"
        self.now += timeout
        return []


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Jumps to the next timer instead of sleeping, and runs blocking calls inline."""

    def __init__(self):
        super().__init__(VirtualTimeSelector())

    def time(self):
        return self._selector.now

    def run_in_executor(self, executor, function, *arguments):
        future = self.create_future()
        future.set_result(function(*arguments))
        return future


def run_in_virtual_time(coroutine):
    with (
        patch("tenbridge.registry.leadership.read_clock", read_time),
        asyncio.Runner(loop_factory=VirtualTimeLoop) as runner,
    ):
        return runner.run(coroutine)


def run_seeded_scenario(run_scenario, seed):
    """Run in virtual time, and name `seed` in any failure."""
    try:
        return run_in_virtual_time(run_scenario(seed))
    except Exception as error:
        raise AssertionError(f"seed={seed}: {error!r}") from error


def read_time():
    return asyncio.get_running_loop().time()


class MemoryModelStore:
    """Stands for weights that are available unless they are among `lost_digests`."""

    def __init__(self):
        self.lost_digests = set()

    def add(self, content):
        self.lost_digests.discard(compute_digest(content))
        return compute_digest(content)

    def get_path(self, sha256):
        return sha256

    async def fetch(self, sha256, sources, max_age_s=0.0):
        if sha256 in self.lost_digests:
            raise UnavailableError("no source delivered the weights")
        return sha256

    async def repair_files(self, fetch_file, served_digests, archived_digests):
        pass

    def remove_except(self, digests, min_age_s):
        pass


class Process:
    """One run of a coordinator. It is its own network and registry client, so that both can be paused."""

    def __init__(self, world, name):
        self.world = world
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.is_isolated = False
        context = CoordinatorContext(
            name, world.describe_consortium(), self, world.models, SIGNING_KEY, read_time
        )
        self.service = CoordinatorService(context, self)
        self.task = asyncio.create_task(self.service.run())

    def get_peer(self, name):
        return SimpleNamespace(name=name, last_receive_time=0)

    def get_site(self, name):
        async def call_any(method, request, timeout_s):
            return await self.call_site(self.world.sites[name], method, request, timeout_s)

        async def call_shard(shard, *arguments):
            return await call_any(*arguments)

        entry = next((site for site in self.service.context.consortium.sites if site.name == name), None)
        return SimpleNamespace(
            entry=entry,
            peers=[],
            serving_peers=[],
            call_any=call_any,
            call_leader=call_shard,
            call_replicas=call_shard,
        )

    async def simulate_transmission(self):
        await asyncio.sleep(self.world.random.uniform(0.001, 0.03))
        await self.is_running.wait()

    async def call_site(self, site, method, request, timeout_s):
        world = self.world
        await self.simulate_transmission()
        outcome = world.random.random() / world.loss_rate if world.loss_rate else 1
        if site.is_reachable and not self.is_isolated and outcome >= 0.5:
            reply = world.handle_call(site, method.name, request)
            if outcome >= 1:
                await self.simulate_transmission()
                return reply
        await asyncio.sleep(min(timeout_s, 5))
        raise DeadlineExceededError(f"site={site.name} did not answer")

    async def read_prefix(self, prefix):
        await self.simulate_transmission()
        self.world.check_registry_available()
        entries = {key: value for key, value in self.world.registry.items() if key.startswith(prefix)}
        await self.simulate_transmission()
        return entries

    async def compare_and_swap(self, key, expected, writes):
        await self.simulate_transmission()
        self.world.check_registry_available()
        if self.world.registry.get(key) == expected:
            self.world.registry.update(writes)
        is_written = self.world.registry.get(key) == writes[key]
        await self.simulate_transmission()
        self.world.check_registry_available()
        return is_written


class SimulatedConsortium:
    def __init__(self, site_count, coordinator_count, settings, seed, models):
        self.random = random.Random(seed)
        self.settings = settings
        self.models = models or MemoryModelStore()
        self.checker = PromiseChecker()
        self.sites = {}
        self.configured_sites = [self.add_site().name for _ in range(site_count)]
        self.coordinator_names = [f"coordinator-{index}" for index in range(coordinator_count)]
        self.processes = {}
        self.crashed_processes = []
        self.registry = {}
        self.is_registry_available = True
        self.loss_rate = 0
        self.round_duration_s = 0.1
        self.rejection_reason = None
        self.base_versions = {}

    def add_site(self):
        name = f"site-{len(self.sites)}"
        self.sites[name] = SimulatedSite(name, 0.1, self.checker)
        return self.sites[name]

    def describe_consortium(self):
        return Consortium(
            ca_certificate="",
            signing_public_key=PUBLIC_KEY,
            coordinators=tuple(
                CoordinatorEntry(name=name, address="", url="") for name in self.coordinator_names
            ),
            sites=tuple(
                SiteEntry(name=name, ca_certificate="", shard_count=1, nodes=())
                for name in self.configured_sites
            ),
            settings=self.settings,
        )

    def check_registry_available(self):
        if not self.is_registry_available:
            raise UnavailableError("the registry is down")

    def handle_call(self, site, method_name, request):
        match method_name:
            case "reserve_number":
                return replace(site.witness.reserve_number(request), status=site.get_status())
            case "read_witness":
                report = site.witness.create_report(site.signed_record, site.fenced_below, site.generation)
                return replace(report, wall_time=read_time())
            case "fence_versions":
                site.fenced_below = max(site.fenced_below, request)
            case "get_site_progress":
                return site.get_progress(read_time())
            case "store_model":
                site.witness.store_manifest(request)
                return site.get_status()
            case "abandon_versions":
                site.witness.store_abandoned(request)
                return site.get_status()
            case "finish_witness_repair":
                site.finish_repair(request)
            case "adopt_record":
                site.adopt_record(request, read_time())
        return Empty()

    async def execute_round(self, *, round_number, plan, members, models, record_phase, **_):
        if round_number in self.base_versions:
            self.checker.violations.append(f"P7: round={round_number} ran twice")
        self.base_versions[round_number] = plan.base.model.version
        await record_phase("train", self.round_duration_s)
        await asyncio.sleep(self.round_duration_s)
        return RoundOutcome(
            sha256=models.add(f"weights of round {round_number}".encode()),
            dimension=8,
            encoder={},
            contributors=tuple(members),
            private_updates=True,
            evaluation={},
            rejection_reason=self.rejection_reason,
        )

    async def stop_coordinator(self, name):
        if (process := self.processes.pop(name, None)) is not None:
            # Its requests in flight stay suspended, and referenced, until the event loop closes.
            self.crashed_processes.append(process)
            process.is_running.clear()
            process.task.cancel()
            await asyncio.wait([process.task])

    async def restart_coordinator(self, name="coordinator-0"):
        await self.stop_coordinator(name)
        self.processes[name] = Process(self, name)

    def find_leading_process(self):
        for process in self.processes.values():
            if process.service.leader and process.is_running.is_set():
                return process
        return None

    async def get_leader(self, timeout_s=60):
        async with asyncio.timeout(timeout_s):
            while True:
                await asyncio.sleep(0.05)
                if process := self.find_leading_process():
                    try:
                        return await process.service.get_leader()
                    except UnavailableError:
                        continue

    async def wait_for_active_version(self, version, timeout_s=60):
        async with asyncio.timeout(timeout_s):
            while await (await self.get_leader()).rollout.confirm_active_version() != version:
                pass

    async def run_round(self):
        leader = await self.get_leader()
        number = await leader.start_round()
        while leader.get_round(number).state == "running":
            await asyncio.sleep(0.05)
        return leader.get_round(number)

    async def list_model_states(self):
        return [model.state for model in (await (await self.get_leader()).list_models()).models]


@asynccontextmanager
async def start_consortium(site_count=3, coordinator_count=1, seed=0, models=None, **settings):
    """Without `models`, the initial model is simulated as well."""
    world = SimulatedConsortium(site_count, coordinator_count, Settings(**settings), seed, models)
    patches = [patch("tenbridge.coordinator.rounds.execute_round", world.execute_round)]
    if models is None:
        encoder = SimpleNamespace(dimension=8, configuration={})
        patches.append(patch("tenbridge.coordinator.drafts.create_initial_model", lambda _: b"initial"))
        patches.append(patch("tenbridge.coordinator.drafts.load_encoder", lambda _: encoder))
    for each in patches:
        each.start()
    try:
        for name in world.coordinator_names:
            await world.restart_coordinator(name)
        yield world
        world.checker.raise_violations()
    finally:
        for name in world.coordinator_names:
            await world.stop_coordinator(name)
        for each in patches:
            each.stop()
