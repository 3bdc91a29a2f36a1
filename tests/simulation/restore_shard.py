"""A shard's documents under the production `RecoveryState`, and the checkers of its invariant.

A *lineage* is the sequence of client writes that a set of documents results from. The checkers track it
without consulting `RecoveryState`.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.restore import BackupReference, ShardReport
from tenbridge.storage.recovery_state import RecoveryState, ShardHistory
from tests.simulation.shard_log_checkers import GuaranteeViolationError


class Backup(NamedTuple):
    reference: BackupReference
    documents: dict
    lineage: tuple


class Write(NamedTuple):
    """A `text` of None deletes the document."""

    document_id: int
    text: int | None


class Import(NamedTuple):
    backup: Backup
    document_id: int


class DiscardRows(NamedTuple):
    count: int


class Change(NamedTuple):
    """`inspected` is the state that the administrator has decided on."""

    action: str
    backup: Backup | None
    if_revision: str
    inspected: "Shard"


@dataclass(frozen=True)
class Shard:
    """The state after one log entry. A term is its own leader id, because no term has two leaders here."""

    term: int = 0
    log_index: int = 0
    last_indexes: dict = field(default_factory=dict)
    loss_generation: int = 0
    recovery: RecoveryState = field(default_factory=RecoveryState)
    documents: dict = field(default_factory=dict)
    is_empty: bool = True
    # Only the checkers read the remaining fields.
    lineage: tuple = ()
    has_unaccepted_loss: bool = False
    completed_import_count: int = 0

    @property
    def generation(self):
        return get_generation(self.term)

    @property
    def history(self):
        return ShardHistory(
            self.generation, self.log_index, self.loss_generation, self.is_empty, self.find_last_entry
        )

    def find_last_entry(self, term):
        return EntryId(term, self.last_indexes[term], term) if term in self.last_indexes else None

    def create_report(self, reference):
        recovery = self.recovery
        return ShardReport(
            recovery.classify_shard(self.history, reference),
            recovery.get_revision(self.generation),
            self.find_last_entry(self.term),
            len(self.documents),
            recovery.backup_id if recovery.is_restoring else "",
            recovery.refuses_writes(self.loss_generation),
        )

    def apply_entry(self, term, command, is_total_loss):
        """Return the next state and the command's result, as `ShardState.apply_entry` does."""
        state, result = self, None
        if get_generation(term) > self.generation and (self.log_index or is_total_loss):
            state = replace(state, loss_generation=get_generation(term), has_unaccepted_loss=True)
        match command:
            case Write() if not self.recovery.is_restoring:
                state, result = state._apply_write(command), True
            case Import(backup, document_id):
                if result := self.recovery.accepts_import(backup.reference.backup_id, self.generation):
                    documents = self.documents | {document_id: backup.documents[document_id]}
                    state = replace(state, documents=documents, is_empty=False, lineage=(command,))
            case DiscardRows(count) if self.recovery.phase == "discarding":
                documents = dict(list(self.documents.items())[count:])
                recovery = self.recovery if documents else self.recovery.complete_discard()
                state = replace(state, documents=documents, recovery=recovery, lineage=(command,))
            case Change():
                state = state._apply_change(command)
        index = self.log_index + 1
        return replace(
            state, term=term, log_index=index, last_indexes=self.last_indexes | {term: index}
        ), result

    def _apply_write(self, write):
        if self.has_unaccepted_loss:
            raise GuaranteeViolationError("write_before_recovery", f"{write} follows an unaccepted loss")
        documents = {key: text for key, text in (self.documents | dict([write])).items() if text is not None}
        return replace(self, documents=documents, is_empty=False, lineage=(*self.lineage, write))

    def _apply_change(self, change):
        backup_id = change.backup.reference.backup_id if change.backup else ""
        recovery = self.recovery.apply_action(self.history, change.action, backup_id, change.if_revision)
        if recovery == self.recovery:
            return self
        state = replace(self, recovery=recovery)
        if (
            change.action == "discard"
            and self.completed_import_count != change.inspected.completed_import_count
        ):
            raise GuaranteeViolationError("late_discard", "a restore has completed since the decision")
        if change.action == "finish":
            if self.documents != change.backup.documents:
                detail = f"the import has {self.documents}, expected {change.backup.documents}"
                raise GuaranteeViolationError("verbatim_import", detail)
            state = replace(
                state, lineage=change.backup.lineage, completed_import_count=self.completed_import_count + 1
            )
        if change.action in ("finish", "keep", "accept") and change.inspected.generation == self.generation:
            state = replace(state, has_unaccepted_loss=False)
        return state

    def check_backup_contained(self, backup):
        """A restore that reports success leaves the backup's writes, followed only by later ones."""
        if self.lineage[: len(backup.lineage)] != backup.lineage:
            raise GuaranteeViolationError("single_history", f"{self.lineage} lacks {backup.lineage}")
