"""The simulations run in simulated time, so their latencies are reproducible."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


def test_searches_hide_both_stall_models_and_a_killed_node():
    options = ["--rate=20", "--duration=4", "--steal-factor=0", "--killed-sites=4", "--processes=2"]
    command = [sys.executable, "-m", "benchmarks.alternatives.routing_simulation", *options]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    median_ms, percentile_ms = map(int, re.match(r"p50/p90/p99 (\d+)/(\d+)/", output).groups())
    assert 30 < median_ms <= percentile_ms < 100 and "misses 0.00%" in output


@pytest.mark.skipif(shutil.which("c++") is None, reason="needs a C++ compiler")
def test_simulated_release_has_the_latency_that_was_measured_at_light_load():
    options = ["0.2.0 rate=300 steal_factor=0.47", "--duration=4", "--seeds", "1", "2", "--processes=1"]
    command = [sys.executable, "-m", "benchmarks.simulation", *options]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    latencies_ms = tuple(map(int, re.search(r"p50=(\d+) p99=(\d+)", output).groups()))
    assert latencies_ms == pytest.approx((53, 87), rel=0.2) and "misses=0.00%" in output
