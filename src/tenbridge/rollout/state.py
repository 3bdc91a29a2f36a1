"""The rollout state machine: site reports in, the next record out. No I/O, and time is a parameter.

The driver commits a planned checkpoint to the registry before it applies it or shows its record to anyone.
"""

from collections.abc import Callable, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from tenbridge.config import Settings
from tenbridge.protocol.coordinator_api import ModelState
from tenbridge.protocol.status import BuildProgress
from tenbridge.protocol.versions import Manifest, ModelReference, RolloutRecord
from tenbridge.rollout.quorums import (
    change_membership,
    compute_activation_quorum,
    compute_required,
    is_witness_quorum,
)

REPORT_FRESHNESS_S = 5.0
# A sequence is `epoch << EPOCH_SHIFT` plus a counter, so it increases even when the registry is lost.
EPOCH_SHIFT = 32
# Every heartbeat carries the record.
MAX_RECORDED_SKIPPED_VERSIONS = 256


def get_epoch(record: RolloutRecord) -> int:
    return record.sequence >> EPOCH_SHIFT


def select_newest_model(manifests: Mapping[int, Manifest]) -> Manifest:
    """Return the next model to build, which is also the base for training."""
    versions = sorted(manifests, reverse=True)
    return next(manifests[version] for version in versions if manifests[version].rejection_reason is None)


def is_active_version_lost(record: RolloutRecord, manifests: Mapping[int, Manifest]) -> bool:
    """Whether `manifests` has neither the record's active model nor a newer one that will replace it."""
    active = record.active
    return not any(
        each.model == active or (each.model.version > active.version and each.rejection_reason is None)
        for each in manifests.values()
    )


class Checkpoint(Struct, frozen=True):
    """The durable part of the state."""

    record: RolloutRecord
    build_start_time: float
    skipped_versions: tuple[int, ...] = ()


class SiteReport(Struct, frozen=True, kw_only=True):
    """`time` is when the report was requested. `is_reachable` turns false when a later request fails."""

    time: float
    record: RolloutRecord | None
    builds: Sequence[BuildProgress]
    holds_all_versions: bool
    is_reachable: bool = True
    rounded_document_count: int = 0
    serves_members: bool = True
    closure_revision: int = 0
    blocks_members: bool = False
    blocked_members: frozenset[str] = frozenset()
    is_recovering: bool = False

    @property
    def has_unnamed_blocks(self) -> bool:
        return self.blocks_members and not self.blocked_members

    def serves_site(self, site: str) -> bool:
        return self.serves_members and site not in self.blocked_members

    def is_fresh(self, now: float) -> bool:
        return self.is_reachable and 0 <= now - self.time <= REPORT_FRESHNESS_S

    def get_build(self, model: ModelReference) -> BuildProgress | None:
        for build in self.builds:
            if build.version == model.version and build.sha256 == model.sha256:
                return build
        return None


