"""The rules by which shard 0 turns matches into events."""

import msgspec
import pytest

from tenbridge.errors import ConflictError, InvalidRequestError, LimitExceededError
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.generations import get_first_term
from tenbridge.protocol.watches import (
    Lane,
    LaneProgress,
    LaneUpdate,
    Match,
    StoredWatch,
    WatchDeletionRequest,
    encode_baseline,
    hash_record,
)
from tenbridge.storage import watches
from tenbridge.storage.commands import (
    AddWatchCommand,
    DeleteWatchCommand,
    StartPollerCommand,
    UpdateLaneCommand,
    encode_command,
)
from tenbridge.storage.shard_state import ShardState
from tenbridge.storage.watches import EVENT_RETENTION_S, WatchStore, select_watch_entries
from tests.storage.support import apply_command

LANE = Lane("north", False)


@pytest.fixture
def state(tmp_path):
    state = ShardState(tmp_path, is_replicated=False, holds_policy=True)
    apply_command(state, StartPollerCommand("gateway", "session"))
    return state


def add_watch(state, watch_id):
    origin = QueryOrigin(b"request", b"user", None)
    watch = StoredWatch(
        watch_id=watch_id, owner="ana", search=b"{}", origin=origin, sites=None, filter_fields=frozenset()
    )
    return apply_command(state, AddWatchCommand(watch))


def create_update(matches=(), baselines=None, next_number=9, position=b"", session_id="session", time=0.0):
    progress = LaneProgress(LANE, position, next_number)
    return UpdateLaneCommand(
        LaneUpdate(session_id, progress, [Match(*each) for each in matches], baselines or {}), time
    )


def list_ids(state):
    return [event.id for _, event in WatchStore(state.store).list_events("ana", 0, 10_000)]


def test_only_records_outside_the_baseline_give_one_event(state):
    number, ids = add_watch(state, "a"), [f"case-{index}" for index in range(2_000)]
    # NumPy compares byte strings without their trailing zeros.
    assert any(hash_record(each).endswith(b"\0") for each in ids[::2])
    apply_command(state, create_update(baselines={number: encode_baseline(50, map(hash_record, ids[::2]))}))
    for suffix in ("", "#chunk=2"):
        apply_command(state, create_update([(number, each + suffix) for each in ids + ids]))
    assert list_ids(state) == ids[1::2]

    for _ in range(2):
        restarts = [(number, ids[0], True, 50), (number, ids[2], True, 51), (number, ids[1], True, 51)]
        apply_command(state, create_update(restarts))
    assert list_ids(state) == [*ids[1::2], ids[2]]


def test_replaced_poller_and_lost_entries_end_a_session(state):
    number = add_watch(state, "a")
    assert isinstance(apply_command(state, create_update([(number, "x")], session_id="old")), ConflictError)
    state.apply_entry(state.applied_index + 1, get_first_term(5), b"")
    update = encode_command(create_update([(number, "x")]))
    assert isinstance(state.apply_entry(state.applied_index + 1, get_first_term(5), update), ConflictError)
    assert list_ids(state) == []


def test_late_duplicate_cannot_move_the_position_past_a_new_watch(state):
    apply_command(state, create_update(next_number=2, position=b"rewound"))
    apply_command(state, create_update(next_number=1, position=b"ahead"))
    assert WatchStore(state.store).get_progress(LANE).position == b"rewound"


def test_events_expire_without_being_repeated(state):
    number = add_watch(state, "a")
    apply_command(state, create_update([(number, "old")]))
    apply_command(state, create_update([(number, "recent")], time=EVENT_RETENTION_S))
    apply_command(state, create_update([(number, "old")], time=EVENT_RETENTION_S + 1))
    assert list_ids(state) == ["recent"]


@pytest.mark.parametrize("match_count", [3, 300])
def test_deletion_removes_the_known_records_of_one_watch(state, match_count):
    first, second = add_watch(state, "a"), add_watch(state, "b")
    apply_command(
        state, create_update([(first, str(index)) for index in range(match_count)] + [(second, "x")])
    )
    apply_command(state, DeleteWatchCommand(WatchDeletionRequest("a", "ana", b"key")))
    apply_command(state, create_update([(first, "late"), (second, "x")]))
    assert len(list(state.store.scan_items(b"Wk"))) == 1
    assert len(list_ids(state)) == match_count + 1


def test_limit_of_watches(state, monkeypatch):
    monkeypatch.setattr(watches, "MAX_WATCHES", 1)
    assert add_watch(state, "a") == add_watch(state, "a") == 1
    assert isinstance(add_watch(state, "b"), LimitExceededError)


def test_import_never_merges_two_histories(state, tmp_path_factory):
    add_watch(state, "backed-up")
    entries = select_watch_entries([(b"W" + key, value) for key, value in state.store.scan_items(b"W")])
    for own_ids, expected_ids in (([], ["backed-up"]), (["own"], ["own"])):
        target = ShardState(tmp_path_factory.mktemp("target"), is_replicated=False)
        for watch_id in own_ids:
            add_watch(target, watch_id)
        for entry in entries * 2:
            target.watches.import_entries("backup", [entry])
            target.store.commit(target.applied_index + 1, 1)
        for store in (target.watches, WatchStore(target.store)):
            assert [watch.watch_id for watch in store.watches.values()] == expected_ids
            assert not store.session_id
    with pytest.raises(InvalidRequestError):
        select_watch_entries([(b"Ww", msgspec.msgpack.encode("no watch"))])
