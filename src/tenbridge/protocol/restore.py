"""The messages of a restore into a running site. `storage/recovery_state.py` has the rules."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from tenbridge.protocol.api import RequestBody
from tenbridge.protocol.data_loss import EntryId, PolicyCopy
from tenbridge.protocol.documents import Document, StoredPair
from tenbridge.protocol.feature_levels import FIRST_LEVEL, gate_field
from tenbridge.protocol.method import Caller, Empty, Method

MAX_BACKUP_ID_LENGTH = 64

# A shard's relation to a backup.
#   empty: no client has written to it, or created a watch.
#   intact: its history contains the backup's.
#   restoring: it is importing the backup.
#   interrupted: it lost entries while it imported the backup, so every frame must be sent again.
#   restored: it has imported the whole backup.
#   kept: an administrator has chosen its state over the backup's.
#   diverged: none of these, so that using both it and the backup would merge two histories.
ShardStatus = Literal["empty", "intact", "restoring", "interrupted", "restored", "kept", "diverged"]
# Such a shard needs nothing from the backup.
FINAL_STATUSES: tuple[ShardStatus, ...] = ("intact", "restored", "kept")

# begin: start or resume an import.
# discard: remove the shard's documents, and then start an import.
# finish: end an import that has received every frame.
# keep: use the shard's state instead of the backup, and abandon any import.
# accept: allow writes after a loss, unless an import is unfinished.
RecoveryAction = Literal["begin", "discard", "finish", "keep", "accept"]


class RestoreRequest(RequestBody, frozen=True):
    """`last_entries` has the position of each of the backup's shards, unless the backup does not name it.

    `keep_shards` and `discard_shards` apply only to diverged shards. To finish a restore, repeat the request
    with the `revisions` that its start returned.
    """

    backup_id: Annotated[str, Meta(min_length=1, max_length=MAX_BACKUP_ID_LENGTH)]
    site: str
    last_entries: dict[int, EntryId] = field(default_factory=dict)
    keep_shards: list[int] = field(default_factory=list)
    discard_shards: list[int] = field(default_factory=list)
    revisions: list[str] = field(default_factory=list)
    feature_level: int = FIRST_LEVEL


class RestoreProgress(Struct, frozen=True):
    """Both lists are indexed by shard. With `omits_watches`, shard 0 keeps its own watches and events."""

    statuses: list[ShardStatus]
    revisions: list[str]
    omits_watches: Annotated[bool, gate_field(2, is_ignorable=True)] = False


class RestoreResponse(Struct, frozen=True, omit_defaults=True):
    """A document is skipped if an earlier attempt has imported it, or its shard is intact or kept.

    Only the result of a whole restore lists those shards. `unordered_count` is always 0.
    """

    restored_count: int
    skipped_count: int
    unordered_count: int = 0
    intact_shards: list[int] = []
    kept_shards: list[int] = []
    omits_watches: Annotated[bool, gate_field(2, is_ignorable=True)] = False


class AcceptanceResponse(Struct, frozen=True, omit_defaults=True):
    """`shards` had refused writes. Of them, `partial_shards` had an unfinished import."""

    shards: list[int]
    partial_shards: Annotated[list[int], gate_field(2, is_ignorable=True)] = []


class BackupReference(Struct, frozen=True):
    """`last_entry` is the backup's position in one shard, or None if it is unknown."""

    backup_id: str = ""
    last_entry: EntryId | None = None


class RecoveryRequest(Struct, frozen=True):
    """`action` has no effect unless the shard still has `if_revision`."""

    shard: int
    backup: BackupReference
    action: RecoveryAction | None = None
    if_revision: str = ""


class ShardReport(Struct, frozen=True):
    """`unfinished_backup_id` names the backup that the shard is importing, or is empty."""

    status: ShardStatus
    revision: str
    last_entry: EntryId
    document_count: int
    unfinished_backup_id: str
    refuses_writes: bool
    omits_watches: Annotated[bool, gate_field(2, is_ignorable=True)] = False


class ImportRequest(Struct, frozen=True):
    """`deleted_digests` has the `hash_document_id` of each deleted id."""

    shard: int
    backup: BackupReference
    documents: list[Document] = []
    pairs: list[StoredPair] = []
    deleted_digests: list[bytes] = []
    idempotency_keys: list[bytes] = []
    watch_entries: list[tuple[bytes, bytes]] = []


class RelinkRequest(Struct, frozen=True):
    """The caller's shard holds an `ID#N` of each record with one of these `hash_document_id` values."""

    shard: int
    digests: list[bytes]


# Served by the shard's leader. Returns the shard's state after the request's action.
UPDATE_RECOVERY = Method("update_recovery", RecoveryRequest, ShardReport, Caller.OWN_GATEWAY)
# Served by the shard's leader. Returns the number of documents that it has saved.
IMPORT_ENTRIES = Method("import_entries", ImportRequest, int, Caller.OWN_GATEWAY, bulk=True)
# Served by the shard's leader, also while that shard refuses client writes.
RELINK_CHUNKS = Method("relink_chunks", RelinkRequest, Empty, Caller.OWN_NODE)
# Served by the leader of the given shard. Returns once its `RELINK_CHUNKS` calls, if any, have succeeded.
AWAIT_CHUNK_LINKS = Method("await_chunk_links", int, Empty, Caller.OWN_NODE)
# The same. A leader of release 0.2.0, which sends the links only of a shard with a loss, does not serve it.
AWAIT_ALL_CHUNK_LINKS = Method("await_all_chunk_links", int, Empty, Caller.OWN_NODE, since_level=2)
# Returns the shards that the callee leads and whose import is unfinished.
LIST_RESTORING_SHARDS = Method("list_restoring_shards", Empty, list[int], Caller.OWN_NODE)

# Served by the leader of shard 0.
RESTORE_POLICY = Method("restore_policy", PolicyCopy, Empty, Caller.OWN_GATEWAY)
# Returns whether the site is open, once shard 0 is known to hold every closure.
CONFIRM_OPEN_SITE = Method("confirm_open_site", Empty, bool, Caller.OWN_NODE)
