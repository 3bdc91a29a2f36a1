"""Applies the commands that only a merging restore wrote."""

from collections.abc import Callable, Sequence

from tenbridge.protocol.data_loss import PolicyCopy
from tenbridge.storage.access_requests import AccessRequestStore
from tenbridge.storage.access_state import AccessState
from tenbridge.storage.commands import (
    MarkDeletedCasesCommand,
    PutCommand,
    RestoreDocumentsCommand,
    RestoreOriginsCommand,
    RestorePrivateFlagCommand,
    RestoreReferencesCommand,
)
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.legacy_restore import marks
from tenbridge.storage.legacy_restore.origins import (
    Origin,
    get_backup_origin,
    read_row_origin,
    write_backup_history,
    write_row_origin,
)

MergeCommand = (
    MarkDeletedCasesCommand
    | RestoreDocumentsCommand
    | RestoreOriginsCommand
    | RestorePrivateFlagCommand
    | RestoreReferencesCommand
)


def replay_merge_command(
    command: MergeCommand,
    store: DocumentStore,
    access_requests: AccessRequestStore,
    apply_put: Callable[[PutCommand], object],
    is_key_applied: Callable[[bytes], bool],
) -> None:
    def put_rows(put: PutCommand, origins: Sequence[Origin]) -> bool:
        if not isinstance(first_row := apply_put(put), int):
            return False
        for row, origin in enumerate(origins, first_row):
            write_row_origin(store, row, origin)
        return True

    match command:
        case RestoreDocumentsCommand(put, _, backup) if marks.is_restorable(store, command):
            origins = []
            if backup is not None:
                write_backup_history(store, backup)
                origins = [get_backup_origin(backup)] * len(put.ids)
            if put_rows(put, origins):
                # In a later backup, a tombstone of these ids could count as newer than its row.
                store.delete_tombstones(put.ids)
        case RestorePrivateFlagCommand(rows, put) if all(map(store.rows.is_live, rows)):
            put_rows(put, [read_row_origin(store, row) for row in rows])
        case RestoreOriginsCommand():
            access_requests.end_requests(marks.restore_origins(command, store), "document_deleted")
        case MarkDeletedCasesCommand(request_key=key) if key is None or not is_key_applied(key):
            marks.mark_deleted_cases(command, store)
        case RestoreReferencesCommand():
            marks.restore_references(command, store)


def replay_backup_policy(access: AccessState, copy: PolicyCopy) -> None:
    """Without a recorded loss, a backup restricted only a policy that no administrator had changed."""
    if copy.policy.is_reset or access.policy_recovery or not access.has_default_policy():
        access.reinstate_policy(copy)
    else:
        access.restore_policy(copy)
