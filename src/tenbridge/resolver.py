"""Resolves host names so that a slow name delays no other.

libuv runs two lookups at a time and cannot cancel one, so retries of one slow name would fill its queue.
"""

import asyncio
import ipaddress
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

import uvloop

ProtocolT = TypeVar("ProtocolT", bound=asyncio.BaseProtocol)

# A name that was resolved before uses those addresses if its lookup takes longer than this.
MAX_REFRESH_WAIT_S = 1.0

_AddressInfo = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


class _Query:
    """The lookups with one set of `getaddrinfo` arguments. At most one runs, in a thread of its own."""

    def __init__(self, arguments: tuple[Any, ...]) -> None:
        self._arguments = arguments
        self._lookup: Future[list[_AddressInfo]] | None = None
        self._last_addresses: list[_AddressInfo] = []

    async def resolve_addresses(self) -> list[_AddressInfo]:
        if self._lookup is None or self._lookup.done():
            self._lookup = Future()
            # One caller's cancellation must not cancel the lookup of the others.
            self._lookup.set_running_or_notify_cancel()
            thread = threading.Thread(target=self._run_lookup, args=(self._lookup,), name="DNS", daemon=True)
            try:
                thread.start()
            except RuntimeError as error:
                # A lookup that stayed pending would block this name permanently.
                self._lookup.set_exception(socket.gaierror(socket.EAI_AGAIN, f"no lookup thread: {error}"))
        try:
            async with asyncio.timeout(MAX_REFRESH_WAIT_S if self._last_addresses else None):
                return await asyncio.wrap_future(self._lookup)
        except OSError:
            if not self._last_addresses:
                raise
            return self._last_addresses

    def _run_lookup(self, lookup: Future[list[_AddressInfo]]) -> None:
        try:
            self._last_addresses = list(socket.getaddrinfo(*self._arguments))
        except UnicodeError as error:
            lookup.set_exception(socket.gaierror(socket.EAI_NONAME, f"invalid host name: {error}"))
        except OSError as error:
            # Any other failure is the name server's answer, so the former addresses no longer hold.
            if error.errno != socket.EAI_AGAIN:
                self._last_addresses = []
            lookup.set_exception(error)
        else:
            lookup.set_result(self._last_addresses)


# The hosts come from configuration files, so their number is bounded.
_queries: dict[tuple[Any, ...], _Query] = {}


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


async def resolve_addresses(
    host: Any, port: Any, *, family: int = 0, type: int = 0, proto: int = 0, flags: int = 0
) -> list[_AddressInfo]:
    """Like `socket.getaddrinfo`, but a name keeps its last addresses while its name server is silent."""
    arguments = (host, port, family, type, proto, flags)
    if _is_ip_address(host):
        return list(socket.getaddrinfo(*arguments))
    return await _queries.setdefault(arguments, _Query(arguments)).resolve_addresses()


async def open_connection(create_protocol: Callable[[], ProtocolT], host: str, port: int) -> ProtocolT:
    """Try each address of `host`. uvloop's `create_connection` would resolve a name through libuv."""
    addresses = [host]
    if not _is_ip_address(host):
        addresses = [each[4][0] for each in await resolve_addresses(host, port, type=socket.SOCK_STREAM)]
    loop = asyncio.get_running_loop()
    for address in addresses[:-1]:
        try:
            return (await loop.create_connection(create_protocol, address, port))[1]
        except OSError:
            continue
    return (await loop.create_connection(create_protocol, addresses[-1], port))[1]


class ResolvingLoop(uvloop.Loop):
    """aiohttp's clients, which reach etcd, the OIDC issuer and the leading coordinator, call this method."""

    getaddrinfo = staticmethod(resolve_addresses)  # type: ignore[assignment]
