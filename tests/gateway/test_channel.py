"""A child's audit flush is one call to its parent, and ends exactly once."""

import asyncio
import socket

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.gateway.processes import messages
from tenbridge.gateway.processes.channel import Channel
from tenbridge.gateway.processes.child import AuditForwarder
from tenbridge.service import TaskSet
from tests.support.async_waiting import wait_until


@pytest.mark.parametrize("outcome", ["durable", "failed", "closed"])
def test_flush_follows_forwarded_records_and_reports_its_outcome(outcome):
    async def flush_records():
        parent, child, requests = Channel(TaskSet()), Channel(TaskSet()), []
        for method in (messages.APPEND_AUDIT, messages.FLUSH_AUDIT):
            parent.register_callback(method, lambda *arguments: requests.append(arguments))
        for channel, own_socket in zip((parent, child), socket.socketpair(), strict=True):
            await channel.attach_socket(own_socket)
        audit = AuditForwarder("gateway", child)
        audit.append_records(b"first")
        audit.forward_records()
        audit.append_records(b"second")
        cancelled_flush, flush = (asyncio.create_task(audit.flush()) for _ in range(2))
        await wait_until(lambda: len(requests) == 3)
        assert [records.content for records, _ in requests] == [b"first", b"second", b""]
        assert not flush.done()
        cancelled_flush.cancel()
        for _, send_reply in [] if outcome == "closed" else requests[1:]:
            send_reply(messages.AuditState("No space" if outcome == "failed" else None))
        parent._transport.close()
        (result,) = await asyncio.gather(flush, return_exceptions=True)
        assert type(result) is {"durable": type(None), "failed": OSError, "closed": UnavailableError}[outcome]
        assert audit.is_writable == (outcome != "failed")
        await child.closed.wait()
        with pytest.raises(UnavailableError, match="has ended"):
            await audit.flush()

    asyncio.run(flush_records())
