"""Reads and writes of one shard's documents.

Writes go to the shard's leader. `key` is the idempotency key: a shard applies each key once and returns
the first result to every repetition. Unless it holds only one record or item, a request holds at most
`MAX_ENTRY_BYTES` bytes, and `MAX_ENTRY_DOCUMENTS` documents or `MAX_ENTRY_ITEMS` other items.
"""

import hashlib
import zlib
from typing import Annotated

from msgspec import Struct, msgpack

from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.write_keys import OptionalOrigin


def compute_shard(document_id: str, shard_count: int) -> int:
    return _compute_checksum_shard(zlib.crc32(get_record_id(document_id).encode()), shard_count)


def hash_document_id(document_id: bytes) -> bytes:
    """Return the digest that is stored instead of a deleted document's id. It determines the id's shard."""
    checksum = zlib.crc32(get_record_id(document_id.decode()).encode())
    return checksum.to_bytes(4) + hashlib.blake2b(document_id, digest_size=16).digest()


def compute_digest_shard(digest: bytes, shard_count: int) -> int:
    return _compute_checksum_shard(int.from_bytes(digest[:4]), shard_count)


def _compute_checksum_shard(checksum: int, shard_count: int) -> int:
    # CRC-32 is linear, so its low bits alone would be uneven on ids with a regular pattern.
    return ((checksum * 0x9E3779B1 & 0xFFFFFFFF) * shard_count) >> 32


class Document(Struct, frozen=True, array_like=True, gc=False):
    """`metadata` is a compact JSON object in UTF-8. A `private` document is for its own site only.

    `private` is None only in a `PutRequest`, where it keeps the flag of the replaced document.
    `is_chunk` is None in the records that were stored before that field existed.
    `chunk_count` is set in every chunk of a record that has several, and may be in a legacy first chunk.
    """

    id: str
    text: str
    metadata: bytes = b"{}"
    private: bool | None = False
    is_chunk: bool | None = None
    source: str | None = None
    chunk_count: int | None = None


decode_document = msgpack.Decoder(Document).decode


class TrainingPair(Struct, frozen=True, array_like=True, gc=False):
    query: str
    document_id: str


class StoredPair(TrainingPair, frozen=True):
    """Identifies the text and row that the pair was saved for. Those of earlier releases have neither.

    `log_index` is that of the last put that overwrote the text. Only feedback saves a pair as not relevant.
    """

    text_hash: bytes = b""
    row: int = 0
    log_index: int = 0
    is_relevant: bool = True


class PutRequest(Struct, frozen=True):
    """`documents` are all chunks of distinct records. An integer in `if_exists` is a required revision.

    Nothing is saved once `cancellation_key` is applied.
    """

    shard: int
    key: bytes
    documents: list[Document]
    if_exists: dict[str, bool | int] = {}
    cancellation_key: bytes | None = None
    origin: OptionalOrigin = None


class PutReply(Struct, frozen=True):
    """Document i has revision `first_revision + i`. Those at `linked_indexes` may have legacy chunks.

    With `needs_split`, nothing is saved, because the records are too much work for one entry.
    """

    first_revision: int
    linked_indexes: list[int] = []
    needs_split: bool = False
    has_removed_chunks: Annotated[bool, gate_field(2, is_ignorable=True)] = False


class DeleteRequest(Struct, frozen=True):
    shard: int
    key: bytes
    ids: list[str]
    cancellation_key: bytes | None = None
    origin: OptionalOrigin = None


class DeleteReply(Struct, frozen=True):
    """The ids at `linked_indexes` may have legacy chunks. `needs_split` is as in `PutReply`."""

    linked_indexes: list[int]
    needs_split: bool = False


class LinkRequest(Struct, frozen=True):
    """Says whether the records with these `hash_document_id` values may have legacy chunks."""

    shard: int
    digests: list[bytes]
    is_linked: bool


class LegacyDeletionRequest(Struct, frozen=True):
    """Deletes each `ID#N` with `is_chunk`, unless 1 < N <= `chunk_counts[ID]` or it is in `except_ids`."""

    shard: int
    key: bytes
    chunk_counts: dict[str, int]
    except_ids: list[str]
    origin: OptionalOrigin = None


