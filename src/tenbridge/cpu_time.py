"""The CPU time of a child process, which tells a slow child from a stalled one."""

import os
from pathlib import Path


def read_cpu_seconds(pid: int) -> float:
    """Return 0 for a process that has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return 0.0
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
