"""Starts and replaces a gateway's child processes, and distributes the connections."""

import asyncio
import contextlib
import itertools
import logging
import math
import socket
import sys
from collections.abc import Callable

from tenbridge.config import Consortium, GatewayConfig, split_address
from tenbridge.errors import UnavailableError
from tenbridge.gateway.processes.channel import Channel
from tenbridge.gateway.processes.messages import RELEASE_CONNECTIONS, ChildState, MetricFamily
from tenbridge.protocol.method import Empty
from tenbridge.service import TaskSet
from tenbridge.web.server import HttpsServer

logger = logging.getLogger(__name__)

# Each process batches its own searches, so each further one adds messages at all sites.
MAX_DEFAULT_PROCESS_COUNT = 4
SAMPLE_INTERVAL_S = 0.25
RESTART_DELAY_S = 1.0
# `report_age_s` is counted in the parent's samples, so a pause of the whole gateway does not count.
RECEIVE_TIMEOUT_S = 1.0
KILL_TIMEOUT_S = 60.0
STOP_TIMEOUT_S = 12.0


def compute_process_count(config: GatewayConfig, consortium: Consortium, core_count: int) -> int:
    if config.max_processes is not None:
        return config.max_processes
    hosts = {split_address(node.address)[0] for site in consortium.sites for node in site.nodes}
    # The other processes of a consortium on one machine already occupy its cores.
    own_core_count = 1 if len(hosts) == 1 else math.ceil(core_count * config.cpu_share)
    return max(config.min_processes, min(own_core_count, MAX_DEFAULT_PROCESS_COUNT))


class ChildProcess:
    """`is_ready` is set once the child has connected to the sites and loaded the parent's models."""

    def __init__(self, process: asyncio.subprocess.Process, channel: Channel, handoff: socket.socket) -> None:
        self.process = process
        self.channel = channel
        self.state = ChildState()
        self.metrics: list[MetricFamily] = []
        self.large_body_bytes = 0
        self.is_ready = self.has_served = False
        self.report_age_s = 0.0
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
        process_count: int,
        server: HttpsServer,
        tasks: TaskSet,
        on_start: Callable[[ChildProcess, TaskSet], None],
        on_exit: Callable[[ChildProcess], None],
    ) -> None:
        """`on_start` also receives a set of tasks that ends with the child."""
        self.children: list[ChildProcess] = []
        self.active_children: list[ChildProcess] = []
        self._server = server
        self._on_start = on_start
        self._on_exit = on_exit
        self._connection_numbers = itertools.count()
        self._is_stopping = False
        self._supervisors = [
            tasks.run_periodically(self._run_child, RESTART_DELAY_S, "run a child process")
            for _ in range(process_count - 1)
        ]
        if process_count > 1:
            server.dispatch_connection = self._dispatch_connection
            tasks.run_periodically(self._check_children, SAMPLE_INTERVAL_S, "check child processes")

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

    async def _check_children(self) -> None:
        for child in self.children:
            child.report_age_s += SAMPLE_INTERVAL_S
            if child.report_age_s > KILL_TIMEOUT_S and child.process.returncode is None:
                child.process.kill()
        self._activate_children([child for child in self.children if child.is_available])

    def _activate_children(self, children: list[ChildProcess]) -> None:
        """After a child's start, have clients reconnect, so that the open connections are spread again.

        A child that was only silent keeps its connections, since the handshakes would add to an overload.
        """
        if children != self.active_children:
            logger.info("serving connections in process_count=%d", 1 + len(children))
        self.active_children = children
        if all(child.has_served for child in children):
            return
        self._server.release_connections()
        for child in children:
            if child.has_served:
                child.channel.notify(RELEASE_CONNECTIONS, Empty())
            child.has_served = True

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
