"""Decides a leader's next configuration: one step toward voters that are the live members."""

from collections.abc import Sequence

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.configuration import (
    MIN_VOTER_COUNT,
    Configuration,
    create_configuration,
    encode_configuration,
)
from tenbridge.replication.barriers import BarrierQueue
from tenbridge.replication.election import Campaign
from tenbridge.replication.leader import Leadership
from tenbridge.replication.log import ReplicaLog
from tenbridge.replication.messages import UNRECOVERED_INDEX
from tenbridge.replication.settings import Timing


def create_first_payload(campaign: Campaign, previous: Configuration, payload: bytes) -> bytes:
    """All replicas vote in a new generation, because the longest surviving log may be a learner's."""
    voters = tuple(campaign.list_replicas())
    if not campaign.starts_generation or voters == previous.voters == previous.replicas:
        return payload
    return encode_configuration(create_configuration(voters).assign_target(*previous.target), payload)


class Reconfiguration:
    """The configuration changes of one leadership.

    Each change directly follows the completion of the empty barrier at `barrier_index`. The previous
    configuration and an entry of this term are then committed, and no lease predates them.
    """

    def __init__(
        self, name: str, leadership: Leadership, log: ReplicaLog, barriers: BarrierQueue, timing: Timing
    ) -> None:
        self._name = name
        self._leadership = leadership
        self._log = log
        self._barriers = barriers
        self._timing = timing
        self.members, self.observers = log.configuration.target
        self.barrier_index = 0

    def request_target(self, members: Sequence[str], observers: Sequence[str]) -> bool:
        """Return whether that target is committed."""
        log, voters = self._log, self._log.configuration.voters
        target = log.configuration.assign_target(members, observers).target
        if target != log.configuration.target and min(len(target[0]), len(voters)) < MIN_VOTER_COUNT:
            raise InvalidRequestError(
                f"cannot change from voters={list(voters)} to members={list(members)}; "
                f"both need at least {MIN_VOTER_COUNT} nodes"
            )
        self.members, self.observers = target
        return target == log.configuration.target == log.get_configuration(log.commit_index).target

    def start_change(self, now: float) -> bool:
        """Append a barrier if a change is due. Return whether one is pending."""
        if not self.barrier_index and self.plan_change(now) is not None:
            self._leadership.append_entry(b"", now)
            self.barrier_index = self._log.last_index
            self._barriers.add(self.barrier_index)
        return bool(self.barrier_index)

    def finish_change(self, completed_indexes: Sequence[int], may_append: bool, now: float) -> bool:
        """If the barrier is complete, append the change that is due by now. Return whether there was one."""
        if self.barrier_index not in completed_indexes:
            return False
        self.barrier_index = 0
        if not may_append or (configuration := self.plan_change(now)) is None:
            return False
        self._leadership.append_entry(encode_configuration(configuration), now)
        return True

    def plan_change(self, now: float) -> Configuration | None:
        configuration = self._log.configuration
        if (self.members, self.observers) != configuration.target:
            return configuration.assign_target(self.members, self.observers)
        return self._plan_demotion(now) or self._plan_promotion(now) or self._plan_removal(now)

    def must_resign(self, now: float) -> bool:
        """A leader never demotes itself, so that every commit includes a voter that leads."""
        return self._is_surplus_voter(self._name, now)

    def _plan_demotion(self, now: float) -> Configuration | None:
        configuration, timing = self._log.configuration, self._timing
        for name in configuration.staging:
            if self._is_silent(name, timing.quorum_timeout_s, now) or not self._is_needed(name):
                return configuration.assign_role(name, "learners")
        for name in self._leadership.voters:
            if self._is_silent(name, timing.demotion_timeout_s, now) or self._is_surplus_voter(name, now):
                reduced = configuration.assign_role(name, "staging")
                if self._can_continue_with(reduced, now):
                    return reduced
        return None

    def _plan_promotion(self, now: float) -> Configuration | None:
        configuration, followers = self._log.configuration, self._leadership.followers
        for name in configuration.staging:
            if self._has_exchanged_settings(name) and self._leadership.keeps_up(followers[name], now):
                return configuration.assign_role(name, "voters")
        for name in configuration.learners:
            # A participant with a new log would count as a lost disk.
            is_recovered = followers[name].exchange_index != UNRECOVERED_INDEX
            if is_recovered and self._is_needed(name) and self._leadership.keeps_up(followers[name], now):
                return configuration.assign_role(name, "staging")
        return None

    def _plan_removal(self, now: float) -> Configuration | None:
        configuration = self._log.configuration
        for name in configuration.learners:
            if name not in self.members + self.observers and (
                not self._is_needed(name) or self._is_silent(name, self._timing.demotion_timeout_s, now)
            ):
                return configuration.assign_role(name, None)
        return None

    def _is_silent(self, name: str, timeout_s: float, now: float) -> bool:
        return name != self._name and now - self._leadership.followers[name].reply_time >= timeout_s

    def _is_needed(self, name: str) -> bool:
        """A former member keeps voting until its successor does."""
        lacks_voters = len(self._log.configuration.voters) < len(self.members)
        return name in self.members or (lacks_voters and name not in self.observers)

    def _is_surplus_voter(self, name: str, now: float) -> bool:
        if name in self.members:
            return False
        others = [each for each in self._log.configuration.voters if each != name]
        live_count = sum(not self._is_silent(each, self._timing.election_timeout_s, now) for each in others)
        return live_count >= len(self.members)

    def _has_exchanged_settings(self, name: str) -> bool:
        """A learner may have missed a participant's restart, and so a shorter `lease_duration_s`."""
        return self._leadership.followers[name].exchange_index >= self._log.configuration_index

    def _can_continue_with(self, reduced: Configuration, now: float) -> bool:
        """Recovery borrows only the positions of voters, so their quorum must hold every committed entry."""
        holder_count = 1 + sum(
            name in reduced.voters
            and follower.match_index >= self._log.commit_index
            and not self._is_silent(name, self._timing.election_timeout_s, now)
            for name, follower in self._leadership.voters.items()
        )
        return len(reduced.voters) >= MIN_VOTER_COUNT and holder_count >= reduced.quorum_size
