"""A search of the own site scans while its probe is in flight, and replies only after the answer."""

from types import SimpleNamespace

import pytest

from tenbridge.node.search.clock_check import start_with_clock_check
from tenbridge.transport.server import IncomingCall


class CheckedNode:
    def __init__(self):
        self.has_lease = True
        self.probes, self.scans, self.cancelled_scans, self.replies = [], [], [], []
        log = SimpleNamespace(has_lease=lambda now: self.has_lease, call_after_probe=self.probes.append)
        connection = SimpleNamespace(caller=None, calls={1: None})
        shards = SimpleNamespace(replicas={0: SimpleNamespace(log=log)})
        start_with_clock_check(
            shards, IncomingCall(connection, 1, 0, 0), self.start_scan, self.replies.append
        )

    def start_scan(self, send_reply):
        self.scans.append(send_reply)
        return lambda: self.cancelled_scans.append(send_reply)


@pytest.mark.parametrize("is_scan_first", [True, False])
def test_reply_waits_for_both_the_scan_and_the_probe(is_scan_first):
    node = CheckedNode()
    ((send_reply,), (answer_probe,)) = node.scans, node.probes
    steps = [lambda: send_reply("hits"), lambda: answer_probe(True)]
    steps.pop(0 if is_scan_first else 1)()
    assert node.replies == []
    steps.pop()()
    assert (node.replies, len(node.scans)) == (["hits"], 1)


@pytest.mark.parametrize("is_scan_first", [True, False])
@pytest.mark.parametrize("has_other_lease", [True, False])
def test_scan_under_a_revoked_lease_is_repeated(is_scan_first, has_other_lease):
    node = CheckedNode()
    if is_scan_first:
        node.scans[0]("stale hits")
    node.has_lease = has_other_lease
    node.probes[0](False)
    assert node.cancelled_scans == ([] if is_scan_first else node.scans[:1])
    node.scans[0]("stale hits")
    node.scans[1]("hits")
    if has_other_lease:
        assert node.replies == []
        node.probes[1](True)
    assert node.replies == ["hits"]
