"""CPU time: a child's tells a slow child from a stalled one, and a thread's how busy its event loop is."""

import os
import time
from pathlib import Path


def read_cpu_seconds(pid: int) -> float:
    """Return 0 for a process that has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return 0.0
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_waiting_seconds() -> float:
    """Return the time that this thread has waited for a core, or 0 unless the kernel records it."""
    try:
        return int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
    except OSError:
        return 0.0


def read_runnable_seconds() -> float:
    """Return this thread's CPU time, plus its waits for a core."""
    return time.thread_time() + read_waiting_seconds()
