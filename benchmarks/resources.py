"""CPU, memory and disk use of the processes on this machine, read from /proc."""

import contextlib
import os
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import msgspec
from msgspec import Struct

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


class ResourceUsage(Struct, kw_only=True):
    """Resident bytes count a mapped file once for each process that maps it; anonymous bytes omit files.

    `stolen_s` is the CPU time that the hypervisor withheld from the whole machine.
    """

    cpu_s: dict[str, float]
    stolen_s: float = 0.0
    peak_resident_bytes: int
    peak_anonymous_bytes: int


class UsageSample(Struct):
    """A line of a usage file: what one machine's servers have used up to the Unix time `time`.

    `machine` holds the counters of machine_counters.py.
    """

    time: float
    usage: ResourceUsage
    machine: dict[str, float] = {}


class ResourceMonitor:
    """Follows the processes in `server_roles`, keyed by pid, and their children."""

    def __init__(self, server_roles: Mapping[int, str], driver_pids: Iterable[int] = ()) -> None:
        self._server_roles = server_roles
        self._driver_pids = set(driver_pids)
        self._ticks: Counter[tuple[int, str]] = Counter()
        self._peak_resident_pages = self._peak_anonymous_pages = 0
        self.take_sample()
        self._initial_ticks = self._ticks.copy()
        self._initial_stolen_ticks = self._stolen_ticks

    def take_sample(self) -> None:
        ticks: Counter[tuple[int, str]] = Counter()
        resident_pages = anonymous_pages = 0
        for pid, fields in _read_process_statistics():
            parent, own, reaped = int(fields[1]), sum(map(int, fields[11:13])), sum(map(int, fields[13:15]))
            if pid in self._driver_pids:
                ticks[pid, "driver"] = own
                continue
            if pid in self._server_roles:
                ticks[pid, self._server_roles[pid]] = own
                ticks[pid, self._get_child_role(pid)] += reaped
            elif parent in self._server_roles:
                ticks[parent, self._get_child_role(parent)] += own + reaped
            else:
                continue
            with contextlib.suppress(OSError):
                resident, file_backed = map(int, Path(f"/proc/{pid}/statm").read_bytes().split()[1:3])
                resident_pages += resident
                anonymous_pages += resident - file_backed
        self._stolen_ticks = int(Path("/proc/stat").read_bytes().split(maxsplit=9)[8])
        # The maximum keeps the last reading of a process that has exited.
        self._ticks |= ticks
        self._peak_resident_pages = max(self._peak_resident_pages, resident_pages)
        self._peak_anonymous_pages = max(self._peak_anonymous_pages, anonymous_pages)

    def _get_child_role(self, pid: int) -> str:
        return "gateway" if self._server_roles[pid] == "gateway" else "worker"

    def get_usage(self) -> ResourceUsage:
        """Use between the construction of the monitor and its last sample."""
        cpu_s: dict[str, float] = {}
        for (_, role), ticks in (self._ticks - self._initial_ticks).items():
            cpu_s[role] = cpu_s.get(role, 0) + ticks / _TICKS_PER_S
        return ResourceUsage(
            cpu_s=cpu_s,
            stolen_s=(self._stolen_ticks - self._initial_stolen_ticks) / _TICKS_PER_S,
            peak_resident_bytes=self._peak_resident_pages * _PAGE_BYTES,
            peak_anonymous_bytes=self._peak_anonymous_pages * _PAGE_BYTES,
        )


def read_usage_samples(path: Path) -> list[UsageSample]:
    return msgspec.json.Decoder(UsageSample).decode_lines(path.read_bytes().rpartition(b"\n")[0])


def select_interval_ends(samples: list[UsageSample], start_time: float, end_time: float) -> list[UsageSample]:
    return [min(samples, key=lambda sample: abs(sample.time - each)) for each in (start_time, end_time)]


def sum_usage(paths: Iterable[Path], start_time: float, duration_s: float) -> ResourceUsage:
    """Add up the usage files of several machines, from the samples nearest to the ends of the window."""
    total = ResourceUsage(cpu_s={}, peak_resident_bytes=0, peak_anonymous_bytes=0)
    for path in paths:
        ends = select_interval_ends(read_usage_samples(path), start_time, start_time + duration_s)
        first, last = (sample.usage for sample in ends)
        for role, seconds in last.cpu_s.items():
            total.cpu_s[role] = total.cpu_s.get(role, 0) + seconds - first.cpu_s.get(role, 0)
        total.stolen_s += last.stolen_s - first.stolen_s
        total.peak_resident_bytes += last.peak_resident_bytes
        total.peak_anonymous_bytes += last.peak_anonymous_bytes
    return total


def _read_process_statistics() -> Iterator[tuple[int, list[bytes]]]:
    """Each pid with the fields of /proc/PID/stat that follow the command name."""
    for name in filter(str.isdecimal, os.listdir("/proc")):
        try:
            yield int(name), Path(f"/proc/{name}/stat").read_bytes().rpartition(b") ")[2].split()
        except OSError:
            continue


def measure_directory_bytes(directory: Path) -> int:
    """Allocated bytes, so that the holes of sparse files do not count."""
    total = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(os.path.join(parent, name)).st_blocks * 512
    return total
