"""Prints where the time of a run on separate machines went: its phases and its machines' activity."""

import argparse
import statistics
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from benchmarks.machine_counters import count_core_seconds
from benchmarks.measurement import WINDOW_FILE_NAME, Window
from benchmarks.progress import PROGRESS_FILE_NAME, ProgressSample, find_finish_times, read_samples
from benchmarks.resources import UsageSample, read_usage_samples, select_interval_ends

_LISTED_COUNT = 3


def summarize_finish_times(finish_times: Mapping[str, float], start_time: float) -> tuple[float, str]:
    """Return the time at which 90% had finished, and a line with the percentiles and the last names."""
    names = sorted(finish_times, key=finish_times.__getitem__)
    half_s, most_s, last_s = (
        finish_times[names[-(-percent * len(names) // 100) - 1]] - start_time for percent in (50, 90, 100)
    )
    last_names = ", ".join(reversed(names[-_LISTED_COUNT:]))
    return start_time + most_s, f"50% {half_s:.0f} s, 90% {most_s:.0f} s, last {last_s:.0f} s ({last_names})"


def measure_activity(samples: list[UsageSample], start_time: float, end_time: float) -> dict[str, float]:
    """Return one machine's cores by activity, and its bytes per second, during the interval."""
    first, last = select_interval_ends(samples, start_time, end_time)
    if not (duration_s := last.time - first.time):
        return {}
    increases = {name: value - first.machine.get(name, 0) for name, value in last.machine.items()}
    servers = {
        f"{role}_s": value - first.usage.cpu_s.get(role, 0) for role, value in last.usage.cpu_s.items()
    }
    increases["other_programs_s"] = increases["user_s"] + increases["kernel_s"] - sum(servers.values())
    increases["all_s"] = count_core_seconds(increases)
    return {name.removesuffix("_s"): value / duration_s for name, value in (increases | servers).items()}


def format_activity(
    machines: Mapping[str, list[UsageSample]], start_time: float, end_time: float
) -> Iterator[str]:
    activities = {name: measure_activity(samples, start_time, end_time) for name, samples in machines.items()}
    totals: Counter[str] = Counter()
    for activity in activities.values():
        totals.update(activity)
    for activity_name, total in sorted(totals.items()):
        values = {name: each[activity_name] for name, each in activities.items() if activity_name in each}
        scale, unit = (1e-6, "MB/s") if activity_name.endswith("_bytes") else (1, "cores")
        unit = "per s" if activity_name == "disk_reads" else unit
        highest = sorted(values, key=values.__getitem__, reverse=True)[:_LISTED_COUNT]
        yield (
            f"  {activity_name:<26}{scale * total:9.1f} {unit:<6}"
            f"median {scale * statistics.median(values.values()):.2f}; highest "
            + ", ".join(f"{name} {scale * values[name]:.2f}" for name in highest)
        )


def list_intervals(window: Window, progress: list[ProgressSample]) -> Iterator[tuple[str, float, float]]:
    """Yield a heading, a start time and an end time for the window and for each phase of its migration."""
    yield f"window of {window.duration_s:.0f} s", window.start_time, window.start_time + window.duration_s
    migration = window.migration
    if migration is None or migration.commit_s is None:
        return
    commit_time = window.start_time + migration.commit_s
    round_s = migration.commit_s - migration.round_start_s
    yield f"round of {round_s:.0f} s", commit_time - round_s, commit_time
    for phase, finish_times in find_finish_times(progress, migration.version).items():
        if finish_times:
            most_time, summary = summarize_finish_times(finish_times, commit_time)
            yield f"{phase}, from the commit: {summary}; up to 90%", commit_time, most_time
            yield f"{phase}: after 90%", most_time, max(finish_times.values())


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.time_budget", description=__doc__)
    parser.add_argument("run_directory", type=Path, help=f"with usage files, and {PROGRESS_FILE_NAME!r}")
    directory = parser.parse_args().run_directory
    window = msgspec.json.decode((directory / WINDOW_FILE_NAME).read_bytes(), type=Window)
    machines = {
        path.name.removeprefix("usage-"): read_usage_samples(path) for path in directory.glob("usage-*")
    }
    for heading, start_time, end_time in list_intervals(window, read_samples(directory)):
        print(heading, *format_activity(machines, start_time, end_time), sep="\n")


if __name__ == "__main__":
    main()