class RolloutState:
    """`manifests` is a live view of the committed versions; `sites` is the membership to converge to."""

    def __init__(
        self,
        epoch: int,
        sites: Sequence[str],
        settings: Settings,
        manifests: Mapping[int, Manifest],
        checkpoint: Checkpoint,
        consortium_revision: int = 0,
    ) -> None:
        self.epoch = epoch
        self.sites = sites
        self.settings = settings
        self.manifests = manifests
        self.checkpoint = checkpoint
        self.reports: dict[str, SiteReport] = {}
        self.min_feature_level = checkpoint.record.feature_level
        self._consortium_revision = consortium_revision
        self._fenced_versions: dict[str, int] = {}
        self._newest_inherited_version = select_newest_model(manifests).model.version
        self._knows_all_activations = False

    @property
    def record(self) -> RolloutRecord:
        return self.checkpoint.record

    @property
    def may_miss_activation(self) -> bool:
        """Whether an earlier leader may have activated a newer version in a registry that was then lost."""
        return self.record.active.version < self._newest_inherited_version

    @property
    def highest_fenced_version(self) -> int:
        """The highest version for which this leader or an earlier one may have counted a site's fence."""
        return max(self.record.active.version, self._newest_inherited_version)

    @property
    def is_deposed(self) -> bool:
        return any(
            report.record and get_epoch(report.record) > self.epoch for report in self.reports.values()
        )

    @property
    def may_announce_record(self) -> bool:
        """Searches are held from the first retirement until the quorum's, so that quorum is fenced first."""
        return (
            self.record.retirement_complete
            or any(map(self.has_retired, self.record.members))
            or self._has_retirement_quorum(self.is_fenced)
        )

    def observe_fence(self, site: str, version: int) -> None:
        self._fenced_versions[site] = version

    def observe_inherited_fences(self, fenced_versions: Mapping[str, int]) -> None:
        """`fenced_versions` were read after this epoch was reserved, so no earlier leader counts a later one.

        If they leave no retirement quorum fenced, no such leader has announced a newer version, or ever will.
        Before `majority_confirms`, leaders announced without fences, so all their members must answer.
        """
        record = self.record
        if record.majority_confirms:
            self._knows_all_activations |= self.confirms_active_version(fenced_versions, record)
        elif not record.min_confirmations:
            self._knows_all_activations |= all(
                site in fenced_versions and fenced_versions[site] <= record.active.version
                for site in record.members
            )

    def is_fenced(self, site: str) -> bool:
        return self._fenced_versions.get(site, 0) >= self.record.active.version

    def observe_report(self, site: str, report: SiteReport) -> None:
        self.reports[site] = report

    def observe_failure(self, site: str) -> None:
        if site in self.reports:
            self.reports[site] = replace(self.reports[site], is_reachable=False)

    def is_ready(self, site: str, model: ModelReference, now: float) -> bool:
        report = self.reports.get(site)
        build = report.get_build(model) if report and report.is_fresh(now) else None
        return build is not None and build.ready

    def keeps_coverage(self, model: ModelReference, now: float) -> bool:
        """Whether each ready site whose searches have the required coverage keeps it under `model`."""
        reports = {site: self.reports[site] for site in self.record.members if site in self.reports}
        ready_sites = {site for site in reports if self.is_ready(site, model, now)}
        for member in ready_sites:
            serving_sites = {member}
            serving_sites.update(
                site
                for site, report in reports.items()
                if report.is_fresh(now) and report.serves_site(member)
            )
            if len(serving_sites & ready_sites) < self.record.required <= len(serving_sites):
                return False
        has_unnamed_blocks = any(reports[site].has_unnamed_blocks for site in ready_sites)
        has_late_site = any(reports[site].is_fresh(now) for site in reports.keys() - ready_sites)
        return not (has_unnamed_blocks and has_late_site)

    def may_omit_late_sites(self, now: float) -> bool:
        """Whether the build is overdue and ready at enough sites. Only then do sites name whom they block."""
        record = self.record
        return (
            record.building is not None
            and now - self.checkpoint.build_start_time >= self.settings.rollout_timeout_s
            and sum(self.is_ready(site, record.building, now) for site in record.members)
            >= compute_activation_quorum(record)
        )

    def is_committed(self, model: ModelReference) -> bool:
        """After a restore from backups, the version of `model` may be unknown, or name other weights."""
        return model.version in self.manifests and self.manifests[model.version].model == model

    def has_retired(self, site: str) -> bool:
        """Whether `site` has retired every version below the active one."""
        report = self.reports.get(site)
        return bool(report and report.record and report.record.active.version >= self.record.active.version)

    def confirms_active_version(self, site_versions: Mapping[str, int], record: RolloutRecord) -> bool:
        """Whether too many sites still had `record.active` or less for any newer retirement quorum."""
        versions = [site_versions[site] for site in record.members if site in site_versions]
        return sum(version <= record.active.version for version in versions) >= record.confirmation_count

    def get_model_states(self, active_version: int | None) -> dict[int, ModelState]:
        """Only `active_version`, the confirmed one, is reported as active."""
        record = self.record
        newest_version = select_newest_model(self.manifests).model.version
        skipped_versions = {*self.checkpoint.skipped_versions, *record.skipped_versions}

        def get_state(manifest: Manifest) -> ModelState:
            version = manifest.model.version
            if manifest.rejection_reason is not None:
                return "rejected"
            if version == active_version:
                return "active"
            if version < record.active.version:
                return "skipped" if version in skipped_versions else "retired"
            if version == record.active.version and record.retirement_complete:
                return "committed"
            if manifest.model in record.models:
                return "building"
            return "committed" if version == newest_version else "skipped"

        return {version: get_state(manifest) for version, manifest in self.manifests.items()}

    def plan_checkpoint(self, now: float) -> Checkpoint | None:
        """Return the next checkpoint, or None when nothing changes."""
        previous = self.checkpoint
        record = self.record
        skipped_versions = previous.skipped_versions
        if (newer_record := self._find_newer_record()) is not None:
            record = newer_record
        elif not record.retirement_complete:
            if self._has_retirement_quorum(self.has_retired):
                record = replace(record, retirement_complete=True)
                # Gateways may use an inherited version under the membership of a lost record.
                if record.active.version > self._newest_inherited_version:
                    record = replace(record, retirement_margin=0)
        elif (members := self._select_members(now)) is not None:
            record = change_membership(record, members, self.settings.min_coverage)
        elif (
            record.building
            and not self._is_build_cancelled(record)
            and self._can_activate(record.building, now)
        ):
            passed_versions = range(record.active.version + 1, record.building.version)
            skipped_versions += tuple(version for version in self.manifests if version in passed_versions)
            record = replace(record, active=record.building, building=None, retirement_complete=False)
        if record.building is None or self._is_build_cancelled(record):
            newest = select_newest_model(self.manifests).model
            record = replace(record, building=newest if newest.version > record.active.version else None)
        # A newer inherited version may have been released by a retirement that a majority does not intersect.
        if record.active.version >= self._newest_inherited_version or self._knows_all_activations:
            record = replace(record, majority_confirms=True)
            if record.min_confirmations:
                max_count = 0 if self._is_witnessed(record) else len(record.members)
                record = replace(record, min_confirmations=min(record.min_confirmations, max_count))
        record = replace(record, consortium_revision=self._consortium_revision)
        record = replace(record, initialized_sites=self._list_initialized_sites(record))
        record = replace(record, closure_revisions=self._list_closure_revisions(record))
        record = replace(record, feature_level=self._select_feature_level())
        skipped_versions = tuple(sorted({*skipped_versions, *record.skipped_versions}))
        record = replace(record, skipped_versions=self._list_recorded_versions(skipped_versions))
        if record == previous.record and get_epoch(record) == self.epoch:
            return None
        sequence = max(previous.record.sequence, self.epoch << EPOCH_SHIFT) + 1
        is_same_build = record.building == previous.record.building
        build_start_time = min(previous.build_start_time, now) if is_same_build else now
        return Checkpoint(replace(record, sequence=sequence), build_start_time, skipped_versions)

    def apply_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.checkpoint = checkpoint

    def _list_recorded_versions(self, skipped_versions: tuple[int, ...]) -> tuple[int, ...]:
        """A manifest names its own rejection."""
        versions = [
            each
            for each in skipped_versions
            if not (each in self.manifests and self.manifests[each].rejection_reason)
        ]
        return tuple(versions[-MAX_RECORDED_SKIPPED_VERSIONS:])

    def _select_feature_level(self) -> int:
        """A level that only a lost registry and a minority of sites knew of is adopted too."""
        records = [self.record, *(report.record for report in self.reports.values() if report.record)]
        return max(self.min_feature_level, *(record.feature_level for record in records))

    def _list_initialized_sites(self, record: RolloutRecord) -> tuple[str, ...]:
        """A site that has left stays listed, because it has lost its data if it returns empty."""
        sites = {site for site, report in self.reports.items() if report.record is not None}
        sites.update(self.record.list_initialized_sites(), record.list_initialized_sites())
        return tuple(sorted(sites))

    def _list_closure_revisions(self, record: RolloutRecord) -> tuple[tuple[str, int], ...]:
        """A revision never decreases, because a report may come from a host that predates a restore."""
        reported = [(site, report.closure_revision) for site, report in self.reports.items()]
        revisions = dict(sorted([*reported, *self.record.closure_revisions, *record.closure_revisions]))
        return tuple(
            (site, revision) for site, revision in revisions.items() if revision and site in self.sites
        )

    def _find_newer_record(self) -> RolloutRecord | None:
        """Find an activation that only a lost registry and a minority of sites knew of."""
        records = [
            report.record
            for report in self.reports.values()
            if report.record and report.record.active.version > self.record.active.version
        ]
        return max(records, key=lambda record: (record.active.version, record.sequence), default=None)

    def _is_witnessed(self, record: RolloutRecord) -> bool:
        """Whether every later leader finds `record` or a successor, even without the registry."""
        holders = [site for site, report in self.reports.items() if report.record == record]
        return is_witness_quorum(holders, self.sites, record.members)

    def _has_retirement_quorum(self, condition: Callable[[str], bool]) -> bool:
        # A site that was removed from the consortium file can no longer be asked.
        remaining_members = [site for site in self.record.members if site in self.sites]
        quorum = min(self.record.retirement_quorum, len(remaining_members))
        return sum(map(condition, remaining_members)) >= quorum

    def _select_members(self, now: float) -> list[str] | None:
        """Return the next membership, which differs by at most one site, or None if it stays."""
        members = list(self.record.members)
        for site in members:
            if site not in self.sites and len(members) > 1:
                return [member for member in members if member != site]
        for site in self.sites:
            is_candidate = site not in members and self.is_ready(site, self.record.active, now)
            if is_candidate and self.reports[site].holds_all_versions:
                return sorted([*members, site])
        if self.record.required != compute_required(len(members), self.settings.min_coverage):
            return members
        return None

    def _is_build_cancelled(self, record: RolloutRecord) -> bool:
        """A rollback or an upload replaces the running build; a trained model waits for it.

        A record that survived a restore from backups may name a version that no longer exists.
        """
        if record.building is None:
            return False
        return not self.is_committed(record.building) or any(
            version > record.building.version and manifest.round is None and manifest.rejection_reason is None
            for version, manifest in self.manifests.items()
        )

    def _can_activate(self, building: ModelReference, now: float) -> bool:
        if all(self.is_ready(site, building, now) for site in self.record.members):
            return True
        return self.may_omit_late_sites(now) and self.keeps_coverage(building, now)
