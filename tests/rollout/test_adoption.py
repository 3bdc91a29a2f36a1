from msgspec.structs import replace

from tenbridge.protocol.versions import ModelReference, RolloutRecord
from tenbridge.rollout.adoption import MAX_DELAY_S, compute_adoption_delay

OLD, NEW = ModelReference(1, "old", 16), ModelReference(2, "new", 16)
MEMBERS = tuple(f"site-{index:03}" for index in range(200))
BUILDING = RolloutRecord(
    sequence=1, active=OLD, building=NEW, members=MEMBERS, required=180, retirement_complete=True
)
ACTIVATION = replace(BUILDING, sequence=2, active=NEW, building=None, retirement_complete=False)


def test_cutover_is_released_at_once_with_the_most_sites_down_that_searches_allow():
    delays = [compute_adoption_delay(site, BUILDING, ACTIVATION) for site in MEMBERS]
    assert delays.count(0) - (len(MEMBERS) - ACTIVATION.required) == ACTIVATION.retirement_quorum
    assert 0 < max(delays) <= MAX_DELAY_S


def test_site_that_cannot_serve_the_active_version_does_not_wait():
    for current in (None, replace(BUILDING, building=None)):
        assert compute_adoption_delay(MEMBERS[-1], current, ACTIVATION) == 0
