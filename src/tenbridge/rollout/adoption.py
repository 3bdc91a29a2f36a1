"""When a busy site adopts a record. Sites take turns, so that searches do not wait for all at once."""

from tenbridge.protocol.versions import RolloutRecord

STEP_S = 0.1
MAX_DELAY_S = 4.0
# A new build also starts a download and a backfill at each of the site's nodes.
BUILD_DELAY_FACTOR = 3


def compute_adoption_delay(site: str, current: RolloutRecord | None, record: RolloutRecord) -> float:
    """No search waits for this delay, because a site serves its building version too.

    A cutover needs `retirement_quorum` sites. While searches succeed, fewer than that many are down, so
    twice that number less one adopt at once.
    """
    members = sorted(record.members)
    if current is None or record.active not in current.models or site not in members:
        return 0.0
    immediate_count = 1 if record.retirement_complete else 2 * record.retirement_quorum - 1
    delay_s = max(members.index(site) + 1 - immediate_count, 0) * min(STEP_S, MAX_DELAY_S / len(members))
    return delay_s * BUILD_DELAY_FACTOR if record.active == current.active and record.building else delay_s
