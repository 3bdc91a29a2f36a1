"""Sites that opt out leave the threshold's base, but a sum never has fewer than three contributors."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from tenbridge.training.errors import RoundFailedError
from tests.training.consortium import start_consortium
from tests.training.test_round_driver import run_in_event_loop


@pytest.mark.parametrize(
    ("settings", "expected_counts"), [({}, [4, 3]), ({"min_round_participants": 4}, [4])]
)
@run_in_event_loop
async def test_rounds_commit_until_too_few_sites_remain(tmp_path, settings, expected_counts):
    async with start_consortium(tmp_path, 5, **settings) as consortium:
        contributor_counts = []
        for round_number, node in enumerate(consortium.list_nodes()[:3], 1):
            node.config = replace(node.config, train=False)
            with suppress(RoundFailedError):
                contributor_counts.append(len((await consortium.run_round(round_number)).contributors))
    assert contributor_counts == expected_counts
