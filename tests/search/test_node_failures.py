import asyncio

import pytest

from tenbridge.errors import CorruptionError
from tenbridge.protocol.search import CANCEL_BACKUP, ShardReply, Tie
from tests.search.test_node_search import Node
from tests.support.async_waiting import wait_until


def test_cancellation_stops_a_backup_that_has_started(indexed_shards):
    async def run_scenario():
        node = Node(indexed_shards, 0)
        peers = node.network.sites["site-00"]
        node.replicas[1].is_leased = False
        for peer in peers:
            peer.handler = lambda _: None
        call = node.start_search(tie=Tie(7, "site-00-node-1", True))
        await wait_until(node.list_peer_requests)
        node.network.start_incoming_call(CANCEL_BACKUP, ("gateway", 7), "site-00")
        assert call.future.cancelled() and not any(peer.open_calls for peer in peers)

    asyncio.run(run_scenario())


def test_exceeded_read_limit_cancels_the_backup(indexed_shards):
    async def run_scenario():
        node = Node(indexed_shards, 0)
        node.replicas[1].is_leased, node.peer_failure = False, ShardReply(failure="limit_exceeded")
        assert (
            await node.start_search(tie=Tie(7, "site-00-node-2", False)).future
        ).failure == "limit_exceeded"
        assert node.network.get_peer("site-00-node-2").notifications == [("gateway", 7)]

    asyncio.run(run_scenario())


@pytest.mark.parametrize("fenced_below", [0, 2])
def test_local_planning_error_fails_over_to_a_peer(indexed_shards, fenced_below):
    def fail_to_open():
        raise CorruptionError("the database is damaged")

    async def run_scenario():
        node = Node(indexed_shards, 0)
        node.replicas[0].open_reader, node.replicas[0].fenced_below = fail_to_open, fenced_below
        node.replicas[0].confirmation.set()
        node.check_reply(await node.start_search("site-00", timeout_s=10).future)

    asyncio.run(run_scenario())
