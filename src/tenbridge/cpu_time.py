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


def read_runnable_seconds() -> float:
    """Return this thread's CPU time, plus its waits for a core if the kernel records them."""
    try:
        wait_ns = int(Path("/proc/thread-self/schedstat").read_bytes().split()[1])
    except OSError:
        wait_ns = 0
    return time.thread_time() + wait_ns / 1e9
