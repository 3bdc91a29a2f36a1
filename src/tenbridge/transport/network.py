"""A process's endpoint: the methods it serves and the peers it calls."""

import asyncio
import ssl
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from typing import Any

from cryptography import x509

from tenbridge.config import OPERATOR, Consortium, ProcessConfig, split_address
from tenbridge.errors import AuthenticationError, ConfigurationError
from tenbridge.protocol.method import Identity, Method, ReplyT, RequestT
from tenbridge.security.tls import TrustStore
from tenbridge.transport.connection import Connection
from tenbridge.transport.flushing import Flusher
from tenbridge.transport.forwarding import CallForwarder
from tenbridge.transport.frames import WIRE_VERSIONS
from tenbridge.transport.peer import Peer
from tenbridge.transport.server import Dispatcher, IncomingCall, ServerConnection
from tenbridge.transport.site_client import SiteClient

__all__ = ["IncomingCall", "Network", "Peer", "SiteClient"]

RECONNECTION_STEP_S = 0.5


class Network:
    """`consortium`, `certificate` and `trust_store` are those of the last `update_trust`."""

    def __init__(self, config: ProcessConfig, consortium: Consortium) -> None:
        self.trust_store = TrustStore(consortium)
        self.identity = self.trust_store.read_identity(config)
        self.consortium = consortium
        self.flusher = Flusher()
        self._dispatcher = Dispatcher(self.identity, self.flusher)
        self._server: asyncio.AbstractServer | None = None
        self._peers: dict[str, Peer] = {}
        self._sites: dict[str, SiteClient] = {}
        self.update_trust(config, consortium)
        if self.identity.role == "node":
            CallForwarder(self._dispatcher, self._peers)

    def update_trust(self, config: ProcessConfig, consortium: Consortium) -> None:
        """Adopt the credentials and the members, and close every connection that is no longer trusted.

        After a ConfigurationError nothing has changed.
        """
        trust_store = TrustStore(consortium)
        if (identity := trust_store.read_identity(config)) != self.identity:
            raise ConfigurationError(f"the certificate is for {identity}, expected {self.identity}")
        if _get_placement(consortium, identity.site) != _get_placement(self.consortium, identity.site):
            raise ConfigurationError(f"the nodes and shards of site={identity.site!r} cannot change")
        endpoints = _list_endpoints(consortium)
        certificate = x509.load_pem_x509_certificate(config.certificate_file.read_bytes())
        server_context = trust_store.create_context(config, server_side=True)
        client_context = trust_store.create_context(config, server_side=False)
        for context in (server_context, client_context):
            context.set_alpn_protocols(list(WIRE_VERSIONS))

        # The store is updated in place, because handshakes and training rounds in progress refer to it.
        self.trust_store.update_members(consortium)
        self.consortium, self.certificate, self._server_context = consortium, certificate, server_context
        self._update_peers(endpoints, client_context)
        for connection in self._list_connections():
            try:
                self.trust_store.verify_certificate(connection.certificate)
            except AuthenticationError as error:
                connection.close_reason = str(error)
                connection.close()

    async def replace_connections(self) -> None:
        """Reconnect, so that no connection depends on an earlier certificate when that is revoked.

        The nth nodes of all sites are disconnected in the nth step, so calls fail over to the other nodes.
        """
        steps = {node.name: step for site in self.consortium.sites for step, node in enumerate(site.nodes)}
        own_step = steps.get(self.identity.name)
        connections_by_step: defaultdict[int, list[Connection]] = defaultdict(list)
        for connection in self._list_connections():
            step = steps.get(connection.remote_identity.name, 0) if own_step is None else own_step
            connections_by_step[step].append(connection)
        for step in range(max(connections_by_step, default=-1) + 1):
            for connection in connections_by_step[step]:
                connection.close()
            await asyncio.sleep(RECONNECTION_STEP_S)

    def _update_peers(self, endpoints: dict[Identity, str], context: ssl.SSLContext) -> None:
        """A removed peer or site stays known, closed, for the calls and rounds that still name it."""
        for peer in self._peers.values():
            if peer.identity not in endpoints:
                peer.close()
        for identity, address in endpoints.items():
            known_peer = self._peers.get(identity.name)
            if known_peer is None or known_peer.is_closed:
                self._peers[identity.name] = Peer(identity, address, self.trust_store, context, self.flusher)
            else:
                known_peer.update_endpoint(address, context)
        for site in self.consortium.sites:
            peers = [self._peers[node.name] for node in site.nodes]
            client = self._sites.get(site.name)
            if (
                client is None
                or client.peers != peers
                or [node.shards for node in client.entry.nodes] != [node.shards for node in site.nodes]
            ):
                self._sites[site.name] = SiteClient(site, peers)

    def _list_connections(self) -> list[Connection]:
        outgoing = [connection for peer in self._peers.values() for connection in peer.list_connections()]
        return [*self._dispatcher.connections, *outgoing]

    def get_peer(self, name: str) -> Peer:
        return self._peers[name]

    def get_site(self, name: str) -> SiteClient:
        return self._sites[name]

    def list_foreign_sites(self) -> list[str]:
        return [site.name for site in self.consortium.sites if site.name != self.identity.site]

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

    def watch_dropped_calls(
        self, method: Method[RequestT, Any], callback: Callable[[IncomingCall, RequestT], None]
    ) -> None:
        """Call `callback` for each request that a cancellation or congestion keeps from its handler."""
        self._dispatcher.drop_handlers[method.code] = callback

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


def _list_endpoints(consortium: Consortium) -> dict[Identity, str]:
    endpoints = [
        (Identity(OPERATOR, "coordinator", each.name), each.address) for each in consortium.coordinators
    ]
    for site in consortium.sites:
        endpoints += [(Identity(site.name, "node", node.name), node.address) for node in site.nodes]
    for name, count in Counter(identity.name for identity, _ in endpoints).items():
        if count > 1:
            raise ConfigurationError(f"name={name!r} occurs {count} times in the consortium file")
    return dict(endpoints)


def _get_placement(consortium: Consortium, site_name: str) -> list[tuple[str, tuple[int, ...]]]:
    return [
        (node.name, node.shards) for site in consortium.sites if site.name == site_name for node in site.nodes
    ]
