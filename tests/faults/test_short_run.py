"""The whole harness on real processes. Its checkers measure delays, so `make test` runs this file alone."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.demotion import FAULT_TYPES

COMMON_OPTIONS = "--duration=45 --shards=2 --nodes-per-site=3 --coordinators=1 --documents=500"


def run_harness(output_directory, options, command="run", common_options=COMMON_OPTIONS):
    """Return the figures of a run that has passed."""
    arguments = f"{common_options} {options}".split()
    result = subprocess.run(
        [sys.executable, "-m", "tests.faults", command, output_directory, *arguments],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((output_directory / "report.json").read_text())["figures"]


# The longest tests are first and third, because pytest-xdist gives each worker two at first.
def test_sites_survive_a_second_fault_after_a_demotion(tmp_path):
    options = "--duration=1 --sites=4 --shards=2 --coordinators=1 --documents=500"
    figures = run_harness(tmp_path / "run", options, "demotion", common_options="")
    assert figures["faults"].keys() == set(FAULT_TYPES)


def test_cursors_listings_tokens_and_audit_logs_hold_under_seeded_faults(tmp_path):
    """A walk must list a document only 30 s after its put, so the faults must last longer than that."""
    options = "--cursors --listings --tokens --audit --unprivileged --seed=1 --sites=3 --writers=1"
    run_harness(tmp_path / "run", options)


@pytest.mark.skipif(
    (os.geteuid() != 0 or shutil.which("nft") is None) and os.environ.get("CI") != "true",
    reason="partitions need root and nft",
)
def test_guarantees_hold_with_partitions_slow_disks_and_abstaining_sites(tmp_path):
    """Both faults are among the first five of this seed. Three contributors are under two thirds of all."""
    figures = run_harness(tmp_path / "run", "--slow-disks --seed=7 --sites=5 --abstaining-sites=2")
    assert {"partition_two_way", "delay_disk_syncs"} <= figures["faults"].keys()
    assert figures["rounds_committed"] > 0


def test_guarantees_hold_under_seeded_faults(tmp_path):
    run_harness(tmp_path / "run", "--unprivileged --seed=1 --sites=3")


def test_share_filters_hold_under_seeded_faults(tmp_path):
    run_harness(tmp_path / "run", "--sharing --unprivileged --seed=1 --sites=3 --duration=15")


def test_watches_give_one_event_per_match_under_seeded_faults(tmp_path):
    run_harness(tmp_path / "run", "--watches --skewed-clocks --unprivileged --seed=1 --sites=3 --duration=20")
