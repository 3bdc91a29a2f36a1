"""What `replace` needs from the entries that a restarted replica cannot apply until it has a leader."""

from collections.abc import Iterable
from typing import NamedTuple

from tenbridge.protocol.feature_levels import require_supported_level
from tenbridge.protocol.generations import get_generation
from tenbridge.replication.messages import Entry, Position
from tenbridge.storage.commands import (
    AdoptRecordCommand,
    CloseSiteCommand,
    RaiseFeatureLevelCommand,
    RecordLossCommand,
    decode_command,
)


class LogTail(NamedTuple):
    """A leader proposes a record only after any closure has committed, so an uncommitted one counts too."""

    last_position: Position = Position(0, 0)
    # The index of the last closure or loss, or 0.
    loss_index: int = 0
    # The generation of the last rollout record. Earlier releases could adopt one before the closure.
    record_generation: int | None = None


def summarize_log_tail(applied: Position, entries: Iterable[Entry]) -> LogTail:
    """`entries` follow the position `applied`."""
    previous, loss_index, record_generation = applied, 0, None
    for index, entry in enumerate(entries, applied.log_index + 1):
        command = decode_command(entry.payload) if entry.payload else None
        if isinstance(command, RaiseFeatureLevelCommand):
            require_supported_level(command.level, "a shard's log")
        generation = get_generation(entry.term)
        starts_generation = previous.log_index > 0 and generation > get_generation(previous.term)
        if starts_generation or isinstance(command, CloseSiteCommand | RecordLossCommand):
            loss_index = index
        if generation and isinstance(command, AdoptRecordCommand):
            record_generation = generation
        previous = Position(entry.term, index)
    return LogTail(previous, loss_index, record_generation)
