"""Decides when a shard accepts client writes, and when it imports a backup. No I/O.

Invariant: a shard's documents come from one history. That is either its own log or one backup, followed by
the client writes after the recovery. Two histories are never merged, because their states of an id cannot
always be ordered.

1. From a loss of data until its recovery, the shard refuses client writes.
2. An import starts only in an empty shard, or after the administrator has had its documents discarded.
3. Until the import finishes, the shard refuses client writes and the entries of other backups.
4. An import finishes only in the generation in which it began or resumed, because a new generation may lack
   entries that the restoring client has already sent.
5. An abandoned import loses its partial records before the site reopens.
"""

from collections.abc import Callable
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.restore import BackupReference, RecoveryAction, ShardStatus

Phase = Literal["none", "discarding", "importing", "restored", "kept"]

# The `backup_id` of a kept shard that holds whole records from a part of a backup.
PARTIAL_BACKUP_ID = "partial"


class ShardHistory(NamedTuple):
    """The applied state of a shard. `find_last_entry` returns its last entry of a term."""

    generation: int
    log_index: int
    loss_generation: int
    is_empty: bool
    find_last_entry: Callable[[int], EntryId | None]


class RecoveryState(Struct, frozen=True):
    """Part of the shard's database. `phase` refers to `backup_id`.

    `recovered_generation` is the `loss_generation` of the last loss that was restored or accepted.
    `import_generation` is the generation in which the last import began or resumed.
    `import_index` is the last log index before that. The documents owe nothing to the entries up to it.
    """

    recovered_generation: int = 0
    phase: Phase = "none"
    backup_id: str = ""
    import_generation: int = 0
    import_index: int = 0
    change_count: int = 0

    @property
    def is_restoring(self) -> bool:
        return self.phase in ("discarding", "importing")

    @property
    def may_have_partial_records(self) -> bool:
        """An import is abandoned by keeping the shard without a `backup_id`."""
        return self.phase == "kept" and not self.backup_id

    def refuses_writes(self, loss_generation: int) -> bool:
        return self.is_restoring or loss_generation > self.recovered_generation

    def accepts_import(self, backup_id: str, generation: int) -> bool:
        return (self.phase, self.backup_id, self.import_generation) == ("importing", backup_id, generation)

    def get_revision(self, generation: int) -> str:
        """A loss can repeat a `change_count`, but not within one generation."""
        return f"{generation}-{self.change_count}"

    def classify_shard(self, history: ShardHistory, backup: BackupReference) -> ShardStatus:
        is_same_backup = self.backup_id == backup.backup_id
        if self.is_restoring:
            if not is_same_backup:
                return "diverged"
            return "restoring" if self.import_generation == history.generation else "interrupted"
        if is_same_backup and self.phase == "restored":
            return "restored"
        if backup.last_entry is not None and self._contains_entry(history, backup.last_entry):
            return "intact"
        if is_same_backup and self.phase == "kept":
            return "kept"
        return "empty" if history.is_empty else "diverged"

    def _contains_entry(self, history: ShardHistory, entry: EntryId) -> bool:
        """Two logs with a term of the same leader process are equal up to the shorter end of that term."""
        if not entry.leader_id or entry.log_index <= self.import_index:
            return False
        own_entry = history.find_last_entry(entry.term)
        return own_entry is not None and own_entry.extends(entry)

    def apply_action(
        self, history: ShardHistory, action: RecoveryAction, backup_id: str, if_revision: str
    ) -> "RecoveryState":
        """Return the next state, or this one if the action is outdated or not permitted."""
        if if_revision != self.get_revision(history.generation):
            return self
        state = self._compute_next_state(history, action, backup_id)
        return self if state == self else replace(state, change_count=self.change_count + 1)

    def _compute_next_state(
        self, history: ShardHistory, action: RecoveryAction, backup_id: str
    ) -> "RecoveryState":
        recovered = replace(self, recovered_generation=history.loss_generation)
        started = replace(
            self, backup_id=backup_id, import_generation=history.generation, import_index=history.log_index
        )
        match action:
            case "begin" if self.is_restoring:
                is_interrupted = self.backup_id == backup_id and self.import_generation != history.generation
                return started if is_interrupted else self
            case "begin" if history.is_empty:
                return replace(started, phase="importing")
            case "discard":
                return replace(started, phase="discarding")
            case "finish" if self.accepts_import(backup_id, history.generation):
                return replace(recovered, phase="restored")
            case "keep":
                return replace(recovered, phase="kept", backup_id=backup_id)
            case "accept" if not self.is_restoring:
                return recovered
        return self

    def complete_discard(self) -> "RecoveryState":
        return replace(self, phase="importing")
