"""The documents that a reply carries with its hits."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import msgspec

from tenbridge.index.hits import list_hit_rows, split_hit_block
from tenbridge.limits import MAX_K, MAX_RESPONSE_DOCUMENT_BYTES
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE
from tenbridge.protocol.documents import Document, decode_document
from tenbridge.protocol.search import BatchHits, QueryBatch
from tenbridge.storage.cases import CASE_FIELD, Group, get_group
from tenbridge.terms.matching import ShardRow
from tenbridge.terms.release import release_document
from tenbridge.terms.scan import ShardScan

T = TypeVar("T")

HITS_PER_READ = 64
# A larger reply would delay the others on its connection. The gateway then repeats the query as bulk.
MAX_REPLY_DOCUMENT_BYTES = 4 * 1024 * 1024
# A record also holds an id, a source and framing, which the response limit does not count.
MAX_BULK_DOCUMENT_BYTES = MAX_RESPONSE_DOCUMENT_BYTES + MAX_K * 1024

_encode = msgspec.msgpack.Encoder().encode


def select_documents(
    batch: QueryBatch, hits: BatchHits, read_documents: Callable[[bytes], Iterable[tuple[str, bytes]]]
) -> dict[str, bytes]:
    """Return the documents of each query's best hits, as far as they fit in its share of the reply.

    `read_documents` yields the id and the document of each hit of one query's block.
    """
    max_bytes = MAX_BULK_DOCUMENT_BYTES if batch.options.is_bulk else MAX_REPLY_DOCUMENT_BYTES
    bytes_per_hit = max_bytes / sum(batch.limits)
    blocks = [split_hit_block(block) for block in (hits.block, hits.identifier_block) if block]
    selection = batch.options.selection
    reduces_excess = batch.options.is_bulk and selection is not None and selection.group_by_case
    max_reduced_bytes = MAX_REPLY_DOCUMENT_BYTES // len(batch.limits) if reduces_excess else 0
    documents: dict[str, bytes] = {}
    for limit, query_blocks in zip(batch.limits, zip(*blocks, strict=True), strict=True):
        # At least an equal share, so that another query's large k takes none of it.
        share_bytes = max(limit * bytes_per_hit, max_bytes / len(batch.limits))
        # Each list has the whole share, because the hits of the other may all lose the gateway's merge.
        for block in query_blocks:
            for document_id, document in _limit_size(read_documents(block), share_bytes, max_reduced_bytes):
                # One list may need only the `case_id` of a document that the other returns. Such a
                # record has an empty `id`.
                if documents.setdefault(document_id, document) != document and decode_document(document).id:
                    documents[document_id] = document
    return documents


def create_reduced_record(group: Group | None) -> bytes:
    """The empty `id` marks such a record, so that the gateway never returns it as a document."""
    metadata = msgspec.json.encode({CASE_FIELD: group and group.case_id})
    return _encode(
        Document("", "", metadata, source=OWN_CASE_SOURCE if group and group.is_own_case else None)
    )


def _limit_size(
    records: Iterable[tuple[str, bytes]], remaining_bytes: float, remaining_reduced_bytes: int
) -> Iterator[tuple[str, bytes]]:
    """Yield whole records, then reduced ones. Only the gateway knows which grouped hits win their case."""
    for document_id, record in records:
        if (remaining_bytes := remaining_bytes - len(record)) < 0:
            record = create_reduced_record(get_group(decode_document(record)))
            if (remaining_reduced_bytes := remaining_reduced_bytes - len(record) - len(document_id)) < 0:
                return
        yield document_id, record


def read_hit_documents(
    scan: ShardScan, released_fields: frozenset[str] | None, block: bytes
) -> Iterator[tuple[str, bytes]]:
    """`released_fields` is None for the own site."""
    hit_rows = list_hit_rows(block)
    records = read_in_steps(hit_rows, lambda shard, rows: scan.readers[shard].read_records(rows))
    for (shard, row), record in zip(hit_rows, records, strict=True):
        if released_fields is not None:
            record = _encode(release_document(decode_document(record), released_fields))
        yield scan.snapshots[shard].get_id(row).decode(), record


def read_in_steps(shard_rows: list[ShardRow], read_rows: Callable[[int, list[int]], list[T]]) -> Iterator[T]:
    """Yield the records in the order of `shard_rows`, with one read per shard and step."""
    for start in range(0, len(shard_rows), HITS_PER_READ):
        step_rows = shard_rows[start : start + HITS_PER_READ]
        rows_by_shard: dict[int, list[int]] = {}
        for shard, row in step_rows:
            rows_by_shard.setdefault(shard, []).append(row)
        records = {shard: iter(read_rows(shard, rows)) for shard, rows in rows_by_shard.items()}
        for shard, _ in step_rows:
            yield next(records[shard])
