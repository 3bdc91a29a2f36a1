"""What one Linux machine's time went to: cumulative counters from /proc, and their rates over an interval."""

import contextlib
import os
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_SECTOR_BYTES = 512
# The columns of the first line of /proc/stat.
_CPU_STATES = ("user", "user", "kernel", "idle", "disk_wait", "kernel", "kernel", "stolen")


def read_machine_counters(server_roles: Mapping[int, str]) -> dict[str, float]:
    """Return seconds, bytes and reads. `server_roles` is keyed by pid; a main thread is the event loop."""
    counters: Counter[str] = Counter()
    for state, ticks in zip(_CPU_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        counters[f"{state}_s"] += int(ticks) / _TICKS_PER_S
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if Path("/sys/block", fields[2], "device").exists():
            counters["disk_reads"] += int(fields[3])
            counters["disk_read_bytes"] += int(fields[5]) * _SECTOR_BYTES
            counters["disk_written_bytes"] += int(fields[9]) * _SECTOR_BYTES
            counters["disk_busy_s"] += int(fields[12]) / 1000
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, values = line.partition(":")
        if Path("/sys/class/net", interface.strip(), "device").exists():
            counters["sent_bytes"] += int(values.split()[8])
    for pid, role in server_roles.items():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            running_ns, runnable_ns, _ = Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()
            counters[f"{role}_loop_s"] += int(running_ns) / 1e9
            counters[f"{role}_loop_runnable_s"] += int(runnable_ns) / 1e9
    return {name: round(value, 2) for name, value in counters.items()}


def count_core_seconds(counters: Mapping[str, float]) -> float:
    return sum(counters[f"{state}_s"] for state in set(_CPU_STATES))
