"""Decides a leader's next configuration: one step toward voters that are the live members."""

from tenbridge.protocol.configuration import MIN_VOTER_COUNT, Configuration
from tenbridge.replication.leader import Leadership
from tenbridge.replication.log import ReplicaLog
from tenbridge.replication.settings import Timing


class Reconfiguration:
    """The configuration changes of one leadership.

    Each change directly follows the completion of the empty barrier at `barrier_index`. The previous
    configuration and an entry of this term are then committed, and no lease predates them.
    """

    def __init__(self, name: str, leadership: Leadership, log: ReplicaLog, timing: Timing) -> None:
        self._name = name
        self._leadership = leadership
        self._log = log
        self._timing = timing
        self.members, self.observers = log.configuration.target
        self.barrier_index = 0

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
            if self._is_needed(name) and self._leadership.keeps_up(followers[name], now):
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
