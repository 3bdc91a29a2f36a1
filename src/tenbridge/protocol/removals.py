"""The messages by which gateways copy a site's removals, and find those that a loss of data has undone.

A *removal* is a log entry that deletes documents, makes them private or withdraws an approval.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.method import Caller, Method

REMOVALS_LEVEL = 2
# The size of a `hash_document_id` value.
DIGEST_BYTES = 20
MAX_REVIVED_ITEMS = 1_000
CHECK_TIMEOUT_S = 30.0

RemovalKind = Literal["deleted", "private", "withdrawn", "case"]
# The term and index of a log entry. A loss of data starts a higher term, so later entries compare higher.
RemovalPosition = tuple[int, int]


class Removal(Struct, frozen=True, array_like=True, gc=False):
    """`digests` has the concatenated `hash_document_id` values of documents, or of an access request.

    For the `kind` case, it is an encoded `DeletedCases`. `foreign_generation` is that of a backup which the
    shard had imported before, if that is higher than its own, as for a backup of other hosts.
    """

    since_level = REMOVALS_LEVEL

    term: int
    log_index: int
    leader_id: int
    kind: RemovalKind
    digests: bytes
    foreign_generation: int = 0


class DeletedCases(Struct, frozen=True, array_like=True):
    """A case deletion in a shard that may lack documents of the cases. `ranges` are for the term index."""

    since_level = REMOVALS_LEVEL

    ranges: bytes
    case_digests: frozenset[bytes]
    except_digests: frozenset[bytes]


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
    """`id` is that of a record, or for the `kind` withdrawn, of an access request.

    A shortened record has chunks that a put removed. Nobody has deleted it.
    """

    since_level = REMOVALS_LEVEL

    kind: RemovalKind | Literal["shortened"]
    id: str


class RevivalReport(Struct, frozen=True):
    """`items` has at most `MAX_REVIVED_ITEMS` of `item_count`. `positions` names all undone removals."""

    since_level = REMOVALS_LEVEL

    item_count: int = 0
    items: list[RevivedItem] = []
    positions: list[RemovalPosition] = []


class RevivalCheck(Struct, frozen=True):
    """Asks every running gateway for its report. With `accepts_items`, each forgets the undone removals."""

    since_level = REMOVALS_LEVEL

    check_id: str
    accepts_items: bool


class CheckResult(Struct, frozen=True):
    since_level = REMOVALS_LEVEL

    check_id: str = ""
    report: RevivalReport | None = None


def merge_reports(reports: Iterable[RevivalReport], item_count: int) -> RevivalReport:
    """`item_count` is a lower bound, because the reports may overlap beyond their listed items."""
    items = {item.id: item for report in reports for item in report.items}
    return RevivalReport(max(item_count, len(items)), list(items.values())[:MAX_REVIVED_ITEMS])


# Served by the leader of shard 0, because gateways cannot call each other.
RUN_REVIVAL_CHECK = Method(
    "run_revival_check", RevivalCheck, RevivalReport, Caller.OWN_GATEWAY, since_level=REMOVALS_LEVEL
)
# Takes the caller's result of a check, if any, and returns the checks that still await one.
EXCHANGE_REVIVAL_CHECKS = Method(
    "exchange_revival_checks", CheckResult, list[RevivalCheck], Caller.OWN_GATEWAY, since_level=REMOVALS_LEVEL
)

# The others are served by the shard's leader.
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
