"""Processes of different releases agree on a wire version, or say that they have none in common."""

import pytest

from tenbridge.errors import IncompatiblePeerError, UnsupportedMethodError
from tenbridge.fanout.state import classify_error
from tenbridge.protocol.method import Caller, Method
from tenbridge.transport import frames, network
from tests.support.async_waiting import wait_until
from tests.transport.test_network import ECHO, echo_request, run_scenario

__all__ = ["run_scenario"]


@pytest.fixture
def offer_versions(monkeypatch):
    """Return a function that sets the versions of the networks that are created after its call."""
    for version in (5, 6):
        monkeypatch.setitem(frames.WIRE_VERSIONS, f"tenbridge/{version}", version)
    return lambda versions: monkeypatch.setattr(
        network, "WIRE_VERSIONS", [f"tenbridge/{n}" for n in versions]
    )


@pytest.mark.parametrize(
    ("server_versions", "client_versions", "expected_version"),
    [([5, 4], [4], 4), ([4], [5, 4], 4), ([5, 4], [5, 4], 5), ([6, 5], [5, 4], 5), ([5, 4], [6, 5], 5)],
)
def test_newest_common_version_is_used(
    run_scenario, offer_versions, server_versions, client_versions, expected_version
):
    async def scenario(testbed):
        offer_versions(server_versions)
        await testbed.start_server("a-0", echo_request)
        offer_versions(client_versions)
        peer = testbed.create_network("a-1").get_peer("a-0")
        assert await peer.call(ECHO, b"", 30) == b"a-1"
        assert [each.wire_version for each in peer.list_connections()] == [expected_version]

    run_scenario(scenario)


def test_peer_is_incompatible_until_it_is_upgraded(run_scenario, offer_versions):
    async def scenario(testbed):
        offer_versions([4])
        server = await testbed.start_server("a-0", echo_request)
        offer_versions([6, 5])
        peer = testbed.create_network("a-1").get_peer("a-0")
        # The first call awaits the handshake, and the second fails at once.
        for _ in range(2):
            with pytest.raises(IncompatiblePeerError) as failure:
                await peer.call(ECHO, b"", 30)
            assert classify_error(failure.value) == "incompatible"
        server.close()
        offer_versions([5, 4])
        await testbed.start_server("a-0", echo_request)
        await wait_until(lambda: peer.is_connected)
        assert await peer.call(ECHO, b"", 30) == b"a-1"

    run_scenario(scenario)


def test_method_of_a_later_release_is_unsupported(run_scenario):
    async def scenario(testbed):
        await testbed.start_server("a-0", echo_request)
        peer = testbed.create_network("a-1").get_peer("a-0")
        with pytest.raises(UnsupportedMethodError) as failure:
            await peer.call(Method("echo_2", bytes, bytes, Caller.OWN_NODE), b"", 30)
        assert classify_error(failure.value) == "incompatible"
        assert await peer.call(ECHO, b"", 30) == b"a-1"

    run_scenario(scenario)
