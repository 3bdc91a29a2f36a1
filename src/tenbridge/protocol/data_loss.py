"""The messages by which a site detects that it has lost data, and closes. See `node/state/data_loss.py`."""

import secrets
from typing import Annotated, NamedTuple

from msgspec import Struct, field

from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.policy import SitePolicy, TrainingSettings


class EntryId(NamedTuple):
    """Rolled-back disks use a term and an index again, but not the random id of the leader's process.

    `leader_id` is 0 in the terms of earlier releases.
    """

    term: int
    log_index: int
    leader_id: int = 0

    def extends(self, other: "EntryId") -> bool:
        """Return whether this is `other`, or a later entry of the same leader and term."""
        is_same_leader = (self.term, self.leader_id) == (other.term, other.leader_id)
        return is_same_leader and self.log_index >= other.log_index


ShardPositions = dict[int, EntryId]


class PositionReport(Struct, frozen=True):
    """`restore_time_ms` names the last restore by an earlier release, which used log positions again.

    A gateway adds the `shard_count` by which it routes, and as `private_revision` the revision of its copy of
    the policy if that has `default_private`.
    """

    positions: ShardPositions = {}
    restore_time_ms: int = 0
    shard_count: Annotated[int, gate_field(2, is_ignorable=True)] = 0
    private_revision: Annotated[int, gate_field(2, is_ignorable=True)] = 0


def create_random_id() -> str:
    return secrets.token_hex(8)


class DataLoss(Struct, frozen=True):
    """Each `loss_id` closes the site once. `suspends_tokens` says that revocations may have been lost.

    `resets_policy` makes the policy the strictest one, until a copy of the lost policy is found.
    """

    reason: str
    loss_id: str = field(default_factory=create_random_id)
    suspends_tokens: bool = False
    resets_policy: bool = False


class PolicyCopy(Struct, frozen=True):
    """The policy as a node, a gateway or a backup holds it.

    A node has neither `training` nor `revoked_digests`, those of the revoked tokens. `is_backup` is true only
    in logs of earlier releases.
    """

    policy: SitePolicy
    training: TrainingSettings | None = None
    is_backup: bool = False
    revoked_digests: tuple[str, ...] = ()


class NodeHistory(Struct, frozen=True):
    """A node's copy of the policy, and those of its shards that have adopted a rollout record."""

    policy: SitePolicy
    initialized_shards: list[int]


class ContinuationRequest(Struct, frozen=True):
    shard: int
    last_entry: EntryId
    restore_time_ms: int


# Returns the generation of the callee's last durable entry if its history contains `last_entry`, or else 0.
FIND_CONTINUATION = Method("find_continuation", ContinuationRequest, int, Caller.OWN_NODE)
# Returns the last applied entry of each of the callee's replicas that may serve documents.
READ_VERIFIED_POSITIONS = Method("read_verified_positions", Empty, ShardPositions, Caller.OWN_NODE)
READ_NODE_HISTORY = Method("read_node_history", Empty, NodeHistory, Caller.OWN_NODE)
# Returns the policy revision of the local shard 0, once its closures and reopenings are flushed.
READ_FLUSHED_REVISION = Method("read_flushed_revision", Empty, int, Caller.OWN_NODE)
# Takes the time of the sender's last restore from nothing, in milliseconds since the epoch.
ANNOUNCE_RESTORE = Method("announce_restore", int, Empty, Caller.OWN_NODE)
# Takes the committed positions that the caller knows. Returns newer ones, or none after `POSITION_WAIT_S`.
AWAIT_POSITIONS = Method("await_positions", PositionReport, PositionReport, Caller.OWN_GATEWAY)
POSITION_WAIT_S = 5.0

# Served by the leader of shard 0.
CLOSE_SITE = Method("close_site", DataLoss, Empty, Caller.OWN_NODE)
# Takes the caller's copies, which may replace a lost policy, and returns the present policy. A shard 0
# without a rollout record returns the caller's copies.
UPDATE_POLICY_COPY = Method("update_policy_copy", list[PolicyCopy], list[PolicyCopy], Caller.OWN_GATEWAY)
# Takes the site id that the caller has stored, and returns the present one. "" stands for none.
VERIFY_SITE_ID = Method("verify_site_id", str, str, Caller.OWN_GATEWAY | Caller.OWN_NODE)
