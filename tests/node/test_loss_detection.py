import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tenbridge.errors import VersionNotReadyError
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.rollout import SiteControl
from tenbridge.protocol.generations import get_first_term
from tenbridge.storage.access_state import AccessState


def test_leader_that_has_not_applied_its_generation_closes_the_site():
    guard = DataLossGuard(Mock(), Mock(replicas={}), Mock())
    guard.close_site, guard._require_flushed_closure = AsyncMock(), AsyncMock()
    replica = Mock(shard=1, log=Mock(generation=8), state=Mock(applied_term=get_first_term(7)))

    async def apply_first_entry():
        replica.record = None

    replica.log.confirm_read = apply_first_entry
    asyncio.run(guard.detect_shard_loss(replica, Mock()))
    guard.close_site.assert_awaited_once_with(
        "shard 1 may have lost acknowledged writes", loss_id="shard-1-8"
    )
    guard._require_flushed_closure.assert_awaited_once()


@pytest.mark.parametrize(
    ("restore_time_ms", "generation", "closure_count"), [(1_000, 0, 0), (0, 0, 1), (1_000, 20, 1)]
)
def test_other_site_id_is_no_loss_after_a_downgrade(restore_time_ms, generation, closure_count):
    replica = Mock(log=AsyncMock(generation=generation))
    replica.state.control.access = AccessState(site_id="second upgrade")
    shards = Mock(replicas={}, get_replica=lambda _: replica, generation=Mock(number=restore_time_ms))
    guard = DataLossGuard(Mock(), shards, Mock())
    guard._commit_closure = AsyncMock()
    asyncio.run(guard._verify_site_id(Mock(), "first upgrade"))
    assert guard._commit_closure.await_count == closure_count


@pytest.mark.parametrize("hosts_shard_0", [False, True])
def test_first_write_of_a_shard_waits_for_the_site_id(hosts_shard_0):
    control_replica = Mock()
    control_replica.state.control.access = access = AccessState()
    shards = Mock(
        replicas={0: control_replica} if hosts_shard_0 else {}, get_replica=lambda _: control_replica
    )
    site = Mock(
        call_leader=AsyncMock(side_effect=lambda *_: access.site_id),
        call_any=AsyncMock(return_value=access.policy),
    )
    guard = DataLossGuard(Mock(get_site=lambda _: site), shards, Mock())
    control = SiteControl(MagicMock(), Mock(record=MagicMock()), Mock(), Mock(), guard, Mock())
    control._require_initialized_site, control._adopt_site_record = Mock(), AsyncMock()
    replica = Mock(shard=1, rows=Mock(row_count=0))

    with pytest.raises(VersionNotReadyError, match="some shard"):
        asyncio.run(control.update_shard_record(replica))
    access.site_id = "0123456789abcdef"
    asyncio.run(control.update_shard_record(replica))

    site.call_leader.reset_mock()
    replica.rows.row_count = 1
    asyncio.run(control.update_shard_record(replica))
    site.call_leader.assert_not_called()
