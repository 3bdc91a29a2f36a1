"""Puts that wait for the term index, in virtual time."""

import random
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.gateway.writes.writer import WRITE_TIMEOUT_S
from tenbridge.node.state import backlog
from tenbridge.protocol.documents import Document
from tenbridge.protocol.indexing_cost import MAX_UNPACED_COST, estimate_put_cost
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.node.test_put_backpressure import measure_admission_times
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time

PUT_BYTES = 48 * 1024


@pytest.mark.xfail(reason="each put detects the stuck build anew", raises=KnownIssueError, strict=True)
def test_single_put_does_not_wait_for_a_build_that_is_known_to_be_stuck(monkeypatch):
    monkeypatch.setattr(backlog, "read_clock", read_time)
    replica, budget = Mock(), Mock(acquire_bytes=AsyncMock(), estimate_search_rate=lambda: 0)
    replica.terms.count_backlog_bytes.return_value = backlog.MAX_NODE_BACKLOG_BYTES
    limiter = backlog.BacklogLimiter(Mock(replicas={0: replica}, record=None), budget)

    async def measure_last_wait():
        for _ in range(3):
            start_time = read_time()
            async with limiter.reserve_bytes(MAX_UNPACED_COST + 1, lambda: None):
                wait_s = read_time() - start_time
        return wait_s

    wait_s = run_in_virtual_time(measure_last_wait())
    with detect_known_issue():
        assert wait_s < WRITE_TIMEOUT_S


@pytest.mark.xfail(reason="each run of digit groups is a key", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize(
    ("alphabet", "word_length"), [("0123456789", 4), ("0123456789abcdef", 8)], ids=["numbers", "hexadecimal"]
)
def test_load_of_digits_takes_at_most_twice_as_long_as_one_of_prose(monkeypatch, alphabet, word_length):
    """Release 0.2.0 paced both by their bytes."""

    def measure_duration(characters):
        generator, word_count = random.Random(1), PUT_BYTES // (word_length + 1)
        text = " ".join("".join(generator.choices(characters, k=word_length)) for _ in range(word_count))
        cost = estimate_put_cost([Document("a", "note", b'{"references": "%b"}' % text.encode())])
        return max(measure_admission_times(monkeypatch, [cost] * 60, duration_s=1, search_rate=10))

    prose_duration_s, digit_duration_s = measure_duration("abcdefghij"), measure_duration(alphabet)
    with detect_known_issue():
        assert digit_duration_s <= 2 * prose_duration_s
