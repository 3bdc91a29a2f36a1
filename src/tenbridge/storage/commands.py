"""The entries of a shard's log. Tags and field order are part of the on-disk format."""

from typing import Annotated

import msgspec

from tenbridge.protocol.access_api import AccessRequest
from tenbridge.protocol.access_requests import Decision
from tenbridge.protocol.administration import AdminAction
from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.configuration import ConfigureCommand
from tenbridge.protocol.data_loss import DataLoss, EntryId, PolicyCopy
from tenbridge.protocol.documents import StoredPair, TrainingPair
from tenbridge.protocol.feature_levels import encode_record, gate_field
from tenbridge.protocol.placement import SitePlacement
from tenbridge.protocol.policy import SitePolicy, StoredToken, TrainingSettings
from tenbridge.protocol.restore import RecoveryAction
from tenbridge.protocol.versions import (
    AbandonedVersions,
    Reservation,
    Signed,
    StoreModelRequest,
    WitnessRepair,
)
from tenbridge.protocol.watches import LaneUpdate, StoredWatch, WatchDeletionRequest

# Another user's repetition of the command's key is answered as if the key had expired.
_UserDigest = Annotated[bytes, gate_field(2)]


class BaseCommand(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """A replica that ignored a surplus field would apply the entry differently from its peers."""


class PutCommand(BaseCommand, tag=1):
    """`records` are encoded `Document`s. `vectors` maps a model digest to their float16 vectors."""

    key: bytes
    ids: list[bytes]
    records: list[bytes]
    vectors: dict[str, bytes]
    private_indexes: list[int] = []


class PutKeepingFlagsCommand(PutCommand, tag=16):
    """The records at `absent_flag_indexes` become private if the documents that they replace are.

    `features` maps a backbone id to the records' int8 features. Nothing is saved unless each id of
    `if_exists` is live (true), absent (false), or live with the given revision.
    `removes_pairs` is false only in logs of earlier releases.
    """

    absent_flag_indexes: list[int] = []
    features: dict[str, bytes] = {}
    if_exists: dict[str, bool | int] = {}
    removes_pairs: bool = False


class PutRecordsCommand(PutKeepingFlagsCommand, tag=61):
    """`ids` are all chunks of distinct records. Each record gets one flag, and loses its surplus chunks.

    Yields None, and saves nothing, once `cancellation_key` is applied. `time_ms` is the leader's time.
    """

    cancellation_key: bytes | None = None
    time_ms: int = 0
    user_digest: _UserDigest = b""


class SplitEntryCommand(BaseCommand, tag=160):
    """Refuses the put of `key` with `needs_split`, unless it is applied. Yields whether it needs a split."""

    since_level = 2

    key: bytes


class StoreFeaturesCommand(BaseCommand, tag=17):
    """Stores the int8 `features` of those `rows` that are still live."""

    backbone_id: str
    rows: list[int]
    features: bytes


class DeleteCommand(BaseCommand, tag=2):
    key: bytes
    ids: list[bytes]


class DeleteRecordsCommand(DeleteCommand, tag=62):
    """Also deletes the further chunks of `ids`. Deletes nothing once `cancellation_key` is applied."""

    cancellation_key: bytes | None = None
    user_digest: _UserDigest = b""


class LinkChunksCommand(BaseCommand, tag=64):
    """The records with these `hash_document_id` values may have legacy chunks from now on."""

    digests: list[bytes]


class UnlinkChunksCommand(BaseCommand, tag=65):
    """The legacy chunks of these records are deleted. The links of `LinkChunksCommand` stay."""

    digests: list[bytes]


class RelinkChunksCommand(BaseCommand, tag=66):
    """A loss of data may have revived legacy chunks of these records. `UnlinkChunksCommand` undoes this."""

    digests: list[bytes]


class CompleteLinksCommand(BaseCommand, tag=67):
    """Every shard has linked its legacy chunks since this shard's `loss_generation` began."""

    since_level = 2

    loss_generation: int


class FinishCleanupsCommand(BaseCommand, tag=68):
    """The legacy chunks of the records that the entries up to `log_index` have written are deleted."""

    since_level = 2

    log_index: int


class HideRowsCommand(BaseCommand, tag=74):
    """Makes those of `rows` private that still hold their `ids`, and yields how many were shared.

    Unlike a put, it assigns no row, so the legacy chunks of a record stay as they are.
    """

    since_level = 2

    rows: list[int]
    ids: list[bytes]


class RecordCasesCommand(BaseCommand, tag=69):
    """Adds an encoded `DeletedCases` to the shard's removals."""

    since_level = 2

    content: bytes


class AddPairsCommand(BaseCommand, tag=3):
    """`text_hashes` has rows of the pairs' documents, each with the hash of its text."""

    key: bytes
    pairs: list[TrainingPair]
    is_relevant: bool = True
    user_digest: _UserDigest = b""
    text_hashes: Annotated[tuple[tuple[int, bytes], ...], gate_field(2)] = ()


class UpdatePairsCommand(BaseCommand, tag=161):
    """Continues the unfinished `PairUpdate`s of these ids by one page in all."""

    since_level = 2

    id_hashes: list[bytes]


class AdvanceKeyEpochCommand(BaseCommand, tag=4):
    """Expires the idempotency keys of all epochs before `epoch - 1`.

    `keeps_keys` is false only in logs of earlier releases, which deleted those keys.
    """

    epoch: int
    keeps_keys: bool = False


class AdvanceKeyClockCommand(BaseCommand, tag=140):
    """Moves from `base_epoch` to `epoch`, and expires the keys of all epochs before `min_epoch`."""

    since_level = 2

    base_epoch: int
    epoch: int
    min_epoch: int


class FenceCommand(BaseCommand, tag=5):
    """From here on, a lease is not enough to answer a search under a version below `version`."""

    version: int


class AdoptRecordCommand(BaseCommand, tag=6):
    record: Signed


class ReserveCommand(BaseCommand, tag=7):
    reservation: Reservation


class AbandonVersionsCommand(BaseCommand, tag=80):
    abandoned: AbandonedVersions


class FinishWitnessRepairCommand(BaseCommand, tag=81):
    repair: WitnessRepair


class StoreManifestCommand(BaseCommand, tag=8):
    request: StoreModelRequest


class DeleteRowsCommand(BaseCommand, tag=15):
    """Deletes the documents at `rows`, which the leader has selected from an earlier state of the shard.

    A put may have overwritten one since. That document is deleted if it is still in one of `case_ids`.
    Otherwise it counts as deleted before its put, so it loses its access requests and earlier pairs. Both
    need `ids`, the id of each row; if it is empty, overwritten documents stay unchanged.

    Yields the indexes of the `ids` that stay because they have left `case_ids`. Yields None, and deletes
    nothing, once `request_key` is applied, which means that the request is complete or cancelled.
    """

    key: bytes
    rows: list[int]
    ids: list[bytes] = []
    request_key: bytes | None = None
    case_ids: list[str] = []


class DeleteRecordRowsCommand(DeleteRowsCommand, tag=63):
    """Deletes the whole record of each document, and takes no legacy row's own case for a case."""

    user_digest: _UserDigest = b""


class SetPolicyCommand(BaseCommand, tag=20):
    """Only in logs of earlier releases."""

    policy: SitePolicy


class AddTokenCommand(BaseCommand, tag=21):
    """Only in logs of release 0.1."""

    token: StoredToken


class RevokeTokenCommand(BaseCommand, tag=22):
    """Only in logs of release 0.1."""

    sha256: str


class AdminCommand(BaseCommand, tag=23):
    """Yields an encoded `AdminOutcome`. `time_ms` is the site's steady time."""

    key: bytes
    action: AdminAction
    user_digest: _UserDigest = b""
    time_ms: Annotated[int, gate_field(2)] = 0


class CloseSiteCommand(BaseCommand, tag=24):
    loss: DataLoss
    time_ms: int


class SetSiteIdCommand(BaseCommand, tag=25):
    """Has no effect on a site that has an id."""

    site_id: str


class ImportTrainingCommand(BaseCommand, tag=26):
    """`keeps_default_policy` is false only in logs of earlier releases."""

    node_name: str
    settings: TrainingSettings
    keeps_default_policy: bool = False


class ReinstatePolicyCommand(BaseCommand, tag=40):
    copy: PolicyCopy


class RecordLossCommand(BaseCommand, tag=41):
    """States that the shard lacks documents that it had before its present generation."""


class MarkDeletedCasesCommand(BaseCommand, tag=42):
    """Only in old logs. A restore skipped the documents of `case_ids`, other than `except_ids`."""

    deletion_key: bytes
    case_ids: list[str]
    except_ids: list[str]
    # As in `DeleteRowsCommand`.
    request_key: bytes | None = None


class RestorePrivateFlagCommand(BaseCommand, tag=43):
    """Only in old logs. Replaces `rows` by their private copies in `put`, unless any is dead."""

    rows: list[int]
    put: PutKeepingFlagsCommand


class EraseReferencesCommand(BaseCommand, tag=44):
    """Removes a page of the training pairs that were outdated at `log_index`, from `start_key` on.

    Yields the next `start_key`, or None after the last page, which also empties ids in access requests.
    """

    log_index: int
    start_key: bytes = b""


class RestoreKeysCommand(BaseCommand, tag=45):
    """Marks keys as applied, without a result. A write with one succeeds only if it would change nothing."""

    keys: list[bytes]


class StartTermCommand(BaseCommand, tag=60):
    """The first entry of a term. That of an earlier release is empty."""

    leader_id: int


class AddAccessRequestCommand(BaseCommand, tag=30):
    """`keeps_approvals` is false, and the unused `keeps_withdrawals` true, only in old logs."""

    request: AccessRequest
    keeps_approvals: bool = False
    keeps_withdrawals: bool = False


class DecideAccessRequestCommand(BaseCommand, tag=31):
    decision: Decision


class RestoreDocumentsCommand(BaseCommand, tag=32):
    """Only in old logs. Saves nothing unless `backup` is newer than the shard's state of each id.

    `case_ids` has the case of each document. Without `backup`, each id must be unknown.
    """

    put: PutCommand | PutKeepingFlagsCommand
    case_ids: list[str | None] = []
    backup: BackupPosition | None = None


class RestoreOriginsCommand(BaseCommand, tag=34):
    """Only in old logs. Deletes the `deleted_ids`, and confirms the `unchanged_rows`, older than `backup`.

    `deleted_digests` are the backup's tombstones. Those of their ids that had a live row below `row_count`
    must be in `deleted_ids`.
    """

    backup: BackupPosition
    deleted_ids: list[bytes]
    unchanged_rows: list[int]
    deleted_digests: list[bytes] = []
    row_count: int = 0


class RestoreReferencesCommand(BaseCommand, tag=33):
    """Only in old logs. `deleted_ids` only become tombstones."""

    pairs: list[StoredPair]
    deleted_ids: list[str]


class ChangeRecoveryCommand(BaseCommand, tag=70):
    """See `RecoveryState.apply_action`. `backup_entry` is the position of the backup to import."""

    action: RecoveryAction
    backup_id: str
    if_revision: str
    backup_entry: Annotated[EntryId | None, gate_field(2)] = None


class DiscardRowsCommand(BaseCommand, tag=71):
    """Removes `rows` from a shard that is being emptied for a restore. The last row starts the import."""

    rows: list[int]


class ImportEntriesCommand(BaseCommand, tag=72):
    """Saves a part of a backup unchanged. Yields False, and saves nothing, unless the shard imports it.

    `features` belong to the documents of `put`, whose key is unused.
    """

    backup_id: str
    put: PutCommand | None = None
    features: dict[str, bytes] = {}
    pairs: list[StoredPair] = []
    deleted_digests: list[bytes] = []
    idempotency_keys: list[bytes] = []
    watch_entries: list[tuple[bytes, bytes]] = []


class RestorePolicyCommand(BaseCommand, tag=73):
    """See `AccessState.restore_policy`."""

    copy: PolicyCopy


class SetPlacementCommand(BaseCommand, tag=100):
    """Has no effect if the shard's placement is newer than `max_revision`."""

    placement: SitePlacement
    max_revision: int


class AdoptSharingRulesCommand(BaseCommand, tag=150):
    """Ends the access requests that `policy` forbids. Has no effect unless it is newer than the shard's."""

    policy: SitePolicy


class RaiseFeatureLevelCommand(BaseCommand, tag=120):
    """Later entries may use the features of `level`. A replica that does not support it stops here."""

    level: int


class AddWatchCommand(BaseCommand, tag=130):
    watch: StoredWatch


class DeleteWatchCommand(BaseCommand, tag=131):
    request: WatchDeletionRequest


class StartPollerCommand(BaseCommand, tag=132):
    gateway: str
    session_id: str


class UpdateLaneCommand(BaseCommand, tag=133):
    """`time` is the leader's, in seconds since the epoch."""

    update: LaneUpdate
    time: float


class AcknowledgeEventsCommand(BaseCommand, tag=134):
    sequence: int


WatchCommand = (
    AddWatchCommand | DeleteWatchCommand | StartPollerCommand | UpdateLaneCommand | AcknowledgeEventsCommand
)

Command = (
    PutCommand
    | PutKeepingFlagsCommand
    | PutRecordsCommand
    | SplitEntryCommand
    | DeleteRecordsCommand
    | DeleteRecordRowsCommand
    | LinkChunksCommand
    | UnlinkChunksCommand
    | RelinkChunksCommand
    | CompleteLinksCommand
    | FinishCleanupsCommand
    | RecordCasesCommand
    | HideRowsCommand
    | StoreFeaturesCommand
    | RestoreDocumentsCommand
    | RestoreOriginsCommand
    | RestoreReferencesCommand
    | AddAccessRequestCommand
    | DecideAccessRequestCommand
    | DeleteCommand
    | DeleteRowsCommand
    | AddPairsCommand
    | UpdatePairsCommand
    | AdvanceKeyEpochCommand
    | AdvanceKeyClockCommand
    | FenceCommand
    | AdoptRecordCommand
    | ReserveCommand
    | StoreManifestCommand
    | AbandonVersionsCommand
    | FinishWitnessRepairCommand
    | SetPolicyCommand
    | AddTokenCommand
    | RevokeTokenCommand
    | AdminCommand
    | CloseSiteCommand
    | SetSiteIdCommand
    | ImportTrainingCommand
    | ReinstatePolicyCommand
    | RecordLossCommand
    | StartTermCommand
    | ConfigureCommand
    | MarkDeletedCasesCommand
    | RestorePrivateFlagCommand
    | EraseReferencesCommand
    | RestoreKeysCommand
    | ChangeRecoveryCommand
    | DiscardRowsCommand
    | ImportEntriesCommand
    | RestorePolicyCommand
    | SetPlacementCommand
    | WatchCommand
    | RaiseFeatureLevelCommand
    | AdoptSharingRulesCommand
)

encode_command = encode_record
decode_command = msgspec.msgpack.Decoder(Command).decode
