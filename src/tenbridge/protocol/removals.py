"""The messages by which gateways copy a site's removals, and find those that a loss of data has undone.

A *removal* is a log entry that deletes documents, makes them private or withdraws an approval.
"""

from typing import Literal

from msgspec import Struct

from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.method import Caller, Method

REMOVALS_LEVEL = 2
# The size of a `hash_document_id` value.
DIGEST_BYTES = 20
MAX_REVIVED_ITEMS = 1_000

RemovalKind = Literal["deleted", "private", "withdrawn"]
# The term and index of a log entry. A loss of data starts a higher term, so later entries compare higher.
RemovalPosition = tuple[int, int]


class Removal(Struct, frozen=True, array_like=True, gc=False):
    """`digests` has the concatenated `hash_document_id` values of documents, or of an access request."""

    since_level = REMOVALS_LEVEL

    term: int
    log_index: int
    leader_id: int
    kind: RemovalKind
    digests: bytes


class RemovalsRequest(Struct, frozen=True):
    since_level = REMOVALS_LEVEL

    shard: int
    last_position: RemovalPosition


class RemovalsPage(Struct, frozen=True):
    since_level = REMOVALS_LEVEL

    removals: list[Removal]
    is_last: bool


class RetentionRequest(Struct, frozen=True):
    """`first_entries` has the entry of the caller's first removal in each term."""

    since_level = REMOVALS_LEVEL

    shard: int
    first_entries: list[EntryId]


class RevivalRequest(Struct, frozen=True):
    since_level = REMOVALS_LEVEL

    shard: int
    removals: list[Removal]


class RevivedItem(Struct, frozen=True):
    """`id` is that of a record, or for the `kind` withdrawn, of an access request."""

    since_level = REMOVALS_LEVEL

    kind: RemovalKind
    id: str


class RevivalReport(Struct, frozen=True):
    """`items` has at most `MAX_REVIVED_ITEMS` of `item_count`. `positions` names all undone removals."""

    since_level = REMOVALS_LEVEL

    item_count: int = 0
    items: list[RevivedItem] = []
    positions: list[RemovalPosition] = []


# All are served by the shard's leader.
READ_REMOVALS = Method(
    "read_removals", RemovalsRequest, RemovalsPage, Caller.OWN_GATEWAY, since_level=REMOVALS_LEVEL
)
# Returns, for each term, a log index up to which the shard's documents follow from the caller's removals.
FIND_RETAINED_INDEXES = Method(
    "find_retained_indexes", RetentionRequest, dict[int, int], Caller.OWN_GATEWAY, since_level=REMOVALS_LEVEL
)
FIND_REVIVED_ITEMS = Method(
    "find_revived_items",
    RevivalRequest,
    RevivalReport,
    Caller.OWN_GATEWAY,
    bulk=True,
    since_level=REMOVALS_LEVEL,
)
