"""The checker of watches accepts a correct history, and reports each kind of violation."""

from types import SimpleNamespace

import pytest

from tests.faults.checkers.watches import check_watches
from tests.faults.history import History, Record


def create_record(kind, time, site="a", request=None, response=None, status=200):
    return Record(f"watch_{kind}", time, time + 0.1, site, "", status, request or {}, response or {})


def list_messages(
    event_ids=("new",), final_ids=None, event_time=12, delays=(), is_listed=True, is_late=False, old_topics=()
):
    writes = [(1, "old", [0], False), (10, "old", [0], False), (10, "new", [0], False)]
    writes += [(10, "private", [0], True), (10, "other", [1], False)]
    writes += [(10.5 + index / 4, "old", topics, False) for index, topics in enumerate(old_topics)]
    delay = {"site": "b", "delay_s": 100}
    creation = {"watch_id": "w", "delays": [delay] if is_late else []}
    records = [create_record("creation", 5, "a", {"key": "w", "topic": 0}, creation, 201)]
    for time, name, topics, is_private in writes:
        request = {"key": f"{name}-{time}", "id": name, "topics": topics or [], "private": is_private}
        records.append(create_record("write", time, "b", request))
    for time in (30, 40, 60):
        watch = {"watch_id": "w", "delays": [delay] if time in delays else []}
        records.append(create_record("list", time, response={"watches": [watch] if is_listed else []}))
    for kind, time, ids in (("events", event_time, event_ids), ("final_events", 70, final_ids or event_ids)):
        events = [{"watch_id": "w", "site": "b", "id": each} for each in ids]
        records.append(create_record(kind, time, response={"events": events}))
    analysis = SimpleNamespace(history=History(records, None, None), figures={})
    return [message for message, _ in check_watches(analysis)]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"event_time": 45, "delays": [30]},
        {"event_ids": ["new", "old"], "old_topics": [[1], [0]]},
    ],
)
def test_correct_history_is_accepted(options):
    assert list_messages(**options) == []


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"event_ids": []}, "is missing"),
        ({"old_topics": [None, [0]]}, "is missing"),
        ({"old_topics": [[1], [0]]}, "is missing"),
        ({"event_ids": ["new", "old"], "is_late": True}, "no document that started to match"),
        ({"event_ids": ["new", "old"], "old_topics": [[0], [1]]}, "no document that started to match"),
        ({"event_ids": ["new", "new"]}, "2 times"),
        ({"event_ids": ["new", "old"]}, "no document that started to match"),
        ({"event_ids": ["new", "private"]}, "no document that started to match"),
        ({"event_ids": ["new", "other"]}, "no document that started to match"),
        ({"event_time": 8}, "no document that started to match"),
        ({"final_ids": ["new", "new"]}, "read from the start"),
        ({"event_time": 45}, "status did not show it"),
        ({"delays": [60]}, "still delayed"),
        ({"is_listed": False}, "is lost"),
    ],
)
def test_violation_is_reported(options, expected_message):
    assert any(expected_message in message for message in list_messages(**options))
