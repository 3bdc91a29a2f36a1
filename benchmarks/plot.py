"""Plots of run reports and cost tables. Needs the `benchmark` extra."""

import argparse
import csv
from collections.abc import Sequence
from pathlib import Path

import msgspec
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from benchmarks.latency import Percentiles
from benchmarks.profiles import P99_LIMIT_S
from benchmarks.report import Report

# A percentile that is a miss is drawn at this latency, with a cross.
_MISS_MS = 2_000


def _draw_percentiles(axes: Axes, positions: Sequence[float], points: Sequence[Percentiles]) -> None:
    for field, label in (("p50_ms", "p50"), ("p99_ms", "p99")):
        axes.plot(positions, [getattr(point, field) or _MISS_MS for point in points], ".-", label=label)
    missed = [position for position, point in zip(positions, points, strict=True) if point.p99_ms is None]
    if missed:
        axes.plot(missed, [_MISS_MS] * len(missed), "kx", label="over 1% misses")


def draw_rates(axes: Axes, reports: Sequence[Report]) -> None:
    reports = sorted(reports, key=lambda report: report.window.options.rate)
    rates = [report.window.options.rate for report in reports]
    _draw_percentiles(axes, rates, [report.latency for report in reports])
    axes.set_xlabel("offered queries/s")


def draw_timeline(axes: Axes, report: Report) -> None:
    seconds = [second for second, point in enumerate(report.latency_per_s) if point.count]
    _draw_percentiles(axes, seconds, [report.latency_per_s[second] for second in seconds])
    migration = report.window.migration
    if migration is not None and migration.commit_s is not None and report.cutover_s is not None:
        axes.axvspan(migration.round_start_s, migration.commit_s, alpha=0.1, color="C2", label="round")
        axes.axvspan(migration.commit_s, report.cutover_s, alpha=0.1, color="C4", label="re-embedding")
        axes.axvline(report.cutover_s, color="C3", label="cutover")
    axes.set_xlabel(f"seconds at {report.window.options.rate:g} queries/s")


def draw_latencies(axes: Axes, kind: str, paths: Sequence[Path]) -> None:
    reports = [msgspec.json.decode(path.read_bytes(), type=Report) for path in paths]
    if kind == "rates":
        draw_rates(axes, reports)
    else:
        draw_timeline(axes, reports[-1])
    axes.axhline(P99_LIMIT_S * 1000, color="grey", linestyle="--", label="p99 limit")
    axes.set(yscale="log", ylabel="latency (ms)")


def draw_costs(axes: Axes, path: Path) -> None:
    """The CSV file's first column is the x axis. Each other column is a line, without its empty cells."""
    header, *rows = csv.reader(path.read_text().splitlines())
    for column, label in enumerate(header[1:], 1):
        points = [(float(row[0]), float(row[column])) for row in rows if row[column]]
        axes.plot(*zip(*points, strict=True), "o-", label=label)
    axes.set(xscale="log", xlabel=header[0], ylabel="CPU per query (ms)", ylim=(0, None))
    axes.set_xticks([float(row[0]) for row in rows], [row[0] for row in rows])
    axes.minorticks_off()


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.plot", description=__doc__)
    parser.add_argument("kind", choices=["rates", "timeline", "costs"], help="only rates uses several inputs")
    parser.add_argument("inputs", type=Path, nargs="+", help="report.json files, or a CSV file for costs")
    parser.add_argument("--output", type=Path, required=True, help="a .png or .svg file")
    arguments = parser.parse_args()
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    if arguments.kind == "costs":
        draw_costs(axes, arguments.inputs[-1])
    else:
        draw_latencies(axes, arguments.kind, arguments.inputs)
    axes.legend()
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
