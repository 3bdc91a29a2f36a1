"""The scan benchmark builds a site, and measures every kind of search."""

import subprocess
import sys

import numpy as np
import pytest

from benchmarks.index.scan import compute_recall


def run_command(*arguments):
    command = [sys.executable, "-m", "benchmarks.index.scan", *map(str, arguments), "--processes=2"]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def test_two_builds_are_measured_on_one_site(tmp_path):
    directory = tmp_path / "site"
    run_command("create", directory, "--corpus=notes", "--documents=20000", "--rounds=0")
    options = "--kinds=all", "--queries=50", "--other-queries=3", "--repeats=1"
    output = run_command("measure", directory, "old", "new,terms=old,segments=old", *options)
    rows = {line.split(" | ")[0].removeprefix("| "): line.split(" | ") for line in output.splitlines()}
    assert {"mix", "long", "identifier+word", "k=1000", "filter=0.1", "account"} <= rows.keys()
    old_recall, new_recall = (float(cell.split(", ")[1]) for cell in rows["mix"][2:4])
    assert old_recall == new_recall >= 0.95


def test_recall_allows_ties_and_refuses_a_score_above_the_exact_one():
    exact_scores = np.array([3.0, 2.0, 2.0, 2.0])
    assert compute_recall(np.array([2.0, 2.0, 2.0, 1.0]), exact_scores) == 0.75
    with pytest.raises(ValueError, match="exceed"):
        compute_recall(np.array([3.0, 2.5, 2.0, 2.0]), exact_scores)
