"""What a restarted replica can prove to `replace`."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from tenbridge.node.state.log_tail import summarize_log_tail
from tenbridge.node.state.policy import PolicyService
from tenbridge.protocol.administration import AdminOutcome, PolicyUpdate
from tenbridge.protocol.data_loss import DataLoss
from tenbridge.protocol.generations import get_first_term
from tenbridge.protocol.versions import Signed
from tenbridge.replication.messages import Entry, Position
from tenbridge.storage.commands import AdoptRecordCommand, CloseSiteCommand, RecordLossCommand, encode_command

RECORD = encode_command(AdoptRecordCommand(Signed(b"", b"")))
CLOSURE = encode_command(CloseSiteCommand(DataLoss("reason", "id"), 1))
LOSS = encode_command(RecordLossCommand())


@pytest.mark.parametrize(
    ("applied_index", "payloads", "expected_loss_index", "expected_record_generation"),
    [
        (0, [(5, b""), (5, RECORD)], 0, 5),
        (0, [(0, b""), (0, RECORD)], 0, None),
        (0, [(5, b""), (5, LOSS), (5, RECORD)], 2, 5),
        (0, [(5, RECORD), (6, b"")], 2, 5),
        (7, [(0, CLOSURE), (0, CLOSURE), (0, b"")], 9, None),
        (7, [(5, b"")], 8, None),
    ],
)
def test_tail_reports_its_last_loss_and_record(
    applied_index, payloads, expected_loss_index, expected_record_generation
):
    entries = [Entry(get_first_term(generation) + 1, payload) for generation, payload in payloads]
    tail = summarize_log_tail(Position(min(applied_index, 1), applied_index), entries)
    assert (tail.loss_index, tail.record_generation) == (expected_loss_index, expected_record_generation)


def test_reopening_is_acknowledged_after_a_majority_has_flushed_it(tmp_path, monkeypatch):
    monkeypatch.setattr("tenbridge.node.state.policy.prepare_key", AsyncMock())
    replies = [{"a": 2}, {"a": 2, "b": 1, "c": 1}, {"a": 2, "b": 2}]
    site = Mock(peers=[], call_all=AsyncMock(side_effect=replies), call_leader=AsyncMock())
    site.entry.shard_count = 1
    site.entry.get_replica_nodes.return_value = [SimpleNamespace(name=name) for name in "abc"]
    replica = Mock(commit_command=AsyncMock(return_value=msgspec.msgpack.encode(AdminOutcome())))
    replica.state.control.access.policy.revision, replica.state.store.feature_level = 2, 1
    network, shards = Mock(get_site=lambda _: site), Mock(get_replica=lambda _: replica)
    service = PolicyService(network, shards, tmp_path, Mock())
    service._require_announced_restore = service._require_finished_imports = AsyncMock()
    asyncio.run(service._commit_action(Mock(), Mock(action=Mock(spec=PolicyUpdate))))
    assert site.call_all.await_count == len(replies)
