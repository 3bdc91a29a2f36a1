"""The first site of a local cluster: its nodes' cores, CPU time, stops and starts."""

import os
import signal
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from benchmarks.api import ClusterApi, wait_until
from benchmarks.cluster import LocalCluster, Process, is_running
from benchmarks.faults import send_signal

TIMEOUT_S = 1_800


class MeasuredSite:
    """Each node gets `cores_per_node` cores, like a machine of its own, or with 0 shares all cores."""

    def __init__(self, local: LocalCluster, api: ClusterApi, cores_per_node: int) -> None:
        self.site = api.cluster.sites[0]
        self._local = local
        self._api = api
        cores = sorted(os.sched_getaffinity(0))
        self._node_cores = {
            node.name: cores[index * cores_per_node :][:cores_per_node] or cores
            for index, node in enumerate(self.nodes)
        }
        self._other_cores = cores[len(self._node_cores) * cores_per_node :]
        for process in local.read_processes():
            _pin_process(process.pid, self._node_cores.get(process.name, self._other_cores))
        _pin_process(os.getpid(), self._other_cores)

    @property
    def nodes(self) -> list[Process]:
        processes = self._local.read_processes()
        return [each for each in processes if each.role == "node" and each.site == self.site.name]

    def read_cpu_seconds(self) -> Counter[str]:
        """Return the CPU time of the nodes' event loops and of their other threads."""
        seconds: Counter[str] = Counter()
        for node in self.nodes:
            loop_s = int(Path(f"/proc/{node.pid}/schedstat").read_text().split()[0]) / 1e9
            seconds["loop"] += loop_s
            for path in Path(f"/proc/{node.pid}/task").glob("*/schedstat"):
                with suppress(OSError):
                    seconds["threads"] += int(path.read_text().split()[0]) / 1e9
            seconds["threads"] -= loop_s
        return seconds

    def stop_nodes(self, nodes: Sequence[Process], signal_number: int = signal.SIGKILL) -> None:
        for node in nodes:
            send_signal(-node.pid, signal_number)
        wait_until(lambda: next((each.name for each in nodes if is_running(each.pid)), None), TIMEOUT_S)

    def start_node(self, node: Process) -> None:
        """The node inherits the cores of this thread, so its start takes no time from the other processes."""
        os.sched_setaffinity(0, self._node_cores[node.name])
        try:
            self._local.start_processes([node.name])
        finally:
            os.sched_setaffinity(0, self._other_cores)

    def wait_until_healthy(self) -> None:
        def find_problem() -> str | None:
            status = self._api.poll_status(self.site)
            return None if status and status["healthy"] else f"status={status}"

        wait_until(find_problem, TIMEOUT_S)


def _pin_process(pid: int | None, cores: Sequence[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            os.sched_setaffinity(int(thread.name), cores)
            for child in (thread / "children").read_text().split():
                _pin_process(int(child), cores)
