"""What a new leader does before it acts or answers: fence its predecessors and repair the registry."""

import logging

from msgspec.structs import replace

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.drafts import create_initial_draft, sign_draft
from tenbridge.coordinator.full_recovery import publish_recovery_version
from tenbridge.coordinator.history import ClockReading, History
from tenbridge.coordinator.rounds import describe_committed_round, describe_failed_round
from tenbridge.coordinator.witnesses import Witnesses
from tenbridge.errors import ConfigurationError, UnavailableError
from tenbridge.protocol.coordinator_api import RoundInfo
from tenbridge.protocol.feature_levels import require_supported_level
from tenbridge.protocol.versions import (
    AbandonedVersions,
    Manifest,
    Reservation,
    RolloutRecord,
    Signed,
    WitnessReport,
)
from tenbridge.registry.base import MAX_WRITES_PER_TRANSACTION
from tenbridge.rollout.quorums import check_remaining_members
from tenbridge.rollout.recovery import (
    activate_recovery_version,
    exclude_versions,
    is_record_rolled_back,
    recover_checkpoint,
    select_first_level,
    select_newest_record,
    select_recovered_manifests,
    select_referenced_manifests,
)
from tenbridge.rollout.signing import decode_signed
from tenbridge.rollout.state import RolloutState, get_epoch, is_active_version_lost

logger = logging.getLogger(__name__)


async def take_over(context: CoordinatorContext, history: History, witnesses: Witnesses) -> RolloutState:
    """Raises UnavailableError while too few sites answer; it can then be called again.

    A majority of sites that have kept their state knows every commit. Without one, only all sites together
    know what remains, and the takeover is a *full recovery*.
    """
    voters, revision = witnesses.voters, context.consortium.revision
    voters.start_election()
    reports, record = await _read_witnesses(context, history, witnesses)
    await history.clear_foreign_entries()
    statuses = {site: report.status for site, report in reports.items()}
    needs_full_recovery = not voters.has_quorum(statuses)
    if not needs_full_recovery:
        voters.finish_election(statuses)
        voter_reports = {site: reports[site] for site in voters.list_voters(statuses)}
        await _recover_manifests(history, witnesses, voter_reports, record)
        # The sites had lost a version without detecting it, and a gateway has kept its record.
        needs_full_recovery = record is not None and is_active_version_lost(record, history.manifests)
    recovery_model = None
    if needs_full_recovery:
        if absent_sites := voters.list_absent_sites(reports):
            raise UnavailableError(
                f"no site that answers holds the active version, so the recovery waits for "
                f"{', '.join(absent_sites)}"
            )
        voters.admit_sites(statuses)
        await _recover_manifests(history, witnesses, reports, record, is_full_recovery=True)
        site_times = [each.wall_time for each in reports.values() if each.wall_time is not None]
        recovery_model = await publish_recovery_version(context, history, witnesses, record, site_times)
    elif not history.manifests:
        await _publish_initial_model(context, history, witnesses)
    await _abandon_unused_versions(history, witnesses, record)
    await _recover_rounds(history, witnesses.highest_numbers["round"], context.read_wall_time())
    for number, request_key in sorted(witnesses.round_keys.items(), reverse=True):
        if number in history.rounds:
            history.request_results.setdefault(request_key, number)
    await _convert_start_times(history, context.read_clocks())
    settings, now = context.consortium.settings, context.read_time()
    first_level = select_first_level(reports.values(), needs_full_recovery)
    checkpoint = recover_checkpoint(
        history.checkpoint, record, history.manifests, context.sites, settings.min_coverage, now, first_level
    )
    if recovery_model is not None:
        checkpoint = activate_recovery_version(checkpoint, history.manifests, recovery_model)
    return RolloutState(witnesses.epoch, context.sites, settings, history.manifests, checkpoint, revision)


def _get_newest_version(record: RolloutRecord | None) -> int:
    return 0 if record is None else record.models[-1].version


