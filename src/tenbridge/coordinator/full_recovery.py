"""The one rollback that ends a takeover without a majority of intact sites."""

import logging
import statistics

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.drafts import (
    create_initial_draft,
    create_rollback_draft,
    find_rollback_conflict,
    sign_draft,
)
from tenbridge.coordinator.history import History
from tenbridge.coordinator.witnesses import Witnesses
from tenbridge.protocol.versions import AbandonedVersions, Manifest, ModelReference, RolloutRecord
from tenbridge.rollout.recovery import compute_recovery_version, exclude_versions, list_rollback_targets

logger = logging.getLogger(__name__)


async def publish_recovery_version(
    context: CoordinatorContext,
    history: History,
    witnesses: Witnesses,
    record: RolloutRecord | None,
    site_times: list[float],
) -> ModelReference:
    """`history` must list the manifests of all sites. `record` is the newest of their records.

    The number follows the median of this clock and `site_times`, so that one wrong clock has no effect.
    """
    draft = await _select_draft(context, history, witnesses, record)
    wall_time = statistics.median_high([context.read_wall_time(), *site_times])
    lowest_number = compute_recovery_version(witnesses.highest_numbers["version"], wall_time)
    witnesses.observe_number("version", lowest_number - 1)
    version = await witnesses.reserve_next_number("version")
    # Another backup may hold the manifest of an operation that failed, and be restored later.
    earlier_numbers = AbandonedVersions(witnesses.epoch, ranges=((1, version - 1),), recovery_version=version)
    witnesses.abandoned = exclude_versions(earlier_numbers, history.manifests)
    signed = sign_draft(context, history, draft, version)
    await witnesses.store_at_quorum(signed)
    await history.commit(manifests=[signed])
    logger.warning("the full recovery published version=%d with rollback_of=%s", version, draft.rollback_of)
    return history.manifests[version].model


async def _select_draft(
    context: CoordinatorContext, history: History, witnesses: Witnesses, record: RolloutRecord | None
) -> Manifest:
    """A backup holds only the weights of its active and building versions."""
    active_version, skipped_versions = (record.active.version, record.skipped_versions) if record else (0, ())
    for target in list_rollback_targets(history.manifests, active_version, skipped_versions):
        is_servable = find_rollback_conflict(target) is None
        if is_servable and await witnesses.weights.fetch_from_holders(target.model.sha256, context.sites):
            return create_rollback_draft(target)
    return await create_initial_draft(context)
