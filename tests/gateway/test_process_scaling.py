"""How many processes a gateway runs and uses."""

from types import SimpleNamespace

import pytest

from tenbridge.gateway.processes.scaling import (
    GROWTH_SAMPLE_COUNT,
    SHRINK_SAMPLE_COUNT,
    ProcessScaler,
    compute_max_processes,
)


def record_samples(scaler, utilization, sample_count, available_count=8):
    for _ in range(sample_count):
        scaler.record_utilization(utilization, available_count)
    return scaler.active_count


@pytest.mark.parametrize(
    ("hosts", "cpu_share", "max_processes", "expected_count"),
    [("ab", 1, None, 8), ("ab", 0.5, None, 4), ("ab", 0.01, None, 1), ("aa", 1, None, 1), ("aa", 0.5, 3, 3)],
)
def test_default_depends_on_what_shares_the_machine(hosts, cpu_share, max_processes, expected_count):
    config = SimpleNamespace(cpu_share=cpu_share, min_processes=1, max_processes=max_processes)
    sites = [SimpleNamespace(nodes=[SimpleNamespace(address=f"{host}:1")]) for host in hosts]
    assert compute_max_processes(config, SimpleNamespace(sites=sites), 8) == expected_count


def test_count_grows_quickly_and_shrinks_slowly():
    scaler = ProcessScaler(1)
    assert record_samples(scaler, 0.35, 100) == 1
    assert record_samples(scaler, 1.5, 2 * GROWTH_SAMPLE_COUNT) == 3
    assert record_samples(scaler, 0.05, SHRINK_SAMPLE_COUNT // 2) == 3
    assert record_samples(scaler, 0.05, SHRINK_SAMPLE_COUNT) == 1


def test_count_stays_between_the_minimum_and_the_available_processes():
    scaler = ProcessScaler(2)
    assert record_samples(scaler, 0, 100) == 2
    assert record_samples(scaler, 4, 100, available_count=5) == 5
    assert record_samples(scaler, 4, 1, available_count=1) == 1


@pytest.mark.parametrize("utilization_per_process", [0, 0.1, 0.25])
@pytest.mark.parametrize("request_utilization", [0.1, 0.39, 0.41, 0.59, 0.61, 0.8, 1.5])
def test_count_settles_under_a_constant_load(request_utilization, utilization_per_process):
    scaler = ProcessScaler(1)
    counts = [
        record_samples(scaler, request_utilization + utilization_per_process * scaler.active_count, 1)
        for _ in range(400)
    ]
    assert len(set(counts[40:])) == 1
