"""The in-memory view of a replica's log: every entry's term and size, and a bounded payload cache."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from tenbridge.protocol.configuration import Configuration, find_configuration
from tenbridge.replication.messages import Entry, Position
from tenbridge.replication.settings import ENTRY_OVERHEAD_BYTES, LogLimits

# No log reaches this `synced_position`, so a loss stays known across restarts.
LOST_POSITION = Position(2**64 - 1, 0)


@dataclass(slots=True)
class StoredLog:
    """What a disk holds: the current term, and the term and payload size of each entry after `base`.

    The state machine once held the entries up to `compacted_index` durably. An empty log has no `base`
    that would tell so. The log once reached `synced_position` durably. `configurations` has the index and
    the configuration of each entry that sets one.
    """

    term: int = 0
    base: Position = field(default=Position(0, 0))
    entries: list[tuple[int, int]] = field(default_factory=list)
    compacted_index: int = 0
    synced_position: Position = field(default=Position(0, 0))
    configurations: list[tuple[int, Configuration]] = field(default_factory=list)

    def append(self, term: int, payload: bytes) -> None:
        self.entries.append((term, len(payload)))
        if (configuration := find_configuration(payload)) is not None:
            self.configurations.append((self.last_position.log_index, configuration))

    @property
    def last_position(self) -> Position:
        term = self.entries[-1][0] if self.entries else self.base.term
        return Position(term, self.base.log_index + len(self.entries))

    def is_incomplete(self, applied: Position) -> bool:
        """Return whether the log is new, or visibly lacks entries that a state machine at `applied` lacks."""
        return (
            not self.term
            or max(self.last_position, applied) < self.synced_position
            or bool(self.find_missing_indexes(applied.log_index))
        )

    def find_missing_indexes(self, applied_index: int) -> range:
        """Return the discarded entries that a state machine at `applied_index` cannot replay."""
        if applied_index < self.base.log_index:
            return range(applied_index + 1, self.base.log_index + 1)
        last_index = max(applied_index, self.base.log_index + len(self.entries))
        return range(last_index + 1, self.compacted_index + 1)

    def contains(self, position: Position) -> bool:
        offset = position.log_index - self.base.log_index
        if 0 < offset <= len(self.entries):
            return self.entries[offset - 1][0] == position.term
        return position == self.base

    def discard_after(self, previous: Position) -> None:
        """Make `previous` the last position. A log that does not contain it is discarded entirely."""
        if not self.contains(previous):
            self.base = previous
            self.configurations.clear()
        while self.configurations and self.configurations[-1][0] > previous.log_index:
            self.configurations.pop()
        del self.entries[previous.log_index - self.base.log_index :]


class LogWrite(NamedTuple):
    """Store `term`, and `entries` in place of everything after `previous`, then fsync."""

    term: int
    previous: Position
    entries: Sequence[Entry]
    has_lost_entries: bool = False


class ReplicaLog:
    """Entries `base_index + 1` to `last_index`. At most one `LogWrite` is in flight.

    A payload that is not cached sets `missing_index`; the driver then reads from that index and
    calls `add_loaded_entries`.

    `configuration` is the one at `last_index`, committed or not. No later entry than `configuration_index`
    sets one.
    """

    last_index: int
    configuration: Configuration
    configuration_index: int

    def __init__(
        self, stored: StoredLog, applied: Position, applied_configuration: Configuration, limits: LogLimits
    ) -> None:
        self._limits = limits
        self.on_configuration_change: Callable[[], None] = lambda: None
        if not stored.contains(applied):
            stored = StoredLog(stored.term, applied)
        self.reset(stored.base, applied_configuration)
        self._configurations = [(applied.log_index, applied_configuration)]
        for index, configuration in stored.configurations:
            if index > applied.log_index:
                self._configurations.append((index, configuration))
        self._select_last_configuration()
        for term, payload_size in stored.entries:
            self._append_metadata(term, payload_size)
        self.durable_index = self._written_index = self._evicted_index = self.last_index
        self.commit_index = self.applied_index = applied.log_index

    def reset(self, base: Position, configuration: Configuration) -> None:
        """Discard all entries. The state machine durably holds `configuration` and all up to `base`."""
        self.base_index = self.last_index = self.commit_index = self.applied_index = base.log_index
        self.durable_index = self._written_index = self._evicted_index = base.log_index
        self.missing_index = 0
        # Element 0 of both arrays describes the base.
        self._terms = array("q", [base.term])
        self._cumulative_bytes = array("q", [0])
        self._recent: dict[int, Entry] = {}
        self._loaded: dict[int, Entry] = {}
        self._configurations = [(base.log_index, configuration)]
        self._select_last_configuration()

    def get_configuration(self, index: int) -> Configuration:
        """`index` is not below the state machine's position at the start or at the last snapshot."""
        return next(each for first_index, each in reversed(self._configurations) if first_index <= index)

    def _select_last_configuration(self) -> None:
        self.configuration_index, self.configuration = self._configurations[-1]
        self.on_configuration_change()

    def get_term(self, index: int) -> int:
        if index < self.base_index:
            raise IndexError(f"index={index} is below base_index={self.base_index}")
        return self._terms[index - self.base_index]

    def get_position(self, index: int) -> Position:
        return Position(self.get_term(index), index)

    def contains(self, term: int, index: int) -> bool:
        return self.base_index <= index <= self.last_index and self._terms[index - self.base_index] == term

    def count_bytes(self, after_index: int, last_index: int) -> int:
        """Return the size of the retained entries in the range (`after_index`, `last_index`]."""
        sizes, base = self._cumulative_bytes, self.base_index
        return sizes[max(last_index - base, 0)] - sizes[max(after_index - base, 0)]

    def find_possible_match(self, position: Position) -> int:
        """Return the last index at which a log ending at `position` can match; below the base if none."""
        last_with_term = self.base_index + bisect_right(self._terms, position.term) - 1
        return min(position.log_index, last_with_term)

    def find_term_indexes(self, term: int) -> range:
        """Return the indexes of the retained entries of `term`."""
        start, stop = bisect_left(self._terms, term, 1), bisect_right(self._terms, term, 1)
        return range(self.base_index + start, self.base_index + stop)

    def append(self, entry: Entry) -> None:
        self._append_metadata(entry.term, len(entry.payload))
        self._recent[self.last_index] = entry
        if (configuration := find_configuration(entry.payload)) is not None:
            self._configurations.append((self.last_index, configuration))
            self._select_last_configuration()

    def _append_metadata(self, term: int, payload_size: int) -> None:
        self._terms.append(term)
        self._cumulative_bytes.append(self._cumulative_bytes[-1] + payload_size + ENTRY_OVERHEAD_BYTES)
        self.last_index += 1

    def merge_entries(self, previous_index: int, entries: Iterable[Entry]) -> None:
        """Add the leader's entries after the matching `previous_index`, replacing any that conflict."""
        for index, entry in enumerate(entries, previous_index + 1):
            if index <= self.base_index or self.contains(entry.term, index):
                continue
            if index <= self.last_index:
                self._discard_after(index - 1)
            self.append(entry)

    def _discard_after(self, index: int) -> None:
        if index < self.commit_index:
            raise RuntimeError(f"the leader replaces index={index + 1}, but commit_index={self.commit_index}")
        for discarded_index in range(index + 1, self.last_index + 1):
            self._recent.pop(discarded_index, None)
        del self._terms[index + 1 - self.base_index :]
        del self._cumulative_bytes[index + 1 - self.base_index :]
        self._loaded.clear()
        self.missing_index = 0
        self.last_index = index
        self.durable_index = min(self.durable_index, index)
        self._written_index = min(self._written_index, index)
        self._evicted_index = min(self._evicted_index, index)
        while self.configuration_index > index:
            self._configurations.pop()
            self._select_last_configuration()

    def compact(self, index: int) -> None:
        """Forget the entries up to `index`, which are durable, applied and flushed."""
        self.evict_payloads(index)
        del self._terms[: index - self.base_index]
        del self._cumulative_bytes[: index - self.base_index]
        self._loaded.clear()
        self.missing_index = 0
        self.base_index = index
        while len(self._configurations) > 1 and self._configurations[1][0] <= index:
            del self._configurations[0]

    @property
    def has_unwritten_entries(self) -> bool:
        return self._written_index < self.last_index

    def start_write(self, term: int, has_lost_entries: bool = False) -> LogWrite:
        previous = self.get_position(self._written_index)
        entries = [self._recent[index] for index in range(self._written_index + 1, self.last_index + 1)]
        self._written_index = self.last_index
        return LogWrite(term, previous, entries, has_lost_entries)

    def complete_write(self) -> None:
        # Entries that were replaced during the write have lowered `_written_index`.
        self.durable_index = self._written_index

    def get_entry(self, index: int) -> Entry | None:
        """Return the entry, or None if it has to be read from disk first."""
        entry = self._recent.get(index) or self._loaded.get(index)
        if entry is None and not self.missing_index:
            self.missing_index = index
        return entry

    def add_loaded_entries(self, first_index: int, entries: Iterable[Entry]) -> None:
        """Cache entries read from disk, except those that were replaced or compacted meanwhile."""
        self.missing_index = 0
        if sum(len(entry.payload) + ENTRY_OVERHEAD_BYTES for entry in self._loaded.values()) > (
            2 * self._limits.window_bytes
        ):
            self._loaded.clear()
        for index, entry in enumerate(entries, first_index):
            if self.contains(entry.term, index):
                self._loaded[index] = entry

    def evict_payloads(self, consumed_index: int) -> None:
        """Evict durable payloads up to `consumed_index`, and further ones while the cache is too large."""
        while self._evicted_index < self.durable_index and (
            self._evicted_index < consumed_index
            or self.count_bytes(self._evicted_index, self.last_index) > self._limits.max_cached_bytes
        ):
            self._evicted_index += 1
            del self._recent[self._evicted_index]
        if consumed_index == self.last_index:
            self._loaded.clear()
