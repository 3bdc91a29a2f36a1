"""Puts of 300 KB to a leader that is silent or slow, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from tenbridge.errors import NotLeaderError, SendQueueFullError, UnsupportedMethodError
from tenbridge.node.state.backlog import MAX_BACKLOG_WAIT_S
from tenbridge.protocol.documents import PUT_DOCUMENTS, Document, PutReply, PutRequest
from tenbridge.protocol.forwarding import PROBE_LEADER
from tenbridge.protocol.method import Empty
from tenbridge.transport import site_client
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time

REQUEST = PutRequest(0, b"key", [Document(str(index), "x" * 600) for index in range(500)])
ELECTION_DURATION_S = 0.9


class ScriptedPeer:
    """`get_response` returns the delay and the result of a put. `call_count` omits the probes."""

    def __init__(self, name, get_response, is_silent=False, serves_probes=True):
        self.name, self._get_response, self.call_count = name, get_response, 0
        self._serves_probes = serves_probes
        self.detect_silence = lambda: is_silent

    def start_call(self, method, body, timeout_s, callback):
        delay_s, result = self._get_response()
        if method is not PROBE_LEADER:
            self.call_count += 1
        elif not self._serves_probes:
            delay_s, result = 0, UnsupportedMethodError("release 0.2.0")
        elif isinstance(result, PutReply):
            result = Empty()
        return asyncio.get_running_loop().call_later(delay_s, callback, result)

    def cancel_call(self, timer):
        timer.cancel()


@pytest.fixture(autouse=True)
def use_virtual_clock(monkeypatch):
    monkeypatch.setattr(site_client, "read_clock", read_time)


async def measure_put_duration(peers):
    entry = SimpleNamespace(shard_count=1, nodes=[SimpleNamespace(shards=[0])] * len(peers))
    start_time = read_time()
    await site_client.SiteClient(entry, peers).call_leader(0, PUT_DOCUMENTS, REQUEST, 30)
    return read_time() - start_time


@pytest.mark.parametrize(
    ("serves_probes", "max_duration_s"),
    [(True, ELECTION_DURATION_S + site_client.HEDGE_DELAY_S), (False, 4)],
)
def test_put_reaches_the_successor_of_a_silent_leader_soon_after_its_election(serves_probes, max_duration_s):
    async def run_put():
        election_time = read_time() + ELECTION_DURATION_S

        def get_successor_response():
            return 0, PutReply(1) if read_time() >= election_time else NotLeaderError("no leader")

        silent_leader = ScriptedPeer("first", lambda: (1_000, PutReply(1)), is_silent=True)
        successor = ScriptedPeer("second", get_successor_response, serves_probes=serves_probes)
        return await measure_put_duration([silent_leader, successor])

    assert run_in_virtual_time(run_put()) < max_duration_s


def test_paced_put_is_sent_to_each_follower_at_most_once():
    leader = ScriptedPeer("leader", lambda: (MAX_BACKLOG_WAIT_S, PutReply(1)))
    followers = [
        ScriptedPeer(name, lambda: (0, NotLeaderError("follower", leader=leader.name))) for name in "ab"
    ]
    run_in_virtual_time(measure_put_duration([leader, *followers]))
    assert leader.call_count == 1
    assert max(follower.call_count for follower in followers) <= 1


def test_put_passes_a_former_leader_whose_send_queue_is_full():
    congested = ScriptedPeer("first", lambda: (0, SendQueueFullError("full")), is_silent=True)
    successor = ScriptedPeer("second", lambda: (0, PutReply(1)))
    assert run_in_virtual_time(measure_put_duration([congested, successor])) < site_client.HEDGE_DELAY_S
