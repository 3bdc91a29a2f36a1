"""Sockets that the event loop watches as one, so that one system call pauses or resumes them all."""

import asyncio
import select
from collections.abc import Callable


class SocketSet:
    """Calls `handle_readiness` while a socket is readable, unless paused. `poll_sockets` works regardless."""

    def __init__(self, handle_readiness: Callable[[], None]) -> None:
        # The loop watches `_switch`. Adding an epoll set to another takes a machine-wide kernel lock.
        self._sockets, self._switch = select.epoll(), select.epoll()
        self._switch.register(self._sockets, select.EPOLLIN)
        # Takes a timeout and the maximum number of events, and returns (descriptor, event mask) pairs.
        self.poll_sockets = self._sockets.poll
        asyncio.get_running_loop().add_reader(self._switch.fileno(), handle_readiness)

    def add_socket(self, descriptor: int) -> None:
        self._sockets.register(descriptor, select.EPOLLIN)

    def remove_socket(self, descriptor: int) -> None:
        self._sockets.unregister(descriptor)

    def pause_events(self) -> None:
        """An event that the loop has collected already is still delivered."""
        self._switch.modify(self._sockets, 0)

    def resume_events(self) -> None:
        self._switch.modify(self._sockets, select.EPOLLIN)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._switch.fileno())
        self._switch.close()
        self._sockets.close()
