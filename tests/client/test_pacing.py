import pytest

from tenbridge.client.batching import split_batches
from tenbridge.client.pacing import INITIAL_COST_LIMIT, TARGET_DURATION_S, BatchPacer


def simulate_load(pacer, line_bytes, documents_per_s, document_count):
    """Return each batch's duration at a site with a fixed cost of 10 ms per request."""
    durations_s = []
    for batch in split_batches([b"x" * line_bytes] * document_count, 10_000, pacer):
        durations_s.append(0.01 + len(batch.lines) / documents_per_s)
        pacer.record_success(batch.cost, durations_s[-1])
    return durations_s


@pytest.mark.parametrize(("line_bytes", "documents_per_s"), [(80, 120), (1_200, 10), (100_000, 10)])
def test_slow_encoder_gets_batches_near_the_target_duration(line_bytes, documents_per_s):
    durations_s = simulate_load(BatchPacer(), line_bytes, documents_per_s, 3_000)
    assert 0.7 * TARGET_DURATION_S < max(durations_s) < 1.1 * TARGET_DURATION_S


def test_fast_encoder_costs_one_extra_request_per_client():
    pacer = BatchPacer()
    assert [len(simulate_load(pacer, 400, 30_000, 20_000)) for _ in range(2)] == [3, 2]


def test_limit_falls_after_a_slow_batch_or_a_failure_but_not_after_a_small_batch():
    pacer = BatchPacer()
    pacer.record_success(1_000_000, TARGET_DURATION_S / 2)
    pacer.record_success(128, 0.01)
    assert pacer.cost_limit == 2_000_000
    pacer.record_success(2_000_000, 4 * TARGET_DURATION_S)
    assert pacer.cost_limit == 500_000
    pacer.record_failure()
    assert pacer.cost_limit == INITIAL_COST_LIMIT
