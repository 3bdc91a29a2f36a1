"""When to campaign, whom to vote for, and the vote count of a campaign."""

from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

from tenbridge.protocol.generations import get_generation
from tenbridge.replication.messages import Position, VoteReply, VoteRequest
from tenbridge.replication.recovery import NEVER
from tenbridge.replication.settings import Timing


@dataclass(slots=True)
class Campaign:
    request: VoteRequest
    voters: set[str]

    @property
    def starts_generation(self) -> bool:
        return get_generation(self.request.position.term) < get_generation(self.request.term)


class Election:
    """Members campaign in the order of their rank, which rotates with the group to spread the leaders.

    The vote is not stored on disk: after a restart a replica casts no vote in the highest known term.
    """

    def __init__(self, group: int, name: str, members: Sequence[str], timing: Timing, random: Random) -> None:
        self._group = group
        self._name = name
        self._ranks = {member: (index - group) % len(members) for index, member in enumerate(sorted(members))}
        self._stagger_s = self._ranks[name] * timing.election_stagger_s
        self.is_preferred = self._ranks[name] == 0
        self._timing = timing
        self._random = random
        self._retry_s = timing.initial_retry_s
        self._leader_contact_time = -NEVER
        self.voted_for: str | None = None
        self.campaign: Campaign | None = None
        self.deadline = NEVER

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

    def start_campaign(self, term: int, position: Position, is_pre_vote: bool, now: float) -> VoteRequest:
        request = VoteRequest(self._group, term, self._random.getrandbits(62), is_pre_vote, position)
        self.campaign = Campaign(request, set())
        if is_pre_vote:
            self.schedule_retry(now)
        else:
            self.voted_for = self._name
            self.deadline = now + self._timing.election_timeout_s * (0.5 + self._random.random())
        return request

    def report_restart(self) -> None:
        """A member that has voted may be back on a disk that holds no term of the new generation."""
        if self.campaign is not None and self.campaign.starts_generation:
            self.campaign = None

    def count_vote(self, voter: str, reply: VoteReply) -> Campaign | None:
        """Return the campaign if this vote wins it.

        The first leader of a generation needs every vote, so that every disk holds a term of that generation.
        """
        campaign = self.campaign
        if campaign is None or reply.ballot != campaign.request.ballot or not reply.is_granted:
            return None
        campaign.voters.add(voter)
        member_count = len(self._ranks)
        if len(campaign.voters) < (member_count if campaign.starts_generation else member_count // 2 + 1):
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
            if request.position > own_position or self._ranks[candidate] < self._ranks[self._name]:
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
