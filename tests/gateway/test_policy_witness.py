"""The revocations that a gateway remembers for a restore."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from tenbridge.gateway import witnesses
from tenbridge.protocol.data_loss import PolicyCopy
from tenbridge.protocol.policy import SitePolicy


def test_expired_tokens_displace_no_revocation_that_a_restore_could_undo(tmp_path, monkeypatch):
    monkeypatch.setattr(witnesses, "MAX_TOKENS", 4)
    held_digests, offered_copies = [], []

    async def call_leader(shard, method, copies, timeout_s):
        offered_copies[:] = copies
        return [PolicyCopy(SitePolicy(), revoked_digests=tuple(held_digests))]

    async def exchange_copies():
        witness = witnesses.PolicyWitness(tmp_path, SimpleNamespace(call_leader=call_leader), Mock())
        # The third token expires each time. Shard 0 then loses its data.
        for digests in [*(["a", "b", f"job-{index}"] for index in range(20)), [], [], []]:
            held_digests[:] = digests
            await witness.save_copy()
            assert not offered_copies or {"a", "b"} <= set(offered_copies[0].revoked_digests)

    asyncio.run(exchange_copies())
    assert len(offered_copies[0].revoked_digests) == 4
