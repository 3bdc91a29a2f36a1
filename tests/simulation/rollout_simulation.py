"""Seeded simulation of the I/O-free rollout, recovery and witness logic. One tick is one second.

Run many seeds with `python -m tests.simulation.rollout_simulation --seeds 100000 --processes 4`.
"""

import contextlib
import random
from collections import Counter
from dataclasses import dataclass, field, replace
from unittest.mock import patch

import msgspec

from tenbridge.config import Settings
from tenbridge.errors import ConflictError
from tenbridge.protocol.versions import (
    Manifest,
    ModelReference,
    Reservation,
    RolloutRecord,
    Signed,
    StoreModelRequest,
)
from tenbridge.rollout.quorums import is_witness_quorum
from tenbridge.rollout.recovery import recover_checkpoint, select_newest_record, select_recovered_manifests
from tenbridge.rollout.signing import decode_signed
from tenbridge.rollout.state import RolloutState, SiteReport, get_epoch, select_newest_model
from tests.simulation.rollout_sites import PromiseChecker, SimulatedSite
from tests.simulation.seeds import run_seeds

FAULT_TICKS = 70
HEALING_TICKS = 200


class TermEndedError(Exception):
    """The leader was fenced or found no majority."""


@dataclass(frozen=True)
class RegistryContent:
    fence: object = None
    manifests: dict = field(default_factory=dict)
    checkpoint: object = None


def wrap_message(message):
    return Signed(msgspec.msgpack.encode(message), b"")


@contextlib.contextmanager
def use_coverage_quorums():
    """Apply the rules of the records that lack `majority_confirms`, to produce such records."""
    plan_checkpoint = RolloutState.plan_checkpoint

    def plan_earlier_checkpoint(state, now):
        with patch.object(state, "_newest_inherited_version", float("inf")):
            return plan_checkpoint(state, now)

    overlap = property(lambda record: record.required - record.retirement_margin)
    with (
        patch.object(RolloutState, "plan_checkpoint", plan_earlier_checkpoint),
        patch.object(RolloutState, "observe_inherited_fences"),
        patch.object(RolloutRecord, "confirmation_overlap", overlap),
    ):
        yield


