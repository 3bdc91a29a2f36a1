"""The checker of the demotion run can fail."""

from types import SimpleNamespace

import pytest

from tests.faults.demotion import check_demotion
from tests.faults.history import History, Record


def list_violations(fault_type="crash_voter", demotion_delay_s=16, outages=()):
    """The fault lasts for 40 s. `outages` maps a kind of request to the time from which it succeeds again."""
    details = {"names": ["dead", "other"], "demotion_delay_s": demotion_delay_s}
    records = [Record("fault", 0, 40, "north", request={"type": fault_type}, response=details)]
    for kind in ("search", "put"):
        seconds = [1, *range(dict(outages).get(kind, 2), 40)]
        records += [
            Record(kind, each, each, "north", status=200, response={"missing_sites": []}) for each in seconds
        ]
    analysis = SimpleNamespace(history=History(records, None, None), figures={})
    return [message for message, _ in check_demotion(analysis)]


def test_short_outage_passes():
    assert list_violations(outages={"search": 15, "put": 15}) == []
    assert list_violations("empty_voter", outages={"search": 30, "put": 30}) == []


def test_missing_demotion_is_reported():
    assert list_violations(demotion_delay_s=60) == ["name=dead was not demoted"]


@pytest.mark.parametrize(("fault_type", "resume_time"), [("crash_voter", 17), ("roll_back_voter", 40)])
@pytest.mark.parametrize(("kind", "expected_text"), [("search", "no search"), ("put", "no write")])
def test_long_outage_is_reported(fault_type, resume_time, kind, expected_text):
    (message,) = list_violations(fault_type, outages={kind: resume_time})
    assert expected_text in message
