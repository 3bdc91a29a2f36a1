import asyncio
from contextlib import asynccontextmanager

import msgspec
import pytest
import uvloop
from msgspec.structs import replace

from tenbridge import resolver
from tenbridge.cluster.ports import PortReservation
from tenbridge.config import OPERATOR, Consortium, NodeEntry, ProcessConfig, SiteEntry
from tenbridge.errors import (
    ConfigurationError,
    DeadlineExceededError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    NotLeaderError,
    OverloadedError,
    PermissionDeniedError,
    UnavailableError,
    UnreachableError,
)
from tenbridge.protocol.method import Caller, Method
from tenbridge.protocol.placement import PlacedNode, SitePlacement
from tenbridge.protocol.versions import READ_MODEL
from tenbridge.security.certificates import (
    CertificateAuthority,
    encode_certificate,
    encode_private_key,
    generate_private_key,
)
from tenbridge.storage.models import ModelStore
from tenbridge.transport.network import Network
from tests.support.async_waiting import wait_until

ECHO = Method("echo", bytes, bytes, Caller.OWN_NODE)
NODE_NAMES = {"a": ["a-0", "a-1", "a-2"], "b": ["b-0"]}


class Testbed:
    __test__ = False

    def __init__(self, directory, ports):
        self.directory = directory
        self.networks, self.configs = [], {}
        self.authorities = {name: CertificateAuthority.create(name) for name in ("a", "b", OPERATOR)}
        pems = {name: encode_certificate(ca.certificate).decode() for name, ca in self.authorities.items()}
        self.addresses = {name: f"127.0.0.1:{ports.pop()}" for names in NODE_NAMES.values() for name in names}
        sites = tuple(
            SiteEntry(
                name=site,
                ca_certificate=pems[site],
                shard_count=1,
                nodes=tuple(
                    NodeEntry(name=name, address=self.addresses[name], shards=(0,)) for name in names
                ),
            )
            for site, names in NODE_NAMES.items()
        )
        self.consortium = Consortium(
            ca_certificate=pems[OPERATOR], signing_public_key="", coordinators=(), sites=sites
        )

    def create_network(self, name, consortium=None):
        key = generate_private_key()
        certificate = self.authorities[name[0]].issue_certificate(
            key.public_key(), role="node", name=name, hosts=["127.0.0.1"]
        )
        config = ProcessConfig(
            name=name,
            consortium_file=self.directory,
            certificate_file=self.directory / f"{name}.pem",
            key_file=self.directory / f"{name}.key",
            data_directory=self.directory,
        )
        config.certificate_file.write_bytes(encode_certificate(certificate))
        config.key_file.write_bytes(encode_private_key(key))
        self.configs[name] = config
        self.networks.append(Network(config, consortium or self.consortium))
        return self.networks[-1]

    async def start_server(self, name, handler, method=ECHO, address=None):
        network = self.create_network(name)
        network.register(method, handler)
        await network.listen(address or self.addresses[name])
        return network


@pytest.fixture
def run_scenario(tmp_path):
    @asynccontextmanager
    async def open_testbed():
        with PortReservation() as reservation:
            testbed = Testbed(tmp_path, reservation.allocate_ports(4))
            try:
                yield testbed
            finally:
                for network in testbed.networks:
                    network.close()

    async def run_with_testbed(scenario):
        async with open_testbed() as testbed:
            await scenario(testbed)

    return lambda scenario: uvloop.run(run_with_testbed(scenario))


async def echo_request(caller, request):
    return caller.name.encode() + request


async def wait_forever(caller, request):
    await asyncio.Event().wait()


def test_concurrent_calls_of_any_size_get_their_own_replies(run_scenario):
    async def scenario(testbed):
        await testbed.start_server("a-0", echo_request)
        peer = testbed.create_network("a-1").get_peer("a-0")
        requests = [bytes([number]) * 4**number for number in range(12)]
        replies = await asyncio.gather(*(peer.call(ECHO, request, 30) for request in requests))
        assert replies == [b"a-1" + request for request in requests]

    run_scenario(scenario)


