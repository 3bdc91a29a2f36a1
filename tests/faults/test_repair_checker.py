"""The checker of repairs fails for a site that keeps its dead node, or lacks a serving voter."""

from types import SimpleNamespace

import pytest

from tests.faults.deaths import FAULT_TYPE, REPAIR_TIMEOUT_S, check_repairs, count_serving_voters
from tests.faults.history import Record


@pytest.mark.parametrize(("duration_s", "violation_count"), [(30, 0), (REPAIR_TIMEOUT_S, 1)])
def test_repair_must_end_in_time(duration_s, violation_count):
    response = {"names": ["a"], "repair_duration_s": duration_s}
    fault = Record("fault", 0, site="site-00", request={"type": FAULT_TYPE}, response=response)
    analysis = SimpleNamespace(history=SimpleNamespace(select=lambda _: [fault]), figures={})
    assert len(list(check_repairs(analysis))) == violation_count


def test_only_placed_voters_that_keep_up_are_counted():
    states = {"a": "leader", "b": "lagging", "c": "follower", "d": "follower", "dead": "follower"}
    status = {
        "placement": {"nodes": [{"name": name, "shards": [0] * (name != "d")} for name in states]},
        "nodes": [
            {"name": name, "replicas": [{"shard": 0, "state": state}]} for name, state in states.items()
        ],
    }
    assert count_serving_voters(status, "dead") == {0: 2}
