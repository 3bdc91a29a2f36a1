"""Failover between the nodes of a site."""

import asyncio
from types import SimpleNamespace

import pytest

from tenbridge.errors import DeadlineExceededError, UnavailableError
from tenbridge.protocol.search import PING_SEARCH
from tenbridge.transport.site_client import SiteClient


class RefusingPeer:
    """Refuses its first call, and leaves later calls unanswered."""

    name = "site-01-node-0"
    call_count = 0

    def start_call(self, method, body, timeout_s, callback):
        self.call_count += 1
        if self.call_count == 1:
            callback(UnavailableError("the disk is full"))
        return self.call_count

    def cancel_call(self, call_id):
        pass


def test_timeout_during_a_retry_names_the_earlier_error():
    entry = SimpleNamespace(shard_count=1, nodes=[SimpleNamespace(shards=[0])])
    client = SiteClient(entry, [RefusingPeer()])
    with pytest.raises(DeadlineExceededError, match="the disk is full"):
        asyncio.run(client.call_any(PING_SEARCH, None, timeout_s=2))
