"""When to campaign, whom to vote for, and the vote count of a campaign."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random

from tenbridge.protocol.configuration import MIN_VOTER_COUNT, Configuration
from tenbridge.protocol.generations import get_generation
from tenbridge.replication.messages import Position, VoteReply, VoteRequest
from tenbridge.replication.recovery import NEVER
from tenbridge.replication.settings import Timing


@dataclass(slots=True)
class Campaign:
    """`votes` says for each node that has granted its vote whether it has a replica."""

    request: VoteRequest
    electorate: Sequence[str]
    starts_generation: bool
    votes: dict[str, bool] = field(default_factory=dict)

    def list_replicas(self) -> list[str]:
        return sorted(name for name, has_replica in self.votes.items() if has_replica)

    def is_won(self) -> bool:
        """The first leader of a generation needs every vote, so that every disk holds a term of it."""
        replica_count, node_count = len(self.list_replicas()), len(self.electorate)
        if self.starts_generation:
            return len(self.votes) == node_count and replica_count >= min(node_count, MIN_VOTER_COUNT)
        return replica_count > node_count // 2


def starts_generation(term: int, position: Position) -> bool:
    """Return whether a leader of `term` whose log ends at `position` is the first of its generation."""
    return get_generation(position.term) < get_generation(term)


class Election:
    """Members campaign in the order of their rank, which rotates with the group to spread the leaders.

    The vote is not stored on disk: after a restart a replica casts no vote in the highest known term.
    """

    def __init__(self, group: int, name: str, timing: Timing, random: Random) -> None:
        self._group = group
        self._name = name
        self._timing = timing
        self._random = random
        self._retry_s = timing.initial_retry_s
        self._leader_contact_time = -NEVER
        self.voted_for: str | None = None
        self.campaign: Campaign | None = None
        self.deadline = NEVER

    def set_configuration(self, configuration: Configuration) -> None:
        """Call it before any other method. Ranks follow the members, so a demotion changes none."""
        self._members = configuration.members
        self._voters = configuration.voters
        self._stagger_s = self._get_rank(self._name) * self._timing.election_stagger_s
        self.is_preferred = self._get_rank(self._name) == 0

    def _get_rank(self, name: str) -> int:
        member_count = len(self._members)
        return (
            (self._members.index(name) - self._group) % member_count
            if name in self._members
            else member_count
        )

    def abstain_from_voting(self) -> None:
        """Cast no vote in the current term."""
        self.voted_for = self._name

    def postpone_campaign(self, now: float) -> None:
        self.campaign = None
        self.deadline = now + self._timing.election_timeout_s + self._stagger_s

    def record_leader_contact(self, now: float) -> None:
        self._leader_contact_time = now
        self._retry_s = self._timing.initial_retry_s
        self.postpone_campaign(now)

    def expedite_campaign(self, now: float) -> None:
        """Campaign soon, because there is probably no leader."""
        self._leader_contact_time = -NEVER
        self.deadline = min(self.deadline, now + self._stagger_s)

    def schedule_retry(self, now: float) -> None:
        self.deadline = now + self._retry_s * (1 + self._random.random())
        self._retry_s = min(self._retry_s * 1.5, self._timing.election_timeout_s)

    def start_campaign(
        self, term: int, position: Position, is_pre_vote: bool, site_peers: Sequence[str], now: float
    ) -> Campaign:
        request = VoteRequest(self._group, term, self._random.getrandbits(62), is_pre_vote, position)
        is_first = starts_generation(term, position)
        self.campaign = Campaign(request, [self._name, *site_peers] if is_first else self._voters, is_first)
        if is_pre_vote:
            self.schedule_retry(now)
        else:
            self.voted_for = self._name
            self.deadline = now + self._timing.election_timeout_s * (0.5 + self._random.random())
        return self.campaign

    def report_restart(self) -> None:
        """A member that has voted may be back on a disk that holds no term of the new generation."""
        if self.campaign is not None and self.campaign.starts_generation:
            self.campaign = None

    def count_vote(self, voter: str, reply: VoteReply) -> Campaign | None:
        """Return the campaign if this vote wins it."""
        campaign = self.campaign
        if campaign is None or reply.ballot != campaign.request.ballot or not reply.is_granted:
            return None
        if voter in campaign.electorate:
            campaign.votes[voter] = reply.has_replica
        if not campaign.is_won():
            return None
        self.campaign = None
        return campaign

    def decide_vote(self, candidate: str, request: VoteRequest, own_position: Position, now: float) -> bool:
        """Decide on a request whose term is not below the own one."""
        if request.position < own_position:
            return False
        if request.is_pre_vote:
            if now - self._leader_contact_time < self._timing.leader_stickiness_s:
                return False
            if request.position > own_position or self._get_rank(candidate) < self._get_rank(self._name):
                self._yield_to_candidate()
            return True
        if self.voted_for not in (None, candidate):
            return False
        self.voted_for = candidate
        self.postpone_campaign(now)
        return True

    def _yield_to_candidate(self) -> None:
        """Abandon an own pre-vote, so that two simultaneous ones do not end in a split vote."""
        if self.campaign is not None and self.campaign.request.is_pre_vote:
            self.campaign = None
