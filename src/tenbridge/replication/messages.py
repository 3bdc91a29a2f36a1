"""Messages between the replicas of a group. All are one-way and may be lost, repeated or reordered."""

import logging
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from tenbridge.protocol.configuration import Configuration
from tenbridge.protocol.feature_levels import encode_record

logger = logging.getLogger(__name__)


class Position(NamedTuple):
    """Identifies an entry. The tuple order is Raft's "more up-to-date" order of logs."""

    term: int
    log_index: int


UNRECOVERED_INDEX = -1


class Entry(msgspec.Struct, array_like=True, gc=False):
    term: int
    payload: bytes


class GroupMessage(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    group: int


class Append(GroupMessage, tag=0):
    """Entries after (`previous_term`, `previous_index`); without entries, a heartbeat or commit notice.

    Replies echo `epoch`, which the leader increments to invalidate all replies in flight.
    `barrier_index` is the newest pending barrier, or 0.
    """

    term: int
    epoch: int
    previous_index: int
    previous_term: int
    commit_index: int
    barrier_index: int
    entries: Sequence[Entry] = ()


class AppendAck(GroupMessage, tag=1):
    """The sender holds the leader's log up to `match_index` durably.

    While a barrier is pending, `probe_ages_s` gives the time since each peer's last probe arrived.
    `is_writable` says whether the sender's node could accept writes as the leader.
    The sender has run a recovery round since its configuration at `exchange_index` was committed.
    That is `UNRECOVERED_INDEX` while its log still counts as one that has lost entries.
    """

    term: int
    epoch: int
    match_index: int
    applied_index: int
    probe_ages_s: dict[str, float] | None = None
    is_writable: bool = True
    exchange_index: int = 0


class AppendRejection(GroupMessage, tag=2):
    """`hint` is the sender's last entry that may still match the leader's log."""

    term: int
    epoch: int
    hint: Position


class VoteRequest(GroupMessage, tag=3):
    """`term` is the candidate's current term; a pre-vote asks about the term after it."""

    term: int
    ballot: int
    is_pre_vote: bool
    position: Position


class VoteReply(GroupMessage, tag=4):
    term: int
    ballot: int
    is_granted: bool
    has_replica: bool = True


class Probe(GroupMessage, tag=5):
    """The sender's newest lease probe, and its answer to the recipient's probe `answered_id`.

    An urgent probe is answered at once, any other with the recipient's next heartbeat.
    Here and in the recovery exchange, `lease_duration_s` is the sender's configured value.
    """

    probe_id: int
    is_urgent: bool
    answered_id: int
    last_index: int
    lease_duration_s: float


class RecoveryRequest(GroupMessage, tag=6):
    incarnation: int
    nonce: int
    lease_duration_s: float
    highest_term: int = 0


class StopNotice(GroupMessage, tag=13):
    """The last message of a replica that stops cleanly, sent to one peer only.

    `probe_id` is that peer's newest probe, and shows that no later process of the sender has contacted it.
    """

    probe_id: int
    term: int
    durable_position: Position
    lease_duration_s: float


class RecoveryReply(GroupMessage, tag=7):
    """`last_term` is the term of the sender's last entry, durable or not.

    `configuration` is the one at `durable_position`, and None if the sender has no replica.
    `is_recovered` says that the sender's own exchange has ruled out an old disk.
    `stop_notice` is that of the recipient's previous process.
    """

    nonce: int
    term: int
    durable_position: Position
    commit_position: Position
    lease_duration_s: float
    last_term: int = 0
    has_lost_entries: bool = False
    configuration: Configuration | None = None
    is_recovered: bool = False
    stop_notice: StopNotice | None = None


class SnapshotOffer(GroupMessage, tag=8):
    """Repeated by the leader while the recipient needs the snapshot. The recipient requests the chunks."""

    term: int
    transfer_id: int
    position: Position
    file_sizes: dict[str, int]


class ChunkRequest(GroupMessage, tag=9):
    transfer_id: int
    file_name: str
    offset: int


class Chunk(GroupMessage, tag=10):
    transfer_id: int
    file_name: str
    offset: int
    checksum: int
    content: bytes


class TransferRequest(GroupMessage, tag=11):
    """A follower asks the leader of `term` to transfer the leadership to it."""

    term: int


class CampaignRequest(GroupMessage, tag=12):
    """The leader of `term` asks its successor to campaign at once, without a pre-vote."""

    term: int


class TokenRequest(GroupMessage, tag=20):
    """It is answered unless `known_token` is the one that the recipient has issued to `incarnation`."""

    since_level = 2

    incarnation: int
    known_token: int


class TokenReply(GroupMessage, tag=21):
    """The fields of an `IssuedToken`. `configuration` is None if the sender has no replica."""

    since_level = 2

    incarnation: int
    recipient_incarnation: int
    token: int
    previous_token: int
    is_restored: bool
    configuration: Configuration | None


ElectionMessage = VoteRequest | VoteReply | TransferRequest | CampaignRequest
RecoveryMessage = RecoveryRequest | RecoveryReply | StopNotice | TokenRequest | TokenReply
CoreMessage = Append | AppendAck | AppendRejection | ElectionMessage | Probe | RecoveryMessage
SnapshotMessage = SnapshotOffer | ChunkRequest | Chunk
Message = CoreMessage | SnapshotMessage
Outbox = list[tuple[str, Message]]


def answer_without_replica(message: Message) -> Message | None:
    """A node without a replica of the group counts as one that has lost its disk.

    Only the first leader of a generation counts its vote.
    """
    if isinstance(message, RecoveryRequest):
        start = Position(0, 0)
        return RecoveryReply(message.group, message.nonce, 0, start, start, float("inf"), 0, True)
    if isinstance(message, VoteRequest):
        return VoteReply(message.group, message.term, message.ballot, True, has_replica=False)
    return None


encode_messages = encode_record
_decode_all = msgspec.msgpack.Decoder(list[Message]).decode
_decode_one = msgspec.msgpack.Decoder(Message).decode


def decode_messages(payload: bytes) -> list[Message]:
    """Omit a message with an unknown tag or field, as if it were lost. Other groups' messages stay."""
    try:
        return _decode_all(payload)
    except msgspec.ValidationError:
        messages = []
        for content in msgspec.msgpack.decode(payload, type=list[msgspec.Raw]):
            try:
                messages.append(_decode_one(content))
            except msgspec.ValidationError as error:
                logger.warning("dropped an unknown replication message: %s", error)
        return messages
