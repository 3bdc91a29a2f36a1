"""Starts and replaces a gateway's child processes, and distributes the connections."""

import asyncio
import contextlib
import itertools
import logging
import socket
import sys
import time
from collections.abc import Callable

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.gateway.processes.channel import Channel
from tenbridge.gateway.processes.messages import RELEASE_CONNECTIONS, ChildState, MetricFamily
from tenbridge.gateway.processes.scaling import SAMPLE_INTERVAL_S, ProcessScaler
from tenbridge.protocol.method import Empty
from tenbridge.service import TaskSet
from tenbridge.web.server import HttpsServer

logger = logging.getLogger(__name__)

# A process takes seconds to start, so this many run without connections, ready for a step in the load.
SPARE_PROCESS_COUNT = 3
RESTART_DELAY_S = 1.0
# `report_age_s` is counted in the parent's samples, so a pause of the whole gateway does not count.
RECEIVE_TIMEOUT_S = 1.0
KILL_TIMEOUT_S = 60.0
STOP_TIMEOUT_S = 12.0


class ChildProcess:
    """`is_ready` is set once the child has connected to the sites and loaded the parent's models."""

    def __init__(self, process: asyncio.subprocess.Process, channel: Channel, handoff: socket.socket) -> None:
        self.process = process
        self.channel = channel
        self.state = ChildState()
        self.metrics: list[MetricFamily] = []
        self.large_body_bytes = 0
        self.is_ready = False
        self.report_age_s = 0.0
        self.sampled_cpu_s = 0.0
        self._handoff = handoff
        handoff.setblocking(False)

    @property
    def is_available(self) -> bool:
        return self.is_ready and self.report_age_s <= RECEIVE_TIMEOUT_S

    def transfer_connection(self, client_socket: socket.socket) -> bool:
        """Return False, and leave `client_socket` open, if the child accepts no connection now."""
        try:
            socket.send_fds(self._handoff, [b"\0"], [client_socket.fileno()])
        except OSError:
            return False
        client_socket.close()
        return True


class ProcessPool:
    """New connections go in rotation to the parent's `server` and to the active children."""

    def __init__(
        self,
        min_processes: int,
        max_processes: int,
        server: HttpsServer,
        tasks: TaskSet,
        on_start: Callable[[ChildProcess, TaskSet], None],
        on_exit: Callable[[ChildProcess], None],
    ) -> None:
        """`on_start` also receives a set of tasks that ends with the child."""
        self.children: list[ChildProcess] = []
        self.active_children: list[ChildProcess] = []
        self._max_processes = max_processes
        self._server = server
        self._tasks = tasks
        self._on_start = on_start
        self._on_exit = on_exit
        self._scaler = ProcessScaler(min_processes)
        self._connection_numbers = itertools.count()
        self._supervisors: list[asyncio.Task[None]] = []
        self._is_stopping = False
        self._sample_time, self._sampled_cpu_s = read_clock(), time.thread_time()
        if max_processes > 1:
            server.dispatch_connection = self._dispatch_connection
            tasks.run_periodically(self._scale_processes, SAMPLE_INTERVAL_S, "scale gateway processes")

    async def stop_children(self) -> None:
        """Let the children drain their connections and deliver their audit records."""
        self._is_stopping = True
        children = list(self.children)
        for child in children:
            with contextlib.suppress(ProcessLookupError):
                child.process.terminate()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STOP_TIMEOUT_S):
                for child in children:
                    await child.process.wait()
        for supervisor in self._supervisors:
            supervisor.cancel()
        await asyncio.gather(*self._supervisors, return_exceptions=True)

    def _dispatch_connection(self, client_socket: socket.socket) -> None:
        index = next(self._connection_numbers) % (len(self.active_children) + 1)
        if index == 0 or not self.active_children[index - 1].transfer_connection(client_socket):
            self._server.serve_connection(client_socket)

    async def _scale_processes(self) -> None:
        for child in self.children:
            child.report_age_s += SAMPLE_INTERVAL_S
            if child.report_age_s > KILL_TIMEOUT_S and child.process.returncode is None:
                child.process.kill()
        available = [child for child in self.children if child.is_available]
        available.sort(key=lambda child: child not in self.active_children)
        self._scaler.record_utilization(self._measure_utilization(), 1 + len(available))
        self._activate_children(available[: self._scaler.active_count - 1])
        process_count = min(self._scaler.active_count + SPARE_PROCESS_COUNT, self._max_processes)
        while 1 + len(self._supervisors) < process_count:
            self._supervisors.append(
                self._tasks.run_periodically(self._run_child, RESTART_DELAY_S, "run a child process")
            )

    def _measure_utilization(self) -> float:
        now, own_cpu_s = read_clock(), time.thread_time()
        cpu_s, elapsed_s = own_cpu_s - self._sampled_cpu_s, now - self._sample_time
        self._sample_time, self._sampled_cpu_s = now, own_cpu_s
        for child in self.children:
            if child in self.active_children:
                cpu_s += child.state.loop_cpu_s - child.sampled_cpu_s
            child.sampled_cpu_s = child.state.loop_cpu_s
        return cpu_s / max(elapsed_s, SAMPLE_INTERVAL_S)

    def _activate_children(self, children: list[ChildProcess]) -> None:
        """Have clients reconnect, so that the open connections are spread over the new set of processes."""
        previous_children, self.active_children = self.active_children, children
        if children == previous_children:
            return
        logger.info("serving connections in process_count=%d", 1 + len(children))
        has_grown = any(child not in previous_children for child in children)
        if has_grown:
            self._server.release_connections()
        for child in previous_children:
            if has_grown or child not in children:
                child.channel.notify(RELEASE_CONNECTIONS, Empty())

    async def _run_child(self) -> None:
        if self._is_stopping:
            return
        own_socket, child_socket = socket.socketpair()
        handoff, child_handoff = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with own_socket, handoff:
            with child_socket, child_handoff:
                descriptors = (child_socket.fileno(), child_handoff.fileno())
                arguments = ("-P", "-m", "tenbridge.gateway.processes.child", *map(str, descriptors))
                process = await asyncio.create_subprocess_exec(
                    sys.executable, *arguments, pass_fds=descriptors
                )
            tasks = TaskSet()
            child = ChildProcess(process, Channel(tasks), handoff)
            self.children.append(child)
            try:
                self._on_start(child, tasks)
                await child.channel.attach_socket(own_socket)
                await process.wait()
                await child.channel.closed.wait()
            finally:
                if process.returncode is None:
                    process.kill()
                self.children.remove(child)
                self._on_exit(child)
                await tasks.close()
        if not self._is_stopping:
            raise UnavailableError(f"pid={process.pid} ended with exit_code={process.returncode}")
