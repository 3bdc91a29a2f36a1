"""The whole harness on real processes, with the faults that need no privileges."""

import subprocess
import sys
from pathlib import Path


def test_guarantees_hold_under_seeded_faults(tmp_path):
    options = "--unprivileged --seed=1 --duration=45 --sites=3 --shards=2 --nodes-per-site=3 --coordinators=1"
    result = subprocess.run(
        [sys.executable, "-m", "tests.faults", "run", tmp_path / "run", "--documents=500", *options.split()],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
