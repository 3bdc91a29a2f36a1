"""Bugs that remain until `upgrade finalize`. Each test passes at feature level 2."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.node.maintenance.clock_exchange import ClockExchange
from tenbridge.node.state import steady_clock
from tenbridge.node.watches.registry import WatchRegistry
from tenbridge.protocol.policy import SitePolicy
from tenbridge.storage import pair_updates, put_history
from tenbridge.storage.visibility_history import has_history, record_policy_change
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.known_issues.test_unbounded_work import create_paired_state
from tests.storage.support import apply_command
from tests.storage.test_pair_updates import create_text_put
from tests.terms.support import TermShard
from tests.watches.test_history import find_restart_time, put_text
from tests.watches.test_lane import create_watch

LEVEL_1_FAILURE = pytest.mark.xfail(reason="the fix changes a format", raises=KnownIssueError, strict=True)
pytestmark = pytest.mark.parametrize("feature_level", [pytest.param(1, marks=LEVEL_1_FAILURE), 2])


def test_record_that_matches_again_before_a_large_load_gives_an_event(tmp_path, monkeypatch, feature_level):
    monkeypatch.setattr(put_history, "RETAINED_ROW_COUNT", 4)
    monkeypatch.setattr(put_history, "EXPIRY_INTERVAL_ROWS", 1)
    shard = TermShard(tmp_path)
    shard.store.raise_feature_level(feature_level)
    for time_ms, text in enumerate(["heron", "closed", "heron"], 1):
        put_text(shard, time_ms, text)
    assert find_restart_time(shard) == 3
    for time_ms in range(4, 14):
        put_text(shard, time_ms, "note", f"other-{time_ms}")
    with detect_known_issue():
        assert find_restart_time(shard) == 3


def test_work_of_a_put_does_not_grow_with_the_pairs_of_its_document(tmp_path, monkeypatch, feature_level):
    def count_decoded_pairs(pair_count):
        state = create_paired_state(tmp_path / str(pair_count), ["a"], pair_count, feature_level)
        decode_pair.reset_mock()
        apply_command(state, create_text_put(b"new", {"a": "new"}))
        return decode_pair.call_count

    monkeypatch.setattr(pair_updates, "decode_pair", decode_pair := Mock(wraps=pair_updates.decode_pair))
    small_count, large_count = count_decoded_pairs(2_000), count_decoded_pairs(4_000)
    with detect_known_issue():
        assert large_count <= small_count


def test_new_watch_recognises_a_bank_that_joins_later(feature_level):
    network, shards = MagicMock(), MagicMock()
    network.consortium.sites = [SimpleNamespace(name="own")]
    replica = shards.get_replica.return_value = shards.replicas.get.return_value
    replica.record.members, replica.state.store.feature_level = ("own",), feature_level
    registry = WatchRegistry(network, shards, MagicMock())
    registry._commit_command = AsyncMock(side_effect=UnavailableError("stop before the commit"))
    with pytest.raises(UnavailableError):
        asyncio.run(registry._decide_creation(Mock(), create_watch(0, "ana").stored))
    with detect_known_issue():
        assert registry._commit_command.call_args.args[1].watch.precedes_member("joining")


def test_watches_can_learn_the_policy_that_preceded_a_change(tmp_path, feature_level):
    store = TermShard(tmp_path).store
    store.raise_feature_level(feature_level)
    record_policy_change(store, SitePolicy(), SitePolicy(released_fields=frozenset({"risk"})), time_ms=1)
    store.commit(store.applied_index + 1, 1)
    with detect_known_issue():
        assert has_history(store)


def test_time_of_puts_ignores_a_step_of_the_wall_clock(tmp_path, monkeypatch, feature_level):
    wall_clock = SimpleNamespace(time=lambda: 1_000.0)
    monkeypatch.setattr(steady_clock, "time", wall_clock)
    monkeypatch.setattr(steady_clock, "read_clock", lambda: 5.0)
    shards = Mock(clock=steady_clock.SteadyClock(), replicas={})
    service = ClockExchange(
        network=MagicMock(),
        shards=shards,
        level_file=Mock(level=feature_level),
        directory=tmp_path,
        tasks=Mock(),
    )
    asyncio.run(service._exchange_clocks())
    wall_clock.time = lambda: 940.0
    with detect_known_issue():
        assert shards.clock.read_time_ms() == 1_000_000
