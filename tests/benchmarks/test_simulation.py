"""The simulation runs the product's routing in simulated time, so its latencies are reproducible."""

import re
import subprocess
import sys
from pathlib import Path


def test_searches_hide_both_stall_models_and_a_killed_node():
    options = ["--rate=20", "--duration=4", "--steal-factor=0", "--killed-sites=4", "--processes=2"]
    command = [sys.executable, "-m", "benchmarks.simulation", *options]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    median_ms, percentile_ms = map(int, re.match(r"p50/p90/p99 (\d+)/(\d+)/", output).groups())
    assert 30 < median_ms <= percentile_ms < 100 and "misses 0.00%" in output
