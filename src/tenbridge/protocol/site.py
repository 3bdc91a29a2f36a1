"""Calls between the nodes of one site."""

from msgspec import Struct

from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.versions import (
    AbandonedVersions,
    Reservation,
    ReservationReply,
    Signed,
    StoreModelRequest,
    WitnessRepair,
    WitnessReport,
    WitnessStatus,
)


class VectorRequest(Struct, frozen=True):
    """Asks for the vectors of one backfill block. With `embed`, the callee computes those that it lacks."""

    shard: int
    sha256: str
    block: int
    embed: bool
    generation: int


class StoreFeaturesRequest(Struct, frozen=True):
    """Asks a shard's leader to commit the int8 `features` that a backfill has computed for `rows`."""

    shard: int
    generation: int
    backbone_id: str
    rows: list[int]
    features: bytes


class VectorReply(Struct, frozen=True):
    """`rows` is int64 and `vectors` float16. With `is_pending`, both are empty: ask again.

    `is_stalled` adds that the callee's embedding has made no progress for a while.
    """

    rows: bytes = b""
    vectors: bytes = b""
    is_pending: bool = False
    is_stalled: bool = False


class PairsRequest(Struct, frozen=True):
    shard: int
    start_key: bytes
    stop_key: bytes
    limit: int


class PairsReply(Struct, frozen=True):
    """Each pair is a query and its document's text. `next_key` is None at the end of the range."""

    pairs: list[tuple[str, str]]
    next_key: bytes | None
    negative_pairs: list[tuple[str, str]] = []


class TextsRequest(Struct, frozen=True):
    """Asks for page `page` of a sample of up to `limit` documents. Equal seeds select the same sample."""

    shard: int
    seed: int
    limit: int
    page: int


_NODE = Caller.OWN_NODE
# The sender's generation and its payload.
REPLICATE = Method("replicate", tuple[int, bytes], Empty, _NODE)
ANNOUNCE_RECORD = Method("announce_record", Signed, Empty, _NODE)
FETCH_MODEL = Method("fetch_model", str, Empty, _NODE)
STORE_FEATURES = Method("store_features", StoreFeaturesRequest, Empty, _NODE, bulk=True)
GET_VECTORS = Method("get_vectors", VectorRequest, VectorReply, _NODE, bulk=True)
SAMPLE_PAIRS = Method("sample_pairs", PairsRequest, PairsReply, _NODE, bulk=True)
SAMPLE_TEXTS = Method("sample_texts", TextsRequest, list[str], _NODE, bulk=True)

# Served by the replicas of shard 0.
COMMIT_RESERVATION = Method("commit_reservation", Reservation, ReservationReply, _NODE)
COMMIT_MANIFEST = Method("commit_manifest", StoreModelRequest, WitnessStatus, _NODE)
COMMIT_ABANDONED_VERSIONS = Method("commit_abandoned_versions", AbandonedVersions, WitnessStatus, _NODE)
COMMIT_WITNESS_REPAIR = Method("commit_witness_repair", WitnessRepair, Empty, _NODE)
COMMIT_RECORD = Method("commit_record", Signed, Empty, _NODE)
READ_LOCAL_WITNESS = Method("read_local_witness", Empty, WitnessReport, _NODE)
