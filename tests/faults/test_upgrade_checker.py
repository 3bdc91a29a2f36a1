"""The checker of upgrades reports each kind of violation."""

from types import SimpleNamespace

import pytest

from tests.faults.checkers.upgrades import check_upgrades
from tests.faults.history import History, Parameters, Record
from tests.support.next_release import NEXT_LEVEL


def create_record(kind, time, status=200, site="a", query="text", **response):
    return Record(
        kind, time, time + 1, site, "url", status, {"type": "rolling_upgrade", "query": query}, response
    )


VALID_RECORDS = [
    create_record("fault", 10, names=["gateway"]),
    create_record("search", 10.5, 0),
    create_record("finalize", 12, 409),
    create_record("site_status", 14, replicas_healthy=True, feature_level=NEXT_LEVEL - 1),
    create_record("finalize", 20, feature_level=NEXT_LEVEL),
    create_record("notice", 22),
    create_record("search", 40, 503, query="recovery a", code="version_not_ready"),
    create_record("finalize", 30, site=None, feature_level=NEXT_LEVEL),
]


def list_messages(records):
    parameters = Parameters(["a"], 1, 30, 0, gateway_names={"url": "gateway"})
    analysis = SimpleNamespace(history=History(records, parameters, None), parameters=parameters, figures={})
    return [message for message, _ in check_upgrades(analysis)]


def test_only_a_complete_upgrade_passes():
    assert list_messages(VALID_RECORDS) == []
    assert "site=None has not finalised" in list_messages(VALID_RECORDS[:-1])[0]


@pytest.mark.parametrize(
    ("record", "expected_message"),
    [
        (create_record("notice", 15), "before its finalisation"),
        (create_record("site_status", 25, replicas_healthy=True, feature_level=NEXT_LEVEL - 1), "returned"),
        (create_record("coordinator_status", 35, site=None, record={"feature_level": 1}), "returned"),
        (create_record("search", 15, 0), "searches failed"),
        (create_record("search", 10.5, 503, code="version_not_ready"), "searches failed"),
        (create_record("search", 40, 503, query="recovery a", code="unavailable"), "searches failed"),
        (create_record("search", 15, missing_sites=["b"]), "searches failed"),
    ],
)
def test_violation_is_reported(record, expected_message):
    (message,) = list_messages([*VALID_RECORDS, record])
    assert expected_message in message
