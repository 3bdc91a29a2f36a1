"""A superseded repetition gets its first answer for an hour, and is refused soon after."""

import asyncio
from types import SimpleNamespace

import pytest

from tenbridge.errors import ConflictError
from tenbridge.node.state import write_keys
from tenbridge.storage import shard_state
from tenbridge.storage.commands import ChangeRecoveryCommand, DeleteCommand, RaiseFeatureLevelCommand
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents


class Leader:
    def __init__(self, directory, monkeypatch):
        self.time_s = 0.0
        for module in (write_keys, shard_state):
            monkeypatch.setattr(module, "read_clock", lambda: self.time_s)
        self.state, self.log = create_state(directory), SimpleNamespace(is_leader=True)

    def require_leadership(self):
        pass

    async def commit_command(self, command):
        return apply_command(self.state, command)

    def advance_time(self, minute_count):
        for _ in range(minute_count):
            self.time_s += 60
            asyncio.run(write_keys.advance_key_clock(self, write_keys.IDLE_CLOCK_STEP_EPOCHS))

    def is_deletion_refused(self):
        asyncio.run(write_keys.prepare_key(self, b"delete", None, [0]))
        return isinstance(apply_command(self.state, DeleteCommand(b"delete", [b"a"])), ConflictError)

    def supersede_deletion(self):
        assert not self.is_deletion_refused()
        put_documents(self.state, b"put", [("a", "text")])


@pytest.fixture
def leader(tmp_path, monkeypatch):
    return Leader(tmp_path, monkeypatch)


@pytest.mark.parametrize("start_minute", [0, 1, 4, 59, 61, 200])
def test_key_expires_within_two_minutes_after_an_hour(leader, start_minute):
    apply_command(leader.state, RaiseFeatureLevelCommand(2))
    leader.advance_time(start_minute)
    leader.supersede_deletion()
    leader.advance_time(60)
    assert not leader.is_deletion_refused()
    leader.advance_time(2)
    assert leader.is_deletion_refused()


@pytest.mark.parametrize(("minute_count", "is_refused"), [(0, False), (50, False), (130, True)])
def test_finalisation_neither_expires_nor_renews_a_key(leader, minute_count, is_refused):
    leader.advance_time(55)
    leader.supersede_deletion()
    leader.advance_time(minute_count)
    assert not leader.state.has_key_clock
    apply_command(leader.state, RaiseFeatureLevelCommand(2))
    assert leader.is_deletion_refused() == is_refused
    leader.advance_time(62)
    assert leader.is_deletion_refused()


def test_discard_expires_every_key(leader):
    apply_command(leader.state, RaiseFeatureLevelCommand(2))
    leader.supersede_deletion()
    leader.state.store.record_loss(1)
    apply_command(leader.state, ChangeRecoveryCommand("discard", "backup", leader.state.recovery.revision))
    assert leader.state.is_key_expired(b"put")