async def _abandon_unused_versions(
    history: History, witnesses: Witnesses, record: RolloutRecord | None
) -> None:
    """A site that did not answer may hold the manifest of an interrupted operation, which now has failed."""
    first = max(*history.manifests, _get_newest_version(record)) + 1
    last = witnesses.highest_numbers["version"]
    abandoned = witnesses.abandon_versions(ranges=[(first, last)] if first <= last else [])
    await history.commit(abandoned=abandoned)
    if abandoned.get_highest_version():
        await witnesses.store_abandoned_at_quorum()


async def _convert_start_times(history: History, clock: ClockReading) -> None:
    """Express the start of the build and of the schedule in `clock`, keeping the time that has elapsed.

    Only a wall clock measures the time without a leader. It may have been stepped, so builds ignore it.
    """
    previous, checkpoint = history.clock or clock, history.checkpoint
    offset_s = clock.time - previous.time
    if checkpoint is not None:
        start_time = min(checkpoint.build_start_time + offset_s, clock.time)
        checkpoint = replace(checkpoint, build_start_time=start_time)
    if previous.coordinator == clock.coordinator:
        offset_s -= max(0.0, (clock.wall_time or clock.time) - (previous.wall_time or previous.time))
    schedule_time = clock.time if history.schedule_time is None else history.schedule_time + offset_s
    await history.commit(checkpoint=checkpoint, schedule_time=min(schedule_time, clock.time), clock=clock)


async def _read_witnesses(
    context: CoordinatorContext, history: History, witnesses: Witnesses
) -> tuple[dict[str, WitnessReport], RolloutRecord | None]:
    """Reserve an epoch and read the sites, again if the newest record changes which of them count."""
    record = registered_record = history.checkpoint.record if history.checkpoint else None
    witnesses.observe_number("version", max(history.manifests, default=0))
    witnesses.observe_number("round", max(history.rounds, default=0))
    if record is not None:
        require_supported_level(record.feature_level, "the registry")
        witnesses.voters.observe_record(record)
    while True:
        if record is not None:
            witnesses.observe_number("epoch", get_epoch(record))
        witnesses.epoch = await witnesses.reserve_next_number("epoch")
        reports = await witnesses.read_quorum()
        for report in reports.values():
            for kind, number in report.highest_numbers.items():
                witnesses.observe_number(kind, number)
        site_records = [context.verifier.open_record(each.record) for each in reports.values() if each.record]
        if record is registered_record and is_record_rolled_back(record, site_records):
            record = None
        record = select_newest_record([record, *site_records])
        if record is None:
            return reports, record
        _check_consortium_file(context, record)
        witnesses.observe_number("version", _get_newest_version(record))
        if not witnesses.voters.observe_record(record) and get_epoch(record) < witnesses.epoch:
            return reports, record


def _check_consortium_file(context: CoordinatorContext, record: RolloutRecord) -> None:
    revision = context.consortium.revision
    if revision < record.consortium_revision:
        raise ConfigurationError(
            f"the consortium file of {context.name} has revision={revision}, but an earlier leader used "
            f"revision={record.consortium_revision}; install the current file"
        )
    check_remaining_members(record.members, context.sites)


