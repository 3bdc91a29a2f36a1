"""Routes a server's connections to other organisations through a relay that adds their round trip.

`TENBRIDGE_DELAYED_SITE` limits that to one organisation.
"""

import os
import socket
import subprocess
import sys
from collections.abc import Sequence

import delay_relay
import uvloop

from tenbridge.config import OPERATOR, split_address
from tenbridge.transport.network import Network


class RelayClient:
    """Starts a relay, which exits when this object or its process is gone."""

    def __init__(self) -> None:
        with socket.create_server((delay_relay.LOOPBACK_HOST, 0), backlog=socket.SOMAXCONN) as listener:
            self._address = listener.getsockname()
            # The relay is detached, so that neither its CPU time nor its memory counts as the server's.
            self._launcher = subprocess.Popen(
                ["setsid", "--fork", sys.executable, "-IS", delay_relay.__file__, str(listener.fileno())],
                stdin=subprocess.PIPE,
                pass_fds=[listener.fileno()],
            )
        self._launcher.wait()

    def open_connection(self, port: int, round_trip_s: float) -> socket.socket:
        connection = socket.create_connection(self._address)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(delay_relay.HEADER.pack(port, round_trip_s))
        return connection


def compute_round_trip(first_index: int, second_index: int, round_trips: Sequence[float]) -> float:
    """Organisations take the zones of a ring in rotation. `round_trips[n]` applies n + 1 zones apart.

    Two organisations in one zone have the round trip of adjacent zones.
    """
    zone_count = 2 * len(round_trips) + 1
    distance = min((first_index - second_index) % zone_count, (second_index - first_index) % zone_count)
    return round_trips[max(1, distance) - 1]


def delay_site_connections(round_trips_ms: Sequence[float]) -> None:
    relay = RelayClient()
    port_round_trips_s: dict[int, float] = {}
    update_trust, create_connection = Network.update_trust, uvloop.Loop.create_connection

    def update_round_trips(network, config, consortium) -> None:
        members = {site.name: site.nodes for site in consortium.sites} | {OPERATOR: consortium.coordinators}
        own_index = list(members).index(network.identity.site)
        for index, (name, processes) in enumerate(members.items()):
            if index != own_index and os.environ.get("TENBRIDGE_DELAYED_SITE", name) == name:
                round_trip_s = compute_round_trip(own_index, index, round_trips_ms) / 1000
                for process in processes:
                    port_round_trips_s[split_address(process.address)[1]] = round_trip_s
        update_trust(network, config, consortium)

    async def create_delayed_connection(loop, protocol_factory, host=None, port=None, **options):
        if port not in port_round_trips_s:
            return await create_connection(loop, protocol_factory, host, port, **options)
        connection = relay.open_connection(port, port_round_trips_s[port])
        return await create_connection(loop, protocol_factory, sock=connection, **options)

    Network.update_trust = update_round_trips
    uvloop.Loop.create_connection = create_delayed_connection
