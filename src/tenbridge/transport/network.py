"""A process's endpoint: the methods it serves and the peers it calls."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import Any

from cryptography import x509
from msgspec.structs import replace

from tenbridge.config import OPERATOR, Consortium, ProcessConfig, SiteEntry, split_address
from tenbridge.errors import AuthenticationError, ConfigurationError
from tenbridge.protocol.method import Identity, Method, ReplyT, RequestT
from tenbridge.protocol.placement import SitePlacement, create_placement
from tenbridge.security.tls import TrustStore
from tenbridge.transport.connection import Connection
from tenbridge.transport.flushing import Flusher
from tenbridge.transport.forwarding import CallForwarder
from tenbridge.transport.frames import WIRE_VERSIONS
from tenbridge.transport.peer import Peer
from tenbridge.transport.server import Dispatcher, IncomingCall, ServerConnection
from tenbridge.transport.site_client import SiteClient

__all__ = ["IncomingCall", "Network", "Peer", "SiteClient"]

DRAIN_POLL_INTERVAL_S = 0.01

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
        self.learned_placements: dict[str, SitePlacement] = {}
        # Receives the name of a site whose serving nodes a new placement has changed.
        self.on_routes_change: Callable[[str], None] = lambda site_name: None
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
        if identity.role != "coordinator":
            _check_own_entry(self.consortium.get_site(identity.site), consortium.get_site(identity.site))
        _list_endpoints(consortium)
        certificate = x509.load_pem_x509_certificate(config.certificate_file.read_bytes())
        server_context = trust_store.create_context(config, server_side=True)
        client_context = trust_store.create_context(config, server_side=False)
        for context in (server_context, client_context):
            context.set_alpn_protocols(list(WIRE_VERSIONS))

        # The store is updated in place, because handshakes and training rounds in progress refer to it.
        self.trust_store.update_members(consortium)
        self.consortium, self.certificate, self._server_context = consortium, certificate, server_context
        self._client_context = client_context
        self._update_peers()
        for connection in self._list_connections():
            try:
                self.trust_store.verify_certificate(connection.certificate)
            except AuthenticationError as error:
                connection.close_reason = str(error)
                connection.close()

    def adopt_placement(self, site_name: str, placement: SitePlacement) -> None:
        """Route by `placement`, unless the consortium file has a newer one or another shard count."""
        self.consortium.get_site(site_name)
        self.learned_placements[site_name] = placement
        previous_peers = {name: site.serving_peers for name, site in self._sites.items()}
        self._update_peers()
        for name, site in self._sites.items():
            if site.serving_peers != previous_peers[name]:
                self.on_routes_change(name)

    async def replace_connections(self) -> None:
        """Reconnect, so that no connection depends on an earlier certificate when that is revoked.

        The nth nodes of all sites are disconnected in the nth step, so calls fail over to the other nodes.
        """
        steps = {peer.name: step for site in self._sites.values() for step, peer in enumerate(site.peers)}
        own_step = steps.get(self.identity.name)
        connections_by_step: defaultdict[int, list[Connection]] = defaultdict(list)
        for connection in self._list_connections():
            step = steps.get(connection.remote_identity.name, 0) if own_step is None else own_step
            connections_by_step[step].append(connection)
        for step in range(max(connections_by_step, default=-1) + 1):
            for connection in connections_by_step[step]:
                connection.close()
            await asyncio.sleep(RECONNECTION_STEP_S)

    def _select_placement(self, entry: SiteEntry) -> SitePlacement:
        learned = self.learned_placements.get(entry.name)
        if learned and learned.revision >= max(entry.placement_revision, 1):
            return learned if learned.shard_count == entry.shard_count else create_placement(entry)
        return create_placement(entry)

    def _update_peers(self) -> None:
        """A removed peer or site stays known, closed, for the calls and rounds that still name it.

        No one checks that the names of two sites' added nodes differ. The own site keeps such a name, and
        after it the consortium file, so a member cannot take over another's routes.
        """
        placements = {site.name: self._select_placement(site) for site in self.consortium.sites}
        entries = [placements[site.name].update_entry(site) for site in self.consortium.sites]
        own_entries = [entry for entry in entries if entry.name == self.identity.site]
        endpoints = _list_node_endpoints(entries) | _list_endpoints(self.consortium)
        endpoints |= _list_node_endpoints(own_entries)
        # A former node that only the consortium file lists gets an idle peer, which does not reconnect.
        former_names = {peer.name for site in self._sites.values() for peer in site.peers}
        former_names -= {node.name for entry in entries for node in entry.nodes}
        for name, peer in self._peers.items():
            if name in former_names or name not in endpoints or endpoints[name][0] != peer.identity:
                peer.close()
        for name, (identity, address) in endpoints.items():
            if name not in self._peers or self._peers[name].is_closed:
                self._peers[name] = Peer(
                    identity, address, self.trust_store, self._client_context, self.flusher
                )
            else:
                self._peers[name].update_endpoint(address, self._client_context)
        for entry in entries:
            nodes = tuple(node for node in entry.nodes if endpoints[node.name][0].site == entry.name)
            arguments = (
                replace(entry, nodes=nodes),
                [self._peers[each.name] for each in nodes],
                placements[entry.name],
            )
            if entry.name in self._sites:
                self._sites[entry.name].update_nodes(*arguments)
            else:
                self._sites[entry.name] = SiteClient(*arguments)

    def _list_connections(self) -> list[Connection]:
        outgoing = [connection for peer in self._peers.values() for connection in peer.list_connections()]
        return [*self._dispatcher.connections, *outgoing]

    def list_former_release_callers(self) -> set[str]:
        """Return the processes of this site that are connected with the previous release's wire version."""
        return {
            each.remote_identity.name
            for each in self._dispatcher.connections
            if each.wire_version < max(WIRE_VERSIONS.values())
            and each.remote_identity.site == self.identity.site
        }

    def get_peer(self, name: str) -> Peer:
        return self._peers[name]

    def find_peer(self, name: str) -> Peer | None:
        return self._peers.get(name)

    def list_callers(self) -> list[Identity]:
        return [connection.caller for connection in self._dispatcher.connections]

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

    async def drain_calls(self, methods: Iterable[Method[Any, Any]], timeout_s: float) -> None:
        """Refuse further calls of `methods`. Return once the running ones have ended, or at the timeout."""
        self._dispatcher.draining_names = names = frozenset(method.name for method in methods)
        connections = self._dispatcher.connections
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while any(call.method_name in names for each in connections for call in each.calls.values()):
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    def close(self) -> None:
        if self._server is not None:
            self._server.close()
        for connection in list(self._dispatcher.connections):
            connection.close()
        for peer in self._peers.values():
            peer.close()


def _list_node_endpoints(sites: Iterable[SiteEntry]) -> dict[str, tuple[Identity, str]]:
    return {
        node.name: (Identity(site.name, "node", node.name), node.address)
        for site in sites
        for node in site.nodes
    }


def _list_endpoints(consortium: Consortium) -> dict[str, tuple[Identity, str]]:
    names = [node.name for site in consortium.sites for node in site.nodes]
    for name, count in Counter(names + [each.name for each in consortium.coordinators]).items():
        if count > 1:
            raise ConfigurationError(f"name={name!r} occurs {count} times in the consortium file")
    return _list_node_endpoints(consortium.sites) | {
        each.name: (Identity(OPERATOR, "coordinator", each.name), each.address)
        for each in consortium.coordinators
    }


def _check_own_entry(previous: SiteEntry, entry: SiteEntry) -> None:
    """Only the running site moves replicas, which raises `placement_revision`."""
    layouts = [[(node.name, node.shards) for node in each.nodes if node.shards] for each in (previous, entry)]
    if entry.placement_revision <= previous.placement_revision and layouts[0] != layouts[1]:
        raise ConfigurationError(
            f"the nodes and shards of site={entry.name!r} cannot change without `tenbridge provision resize`"
        )
