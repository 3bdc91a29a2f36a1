"""A simulated group: virtual time, a faulty network and clients. All randomness comes from one seed."""

import heapq
import itertools
from collections import Counter, defaultdict
from random import Random

from tenbridge.replication.messages import CampaignRequest
from tenbridge.replication.settings import Timing
from tests.simulation.shard_log_checkers import GuaranteeViolationError, History
from tests.simulation.shard_log_node import Clock, SimulatedNode


class SimulatedCluster:
    """`blocked_links` holds (sender, recipient) pairs. `filter_message` may drop single messages.

    The site has `spare_count` further nodes, which start without a replica.
    """

    # Whether the site is at the feature level of stop records. Read at each node's start.
    has_stop_records = False

    def __init__(self, seed, member_count=3, lease_duration_s=2.5, spare_count=0):
        self.random = Random(seed)
        self.group = self.random.randrange(member_count)
        self.lease_duration_s = lease_duration_s
        self.time = 0.0
        self.history = History(Timing(lease_duration_s).barrier_wait_s)
        self.counters = Counter()
        self.names = list("abcdefgh"[: member_count + spare_count])
        self.initial_members = self.names[:member_count]
        self.nodes = {name: SimulatedNode(name, self) for name in self.names}
        self.blocked_links = set()
        self.filter_message = None
        self.loss_rate = self.duplication_rate = self.long_delay_rate = 0.0
        self.delay_s = 0.001
        self._client_clocks = {"gateway-0": Clock(self.random), "gateway-1": Clock(self.random)}
        self._events = []
        self._sequence = itertools.count()
        for node in self.nodes.values():
            node.start()

    def schedule(self, delay_s, handler, *arguments):
        heapq.heappush(self._events, (self.time + delay_s, next(self._sequence), handler, arguments))

    def run_for(self, duration_s):
        end_time = self.time + duration_s
        events = self._events
        while events and events[0][0] <= end_time:
            self.time, _, handler, arguments = heapq.heappop(events)
            handler(*arguments)
        self.time = end_time

    def run_until(self, condition, timeout_s=10.0, step_s=0.01):
        """Return the virtual time that it took for `condition()` to hold."""
        start_time = self.time
        while not condition():
            if self.time - start_time > timeout_s:
                raise GuaranteeViolationError("progress", f"a condition did not hold within {timeout_s} s")
            self.run_for(step_s)
        return self.time - start_time

    # Network

    def send_messages(self, sender, outbox):
        payloads = defaultdict(list)
        for recipient, message in outbox:
            if self.filter_message is None or self.filter_message(sender, recipient, message):
                payloads[recipient].append(message)
                self.counters["campaign_requests"] += isinstance(message, CampaignRequest)
        for recipient, messages in payloads.items():
            self.counters["payloads"] += 1
            self._transmit(sender, recipient, self.nodes[recipient].deliver_messages, sender, messages)

    def send_message(self, sender, recipient, handler, *arguments):
        self._transmit(sender, recipient, self.nodes[recipient].deliver_event, handler, *arguments)

    def _transmit(self, sender, recipient, deliver, *arguments):
        draw = self.random.random
        if (sender, recipient) in self.blocked_links or draw() < self.loss_rate:
            return
        for _ in range(1 + (draw() < self.duplication_rate)):
            delay_s = draw() * 6 if draw() < self.long_delay_rate else self.delay_s * (0.5 + draw())
            self.schedule(delay_s, deliver, *arguments)

    def isolate(self, node):
        for name in self.names:
            self.blocked_links |= {(name, node.name), (node.name, name)}

    def kill(self, node):
        """Crash the process, so that its peers see their connections close."""
        node.crash()
        for peer in self.nodes.values():
            self.send_message(node.name, peer.name, peer.report_disconnect, node.name)

    # Clients

    def list_leaders(self):
        return [node for node in self.nodes.values() if node.core and node.core.leadership]

    def submit_write(self, is_barrier=False):
        """Send a distinct payload to every replica that considers itself the leader."""
        for node in self.list_leaders():
            node.deliver_event(node.propose, b"%d" % next(self._sequence), is_barrier)

    def submit_read(self, node, is_confirmed=False):
        client = "gateway-0" if self.random.random() < 0.8 else "gateway-1"
        client_clock = self._client_clocks[client].read(self.time)
        expected = self.history.get_read_expectation(self.time)
        self.schedule(1e-5, node.deliver_event, node.serve_read, client, client_clock, expected, is_confirmed)

    def record_acknowledgement(self, index, is_barrier, configuration):
        self.counters["barriers" if is_barrier else "writes"] += 1
        self.history.check_durability(index, list(self.nodes.values()), configuration, is_barrier)
        self.history.record_acknowledgement(index, is_barrier, self.time)
        # Right after an acknowledgement, the replicas that lack the entry are the ones worth reading.
        for node in self.nodes.values():
            if node.core is not None and node.core.log.applied_index < index:
                self.submit_read(node, is_confirmed=not is_barrier and self.random.random() < 0.3)

    def has_converged(self):
        """Return whether every replica holds a lease and has applied every entry that any has applied."""
        return len(self.list_leaders()) == 1 and all(
            node.has_lease() and node.applied_entries == self.history.entries
            for node in self.nodes.values()
            if node.has_replica
        )
