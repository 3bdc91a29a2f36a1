"""What a new leader does before it acts or answers: fence its predecessors and repair the registry."""

import asyncio
import logging

from msgspec.structs import replace

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.history import ClockReading, History
from tenbridge.coordinator.rounds import describe_committed_round, describe_failed_round
from tenbridge.coordinator.witnesses import Witnesses, retry_while_unavailable
from tenbridge.encoder.loading import create_initial_model, load_encoder
from tenbridge.errors import ConfigurationError, UnavailableError
from tenbridge.protocol.coordinator_api import RoundInfo
from tenbridge.protocol.versions import (
    AbandonedVersions,
    Manifest,
    ModelReference,
    Reservation,
    RolloutRecord,
    WitnessReport,
)
from tenbridge.registry.base import MAX_WRITES_PER_TRANSACTION
from tenbridge.rollout.recovery import (
    is_record_rolled_back,
    recover_checkpoint,
    select_newest_record,
    select_recovered_manifests,
    select_referenced_manifests,
)
from tenbridge.rollout.signing import decode_signed, sign_message
from tenbridge.rollout.state import RolloutState, get_epoch

logger = logging.getLogger(__name__)

# How long a takeover repeats the download of weights that only a minority of sites holds.
HOLDER_RETRY_TIMEOUT_S = 3.0
# How long it waits for that download in total. The download then continues in the background.
HOLDER_DOWNLOAD_TIMEOUT_S = 10.0


async def take_over(context: CoordinatorContext, history: History, witnesses: Witnesses) -> RolloutState:
    """Raises UnavailableError without a majority of sites; it can then be called again."""
    reports, record = await _read_witnesses(context, history, witnesses)
    revision = context.consortium.revision
    if record is not None and revision < record.consortium_revision:
        raise ConfigurationError(
            f"the consortium file of {context.name} has revision={revision}, but an earlier leader used "
            f"revision={record.consortium_revision}; install the current file"
        )
    await history.clear_foreign_entries()
    await _recover_manifests(context, history, witnesses, reports, record)
    if not history.manifests:
        await _publish_initial_model(context, history, witnesses)
    # A site that did not answer may hold the manifest of an interrupted operation, which now has failed.
    # Unknown versions up to the record's stay undecided: a site that awaits its restore may hold them.
    committed_version = max(*history.manifests, _get_newest_version(record))
    unused_versions = range(committed_version + 1, witnesses.highest_numbers["version"] + 1)
    await history.commit(abandoned=witnesses.abandon_versions(unused_versions))
    await _recover_rounds(history, witnesses.highest_numbers["round"], context.read_wall_time())
    for number, request_key in sorted(witnesses.round_keys.items(), reverse=True):
        if number in history.rounds:
            history.request_results.setdefault(request_key, number)
    await _convert_start_times(history, context.read_clocks())
    settings, now = context.consortium.settings, context.read_time()
    checkpoint = recover_checkpoint(
        history.checkpoint, record, history.manifests, context.sites, settings.min_coverage, now
    )
    return RolloutState(witnesses.epoch, context.sites, settings, history.manifests, checkpoint, revision)


def _get_newest_version(record: RolloutRecord | None) -> int:
    return 0 if record is None else record.models[-1].version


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
    """Reserve an epoch and read a majority, again if the newest record names other members."""
    record = registered_record = history.checkpoint.record if history.checkpoint else None
    witnesses.observe_number("version", max(history.manifests, default=0))
    witnesses.observe_number("round", max(history.rounds, default=0))
    while True:
        if record is not None:
            witnesses.members = record.members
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
        if record is None or (record.members == witnesses.members and get_epoch(record) < witnesses.epoch):
            return reports, record


