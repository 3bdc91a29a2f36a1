"""The leader's side of a leadership transfer. The reasons are in journal/leadership-transfer.md."""

from dataclasses import dataclass

from tenbridge.replication.barriers import BarrierQueue
from tenbridge.replication.leader import Leadership
from tenbridge.replication.log import ReplicaLog


@dataclass(slots=True)
class LeadershipTransfer:
    """Until `deadline` the leader refuses proposals, so that `successor` can catch up and win an election.

    The election follows the ordinary rules, so a lost, late or repeated transfer message is safe.
    """

    successor: str
    deadline: float
    is_campaign_requested: bool = False

    def is_campaign_due(self, leadership: Leadership, log: ReplicaLog, barriers: BarrierQueue) -> bool:
        """Whether the successor holds the whole log, and every caller of `propose` has its answer."""
        match_index = leadership.followers[self.successor].match_index
        is_drained = match_index == leadership.visible_index == log.last_index and not barriers
        return is_drained and not self.is_campaign_requested
