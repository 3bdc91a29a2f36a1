"""An election in shard 0 does not restart the delay before a spare takes over."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.node.maintenance import placement_control
from tests.placement.site_model import REPAIR_DELAY_S, SiteModel


@pytest.mark.parametrize("is_caught_up", [True, False])
def test_new_leader_counts_the_silence_that_it_saw_as_a_follower(monkeypatch, is_caught_up):
    """A follower that is cut off itself sees every node as silent."""
    model = SiteModel(0, 3, spare_count=1)
    model.death_times["n1"] = 0
    monkeypatch.setattr(placement_control, "read_clock", lambda: model.time)
    network, shards = Mock(), Mock(replicas={})
    network.consortium.settings.repair_delay_s, shards.policy.closed_reason = REPAIR_DELAY_S, None
    site, replica = network.get_site(), shards.get_replica()
    site.placement, site.call_all = model.placement, AsyncMock(return_value=model.create_reports())
    replica.state.store.feature_level = 2
    controller = placement_control.PlacementController(network, Mock(), shards, Mock())
    controller._commit_placement = AsyncMock()

    replica.log.is_leader, replica.log.is_caught_up = False, is_caught_up
    for model.time in (0, REPAIR_DELAY_S):
        asyncio.run(controller._advance_moves())
    assert not controller._commit_placement.called
    replica.log.is_leader = replica.log.is_caught_up = True
    asyncio.run(controller._advance_moves())
    assert controller._commit_placement.called == is_caught_up
