"""Calls to a leader that only its followers can reach."""

import asyncio

import pytest

from tenbridge.cluster.ports import PortReservation
from tenbridge.errors import NotLeaderError, PermissionDeniedError, UnreachableError
from tenbridge.protocol.forwarding import FORWARD_CALL, SERVE_FORWARDED_CALL, ForwardedCall, ForwardRequest
from tenbridge.protocol.method import Caller, Identity, Method
from tenbridge.transport import peer as peer_module
from tests.transport.test_network import ECHO, echo_request, run_scenario  # noqa: F401

FOREIGN_ECHO = Method("foreign_echo", bytes, bytes, Caller.FOREIGN_NODE)


async def name_leader(caller, request):
    raise NotLeaderError("not the leader", leader="a-0")


@pytest.mark.parametrize("is_silent", [False, True])
def test_follower_forwards_to_a_leader_that_the_caller_cannot_reach(run_scenario, is_silent):  # noqa: F811
    async def scenario(testbed):
        await testbed.start_server("a-0", echo_request)
        await testbed.start_server("a-1", name_leader)
        network = testbed.create_network("a-2")
        with PortReservation() as reservation:
            (port,) = reservation.allocate_ports(1)
            async with await asyncio.get_running_loop().create_server(
                asyncio.Protocol, "127.0.0.1", port, start_serving=is_silent
            ):
                network.get_peer("a-0").address = f"127.0.0.1:{port}"
                site = network.get_site("a")
                for _ in range(2):
                    assert await site.call_leader(0, ECHO, b"!", 15) == b"a-2!"
                assert await site.list_unreachable_nodes(["a-0"]) == ["a-0"]
                network.close()

    run_scenario(scenario)


def test_slow_leader_gets_the_request_once(run_scenario, monkeypatch):  # noqa: F811
    monkeypatch.setattr(peer_module, "PING_TIMEOUT_S", 3.0)
    requests = []

    async def answer_slowly(caller, request):
        requests.append(request)
        await asyncio.sleep(5)
        return request

    async def scenario(testbed):
        await testbed.start_server("a-0", answer_slowly)
        await testbed.start_server("a-1", name_leader)
        await testbed.create_network("a-2").get_site("a").call_leader(0, ECHO, b"!", 60)

    run_scenario(scenario)
    assert requests == [b"!"]


def test_forwarding_grants_no_other_method_site_or_identity(run_scenario):  # noqa: F811
    async def scenario(testbed):
        for name in ("a-0", "a-1", "b-0"):
            (await testbed.start_server(name, echo_request)).register(FOREIGN_ECHO, echo_request)
        peer, body = testbed.create_network("a-2").get_peer("a-1"), b"\xc4\x00"
        for method in (FOREIGN_ECHO, FORWARD_CALL, SERVE_FORWARDED_CALL):
            with pytest.raises(PermissionDeniedError):
                await peer.call(FORWARD_CALL, ForwardRequest("a-0", method.code, body), 30)
        with pytest.raises(UnreachableError, match="not a node of this site"):
            await peer.call(FORWARD_CALL, ForwardRequest("b-0", ECHO.code, body), 30)
        with pytest.raises(PermissionDeniedError):
            forwarded = ForwardedCall(Identity("b", "node", "b-0"), FOREIGN_ECHO.code, body)
            await peer.call(SERVE_FORWARDED_CALL, forwarded, 30)

    run_scenario(scenario)
