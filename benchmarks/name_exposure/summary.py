"""Prints Markdown tables of the JSON lines of `python -m benchmarks.name_exposure` in the given files."""

import fileinput
import json
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

BASELINE_DESIGN = "unfiltered"

Line = dict[str, Any]


def group_lines(lines: Iterable[Line], *fields: str) -> list[tuple[tuple[Any, ...], list[Line]]]:
    groups = defaultdict(list)
    for line in lines:
        groups[tuple(line[field] for field in fields)].append(line)
    return sorted(groups.items())


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n| {' | '.join(columns)} |\n|{'---|' * len(columns)}")
    for row in rows:
        print(f"| {' | '.join(map(str, row))} |")


def print_quality(lines: list[Line], figure: str) -> None:
    """Print the baseline's mean over the seeds, and each other design's mean and worst change."""
    designs = [name for name in dict.fromkeys(line["design"] for line in lines) if name != BASELINE_DESIGN]
    rows = []
    for key, group in group_lines(lines, "data", "sites", "has_pairs"):
        values = {(line["design"], line["seed"]): line["quality"].get(figure, np.nan) for line in group}
        baseline = {seed: value for (design, seed), value in values.items() if design == BASELINE_DESIGN}
        cells = [f"{np.mean(list(baseline.values())):.3f}"]
        for name in designs:
            changes = [value - baseline[seed] for (design, seed), value in values.items() if design == name]
            cells.append(f"{np.mean(changes):+.4f} ({min(changes):+.4f})" if changes else "")
        rows.append([*key, len(baseline), *cells])
    print_table(["Data", "Sites", "Pairs", "Seeds", f"{figure}: {BASELINE_DESIGN}", *designs], rows)


def print_exposure(lines: list[Line], *, uses_shadow: bool) -> None:
    """Print the highest mean AUC and the highest mean true-positive rate that any test has over the runs."""
    counts = list(lines[0]["exposure"])
    tests = [test for test in lines[0]["exposure"][counts[0]] if uses_shadow or "shadow" not in test]
    rows = []
    for key, group in group_lines(lines, "design", "sites", "has_pairs"):
        results = [[[line["exposure"][count][test] for test in tests] for count in counts] for line in group]
        best_results = np.mean(results, axis=0).max(axis=1)
        rows.append([*key, len(group), *(f"{auc:.2f} / {rate:.2f}" for auc, rate in best_results)])
    print_table(["Design", "Sites", "Pairs", "Runs", *(f"{count} documents" for count in counts)], rows)


def main() -> None:
    with fileinput.input() as files:
        lines = [json.loads(line) for line in files]
    quality_lines = [line for line in lines if "quality" in line]
    for figure in dict.fromkeys(figure for line in quality_lines for figure in line["quality"]):
        print_quality(quality_lines, figure)
    if exposure_lines := [line for line in lines if "exposure" in line]:
        for uses_shadow in (False, True):
            print(f"\nAUC / true-positive rate, {'with' if uses_shadow else 'without'} a shadow model:")
            print_exposure(exposure_lines, uses_shadow=uses_shadow)


if __name__ == "__main__":
    main()
