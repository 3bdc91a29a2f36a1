"""How a new leader combines the registry with what a majority of sites witnessed. No I/O."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import pairwise

from msgspec.structs import replace

from tenbridge.protocol.feature_levels import SUPPORTED_LEVEL
from tenbridge.protocol.versions import (
    AbandonedVersions,
    Manifest,
    ModelReference,
    RolloutRecord,
    WitnessReport,
)
from tenbridge.rollout.quorums import compute_required
from tenbridge.rollout.state import Checkpoint, get_epoch


def select_newest_record(records: Iterable[RolloutRecord | None]) -> RolloutRecord | None:
    newest = None
    for record in records:
        if record is not None and record.supersedes(newest):
            newest = record
    return newest


def is_record_rolled_back(registered: RolloutRecord | None, site_records: Iterable[RolloutRecord]) -> bool:
    """Whether a later leader used another registry. It may have ruled out the activation in `registered`."""
    return registered is not None and any(get_epoch(each) > get_epoch(registered) for each in site_records)


def select_referenced_manifests(
    manifests: Collection[Manifest], record: RolloutRecord | None
) -> list[Manifest]:
    """Return the manifests that `record` or another manifest names. Both name only committed versions."""
    previous_versions = {each.previous_version for each in manifests}
    return [
        each
        for each in manifests
        if each.model.version in previous_versions or (record is not None and each.model in record.models)
    ]


def exclude_versions(abandoned: AbandonedVersions, committed_versions: Collection[int]) -> AbandonedVersions:
    """Return `abandoned` without `committed_versions`, which split its ranges."""
    ranges = []
    for first, last in abandoned.ranges:
        bounds = [first - 1, *sorted(each for each in committed_versions if first <= each <= last), last + 1]
        ranges += [(lower + 1, upper - 1) for lower, upper in pairwise(bounds) if upper - lower > 1]
    versions = tuple(each for each in abandoned.versions if each not in committed_versions)
    return replace(abandoned, versions=versions, ranges=tuple(ranges))


def select_recovered_manifests(
    decided_versions: Collection[int],
    failed_rounds: Collection[int],
    site_manifests: Mapping[str, Mapping[int, Manifest]],
    site_count: int,
) -> list[Manifest]:
    """Return the manifests that must be committed. `decided_versions` are the registered and abandoned ones.

    Any of them may already be committed, so all are taken, with one exception: the manifest of a round that
    was reported as failed, if it would lack a majority even with all the sites that did not answer.
    """
    holder_counts = Counter(version for manifests in site_manifests.values() for version in manifests)
    silent_count = site_count - len(site_manifests)
    found = {version: each for manifests in site_manifests.values() for version, each in manifests.items()}
    return [
        manifest
        for version, manifest in sorted(found.items())
        if version not in decided_versions
        and (manifest.round not in failed_rounds or 2 * (holder_counts[version] + silent_count) > site_count)
    ]


def list_rollback_targets(
    manifests: Mapping[int, Manifest], active_version: int, skipped_versions: Collection[int] = ()
) -> list[Manifest]:
    """Return the versions in the order in which a full recovery tries their weights.

    `active_version` is the highest that a record names. Those that were never active come last.
    """
    versions = sorted(
        manifests,
        key=lambda each: (each <= active_version and each not in skipped_versions, each),
        reverse=True,
    )
    return [manifests[version] for version in versions]


def compute_recovery_version(highest_number: int, wall_time: float) -> int:
    """A gateway may remember a number that no site has kept. Numbers grow more slowly than milliseconds."""
    return max(highest_number + 1, int(wall_time * 1_000))


def activate_recovery_version(
    checkpoint: Checkpoint, manifests: Mapping[int, Manifest], model: ModelReference
) -> Checkpoint:
    """Skip the build, because a lost version may have been released, so no older one may serve meanwhile."""
    record = checkpoint.record
    unbuilt_versions = [version for version in manifests if record.active.version < version < model.version]
    return replace(
        checkpoint,
        record=replace(record, active=model, building=None, retirement_complete=False),
        skipped_versions=(*checkpoint.skipped_versions, *unbuilt_versions),
    )


def select_first_level(reports: Iterable[WitnessReport], is_full_recovery: bool) -> int:
    """A new consortium starts at the highest level of all sites. A recovery finalises no upgrade."""
    levels = [each.feature_level if is_full_recovery else each.supported_level for each in reports]
    return min([SUPPORTED_LEVEL, *levels])


def recover_checkpoint(
    registered: Checkpoint | None,
    newest_record: RolloutRecord | None,
    manifests: Mapping[int, Manifest],
    sites: Sequence[str],
    min_coverage: float,
    now: float,
    first_level: int = SUPPORTED_LEVEL,
) -> Checkpoint:
    """Return the state to resume from. Without any record, the first version is active at `first_level`."""
    if newest_record is None:
        newest_record = RolloutRecord(
            sequence=0,
            active=manifests[min(manifests)].model,
            building=None,
            members=tuple(sorted(sites)),
            required=compute_required(len(sites), min_coverage),
            retirement_complete=True,
            initialized_sites=(),
            feature_level=first_level,
        )
    if registered is None:
        return Checkpoint(newest_record, now)
    is_same_build = registered.record.building == newest_record.building
    build_start_time = registered.build_start_time if is_same_build else now
    return Checkpoint(newest_record, build_start_time, registered.skipped_versions)
