"""Chooses each shard's action at the start and at the end of a restore. No I/O."""

from collections.abc import Sequence

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.restore import (
    FINAL_STATUSES,
    RecoveryAction,
    RestoreRequest,
    ShardReport,
    ShardStatus,
)

ShardActions = dict[int, RecoveryAction]

_STATUSES_AFTER_ACTION: dict[RecoveryAction, Sequence[ShardStatus]] = {
    "begin": ("restoring", "restored"),
    "discard": ("restoring", "restored"),
    "finish": ("restored",),
    "keep": ("kept",),
    "accept": FINAL_STATUSES,
}


def plan_start(
    request: RestoreRequest, reports: Sequence[ShardReport], *, has_positions: bool
) -> ShardActions:
    """Raise ConflictError if a diverged shard is neither to be kept nor to be discarded.

    Without `has_positions`, an intact shard looks diverged. The frames that reach it then decide.
    """
    _check_shard_numbers(request, len(reports))
    actions: ShardActions = {}
    conflicts = []
    for shard, report in enumerate(reports):
        if report.status in ("empty", "restoring", "interrupted"):
            actions[shard] = "begin"
        elif report.status in ("diverged", "kept") and shard in request.discard_shards:
            actions[shard] = "discard"
        elif report.status != "diverged":
            if report.refuses_writes:
                actions[shard] = "accept"
        elif shard in request.keep_shards:
            actions[shard] = "keep"
        elif has_positions:
            conflicts.append(shard)
    if conflicts:
        descriptions = (_describe_conflict(shard, reports[shard], request) for shard in conflicts)
        raise ConflictError(
            f"nothing was restored, because shards={conflicts} are neither empty nor known to contain "
            f"backup_id={request.backup_id}: {'; '.join(descriptions)}. For each, pass --discard-shard N to "
            "replace its documents and watches by the backup's, or --keep-shard N to omit the backup's",
            shards=conflicts,
        )
    return actions


def plan_finish(
    request: RestoreRequest, reports: Sequence[ShardReport], *, has_positions: bool
) -> ShardActions:
    """Raise ConflictError if a shard may lack frames that the client has sent."""
    actions: ShardActions = {}
    for shard, report in enumerate(reports):
        # Another client may have resumed the import after a loss, and be behind this one.
        is_own_import = not request.revisions or request.revisions[shard : shard + 1] == [report.revision]
        if report.status == "restoring" and is_own_import:
            actions[shard] = "finish"
        elif has_positions or report.status != "diverged":
            _require_status(shard, report, FINAL_STATUSES)
    return actions


def check_action_result(shard: int, action: RecoveryAction, report: ShardReport) -> None:
    """A shard ignores an action if its state has changed since the plan."""
    _require_status(shard, report, _STATUSES_AFTER_ACTION[action])


def _require_status(shard: int, report: ShardReport, expected_statuses: Sequence[ShardStatus]) -> None:
    if report.status not in expected_statuses:
        raise ConflictError(
            f"shard={shard} lost data or was changed during the restore, and has status={report.status!r}; "
            "run `tenbridge backup restore` again"
        )


def _check_shard_numbers(request: RestoreRequest, shard_count: int) -> None:
    for shard in (*request.keep_shards, *request.discard_shards):
        if not 0 <= shard < shard_count:
            raise InvalidRequestError(
                f"shard={shard} does not exist at a site with shard_count={shard_count}"
            )
    if shards := set(request.keep_shards) & set(request.discard_shards):
        raise InvalidRequestError(f"shards={sorted(shards)} are in both keep_shards and discard_shards")


def _describe_conflict(shard: int, report: ShardReport, request: RestoreRequest) -> str:
    if report.unfinished_backup_id:
        return f"shard={shard} has an unfinished restore of backup_id={report.unfinished_backup_id}"
    entry = request.last_entries.get(shard)
    return (
        f"shard={shard} has document_count={report.document_count} at {_format_position(report.last_entry)}, "
        f"and the backup {f'is at {_format_position(entry)}' if entry else 'names no comparable position'}"
    )


def _format_position(entry: EntryId) -> str:
    return f"generation={get_generation(entry.term)} term={entry.term} log_index={entry.log_index}"
