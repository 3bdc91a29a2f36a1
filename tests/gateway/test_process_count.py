"""How many processes a gateway runs."""

from types import SimpleNamespace

import pytest

from tenbridge.gateway.processes.pool import compute_process_count


@pytest.mark.parametrize(
    ("hosts", "cpu_share", "max_processes", "expected_count"),
    [("ab", 1, None, 4), ("ab", 0.25, None, 2), ("ab", 0.01, None, 1), ("aa", 1, None, 1), ("aa", 0.5, 6, 6)],
)
def test_default_depends_on_what_shares_the_machine(hosts, cpu_share, max_processes, expected_count):
    config = SimpleNamespace(cpu_share=cpu_share, min_processes=1, max_processes=max_processes)
    sites = [SimpleNamespace(nodes=[SimpleNamespace(address=f"{host}:1")]) for host in hosts]
    assert compute_process_count(config, SimpleNamespace(sites=sites), 8) == expected_count