async def _recover_manifests(
    history: History,
    witnesses: Witnesses,
    reports: dict[str, WitnessReport],
    record: RolloutRecord | None,
    *,
    is_full_recovery: bool = False,
) -> None:
    # Each distinct manifest is decoded once, however many sites hold it.
    opened = {signed: history.manifests[version] for version, signed in history.signed_manifests.items()}
    for signed in {signed for report in reports.values() for signed in report.manifests} - opened.keys():
        opened[signed] = decode_signed(signed, Manifest)
    signed_by_version = {manifest.model.version: signed for signed, manifest in opened.items()}
    site_manifests = {
        site: {opened[signed].model.version: opened[signed] for signed in report.manifests}
        for site, report in reports.items()
    }
    abandoned = max(
        history.abandoned, *(each.abandoned for each in reports.values()), key=AbandonedVersions.get_sort_key
    )
    witnesses.observe_number("version", abandoned.get_highest_version())
    # The list that replaced a minority's may be lost, so a proof of the commit overrides it.
    committed_versions = {each.model.version for each in select_referenced_manifests(opened.values(), record)}
    committed_versions.update(history.manifests)
    witnesses.abandoned = replace(exclude_versions(abandoned, committed_versions), epoch=witnesses.epoch)
    abandoned_versions = {each for each in signed_by_version if each in witnesses.abandoned}
    # The registry of release 0.1.0 has failed rounds whose versions no list abandons.
    failed_rounds = {number for number, info in history.rounds.items() if info.state == "failed"}
    recovered = select_recovered_manifests(
        {*history.manifests, *abandoned_versions},
        () if is_full_recovery else failed_rounds,
        site_manifests,
        len(witnesses.voters.sites),
    )
    versions = [each.model.version for each in recovered]
    # After a full recovery, no site votes again before it has been sent every version.
    if not is_full_recovery:
        minority_holders = {}
        for version in versions:
            holders = [site for site in reports if version in site_manifests[site]]
            if not witnesses.voters.is_quorum(holders):
                minority_holders[version] = holders
        proven_version = max([_get_newest_version(record), *committed_versions])
        versions = await _store_recovered_versions(
            witnesses, {each: signed_by_version[each] for each in versions}, minority_holders, proven_version
        )
    for start in range(0, len(versions), MAX_WRITES_PER_TRANSACTION):
        batch = versions[start : start + MAX_WRITES_PER_TRANSACTION]
        await history.commit(manifests=[signed_by_version[version] for version in batch])
    if versions:
        logger.info("recovered %d versions from the sites, up to version=%d", len(versions), versions[-1])


async def _store_recovered_versions(
    witnesses: Witnesses,
    manifests: dict[int, Signed],
    minority_holders: dict[int, list[str]],
    proven_version: int,
) -> list[int]:
    """Return those of `manifests` that a majority now holds. The others are uncommitted, and abandoned."""
    versions, weight_flags = list(manifests), {}
    for version, holders in minority_holders.items():
        sha256 = decode_signed(manifests[version], Manifest).model.sha256
        try:
            weight_flags[version] = await witnesses.weights.fetch_from_holders(sha256, holders)
        except UnavailableError as error:
            if version <= proven_version:
                # The archive's repair fetches its weights later.
                weight_flags[version] = False
            else:
                await witnesses.confirm_uncommitted(version)
                logger.warning("abandoning the uncommitted version=%d: %s", version, error)
                witnesses.abandon_versions([version])
                versions.remove(version)
    for version in versions:
        # Storing one replaces any list of abandoned versions that only a minority or a lost registry has.
        if version == versions[-1] or version in weight_flags:
            await witnesses.store_at_quorum(manifests[version], weight_flags.get(version, False))
    return versions


async def _publish_initial_model(context: CoordinatorContext, history: History, witnesses: Witnesses) -> None:
    draft = await create_initial_draft(context)
    # The digest is the nonce, so a leader that repeats an interrupted start with the same model gets 1 again.
    is_first = await witnesses.reserve_number(Reservation("version", 1, bytes.fromhex(draft.model.sha256)))
    version = 1 if is_first else await witnesses.reserve_next_number("version")
    signed = sign_draft(context, history, draft, version)
    await witnesses.store_at_quorum(signed)
    await history.commit(manifests=[signed])


async def _recover_rounds(history: History, highest_round: int, now: float) -> None:
    """End every round that was ever started: it is committed if its manifest exists, and failed otherwise."""
    manifests = {manifest.round: manifest for manifest in history.manifests.values() if manifest.round}
    changed_rounds = []
    for number in range(1, max([highest_round, *manifests]) + 1):
        info = history.rounds.get(number) or RoundInfo(round=number, state="running")
        end_time = None if info.start_time is None else now
        if number in manifests and info.state != "committed":
            changed_rounds.append(describe_committed_round(info, manifests[number], end_time))
        elif info.state == "unknown":
            changed_rounds.append(replace(info, state="failed"))
        elif info.state == "running":
            reason = "the coordinator or its registry failed before the round's model was stored"
            changed_rounds.append(describe_failed_round(info, reason, end_time))
    for start in range(0, len(changed_rounds), MAX_WRITES_PER_TRANSACTION):
        await history.commit(rounds=changed_rounds[start : start + MAX_WRITES_PER_TRANSACTION])