class DeleteCasesRequest(Struct, frozen=True):
    """Deletes the shard's documents whose `metadata.case_id` is in `case_ids`, and replies with their count.

    `except_id_slices` are MessagePack arrays of ids to keep, so that no process decodes all of them at once.
    """

    shard: int
    key: bytes
    case_ids: list[str]
    except_id_slices: list[bytes]
    dry_run: bool = False
    origin: OptionalOrigin = None


class CaseListRequest(Struct, frozen=True):
    shard: int
    case_ids: list[str]
    private_only: bool
    start_row: int
    ignore_padding: bool = False


class CaseDocument(Struct, frozen=True, gc=False):
    id: str
    case_id: str
    is_chunk: bool | None
    source: str | None


class CaseListReply(Struct, frozen=True):
    """`next_row` is the `start_row` of the next page, or None after the last page."""

    documents: list[CaseDocument]
    next_row: int | None


class AddPairsRequest(Struct, frozen=True):
    shard: int
    key: bytes
    pairs: list[TrainingPair]
    origin: OptionalOrigin = None


class AddPairsReply(Struct, frozen=True):
    """`unknown_indexes` lists the pairs that were not saved because their document does not exist."""

    unknown_indexes: list[int]


class FeedbackRequest(Struct, frozen=True):
    shard: int
    key: bytes
    pair: TrainingPair
    is_relevant: bool
    origin: OptionalOrigin = None


class GetRequest(Struct, frozen=True):
    """With `requires_open_site`, a site that is closed after a loss of data refuses the request."""

    shard: int
    id: str
    requires_open_site: bool = False


class GetReply(Struct, frozen=True):
    document: Document | None
    revision: int


class LookupRequest(Struct, frozen=True):
    shard: int
    ids: list[str]


class ReadReply(Struct, frozen=True):
    """Reading stops after `MAX_ENTRY_BYTES`."""

    documents: list[Document]
    unread_ids: list[str]
    revisions: list[int] = []


PUT_DOCUMENTS = Method("put_documents", PutRequest, PutReply, Caller.OWN_GATEWAY, bulk=True)
DELETE_DOCUMENTS = Method("delete_documents", DeleteRequest, DeleteReply, Caller.OWN_GATEWAY)
LINK_CHUNKS = Method("link_chunks", LinkRequest, Empty, Caller.OWN_GATEWAY)
DELETE_LEGACY_CHUNKS = Method(
    "delete_legacy_chunks", LegacyDeletionRequest, Empty, Caller.OWN_GATEWAY, bulk=True
)
# Spares the chunks that a client has put since the upgrade or the last import.
DELETE_INHERITED_CHUNKS = Method(
    "delete_inherited_chunks", LegacyDeletionRequest, Empty, Caller.OWN_NODE, bulk=True, since_level=2
)
DELETE_CASES = Method("delete_cases", DeleteCasesRequest, int, Caller.OWN_GATEWAY, bulk=True)
LIST_CASE_DOCUMENTS = Method(
    "list_case_documents", CaseListRequest, CaseListReply, Caller.OWN_GATEWAY, bulk=True
)
ADD_TRAINING_PAIRS = Method("add_pairs", AddPairsRequest, AddPairsReply, Caller.OWN_GATEWAY, bulk=True)
ADD_FEEDBACK = Method("add_feedback", FeedbackRequest, AddPairsReply, Caller.OWN_GATEWAY)
FIND_CHUNK_IDS = Method("find_chunk_ids", LookupRequest, list[str], Caller.OWN_GATEWAY, bulk=True)
FIND_PADDED_IDS = Method("find_padded_ids", LookupRequest, list[str], Caller.OWN_GATEWAY, bulk=True)
READ_DOCUMENTS = Method("read_documents", LookupRequest, ReadReply, Caller.OWN_GATEWAY, bulk=True)
GET_DOCUMENT = Method("get_document", GetRequest, GetReply, Caller.OWN_GATEWAY)