@pytest.mark.parametrize("is_answered", [True, False])
def test_draining_refuses_new_calls_and_awaits_the_running_ones(run_scenario, is_answered):
    async def scenario(testbed):
        server, calls, dropped_bodies = await testbed.start_server("a-0", echo_request), [], []
        method = Method("search", bytes, bytes, ECHO.callers)
        server.register_callback(method, lambda call, _: calls.append(call))
        server.watch_dropped_calls(method, lambda _, body: dropped_bodies.append(body))
        peer = testbed.create_network("a-1").get_peer("a-0")
        running_call = asyncio.create_task(peer.call(method, b"", 60))
        await wait_until(lambda: calls)
        draining = asyncio.create_task(server.drain_calls([method], 60 if is_answered else 0.05))
        with pytest.raises(UnreachableError, match="a-0 is stopping"):
            await peer.call(method, b"late", 60)
        assert (await peer.call(ECHO, b"", 60), dropped_bodies) == (b"a-1", [b"late"])
        if is_answered:
            assert not draining.done()
            calls[0].reply(b"hits")
            assert await running_call == b"hits"
        await asyncio.wait_for(draining, 30)
        running_call.cancel()

    run_scenario(scenario)


def test_congested_connection_refuses_calls_and_delivers_the_queued_ones_in_order(run_scenario, monkeypatch):
    monkeypatch.setattr("tenbridge.transport.connection.MAX_QUEUED_BYTES", 1 << 20)

    async def scenario(testbed):
        server, received, replies = await testbed.start_server("a-0", echo_request), [], []
        method = Method("store", bytes, bytes, ECHO.callers)
        server.register_callback(method, lambda call, body: (received.append(body), call.reply(b"")))
        peer = testbed.create_network("a-1").get_peer("a-0")
        await peer.call(ECHO, b"", 30)
        (connection,), sent = server._dispatcher.connections, []
        connection._transport.pause_reading()
        while not peer.list_connections()[0].is_congested:
            sent.append(bytes([len(sent) % 256]) * 300_001)
            with peer.flusher:
                peer.start_call(method, msgspec.msgpack.encode(sent[-1]), 600, replies.append)
        with pytest.raises(OverloadedError, match="send queue"):
            await peer.call(ECHO, b"", 30)
        connection._transport.resume_reading()
        await wait_until(lambda: len(replies) == len(sent))
        assert (received, set(replies)) == (sent, {b""})
        assert await peer.call(ECHO, b"!", 30) == b"a-1!"

    run_scenario(scenario)


def test_reset_during_a_large_frame_fails_its_call_and_leaves_no_partial_frame(run_scenario):
    async def scenario(testbed):
        server, replies = await testbed.start_server("a-0", echo_request), []
        peer = testbed.create_network("a-1").get_peer("a-0")
        await peer.call(ECHO, b"", 30)
        (connection,) = server._dispatcher.connections
        with peer.flusher:
            peer.start_call(ECHO, msgspec.msgpack.encode(bytes(20 << 20)), 600, replies.append)
        # Closing a socket with unread input sends a reset.
        connection.close()
        await wait_until(lambda: replies and peer.is_connected)
        assert [type(each) for each in replies] == [UnreachableError]
        assert await peer.call(ECHO, b"!", 30) == b"a-1!"

    run_scenario(scenario)


def test_oversized_reply_fails_only_its_own_call(run_scenario, monkeypatch):
    monkeypatch.setattr("tenbridge.transport.server.MAX_FRAME_BYTES", 1_000)

    async def scenario(testbed):
        await testbed.start_server("a-0", echo_request)
        peer = testbed.create_network("a-1").get_peer("a-0")
        calls = [peer.call(ECHO, request, 30) for request in (bytes(1_000), b"x")]
        error, reply = await asyncio.gather(*calls, return_exceptions=True)
        assert (type(error), reply) == (LimitExceededError, b"a-1x")

    run_scenario(scenario)


def test_errors_cross_the_connection_without_unexpected_text(run_scenario):
    async def raise_error(caller, request):
        raise NotFoundError("absent", id=3) if request else KeyError("secret text")

    async def scenario(testbed):
        await testbed.start_server("a-0", raise_error)
        peer = testbed.create_network("a-1").get_peer("a-0")
        with pytest.raises(NotFoundError) as expected:
            await peer.call(ECHO, b"x", 30)
        assert expected.value.fields == {"id": 3}
        with pytest.raises(UnavailableError, match=r"failed with KeyError$"):
            await peer.call(ECHO, b"", 30)
        with pytest.raises(InvalidRequestError, match="malformed request"):
            await peer.call(ECHO, 5, 30)

    run_scenario(scenario)


def test_foreign_node_may_not_call_a_site_method(run_scenario):
    async def scenario(testbed):
        await testbed.start_server("a-0", echo_request)
        with pytest.raises(PermissionDeniedError, match="site=b may not call method=echo"):
            await testbed.create_network("b-0").get_peer("a-0").call(ECHO, b"", 30)

    run_scenario(scenario)


