"""What a leader does before it proposes a write under an idempotency key, and the clock of the keys."""

from collections.abc import Iterable
from typing import Any

from tenbridge.clock import read_clock
from tenbridge.errors import ConfigurationError, ConflictError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.write_keys import (
    CANCELLATION_NUMBER,
    FORMER_SHARDS_KEY,
    CommandCancellation,
    WriteOrigin,
    derive_key,
)
from tenbridge.storage.commands import (
    AdvanceKeyClockCommand,
    AdvanceKeyEpochCommand,
    Command,
    RestoreKeysCommand,
)

# A key expires after at least this long. At feature level 1, an epoch lasts this long.
KEY_LIFETIME_S = 3_600.0
# From feature level 2 on, an epoch is a second. A write first advances a clock that is this many behind.
CLOCK_STEP_EPOCHS = 60
# An idle shard's clock advances too, because a restart of all its replicas forgets the time since.
IDLE_CLOCK_STEP_EPOCHS = 300
_LIFETIME_EPOCHS = 3_600


def create_cancellation_error() -> ConflictError:
    return ConflictError("the write was cancelled through /v1/cancellations, or its condition has failed")


def derive_cancellation_key(shard: int, origin: WriteOrigin | None) -> bytes | None:
    return None if origin is None else derive_key(origin.request_digest, shard, CANCELLATION_NUMBER)


def require_no_cancellation(replica: ShardReplica, cancellation_key: bytes | None) -> None:
    """A deletion has the same result whether or not it was cancelled, so call this afterwards."""
    if cancellation_key is not None and replica.state.is_key_applied(cancellation_key):
        raise create_cancellation_error()


async def cancel_command(shards: LocalShards, caller: Identity, request: CommandCancellation) -> Empty:
    """The second entry follows any command that this leader had proposed before it applied the first."""
    command = RestoreKeysCommand([derive_key(request.request_digest, request.shard, CANCELLATION_NUMBER)])
    for _ in range(2):
        await shards.get_replica(request.shard).commit_command(command)
    return Empty()


async def commit_unless_cancelled(replica: ShardReplica, command: Command, request_digest: bytes) -> Any:
    """Nothing is awaited between the check and the proposal, which `cancel_command` relies on."""
    replica.require_leadership()
    await replica.log.confirm_read()
    require_no_cancellation(replica, derive_key(request_digest, replica.shard, CANCELLATION_NUMBER))
    return await replica.commit_command(command)


def require_own_shard(
    shards: LocalShards, shard: int, origin: WriteOrigin | None, document_ids: Iterable[str] = ()
) -> None:
    """Refuse a request that a gateway has routed by another shard count."""
    has_other_count = origin is not None and origin.shard_count != shards.shard_count
    if has_other_count or any(compute_shard(each, shards.shard_count) != shard for each in document_ids):
        raise ConfigurationError(
            f"the gateway does not route by the nodes' shard_count={shards.shard_count}; restart it with the "
            "site's present entry"
        )


def get_user_digest(replica: ShardReplica, origin: WriteOrigin | None) -> bytes:
    return origin.user_digest if origin is not None and replica.state.store.feature_level >= 2 else b""


async def prepare_key(
    replica: ShardReplica, key: bytes, origin: WriteOrigin | None, first_numbers: Iterable[int]
) -> None:
    """Of a request with any applied entry in a shard, that of one of the `first_numbers` is applied."""
    state, epoch = replica.state, replica.state.control.key_epoch
    replica.require_leadership()
    if state.store.feature_level >= 2 and not state.has_key_clock:
        await replica.commit_command(AdvanceKeyClockCommand(epoch, epoch + 1, 0))
    await advance_key_clock(replica, CLOCK_STEP_EPOCHS)
    if origin is None or not state.is_key_applied(FORMER_SHARDS_KEY) or state.is_key_applied(key):
        return
    numbers = [CANCELLATION_NUMBER, *first_numbers]
    former_keys = (
        derive_key(origin.request_digest, int(former_shard), number)
        for former_shard in filter(None, state.store.list_key_suffixes(epoch, FORMER_SHARDS_KEY))
        for number in numbers
    )
    if any(map(state.is_key_restored, former_keys)):
        # The restored backup has this request under another shard count, and so under other keys.
        await replica.commit_command(RestoreKeysCommand([key]))


async def advance_key_clock(replica: ShardReplica, min_step_epochs: int) -> None:
    """Epochs are timed from when this process first saw them, so no clock step can shorten one."""
    state, epoch = replica.state, replica.state.control.key_epoch
    step_epochs = round((read_clock() - state.key_epoch_start_time) / KEY_LIFETIME_S * _LIFETIME_EPOCHS)
    if not replica.log.is_leader or step_epochs < min_step_epochs:
        return
    if state.has_key_clock:
        # A key's epoch began up to one step before its write.
        min_epoch = epoch + step_epochs - _LIFETIME_EPOCHS - CLOCK_STEP_EPOCHS
        await replica.commit_command(AdvanceKeyClockCommand(epoch, epoch + step_epochs, min_epoch))
    elif step_epochs > _LIFETIME_EPOCHS:
        await replica.commit_command(AdvanceKeyEpochCommand(epoch + 1, keeps_keys=True))
