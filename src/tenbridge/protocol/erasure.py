"""Forced erasure (docs/how-to/erasure.md): the JSON bodies of its route, and its call to the nodes."""

from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.errors import TenbridgeError
from tenbridge.protocol.api import RequestBody
from tenbridge.protocol.method import Caller, Empty, Method

# A node answers within this time, finished or not.
ERASURE_REPLY_S = 2.0
# How long a node waits for its replicas to catch up with their logs.
CONFIRMATION_TIMEOUT_S = 5.0


class ErasureIncompleteError(TenbridgeError):
    """`fields` holds `erasure_id` and `pending_nodes`."""

    code = "erasure_incomplete"


class ErasureRequest(RequestBody, frozen=True):
    """Without `erasure_id`, a new erasure starts. With it, the reply describes that erasure."""

    erasure_id: Annotated[str, Meta(pattern="^[0-9a-f]{32}$")] | None = None


class ErasedReplica(Struct, frozen=True):
    """The replica has erased all `dead_row_count` rows that its log removed up to `log_index`."""

    shard: int
    log_index: int
    dead_row_count: int


class NodeReceipt(Struct, frozen=True):
    """Times are in seconds since the epoch."""

    name: str
    started_at: float
    finished_at: float
    replicas: list[ErasedReplica]


class PendingNode(Struct, frozen=True):
    name: str
    reachable: bool
    detail: str


class ErasureReceipt(Struct, frozen=True):
    """Covers every delete and overwrite that was acknowledged before the erasure's first request."""

    erasure_id: str
    site: str
    nodes: list[NodeReceipt]


class ErasureResponse(Struct, frozen=True):
    """`receipt` is null until `pending_nodes` is empty."""

    erasure_id: str
    receipt: ErasureReceipt | None
    pending_nodes: list[PendingNode]


class UnwipedNodes(Struct, frozen=True):
    """The removed nodes for which erasures still wait."""

    since_level = 2

    unwiped_nodes: tuple[str, ...]


class ErasureScope(Struct, frozen=True):
    """`log_indexes` has, by shard, an index that covers every write acknowledged before `started_at`."""

    started_at: float
    log_indexes: dict[int, int]


class EraseDeadRowsRequest(Struct, frozen=True):
    """Only a request with `scope` starts an erasure. Otherwise a new `erasure_id` yields `needs_scope`.

    The gateway reads `scope` first, so a delayed request or pass keeps the training pairs of a later reload.
    """

    erasure_id: str
    scope: ErasureScope | None = None
    placement_revision: int = 0


class ErasureProgress(Struct, frozen=True):
    """One node's answer. `step` says what it is doing while it has no `receipt`."""

    receipt: NodeReceipt | None
    step: str
    needs_scope: bool = False


class EraseReferencesRequest(Struct, frozen=True):
    """Asks the leader of `shard` to commit an `EraseReferencesCommand`."""

    shard: int
    log_index: int
    start_key: bytes


class EraseReferencesReply(Struct, frozen=True):
    next_key: bytes | None


ERASE_REFERENCES = Method("erase_references", EraseReferencesRequest, EraseReferencesReply, Caller.OWN_NODE)
READ_ERASURE_SCOPE = Method("read_erasure_scope", Empty, ErasureScope, Caller.OWN_GATEWAY)
ERASE_DEAD_ROWS = Method("erase_dead_rows", EraseDeadRowsRequest, ErasureProgress, Caller.OWN_GATEWAY)