def test_server_with_another_identity_is_refused(run_scenario):
    async def scenario(testbed):
        await testbed.start_server("b-0", echo_request, address=testbed.addresses["a-0"])
        with pytest.raises(UnreachableError, match=r"expected .*a-0.*, found .*b-0"):
            await testbed.create_network("a-1").get_peer("a-0").call(ECHO, b"", 30)

    run_scenario(scenario)


def test_authority_is_trusted_for_its_own_site_only(run_scenario):
    async def scenario(testbed):
        site_a, site_b = testbed.consortium.sites
        swapped_sites = (
            replace(site_a, ca_certificate=site_b.ca_certificate),
            replace(site_b, ca_certificate=site_a.ca_certificate),
        )
        with pytest.raises(ConfigurationError, match="not issued by the organisation it names"):
            testbed.create_network("a-0", replace(testbed.consortium, sites=swapped_sites))

    run_scenario(scenario)


def test_cancellation_reaches_the_handler(run_scenario):
    async def scenario(testbed):
        started, cancelled = asyncio.Event(), asyncio.Event()

        async def record_cancellation(caller, request):
            started.set()
            try:
                await wait_forever(caller, request)
            finally:
                cancelled.set()

        await testbed.start_server("a-0", record_cancellation)
        peer = testbed.create_network("a-1").get_peer("a-0")
        call = asyncio.create_task(peer.call(ECHO, b"", 600))
        await started.wait()
        call.cancel()
        assert await asyncio.wait_for(cancelled.wait(), 30)
        with pytest.raises(DeadlineExceededError):
            await peer.call(ECHO, b"", 0.05)

    run_scenario(scenario)


def test_report_of_progress_leaves_the_call_open(run_scenario):
    async def scenario(testbed):
        server, calls, replies = await testbed.start_server("a-0", wait_forever), [], []
        method = Method("slow_echo", bytes, bytes, ECHO.callers)
        server.register_callback(method, lambda call, _: calls.append(call))
        peer = testbed.create_network("a-1").get_peer("a-0")
        call_id = peer.start_call(method, msgspec.msgpack.encode(b""), 600, replies.append)
        await wait_until(lambda: calls)
        calls[0].report_progress()
        await wait_until(lambda: call_id in peer.progress_times)
        calls[0].reply(b"done")
        await wait_until(lambda: replies)
        assert replies == [b"done"]

    run_scenario(scenario)


def test_site_call_passes_silent_and_following_nodes_and_waits_for_a_late_leader(run_scenario):
    async def refuse_as_follower(caller, request):
        raise NotLeaderError("follower", leader="a-2")

    async def scenario(testbed):
        await testbed.start_server("a-0", wait_forever)
        await testbed.start_server("a-1", refuse_as_follower)
        site = testbed.create_network("a-9").get_site("a")
        call = asyncio.create_task(site.call_leader(0, ECHO, b"!", 60))
        await asyncio.sleep(1)
        assert not call.done()
        await testbed.start_server("a-2", echo_request)
        assert await call == b"a-9!"

    run_scenario(scenario)


def test_large_request_is_not_repeated_to_followers_while_the_leader_works(run_scenario):
    follower_requests = []

    async def answer_slowly(caller, request):
        await asyncio.sleep(0.7)
        return b"done"

    async def refuse_as_follower(caller, request):
        follower_requests.append(request)
        raise NotLeaderError("follower", leader="a-0")

    async def scenario(testbed):
        await testbed.start_server("a-0", answer_slowly)
        await testbed.start_server("a-1", refuse_as_follower)
        site = testbed.create_network("a-9").get_site("a")
        assert await site.call_leader(0, ECHO, bytes(300_000), 60) == b"done"
        assert not follower_requests

    run_scenario(scenario)


def test_corrupt_weights_are_replaced_from_an_intact_source(run_scenario, tmp_path):
    async def scenario(testbed):
        content = bytes(range(256)) * 10_000
        stores = {name: ModelStore(tmp_path / name) for name in NODE_NAMES["a"]}
        sha256 = stores["a-1"].add(content)
        for name in ("a-0", "a-2"):
            stores[name].get_path(sha256).write_bytes(content[::-1])
        for name in ("a-0", "a-1"):
            await testbed.start_server(name, stores[name].read_chunk, READ_MODEL)
        network = testbed.create_network("a-2")
        sources = [(network.get_peer(name), READ_MODEL) for name in ("a-0", "a-1")]
        assert (await stores["a-2"].fetch(sha256, sources)).read_bytes() == content

    run_scenario(scenario)


