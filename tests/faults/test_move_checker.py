"""The checker of moves fails without a move, and for a shard without three serving nodes."""

from types import SimpleNamespace

import pytest

from tests.faults.checkers.moves import check_moves
from tests.faults.history import Record


@pytest.mark.parametrize(
    ("serving_names", "expected_messages"),
    [
        ("abd", []),
        ("abc", ["no replica has moved"]),
        ("ad", ["a shard of site=site-00 does not have 3 serving nodes"]),
    ],
)
def test_placements_are_compared(serving_names, expected_messages):
    placements = [
        {"revision": revision, "nodes": [{"name": name, "shards": [0]} for name in names]}
        for revision, names in enumerate(["abc", serving_names])
    ]
    statuses = [Record("site_status", 0, site="site-00", response={"placement": each}) for each in placements]
    history = SimpleNamespace(select=lambda _: [Record("resize", 0)], select_successes=lambda _: statuses)
    violations = check_moves(SimpleNamespace(history=history, figures={}))
    assert [message for message, _ in violations] == expected_messages
