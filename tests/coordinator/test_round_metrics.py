"""The coordinator reports when rounds commit term statistics but have stopped training."""

import pytest

from tenbridge.coordinator.metrics import has_training_stopped
from tenbridge.protocol.coordinator_api import RoundInfo

OUTCOMES = {
    "trained": {"state": "committed"},
    "skipped": {"state": "committed", "training_skip_reason": "needs 3 sites"},
    "failed": {"state": "failed"},
}


@pytest.mark.parametrize(
    ("outcomes", "expected"),
    [
        ([], False),
        (["skipped", "failed", "skipped"], False),
        (["trained", "skipped"], True),
        (["trained", "skipped", "failed"], True),
        (["trained", "skipped", "trained"], False),
    ],
)
def test_training_has_stopped_until_a_round_trains_again(outcomes, expected):
    rounds = [RoundInfo(round=number, **OUTCOMES[name]) for number, name in enumerate(outcomes, 1)]
    assert has_training_stopped(reversed(rounds)) == expected
