"""Bulk loads that are slower than they need to be."""

import asyncio
from unittest.mock import Mock

import pytest

from tenbridge.node.state import backlog


@pytest.mark.xfail(
    reason="the limit ignores that peers can answer searches", raises=TimeoutError, strict=True
)
def test_stalled_builds_of_one_replica_in_three_do_not_delay_bulk_puts():
    replica = Mock(members=("node-0", "node-1", "node-2"))
    replica.terms.count_backlog_bytes.return_value = backlog.MAX_NODE_BACKLOG_BYTES
    limiter = backlog.BacklogLimiter(Mock(replicas={0: replica}))

    async def run_put():
        async with asyncio.timeout(2), limiter.reserve_bytes(1):
            pass

    asyncio.run(run_put())
