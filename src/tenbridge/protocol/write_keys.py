"""The idempotency keys of a write request's log entries. Their derivation is part of the stored format."""

import hashlib
from typing import Annotated

from msgspec import Struct

from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Empty, Method

KEY_BYTES = 16
# No chunk of ids in the same request has these numbers, so their idempotency keys differ.
CASE_CHUNK_NUMBER, CANCELLATION_NUMBER = -1, -2
# The most entries of one request that a gateway sends to a shard before the first is acknowledged.
MAX_CHUNKS_IN_FLIGHT = 4
# A delete waits for a whole lease while a replica is down, so many must wait together.
MAX_DELETE_CHUNKS_IN_FLIGHT = 64
# A restore into another shard count stores this key, and this key plus the number of each of the backup's
# shards whose keys it has imported. As keys, they are part of every later backup.
FORMER_SHARDS_KEY = b"former shards:"


class WriteOrigin(Struct, frozen=True):
    """The HTTP request of a write: what its keys derive from, its user, and its gateway's shard count."""

    since_level = 2

    request_digest: bytes
    user_digest: bytes
    shard_count: int


OptionalOrigin = Annotated[WriteOrigin | None, gate_field(2, is_ignorable=True)]


class CommandCancellation(Struct, frozen=True):
    """For a watch's creation, `request_digest` is the watch's id."""

    since_level = 2

    shard: int
    request_digest: bytes


# For the commands without an idempotency key of their own: those of watches, and decisions on access.
CANCEL_COMMAND = Method("cancel_command", CommandCancellation, Empty, Caller.OWN_GATEWAY, since_level=2)


def derive_key(request_digest: bytes, shard: int, chunk_number: int) -> bytes:
    """A repeated request is cut into the same chunks, so every gateway derives the same keys for it."""
    return hashlib.sha256(b"%b/%d/%d" % (request_digest, shard, chunk_number)).digest()[:KEY_BYTES]


def list_overlapping_shards(former_shard: int, former_count: int, shard_count: int) -> range:
    """Return the shards that hold the ids of `former_shard`. Each shard has one range of the ids' hashes."""
    start = former_shard * shard_count // former_count
    return range(start, min(-(-(former_shard + 1) * shard_count // former_count), shard_count))