class SimulatedLeader:
    """One term. Its generator yields wherever the real leader awaits, so it can crash or pause there."""

    def __init__(self, world):
        self.world = world
        self.sites = list(world.configured_sites)
        self.content = world.registry = replace(world.registry, fence=object())
        self.manifests = dict(self.content.manifests)
        self.members = ()
        self.numbers = {"epoch": 0, "version": max(self.manifests, default=0)}
        self.nonce = world.random.randbytes(8)
        self.epoch = 0
        self.state = None
        self.steps = self.run()

    def commit(self, **changes):
        if self.world.registry.fence is not self.content.fence:
            raise TermEndedError
        self.content = self.world.registry = replace(self.content, fence=object(), **changes)

    def call_quorum(self, operation):
        replies = {name: self.world.call_site(name, operation) for name in self.sites}
        replies = {name: reply for name, reply in replies.items() if reply}
        if not is_witness_quorum(replies, self.sites, self.members):
            raise TermEndedError
        return replies

    def reserve_number(self, kind):
        for _ in range(3):
            reservation = Reservation(kind, self.numbers[kind] + 1, self.nonce)
            replies = self.call_quorum(lambda site, each=reservation: site.witness.reserve_number(each))
            self.numbers[kind] = max(reply.highest_number for reply in replies.values())
            if all(reply.accepted for reply in replies.values()):
                return reservation.number
        raise TermEndedError

    def create_store_call(self, manifest):
        request = StoreModelRequest(self.epoch, wrap_message(manifest))

        def store_manifest(site):
            with contextlib.suppress(ConflictError):
                site.witness.store_manifest(request)
                return True

        return store_manifest

    def commit_manifest(self, manifest):
        self.call_quorum(self.create_store_call(manifest))
        yield
        self.commit(manifests=self.manifests | {manifest.model.version: manifest})
        self.manifests[manifest.model.version] = manifest
        self.world.checker.check_committed_versions({manifest.model.version: manifest.model.sha256}, ())

    def publish_model(self, **fields):
        version = self.reserve_number("version")
        model = ModelReference(version, self.world.random.randbytes(8).hex(), 8)
        yield from self.commit_manifest(Manifest(model=model, encoder={}, **fields))

    def read_witness(self, site):
        reply = site.witness.reserve_number(Reservation("epoch", self.epoch, self.nonce))
        return reply.highest_number == self.epoch and (site.witness.create_report(None), site.record)

    def take_over(self):
        expected_versions = set(self.world.checker.committed_digests)
        record = self.content.checkpoint and self.content.checkpoint.record
        while True:
            if record:
                self.members = record.members
                self.numbers["epoch"] = max(self.numbers["epoch"], get_epoch(record))
            self.epoch = self.reserve_number("epoch")
            replies = self.call_quorum(self.read_witness)
            record = select_newest_record([record, *(site_record for _, site_record in replies.values())])
            if record is None or (record.members == self.members and get_epoch(record) < self.epoch):
                break
        yield
        site_manifests = {}
        for name, (report, _) in replies.items():
            self.numbers["version"] = max(self.numbers["version"], report.highest_numbers["version"])
            manifests = [decode_signed(signed, Manifest) for signed in report.manifests]
            site_manifests[name] = {manifest.model.version: manifest for manifest in manifests}
        for manifest in select_recovered_manifests(self.manifests, (), site_manifests, len(self.sites)):
            # Most of the steps are taken at once, to leave time for rollouts between the faults.
            for _ in self.commit_manifest(manifest):
                if self.world.random.random() < 0.1:
                    yield
        if not self.manifests:
            yield from self.publish_model()
        digests = {version: manifest.model.sha256 for version, manifest in self.manifests.items()}
        self.world.checker.check_committed_versions(digests, expected_versions)
        settings = self.world.settings
        checkpoint = recover_checkpoint(
            self.content.checkpoint, record, self.manifests, self.sites, settings.min_coverage, self.world.now
        )
        self.state = RolloutState(self.epoch, self.sites, settings, self.manifests, checkpoint)

    def run(self):
        world = self.world
        yield from self.take_over()
        while True:
            if self.state.is_deposed:
                raise TermEndedError
            while checkpoint := self.state.plan_checkpoint(world.now):
                self.commit(checkpoint=checkpoint)
                self.state.apply_checkpoint(checkpoint)
                self.members = checkpoint.record.members
            if world.random.random() < 0.2:
                yield
            for name in self.sites:
                self.update_site(name)
            self.report_active_version()
            yield
            if world.has_faults and world.random.random() < world.publication_rate:
                kind = world.random.random()
                rejection_reason = "worse" if kind > 0.9 else None
                yield from self.publish_model(
                    round=None if kind < 0.15 else 1, rejection_reason=rejection_reason
                )

    def update_site(self, name):
        world, state = self.world, self.state
        stored_versions = world.sites[name].witness.manifests.keys()
        if state.record.supersedes(world.sites[name].record):
            signed = wrap_message(state.record)
            world.checker.observe_record(state.record)
            world.call_site(name, lambda site: site.adopt_record(signed, world.now))
        for version in self.manifests.keys() - stored_versions:
            if not world.call_site(name, self.create_store_call(self.manifests[version])):
                if world.sites[name].witness.get_highest_number("epoch") > self.epoch:
                    raise TermEndedError
                break
        if reply := world.call_site(name, lambda site: (site.record, site.get_progress(world.now).builds)):
            holds_all = stored_versions >= self.manifests.keys()
            report = SiteReport(
                time=world.now, record=reply[0], builds=reply[1], holds_all_versions=holds_all
            )
            state.observe_report(name, report)
        else:
            state.observe_failure(name)

    def report_active_version(self):
        world, record = self.world, self.state.record
        if not record.retirement_complete:
            return
        if self is not world.leader:
            self.call_quorum(self.read_witness)
        is_confirmed = True
        if self.state.may_miss_activation:
            sites = [world.sites[name] for name in self.sites]
            versions = {site.name: site.active_version for site in sites if site.is_reachable}
            is_confirmed = self.state.confirms_active_version(versions, record)
        if is_confirmed:
            world.checker.check_reported_version(record.active.version, world.checker.released_version)


