"""One checker per guarantee of the shard log. They see only what clients, state machines and disks see."""

from bisect import bisect_left
from itertools import chain
from typing import NamedTuple

from tenbridge.protocol.configuration import find_configuration


class GuaranteeViolationError(Exception):
    def __init__(self, guarantee, detail):
        super().__init__(f"{guarantee}: {detail}")
        self.guarantee = guarantee


class ReadExpectation(NamedTuple):
    """The highest indexes that were acknowledged when a read was sent."""

    barrier_index: int
    expired_index: int
    acknowledged_index: int


class History:
    def __init__(self, staleness_bound_s):
        self.leaders = {}
        self.entries = []
        self.acknowledged_index = 0
        self.barrier_index = 0
        self._staleness_bound_s = staleness_bound_s
        self._acknowledgement_times = []
        self._acknowledged_indexes = [0]

    def record_acknowledgement(self, index, is_barrier, time):
        self.acknowledged_index = max(self.acknowledged_index, index)
        self._acknowledgement_times.append(time)
        self._acknowledged_indexes.append(self.acknowledged_index)
        if is_barrier:
            self.barrier_index = max(self.barrier_index, index)

    def get_read_expectation(self, time):
        expired_count = bisect_left(self._acknowledgement_times, time - self._staleness_bound_s)
        return ReadExpectation(
            self.barrier_index, self._acknowledged_indexes[expired_count], self.acknowledged_index
        )

    def check_single_leader(self, term, leadership):
        """A term has one leader, and that leader has it once."""
        if self.leaders.setdefault(term, leadership) is not leadership:
            raise GuaranteeViolationError("single_leader", f"term={term} has a second leader")

    def check_agreement(self, name, index, entry):
        """All replicas apply the same entry at each index, so none that was acknowledged is replaced."""
        if index > len(self.entries):
            self.entries.append(entry)
        elif self.entries[index - 1] != entry:
            detail = f"{name} applied {entry} at index={index}, expected {self.entries[index - 1]}"
            raise GuaranteeViolationError("agreement", detail)

    def check_durability(self, index, nodes, configuration, is_barrier):
        """At its acknowledgement an entry is on the disks of a majority of the voters, counting lost ones."""
        entry = self.entries[index - 1]
        holders = [node.name for node in nodes if node.has_lost_data or node.disk.contains(index, entry)]

        def has_majority(voters):
            return len(set(holders).intersection(voters)) > len(voters) // 2

        # A deposed leader acknowledges a barrier by timeout, when the replicas may have moved.
        later_entries = self.entries[index:] if is_barrier else ()
        later_configurations = filter(None, (find_configuration(each.payload) for each in later_entries))
        if not any(has_majority(each.voters) for each in chain([configuration], later_configurations)):
            raise GuaranteeViolationError("durability", f"index={index} is only on the disks of {holders}")

    def check_configuration(self, name, configuration, expected):
        """A replica that has applied its whole log uses the last configuration among those entries."""
        if configuration != expected:
            raise GuaranteeViolationError(
                "configuration", f"{name} uses {configuration}, expected {expected}"
            )

    def check_barrier_visibility(self, name, applied_index, expected):
        """A read under a lease sees every barrier that was acknowledged before it was sent."""
        if applied_index < expected.barrier_index:
            raise GuaranteeViolationError("barrier_visibility", f"{name} read at {applied_index}: {expected}")

    def check_bounded_staleness(self, name, applied_index, expected):
        """A read under a lease sees every entry that was acknowledged more than a lease earlier."""
        if applied_index < expected.expired_index:
            raise GuaranteeViolationError("bounded_staleness", f"{name} read at {applied_index}: {expected}")

    def check_confirmed_read(self, name, applied_index, expected):
        """A confirmed read sees every entry that was acknowledged before it was sent."""
        if applied_index < expected.acknowledged_index:
            raise GuaranteeViolationError("confirmed_read", f"{name} read at {applied_index}: {expected}")
