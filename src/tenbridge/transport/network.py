"""A process's endpoint: the methods it serves and the peers it calls."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from tenbridge.config import OPERATOR, Consortium, ProcessConfig, split_address
from tenbridge.errors import ConfigurationError
from tenbridge.protocol.method import Identity, Method, ReplyT, RequestT
from tenbridge.security.tls import TrustStore
from tenbridge.transport.frames import WIRE_PROTOCOL
from tenbridge.transport.peer import Peer
from tenbridge.transport.server import Dispatcher, IncomingCall, ServerConnection
from tenbridge.transport.site_client import SiteClient

__all__ = ["IncomingCall", "Network", "Peer", "SiteClient"]


class Network:
    def __init__(self, config: ProcessConfig, consortium: Consortium) -> None:
        self.trust_store = TrustStore(consortium)
        self.identity = self.trust_store.read_identity(config)
        self._dispatcher = Dispatcher(self.identity)
        self._server: asyncio.AbstractServer | None = None
        self._server_context = self.trust_store.create_context(config, server_side=True)
        client_context = self.trust_store.create_context(config, server_side=False)
        for context in (self._server_context, client_context):
            context.set_alpn_protocols([WIRE_PROTOCOL])

        endpoints = [
            (Identity(OPERATOR, "coordinator", entry.name), entry.address)
            for entry in consortium.coordinators
        ]
        for site in consortium.sites:
            endpoints += [(Identity(site.name, "node", node.name), node.address) for node in site.nodes]
        self._peers: dict[str, Peer] = {}
        for identity, address in endpoints:
            if identity.name in self._peers:
                raise ConfigurationError(f"name={identity.name!r} occurs twice in the consortium file")
            self._peers[identity.name] = Peer(identity, address, self.trust_store, client_context)
        self._sites = {
            site.name: SiteClient(site, [self._peers[node.name] for node in site.nodes])
            for site in consortium.sites
        }

    def get_peer(self, name: str) -> Peer:
        return self._peers[name]

    def get_site(self, name: str) -> SiteClient:
        return self._sites[name]

    def register(
        self, method: Method[RequestT, ReplyT], handler: Callable[[Identity, RequestT], Awaitable[ReplyT]]
    ) -> None:
        """Serve each call in a task, which is cancelled at the deadline or when the caller stops waiting."""
        self._dispatcher.add_coroutine(method, handler)

    def register_callback(
        self, method: Method[RequestT, Any], handler: Callable[[IncomingCall, RequestT], None]
    ) -> None:
        """Serve each call without a task. The handler must end the call, now or later."""
        self._dispatcher.add_callback(method, handler)

    def watch_sender_clocks(self, callback: Callable[[str, float], None]) -> None:
        """Call `callback(sender, clock)` before each incoming request is handled."""
        self._dispatcher.on_sender_clock = callback

    async def listen(self, address: str) -> None:
        host, port = split_address(address)
        try:
            self._server = await asyncio.get_running_loop().create_server(
                lambda: ServerConnection(self.trust_store, self._server_context, self._dispatcher),
                host,
                port,
                backlog=1024,
            )
        except OSError as error:
            raise ConfigurationError(f"listen_address={address!r}: {error}") from error

    def close(self) -> None:
        if self._server is not None:
            self._server.close()
        for connection in list(self._dispatcher.connections):
            connection.close()
        for peer in self._peers.values():
            peer.close()
