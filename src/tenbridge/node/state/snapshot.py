"""The state of a node between two changes, from which searches are planned."""

from collections.abc import Callable, Hashable, Mapping
from typing import NamedTuple

from tenbridge.index.version_index import VersionIndex
from tenbridge.protocol.policy import SitePolicy
from tenbridge.protocol.versions import RolloutRecord, Signed
from tenbridge.replication.host import Replica
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.shard_terms import TermView


class ReplicaSnapshot(NamedTuple):
    """`log` is the live replica: its lease depends on the clock, so every search checks it."""

    log: Replica
    rows: RowSnapshot
    shared_rows: RowSnapshot
    record: RolloutRecord | None
    fenced_below: int
    is_witness_recovering: bool
    term_view: TermView
    open_reader: Callable[[], DocumentReader]
    verify_history: Callable[[], bool]


class NodeSnapshot(NamedTuple):
    """Use it only in the event loop iteration that got it: `indexes` and `open_reader` read current files.

    `plans` caches what searches derive from the other fields, and is discarded with the snapshot.
    """

    record: RolloutRecord | None
    signed_record: Signed | None
    current_policy: SitePolicy
    replicas: Mapping[int, ReplicaSnapshot]
    indexes: Mapping[str, VersionIndex]
    plans: dict[Hashable, object]
