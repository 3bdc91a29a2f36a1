"""Simulated sites around the production witness state, and one checker per promise."""

import hashlib
from copy import deepcopy

from tenbridge.protocol.status import BuildProgress, SiteProgress
from tenbridge.protocol.versions import Manifest, RolloutRecord
from tenbridge.rollout.signing import decode_signed
from tenbridge.rollout.witness import WitnessState


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()


class SimulatedSite:
    """Builds one index at a time, the active one first, each in `build_duration_s`."""

    def __init__(self, name, build_duration_s, checker):
        self.name = name
        self.build_duration_s = build_duration_s
        self.is_reachable = True
        self.witness = WitnessState()
        self.document_count = 0
        self.fenced_below = 0
        self.record = None
        self.signed_record = None
        self.build_end_times = {}
        self.generation = 0
        self.highest_active_version = 0
        self._checker = checker
        checker.sites[name] = self

    @property
    def active_version(self):
        return self.record.active.version if self.record else 0

    @property
    def has_lost_state(self):
        """Such a site confirms no version."""
        return self.witness.is_recovering or (self.generation > 0 and self.record is None)

    def create_backup(self):
        names = ("witness", "record", "signed_record", "build_end_times", "fenced_below")
        return {name: deepcopy(getattr(self, name)) for name in names}

    def restore_backup(self, backup):
        self._start_generation(deepcopy(backup), is_detected=True)

    def empty_disks(self, *, is_detected=False):
        """Unless a gateway has kept the site's id, only a record that lists the site reveals the loss."""
        state = {"record": None, "signed_record": None, "build_end_times": {}, "fenced_below": 0}
        self._start_generation(state | {"witness": WitnessState()}, is_detected)

    def _start_generation(self, state, is_detected):
        former_versions = set(self.witness.manifests)
        vars(self).update(state)
        self.generation += 1
        self.witness.is_recovering = is_detected
        self._checker.observe_loss(former_versions)

    def get_status(self):
        return self.witness.create_status(self.generation, self.signed_record)

    def finish_repair(self, repair):
        self.witness.finish_repair(repair, self.generation)
        self.fenced_below = max(self.fenced_below, repair.fenced_below)
        self._checker.check_version_monotonicity()

    def adopt_record(self, signed, now):
        record = decode_signed(signed, RolloutRecord)
        if not record.supersedes(self.record):
            return
        if self.record is None and self.generation and self.name in record.list_initialized_sites():
            self.witness.is_recovering = True
        end_times = {}
        for model in record.models:
            end_time = max([now, *end_times.values()]) + self.build_duration_s
            end_times[model] = min(end_time, self.build_end_times.get(model, end_time))
        self._checker.check_index_slots(self, record, end_times)
        self.record, self.signed_record, self.build_end_times = record, signed, end_times
        self.highest_active_version = max(self.highest_active_version, record.active.version)
        self._checker.observe_record(record)

    def get_progress(self, now):
        builds = [
            BuildProgress(
                version=model.version,
                sha256=model.sha256,
                ready=now >= end_time,
                fraction=float(now >= end_time),
                estimated_remaining_s=max(0.0, end_time - now),
                blockers=[],
            )
            for model, end_time in self.build_end_times.items()
        ]
        return SiteProgress(
            site=self.name,
            record=self.signed_record,
            builds=builds,
            rounded_document_count=self.document_count,
            stored_version_count=len(self.witness.manifests),
            is_witness_recovering=self.witness.is_recovering,
        )


class PromiseChecker:
    """Assumes the worst about gateways: each record that was ever sent may still be in use at one."""

    def __init__(self):
        self.sites = {}
        self.released_version = 0
        self.committed_digests = {}
        self.violations = []
        # The versions of which no copy survived the loss of half of the sites or more.
        self.destroyed_versions = set()
        # The idempotency keys of the operations that a leader has reported as failed.
        self.failed_keys = set()
        self._records = set()
        self._retired_records = set()
        self._former_versions = set()

    def observe_loss(self, former_versions):
        """Only a loss that leaves no majority intact excuses anything, and only what no site holds now."""
        self._records |= self._retired_records
        self._former_versions |= former_versions
        sites = self.sites.values()
        if 2 * sum(not site.has_lost_state for site in sites) > len(sites):
            return
        manifests = {version: each for site in sites for version, each in site.witness.manifests.items()}
        self.destroyed_versions |= self._former_versions - manifests.keys()
        for version, signed in manifests.items():
            if any(version in site.witness.abandoned for site in sites):
                # A later leader may have committed it, but the sites that stored that decision are lost.
                self.destroyed_versions.add(version)
            else:
                self.failed_keys.discard(decode_signed(signed, Manifest).request_key)

    def observe_record(self, record):
        self._records.add(record)
        for each in self._records:
            if each.active.version > self.released_version:
                retired_count = sum(
                    self.sites[name].highest_active_version >= each.active.version for name in each.members
                )
                if each.retirement_complete or retired_count >= each.retirement_quorum:
                    self.released_version = each.active.version
        self.check_version_monotonicity()

    def check_version_monotonicity(self):
        """P5: once a version is released, no older one can be confirmed.

        A search filtered to one site needs nothing else, so it is the first to break the promise.
        """
        older_records = {each for each in self._records if each.active.version < self.released_version}
        for record in older_records:
            if self._count_serving_sites(record, record.active.version) >= record.confirmation_count:
                self.violations.append(
                    f"P5: version={record.active.version} can be served after {self.released_version}"
                )
        # Retirement is permanent, so these need no further checks until a site loses its state.
        if not any(site.has_lost_state for site in self.sites.values()):
            self._records -= older_records
            self._retired_records |= older_records

    def check_reported_version(self, version, released_before_request):
        """P5 on the coordinator's routes."""
        if version < released_before_request:
            self.violations.append(f"P5: reported version={version} after {released_before_request}")
        self.released_version = max(self.released_version, version)
        self.check_version_monotonicity()

    def check_committed_versions(self, digests, expected_versions):
        """P6: a leader lists every version that was committed before its term, under the same number."""
        if lost_versions := set(expected_versions) - digests.keys() - self.destroyed_versions:
            self.violations.append(f"P6: versions {sorted(lost_versions)} were lost")
        for version, digest in digests.items():
            if self.committed_digests.setdefault(version, digest) != digest:
                self.violations.append(f"P6: version={version} has two digests")

    def check_failed_operations(self, manifests):
        for manifest in manifests:
            if manifest.request_key in self.failed_keys:
                self.violations.append(f"a failed operation took effect as version={manifest.model.version}")

    def check_index_slots(self, site, record, indexes):
        """P10: at most two indexes, in ascending versions, each with its committed weights."""
        versions = [model.version for model in indexes]
        if len(versions) > 2 or versions != sorted(set(versions)) or versions[0] < site.active_version:
            self.violations.append(f"P10: site={site.name} went from {site.active_version} to {versions}")
        for model in record.models:
            holder_count = sum(model.version in each.witness.manifests for each in self.sites.values())
            if (
                not (holder_count or model.version in self.destroyed_versions)
                or self.committed_digests.setdefault(model.version, model.sha256) != model.sha256
            ):
                self.violations.append(f"P10: site={site.name} builds an uncommitted version={model.version}")

    def raise_violations(self):
        assert not self.violations, self.violations[0]

    def _count_serving_sites(self, record, version):
        sites = [self.sites[name] for name in record.members]
        return sum(site.active_version <= version and not site.has_lost_state for site in sites)
