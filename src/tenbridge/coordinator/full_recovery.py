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
from tenbridge.protocol.versions import AbandonedVersions, Manifest, ModelReference
from tenbridge.rollout.recovery import compute_recovery_version, exclude_versions, list_rollback_targets

logger = logging.getLogger(__name__)


async def publish_recovery_version(
    context: CoordinatorContext,
    history: History,
    witnesses: Witnesses,
    active_version: int,
    site_times: list[float],
) -> ModelReference:
    """`history` must list the manifests of all sites. `active_version` is the highest in their records.

    The number follows the median of this clock and `site_times`, so that one wrong clock has no effect.
    """
    draft = await _select_draft(context, history, witnesses, active_version)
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
    context: CoordinatorContext, history: History, witnesses: Witnesses, active_version: int
) -> Manifest:
    """A backup holds only the weights of its active and building versions."""
    for target in list_rollback_targets(history.manifests, active_version):
        is_servable = find_rollback_conflict(target) is None
        if is_servable and await witnesses.weights.fetch_from_holders(target.model.sha256, context.sites):
            return create_rollback_draft(target)
    return await create_initial_draft(context)
