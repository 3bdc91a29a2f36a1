"""What a node or a gateway does while a shard cannot confirm what it holds."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.errors import UnavailableError, UnreachableError, UnsupportedMethodError
from tenbridge.gateway.removal_witness import RemovalWitness
from tenbridge.node.documents.partial_records import PartialRecordRemover
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Empty
from tenbridge.protocol.restore import AWAIT_CHUNK_LINKS
from tests.terms.support import TermShard


def create_site(call_leader):
    return SimpleNamespace(entry=SimpleNamespace(shard_count=2), call_leader=call_leader)


def test_first_chunk_stays_while_a_leader_of_the_previous_release_may_hold_the_others(tmp_path):
    """That leader confirms `AWAIT_CHUNK_LINKS` without sending the links of an intact shard."""

    async def call_leader(shard, method, request, timeout_s):
        if shard == 1 and method is not AWAIT_CHUNK_LINKS:
            raise UnsupportedMethodError(method.name)
        return Empty()

    shard = TermShard(tmp_path)
    shard.put_documents([Document("row", "text", chunk_count=2)])
    replica = Mock(shard=0, rows=shard.rows, open_reader=shard.open_reader, commit_command=AsyncMock())
    replica.state.store, replica.state.recovery.revision = shard.store, "revision"
    with pytest.raises(UnavailableError, match="shard=1"):
        asyncio.run(
            PartialRecordRemover(create_site(call_leader), Mock())._remove_records(replica, "revision")
        )
    replica.commit_command.assert_not_called()


def test_removal_that_cannot_be_copied_is_not_acknowledged(tmp_path):
    async def copy_removals():
        site = create_site(AsyncMock(side_effect=UnreachableError("every node is down")))
        await RemovalWitness(tmp_path, site, dict, bool, Mock()).copy_removals(1)

    with pytest.raises(UnavailableError, match="shard=1 did not list its removals"):
        asyncio.run(copy_removals())
