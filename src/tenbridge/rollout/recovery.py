"""How a new leader combines the registry with what a majority of sites witnessed. No I/O."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from tenbridge.protocol.versions import Manifest, RolloutRecord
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


def recover_checkpoint(
    registered: Checkpoint | None,
    newest_record: RolloutRecord | None,
    manifests: Mapping[int, Manifest],
    sites: Sequence[str],
    min_coverage: float,
    now: float,
) -> Checkpoint:
    """Return the state to resume from. Without any record, the first version is active at once."""
    if newest_record is None:
        newest_record = RolloutRecord(
            sequence=0,
            active=manifests[min(manifests)].model,
            building=None,
            members=tuple(sorted(sites)),
            required=compute_required(len(sites), min_coverage),
            retirement_complete=True,
            initialized_sites=(),
        )
    if registered is None:
        return Checkpoint(newest_record, now)
    is_same_build = registered.record.building == newest_record.building
    build_start_time = registered.build_start_time if is_same_build else now
    return Checkpoint(newest_record, build_start_time, registered.skipped_versions)
