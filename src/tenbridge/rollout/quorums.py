"""Quorum arithmetic, and membership changes that preserve it."""

from bisect import bisect_left
from collections.abc import Collection, Sequence
from functools import lru_cache

from msgspec.structs import replace

from tenbridge.errors import ConfigurationError
from tenbridge.protocol.versions import RolloutRecord


@lru_cache
def compute_required(site_count: int, min_coverage: float) -> int:
    """Return the lowest count whose `coverage.fraction` is at least `min_coverage`, and at least 1."""
    return max(1, bisect_left(range(site_count), min_coverage, key=lambda count: count / site_count))


def compute_activation_quorum(record: RolloutRecord) -> int:
    """Return the number of ready sites that activate a version after `rollout_timeout_s`."""
    quorum = max(record.required, record.retirement_quorum, record.confirmation_count)
    return quorum + 1 if quorum + 1 < len(record.members) else min(quorum, len(record.members))


def is_witness_quorum(voters: Collection[str], sites: Sequence[str], members: Sequence[str]) -> bool:
    """Whether `voters` hold a majority of the configured `sites` and of the `members` among them.

    The second majority keeps newly added sites, which know no history, from outvoting those that do.
    """
    groups = (sites, [site for site in members if site in sites])
    return all(2 * sum(site in voters for site in group) > len(group) for group in groups if group)


def check_remaining_members(members: Sequence[str], sites: Collection[str]) -> None:
    """Half of the `members` can confirm a search, and no retirement reaches those that `sites` omits."""
    removed_sites = [site for site in members if site not in sites]
    if removed_sites and 2 * len(removed_sites) >= len(members):
        raise ConfigurationError(
            f"the consortium file removes {len(removed_sites)} of {len(members)} members "
            f"({', '.join(removed_sites)}), which could go on serving an old version; "
            "remove fewer than half at a time, and shut them down"
        )


def change_membership(record: RolloutRecord, members: Sequence[str], min_coverage: float) -> RolloutRecord:
    """Return `record` with other `members`, and a retirement quorum that also blocks the former ones.

    A gateway that has not seen the change still counts confirmations by an earlier record. Each such
    quorum contains at least `overlap` of the new members, so the next retirement must leave fewer than
    `overlap` sites serving the old version.

    Conversely, a leader with a lost registry may retire the version by the earlier record. That leaves
    fewer sites than its `confirmation_count` serving, plus the added ones, so a search must ask that many.
    Without `majority_confirms`, that can exceed `members`: a removed site alone may have completed the
    retirement, so no search is confirmed until the newer version is active.
    """
    required = compute_required(len(members), min_coverage)
    removed_count = len(set(record.members) - set(members))
    overlap = max(1, min(required, record.confirmation_overlap - removed_count))
    added_count = len(set(members) - set(record.members))
    count = record.confirmation_count + added_count
    return replace(
        record,
        members=tuple(members),
        required=required,
        retirement_margin=required - overlap,
        min_confirmations=min(count, len(members)) if record.majority_confirms else count,
    )