@pytest.mark.parametrize("is_connected", [True, False])
def test_changed_address_ends_the_connection_to_the_previous_one(run_scenario, is_connected):
    async def scenario(testbed):
        new_address = testbed.addresses["a-2"]
        await testbed.start_server("a-1", lambda *_: asyncio.sleep(0, b"previous"))
        await testbed.start_server("a-1", lambda *_: asyncio.sleep(0, b"new"), address=new_address)
        peer = testbed.create_network("a-0").get_peer("a-1")
        if is_connected:
            assert await peer.call(ECHO, b"", 30) == b"previous"
        else:
            peer.connect()
            await asyncio.sleep(0)
        peer.update_endpoint(new_address, peer._channels[0].context)
        async with asyncio.timeout(30):
            while True:
                try:
                    assert await peer.call(ECHO, b"", 30) == b"new"
                    break
                except UnreachableError:
                    await asyncio.sleep(0.01)

    run_scenario(scenario)


def test_calls_follow_the_changed_placement_of_another_site(run_scenario):
    async def scenario(testbed):
        method = Method("read_name", bytes, bytes, Caller.FOREIGN_NODE)
        await testbed.start_server("a-2", lambda *_: asyncio.sleep(0, b"a-2"), method)
        await testbed.start_server("a-0", lambda *_: asyncio.sleep(0, b"a-0"), method)
        network = testbed.create_network("b-0")
        site, own_site = testbed.consortium.sites
        nodes = tuple(replace(node, shards=(2 - index,)) for index, node in enumerate(site.nodes))
        sites = (replace(site, shard_count=3, nodes=nodes), own_site)
        network.update_trust(testbed.configs["b-0"], replace(testbed.consortium, sites=sites))
        assert await network.get_site("a").call_leader(0, method, b"", 30) == b"a-2"
        assert await network.get_site("a").call_any(method, b"", 30, 2) == b"a-0"

    run_scenario(scenario)


def test_peer_resolves_its_host_outside_the_queue_of_the_event_loop(run_scenario, monkeypatch):
    hosts, open_connection = [], resolver.open_connection

    async def record_host(create_protocol, host, port):
        hosts.append(host)
        return await open_connection(create_protocol, host, port)

    monkeypatch.setattr("tenbridge.transport.peer.open_connection", record_host)

    async def scenario(testbed):
        await testbed.start_server("a-1", echo_request)
        assert await testbed.create_network("a-0").get_peer("a-1").call(ECHO, b"", 30) == b"a-0"

    run_scenario(scenario)
    assert set(hosts) == {"127.0.0.1"}


def test_call_in_progress_follows_a_learned_placement(run_scenario):
    async def scenario(testbed):
        method = Method("read_name", bytes, bytes, Caller.FOREIGN_NODE)
        await testbed.start_server(
            "a-new", lambda *_: asyncio.sleep(0, b"a-new"), method, testbed.addresses["a-2"]
        )
        network, changed_sites = testbed.create_network("b-0"), []
        network.on_routes_change = changed_sites.append
        call = asyncio.create_task(network.get_site("a").call_leader(0, method, b"", 30))
        await asyncio.sleep(0)
        network.adopt_placement(
            "a", SitePlacement(1, 1, (PlacedNode("a-new", testbed.addresses["a-2"], (0,)),))
        )
        assert (await call, changed_sites) == (b"a-new", ["a"])

        # The site has lost all its disks, and has the nodes of the file again.
        network.adopt_placement("a", SitePlacement(0, 1, ()))
        assert [peer.name for peer in network.get_site("a").peers] == list(NODE_NAMES["a"])
        assert not any(peer.is_closed for peer in network.get_site("a").peers)

    run_scenario(scenario)


def test_placement_of_another_site_takes_over_no_known_name(run_scenario):
    async def scenario(testbed):
        network = testbed.create_network("a-0")
        own_peer = network.get_peer("a-1")
        nodes = tuple(PlacedNode(name, testbed.addresses["b-0"], (0,)) for name in ("a-1", "b-0"))
        network.adopt_placement("b", SitePlacement(1, 1, nodes))
        assert (network.get_peer("a-1"), own_peer.address) == (own_peer, testbed.addresses["a-1"])
        assert [peer.name for peer in network.get_site("b").peers] == ["b-0"]

    run_scenario(scenario)
