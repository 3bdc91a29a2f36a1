import asyncio
from unittest.mock import AsyncMock, Mock

from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.protocol.generations import get_first_term


def test_leader_that_has_not_applied_its_generation_closes_the_site():
    guard = DataLossGuard(Mock(), Mock(replicas={}), Mock())
    guard.close_site = AsyncMock()
    replica = Mock(shard=1, log=Mock(generation=8), state=Mock(applied_term=get_first_term(7)))

    async def apply_first_entry():
        replica.record = None

    replica.log.confirm_read = apply_first_entry
    asyncio.run(guard.detect_shard_loss(replica, Mock()))
    guard.close_site.assert_awaited_once_with(
        "shard 1 may have lost acknowledged writes", loss_id="shard-1-8"
    )
