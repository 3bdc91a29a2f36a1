"""The smoke profile on a real cluster. It asserts correct answers, not speed."""

import subprocess
import sys
from pathlib import Path

import msgspec

from benchmarks.report import Report


def test_smoke_profile_keeps_every_promise_through_a_cutover(tmp_path):
    result = subprocess.run(
        [sys.executable, "-m", "benchmarks.run", "--profile=smoke", f"--directory={tmp_path}", "--stop"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.splitlines()[-1].startswith("main number")
    report = msgspec.json.decode((tmp_path / "runs/0001/report.json").read_bytes(), type=Report)
    assert report.violations == []
    assert report.window.abort_reason is None
    assert report.cutover_s is not None
    assert report.recall_sample_count >= 500
    assert report.recall_at_10 >= 0.95
    assert report.searchable_latency.count > 0