async def _recover_manifests(
    context: CoordinatorContext,
    history: History,
    witnesses: Witnesses,
    reports: dict[str, WitnessReport],
    record: RolloutRecord | None,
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
    # Without `start_time`, the failure was inferred from a number, which a backup may hold without its model.
    failed_rounds = {
        number
        for number, info in history.rounds.items()
        if info.state == "failed" and info.start_time is not None
    }
    abandoned = max(
        history.abandoned, *(each.abandoned for each in reports.values()), key=AbandonedVersions.get_sort_key
    )
    # These were committed, whatever was decided while their sites awaited a restore.
    referenced = select_referenced_manifests(opened.values(), record)
    failed_rounds.difference_update(each.round for each in referenced)
    committed_versions = {*history.manifests, *(each.model.version for each in referenced)}
    witnesses.abandoned_versions = tuple(sorted(set(abandoned.versions) - committed_versions))
    # Restored sites may no longer refuse these numbers.
    witnesses.observe_number("version", max(abandoned.versions, default=0))
    recovered = select_recovered_manifests(
        {*history.manifests, *witnesses.abandoned_versions}, failed_rounds, site_manifests, len(context.sites)
    )
    weight_flags: dict[int, bool] = {}
    for model in (manifest.model for manifest in recovered):
        holders = [site for site in reports if model.version in site_manifests[site]]
        if witnesses.is_quorum(holders):
            continue
        try:
            weight_flags[model.version] = await _recover_weights(witnesses, model.sha256, holders)
        except UnavailableError as error:
            if model.version in committed_versions or model.version <= _get_newest_version(record):
                # It was committed before a restore. The archive's repair fetches its weights later.
                weight_flags[model.version] = False
            else:
                await witnesses.confirm_uncommitted(model.version)
                logger.warning("abandoning the uncommitted version=%d: %s", model.version, error)
                witnesses.abandon_versions([model.version])
    versions = sorted({each.model.version for each in recovered}.difference(witnesses.abandoned_versions))
    for version in versions:
        # Storing one replaces any list of abandoned versions that only a minority or a lost registry has.
        if version == versions[-1] or version in weight_flags:
            await witnesses.store_at_quorum(signed_by_version[version], weight_flags.get(version, False))
    for start in range(0, len(versions), MAX_WRITES_PER_TRANSACTION):
        batch = versions[start : start + MAX_WRITES_PER_TRANSACTION]
        await history.commit(manifests=[signed_by_version[version] for version in batch])
    if versions:
        logger.info("recovered %d versions from the sites, up to version=%d", len(versions), versions[-1])


async def _recover_weights(witnesses: Witnesses, sha256: str, holders: list[str]) -> bool:
    """Return False if the weights are lost. Raises UnavailableError if one of `holders` may have them."""

    async def download_weights() -> bool:
        try:
            await witnesses.fetch_weights(sha256)
        except UnavailableError as error:
            if not witnesses.find_answering_sites(error).issuperset(holders):
                raise
            return False
        return True

    try:
        async with asyncio.timeout(HOLDER_DOWNLOAD_TIMEOUT_S):
            return await retry_while_unavailable(download_weights, HOLDER_RETRY_TIMEOUT_S)
    except TimeoutError:
        raise UnavailableError(
            f"the download of sha256={sha256} exceeded {HOLDER_DOWNLOAD_TIMEOUT_S:g} s"
        ) from None


async def _publish_initial_model(context: CoordinatorContext, history: History, witnesses: Witnesses) -> None:
    content = await asyncio.to_thread(create_initial_model, context.consortium.settings)
    sha256 = await asyncio.to_thread(context.models.add, content)
    encoder = await asyncio.to_thread(load_encoder, context.models.get_path(sha256))
    # The digest is the nonce, so a leader that repeats an interrupted start with the same model gets 1 again.
    is_first = await witnesses.reserve_number(Reservation("version", 1, bytes.fromhex(sha256)))
    version = 1 if is_first else await witnesses.reserve_next_number("version")
    manifest = Manifest(
        model=ModelReference(version, sha256, encoder.dimension), encoder=encoder.configuration
    )
    signed = sign_message(context.signing_key, manifest)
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
        elif info.state == "running":
            reason = "the coordinator or its registry failed before the round's model was stored"
            changed_rounds.append(describe_failed_round(info, reason, end_time))
    for start in range(0, len(changed_rounds), MAX_WRITES_PER_TRANSACTION):
        await history.commit(rounds=changed_rounds[start : start + MAX_WRITES_PER_TRANSACTION])
