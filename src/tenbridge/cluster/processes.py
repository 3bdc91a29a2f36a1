"""Starting, finding and stopping process groups that outlive the launcher.

A recorded pid may have been reused. So every process carries a marker in its environment, which its
children inherit, and a group is signalled only while one of its members has that marker.
"""

import os
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tenbridge.cluster.services import OPEN_FILE_LIMIT, PROCESS_ENVIRONMENT
from tenbridge.errors import UnavailableError

_MARKER_VARIABLE = "TENBRIDGE_PROCESS"
_KILL_TIMEOUT_S = 30
_EXEC_TIMEOUT_S = 2
_MAX_ENVIRONMENT_BYTES = 2 << 20
_POLL_INTERVAL_S = 0.05
# Many processes on one machine wake with cold TLBs, so their heaps use huge pages (journal/burst-cost.md).
_HEAP_ENVIRONMENT = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
if sys.version_info >= (3, 13):
    _HEAP_ENVIRONMENT |= {"PYTHONMALLOC": "mimalloc", "MIMALLOC_ALLOW_LARGE_OS_PAGES": "1"}


class ProcessGroup(NamedTuple):
    pid: int
    marker: str

    def is_leader_running(self) -> bool:
        return _has_marker(self.pid, self.marker)


def poll_until(condition: Callable[[], bool], timeout_s: float, interval_s: float = _POLL_INTERVAL_S) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def spawn_process(command: Sequence[str], marker: str, log_file: Path) -> subprocess.Popen[bytes]:
    """Start `command` as the leader of a new process group, with its output appended to `log_file`.

    All stay in one session: the scheduler compares the priorities of workers and servers only within one.
    """
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (max(soft_limit, min(hard_limit, OPEN_FILE_LIMIT)), hard_limit)
    )
    with log_file.open("ab") as log:
        process = subprocess.Popen(
            command,
            env={**os.environ, **PROCESS_ENVIRONMENT, **_HEAP_ENVIRONMENT, _MARKER_VARIABLE: marker},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            process_group=0,
        )
    # Popen returns during execve, slightly before the kernel exposes the new environment.
    try:
        poll_until(
            lambda: _has_marker(process.pid, marker) or process.poll() is not None, 5, interval_s=0.001
        )
    except BaseException:
        process.kill()
        raise
    return process


def signal_groups(groups: Iterable[ProcessGroup], signal_number: int) -> dict[int, int]:
    """Signal the groups that still exist, even without their leader. Return their members' group ids."""
    markers = dict(groups)
    members = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        group_id = _get_group_id(pid)
        if group_id is not None and group_id in markers and _has_marker(pid, markers[group_id]):
            members[pid] = group_id
    for group_id in set(members.values()):
        with suppress(ProcessLookupError):
            os.killpg(group_id, signal_number)
    return members


def stop_groups(groups: Sequence[ProcessGroup], grace_period_s: float) -> None:
    """Terminate the groups, paused or not, kill what outlives `grace_period_s`, and wait for the exits."""
    members: dict[int, int] = {}

    def have_members_exited() -> bool:
        return all(_get_group_id(pid) != group_id for pid, group_id in members.items())

    if grace_period_s > 0:
        members |= signal_groups(groups, signal.SIGTERM)
        signal_groups(groups, signal.SIGCONT)
        poll_until(have_members_exited, grace_period_s)
    members |= signal_groups(groups, signal.SIGKILL)
    if not poll_until(have_members_exited, _KILL_TIMEOUT_S):
        raise UnavailableError(f"one of pids={sorted(members)} still runs {_KILL_TIMEOUT_S} s after SIGKILL")


def _has_marker(pid: int, marker: str) -> bool:
    """The environment reads as empty during execve: at a start, and when a node restarts itself."""
    environment = b""

    def read_environment() -> bool:
        nonlocal environment
        # One unbuffered read, because an execve between two reads would truncate the result.
        try:
            with open(f"/proc/{pid}/environ", "rb", buffering=0) as file:
                environment = file.read(_MAX_ENVIRONMENT_BYTES)
        except OSError:
            return True
        return bool(environment) or _get_group_id(pid) is None

    poll_until(read_environment, _EXEC_TIMEOUT_S, interval_s=0.001)
    return os.fsencode(f"{_MARKER_VARIABLE}={marker}") in environment.split(b"\0")


def _get_group_id(pid: int) -> int | None:
    """Return None once all threads of the process have exited, which releases its ports and file locks."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    state, group_id, thread_count = fields[0], int(fields[2]), int(fields[17])
    return None if state in b"ZX" and thread_count <= 1 else group_id
