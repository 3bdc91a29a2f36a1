"""Loopback ports for local clusters.

Ports lie below the ephemeral range, so no outgoing connection takes the port of a stopped process.
A cluster owns whole blocks of ports. A block is taken while any of its ports is in use or in TIME_WAIT,
so running processes protect the ports of stopped ones. Until they listen, the launcher holds a lock
on the block: an abstract Unix socket name, which the kernel releases when the launcher exits.
"""

import random
import socket
from collections.abc import Iterable
from pathlib import Path
from typing import Self

from tenbridge.errors import UnavailableError

LOOPBACK_HOST = "127.0.0.1"

_FIRST_PORT = 10_240
_BLOCK_SIZE = 32
_EPHEMERAL_RANGE_FILE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_DEFAULT_FIRST_EPHEMERAL_PORT = 32_768


def is_port_free(port: int, *, ignore_time_wait: bool) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, ignore_time_wait)
        try:
            probe.bind((LOOPBACK_HOST, port))
        except OSError:
            return False
    return True


def is_port_listening(port: int) -> bool:
    with socket.socket() as probe:
        probe.settimeout(1)
        return probe.connect_ex((LOOPBACK_HOST, port)) == 0


class PortReservation:
    """Holds block locks until the `with` statement ends."""

    def __init__(self) -> None:
        self._locks: dict[int, socket.socket] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for lock in self._locks.values():
            lock.close()

    def allocate_ports(self, port_count: int) -> list[int]:
        port_range = range(_FIRST_PORT, _get_port_limit() - _BLOCK_SIZE + 1, _BLOCK_SIZE)
        blocks: list[range] = []
        for start in random.SystemRandom().sample(port_range, len(port_range)):
            block = range(start, start + _BLOCK_SIZE)
            if self._lock_block(start) and all(is_port_free(port, ignore_time_wait=False) for port in block):
                blocks.append(block)
            if len(blocks) * _BLOCK_SIZE >= port_count:
                # Interleaving gives every block many processes, so that a few stopped ones cannot free it.
                return [port for ports in zip(*blocks, strict=True) for port in ports][:port_count]
        raise UnavailableError(
            f"port_count={port_count} exceeds the free ports from {port_range.start} to {port_range.stop}"
        )

    def protect_ports(self, ports: Iterable[int]) -> None:
        """Keep other launchers away from the blocks of a cluster that is restarting."""
        for start in {port - port % _BLOCK_SIZE for port in ports}:
            self._lock_block(start)

    def _lock_block(self, start: int) -> bool:
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind(f"\0tenbridge-ports-{start}")
        except OSError:
            lock.close()
            return False
        self._locks[start] = lock
        return True


def _get_port_limit() -> int:
    first_ephemeral_port = int(_EPHEMERAL_RANGE_FILE.read_text().split()[0])
    # Some hosts make nearly all ports ephemeral. No port is safe there, so any range is as good.
    return first_ephemeral_port if first_ephemeral_port >= 15_000 else _DEFAULT_FIRST_EPHEMERAL_PORT
