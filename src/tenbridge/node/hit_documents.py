"""The documents of hits: those that a search reply carries, and those that a gateway asks for later."""

import asyncio
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial

import msgspec

from tenbridge.clock import read_clock
from tenbridge.index.hits import list_hit_rows, merge_hit_blocks
from tenbridge.node.shards import LocalShards
from tenbridge.protocol.documents import EncodedDocument, decode_document
from tenbridge.storage.document_store import DocumentReader
from tenbridge.terms.release import release_document
from tenbridge.terms.scan import MAX_RESIDENT_ROWS
from tenbridge.transport.network import IncomingCall

DOCUMENT_READ_S = 20e-6
DOCUMENTS_PER_READ = 128
# Keeps a reply far below the frame limit. The gateway fetches the documents that a reply omits.
MAX_REPLY_DOCUMENT_BYTES = 8 * 1024 * 1024
NO_FIELDS: frozenset[str] = frozenset()
# About one list in 4,000 has more of its hits in some shards than this many deviations above their share.
DEPTH_DEVIATIONS = 3.5

_encode = msgspec.msgpack.Encoder().encode


def select_probable_hits(block: bytes, limits: Sequence[int], shard_share: float) -> bytes:
    """Return the hits that are likely to survive the merge with the other shards.

    Ids are hashed to shards, so the number of survivors is binomial. The gateway fetches the rest.
    """
    deviation = math.sqrt(shard_share * (1 - shard_share))
    depths = [
        min(math.ceil(limit * shard_share + DEPTH_DEVIATIONS * deviation * math.sqrt(limit)), limit)
        for limit in limits
    ]
    return block if depths == list(limits) else merge_hit_blocks([block], depths)


def limit_documents(parts: Iterable[list[EncodedDocument]]) -> list[EncodedDocument]:
    """Join `parts`, and return the leading documents that fit in one reply."""
    selected: list[EncodedDocument] = []
    total_bytes = 0
    for part in parts:
        selected += part
        total_bytes += sum(map(len, part))
        if total_bytes > MAX_REPLY_DOCUMENT_BYTES:
            while total_bytes > MAX_REPLY_DOCUMENT_BYTES:
                total_bytes -= len(selected.pop())
            break
    return selected


def collect_documents(
    block: bytes, readers: dict[int, DocumentReader], released_fields: frozenset[str] | None
) -> list[EncodedDocument]:
    """`released_fields` is None for the own site."""
    if released_fields == NO_FIELDS:
        return []
    rows_by_shard: dict[int, list[int]] = {}
    for shard, row in list_hit_rows(block):
        rows_by_shard.setdefault(shard, []).append(row)
    parts = _read_in_steps(rows_by_shard, {shard: readers[shard].read_records for shard in rows_by_shard})
    if released_fields is None:
        return limit_documents(parts)
    released = (release_document(decode_document(each), released_fields) for part in parts for each in part)
    return [EncodedDocument(_encode(document)) for document in released]


def answer_row_read(shards: LocalShards, call: IncomingCall, rows_by_shard: dict[int, list[int]]) -> None:
    """Serve `READ_ROWS`. A replica that has not caught up may hold the rows of an earlier generation."""
    now, readers = read_clock(), {}
    for shard in rows_by_shard:
        if now < (replica := shards.get_replica(shard)).log.lease.granted_expiry:
            readers[shard] = replica.state.store.read_live_records
    documents = _read_in_steps(rows_by_shard, readers)
    is_resident = sum([replica.rows.row_count for replica in shards.replicas.values()]) <= MAX_RESIDENT_ROWS
    if is_resident and sum(map(len, rows_by_shard.values())) <= DOCUMENTS_PER_READ:
        call.reply(limit_documents(documents))
    else:
        call.answer_in_task(partial(asyncio.to_thread, limit_documents, documents))


def _read_in_steps(
    rows_by_shard: dict[int, list[int]], readers: Mapping[int, Callable[[list[int]], list[bytes]]]
) -> Iterable[list[EncodedDocument]]:
    for shard, read_records in readers.items():
        rows = rows_by_shard[shard]
        for start in range(0, len(rows), DOCUMENTS_PER_READ):
            yield list(map(EncodedDocument, read_records(rows[start : start + DOCUMENTS_PER_READ])))