class World:
    def __init__(self, seed):
        self.random = rng = random.Random(seed)
        self.now = 0.0
        self.has_faults = True
        self.checker = PromiseChecker()
        self.settings = Settings(
            min_coverage=rng.choice([0.5, 0.6, 0.75, 0.9, 1.0]), rollout_timeout_s=rng.choice([2, 6, 1000])
        )
        site_count = rng.choice([1, 2, 3, 3, 3, 4, 5, 7])
        # A membership change assumes an intact registry, so a run has one fault or the other.
        self.may_change_members = site_count >= 3 and rng.random() < 0.25
        self.loses_registry = not self.may_change_members
        names = [f"site-{index}" for index in range(site_count + 1)]
        self.sites = {name: SimulatedSite(name, rng.choice([0, 0, 1, 3, 15]), self.checker) for name in names}
        self.configured_sites = names[:-1]
        self.loss_rate = rng.choice([0, 0.05, 0.25])
        self.fault_rate = rng.choice([0.05, 0.2, 0.4])
        self.publication_rate = rng.choice([0.1, 0.3, 0.9])
        self.registry = RegistryContent()
        self.backups = [self.registry]
        self.leader = None
        self.paused_leaders = []
        self.delayed_calls = []
        self.counts = Counter()

    def call_site(self, name, operation):
        """Return the reply, or None if the request was lost or delayed, or its reply was lost."""
        site = self.sites[name]
        outcome = self.random.random() / self.loss_rate if self.has_faults and self.loss_rate else 1
        if not site.is_reachable or outcome < 0.4:
            return None
        if outcome < 0.7:
            self.delayed_calls.append((self.now + self.random.randint(1, 20), site, operation))
            return None
        reply = operation(site)
        return None if outcome < 1 else reply

    def inject_fault(self):
        rng = self.random
        fault = rng.choice(["partition", "heal", "heal", "crash", "pause", "backup", "restore", "members"])
        if fault == "partition":
            rng.choice(list(self.sites.values())).is_reachable = False
        elif fault == "heal":
            for site in self.sites.values():
                site.is_reachable |= rng.random() < 0.7
        elif fault in ("crash", "pause") and self.leader:
            if fault == "pause":
                self.paused_leaders.append(self.leader)
            self.leader = None
        elif fault == "backup":
            self.backups.append(self.registry)
        elif fault == "restore" and self.loses_registry:
            self.registry = rng.choice(self.backups)
        elif fault == "members" and self.may_change_members and self.registry.checkpoint:
            self.may_change_members = False
            self.configured_sites = list(self.sites) if rng.random() < 0.5 else self.configured_sites[1:]
            self.leader = None
        else:
            return
        self.counts[fault] += 1

    def run_until_upgrade(self):
        """Leave stored records in any phase of a rollout. The upgrade restarts all coordinators."""
        rng = self.random
        with use_coverage_quorums():
            for _ in range(rng.randrange(FAULT_TICKS // 2)):
                self.run_tick()
                state = self.leader and self.leader.state
                checkpoint = state and state.plan_checkpoint(self.now)
                if checkpoint and checkpoint.record.active != state.record.active and rng.random() < 0.3:
                    # The activation reaches one site, which is then cut off.
                    with contextlib.suppress(TermEndedError):
                        self.leader.commit(checkpoint=checkpoint)
                        site = self.sites[rng.choice(self.configured_sites)]
                        site.adopt_record(wrap_message(checkpoint.record), self.now)
                        site.is_reachable = False
                    break
        self.leader, self.paused_leaders = None, []
        if self.loses_registry and rng.random() < 0.5:
            self.registry = rng.choice(self.backups)
        self.counts["upgrade"] += 1

    def step_leader(self, leader):
        try:
            leader.commit()
            next(leader.steps)
        except TermEndedError:
            return False
        return True

    def run_tick(self):
        rng = self.random
        self.now += 1
        if self.has_faults and rng.random() < self.fault_rate:
            self.inject_fault()
        due_calls = [call for call in self.delayed_calls if call[0] <= self.now]
        self.delayed_calls = [call for call in self.delayed_calls if call[0] > self.now]
        for _, site, operation in due_calls:
            operation(site)
        source, target = self.sites[rng.choice(self.configured_sites)], rng.choice(self.configured_sites)
        if source.signed_record and source.is_reachable and source.record != self.sites[target].record:
            self.call_site(
                target, lambda site, signed=source.signed_record: site.adopt_record(signed, self.now)
            )
        self.paused_leaders = [
            leader for leader in self.paused_leaders if rng.random() < 0.7 or self.step_leader(leader)
        ]
        self.leader = self.leader or SimulatedLeader(self)
        if not self.step_leader(self.leader):
            self.leader = None
        self.checker.raise_violations()

    def has_converged(self):
        state = self.leader and self.leader.state
        if not state or not state.record.retirement_complete or self.delayed_calls:
            return False
        return (
            state.record.active == select_newest_model(state.manifests).model
            and list(state.record.members) == self.configured_sites
            and state.manifests.keys() >= self.checker.committed_digests.keys()
            and all(self.sites[name].record == state.record for name in self.configured_sites)
        )


class ReconfiguredWorld(World):
    """Changes the members and `min_coverage` in runs that also lose the registry."""

    def __init__(self, seed):
        super().__init__(seed)
        self.may_change_members = len(self.configured_sites) >= 3
        self.loses_registry = True

    def inject_fault(self):
        super().inject_fault()
        if self.leader is None and self.random.random() < 0.3:
            min_coverage = self.random.choice([0.1, 0.5, 0.9])
            self.settings = msgspec.structs.replace(self.settings, min_coverage=min_coverage)


def simulate_rollouts(seed, world_type=World):
    """Return counts of what happened, or raise an AssertionError that names the seed."""
    world = world_type(seed)
    try:
        if seed % 2:
            world.run_until_upgrade()
        deadline = world.now + FAULT_TICKS + HEALING_TICKS
        for _ in range(FAULT_TICKS):
            world.run_tick()
        world.has_faults = False
        for site in world.sites.values():
            site.is_reachable = True
        while not world.has_converged():
            assert world.now < deadline, "no progress after healing"
            world.run_tick()
    except Exception as error:
        raise AssertionError(f"seed={seed}: {error!r}") from error
    states = world.leader.state.get_model_states(world.leader.state.record.active.version)
    return world.counts + Counter(states.values())


if __name__ == "__main__":
    run_seeds(simulate_rollouts, __doc__)
