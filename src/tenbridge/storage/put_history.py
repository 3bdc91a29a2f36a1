"""When a shard's records were put, and which versions they replaced.

From these, a watch tells a record that starts to match from one that is only rewritten. A replaced version
keeps its stored rows until an erasure, or until later puts have replaced `PERIOD_COUNT * PERIOD_BYTES`. At
feature level 1, it keeps them for `RETAINED_ROW_COUNT` further rows. Backups omit it, and no command reads
it, so replicas may differ.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

import msgspec

from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.feature_levels import FIRST_LEVEL
from tenbridge.storage.document_store import DocumentStore

RETAINED_ROW_COUNT = 1 << 17
PERIOD_COUNT, PERIOD_BYTES = 16, 32 * 1024 * 1024
# Charged for each put and each replaced row, so that the bytes also bound their number.
ENTRY_BYTES = 64
# One put in this many rows removes expired entries, for about twice as many rows as were added.
EXPIRY_INTERVAL_ROWS = 256

_WRITE_TIME = b"T"  # time of a put in milliseconds, its first row -> nothing
_PUT = b"Y"  # last row of a put -> _Put
_EXPIRED_ROW = "expired_put_row"
_PERIODS = "put_periods"  # the bytes of the present period, and the end rows of the earlier ones


class _Put(msgspec.Struct, array_like=True, gc=False):
    """`replaced_rows` maps the first row of a record to all rows of its previous version."""

    first_row: int
    time_ms: int
    replaced_rows: dict[int, list[int]]


class RecordPut(NamedTuple):
    """`replaced_rows` start with the first chunk. They are empty if the id was not live."""

    time_ms: int
    replaced_rows: list[int]


_encode = msgspec.msgpack.Encoder().encode
_decode_put = msgspec.msgpack.Decoder(_Put).decode


def record_put(
    store: DocumentStore,
    ids: list[bytes],
    surplus_ids: list[bytes],
    time_ms: int,
    records: Sequence[bytes] = (),
) -> None:
    """Call it before the put of `ids` with `records`, and before the deletion of the chunks `surplus_ids`."""
    first_row, stop_row = store.rows.row_count, store.rows.row_count + len(ids)
    replaced_rows: defaultdict[int, list[int]] = defaultdict(list)
    old_rows = store.find_live_rows(old_ids := ids + surplus_ids)
    if old_rows.count(None) < len(old_rows):
        new_rows = {each.decode(): row for row, each in enumerate(ids, first_row)}
        for document_id, old_row in zip(old_ids, old_rows, strict=True):
            new_row = new_rows.get(get_record_id(document_id.decode()))
            if old_row is not None and new_row is not None:
                replaced_rows[new_row].append(old_row)
                store.retain_record(old_row)
    store.write_entry(_WRITE_TIME + time_ms.to_bytes(8) + first_row.to_bytes(8), b"")
    if ids:
        store.write_entry(_PUT + (stop_row - 1).to_bytes(8), _encode(_Put(first_row, time_ms, replaced_rows)))
    expired_row = first_row - RETAINED_ROW_COUNT
    if store.feature_level > FIRST_LEVEL:
        # Reading the replaced records would slow the put, so their successors' sizes stand in for theirs.
        sizes = (len(record) for record, row in zip(records, old_rows, strict=False) if row is not None)
        byte_count = sum(sizes) + ENTRY_BYTES * (1 + len(old_rows) - old_rows.count(None))
        expired_row = _add_period_bytes(store, byte_count, stop_row)
    if expired_row > 0 and first_row // EXPIRY_INTERVAL_ROWS < stop_row // EXPIRY_INTERVAL_ROWS:
        _expire_puts(store, expired_row, 2 * max(EXPIRY_INTERVAL_ROWS, len(ids)))


def _add_period_bytes(store: DocumentStore, byte_count: int, stop_row: int) -> int:
    """Return the end of the rows whose puts have expired."""
    period_bytes, end_rows = store.read_value(_PERIODS, tuple[int, list[int]], (0, []))
    if (period_bytes := period_bytes + byte_count) >= PERIOD_BYTES:
        period_bytes, end_rows = 0, [*end_rows[-PERIOD_COUNT:], stop_row]
    store.write_value(_PERIODS, (period_bytes, end_rows))
    return end_rows[0] if len(end_rows) > PERIOD_COUNT else 0


def _expire_puts(store: DocumentStore, stop_row: int, max_row_count: int) -> None:
    expired_row, row_count = None, 0
    for key, value in store.scan_items(_PUT, store.read_value(_EXPIRED_ROW, int, 0).to_bytes(8)):
        if int.from_bytes(key) >= stop_row or row_count >= max_row_count:
            break
        store.write_entry(_PUT + key, None)
        put, expired_row = _decode_put(value), int.from_bytes(key) + 1
        for rows in put.replaced_rows.values():
            store.delete_retained_records(rows)
        row_count += expired_row - put.first_row
    if expired_row is not None:
        store.write_value(_EXPIRED_ROW, expired_row)


def find_record_put(store: DocumentStore, first_row: int) -> RecordPut | None:
    """Return None if the record at `first_row` was restored, or put too long ago. Thread-safe."""
    if first_row >= store.read_value(_EXPIRED_ROW, int, 0):
        for _, value in islice(store.scan_items(_PUT, first_row.to_bytes(8)), 1):
            if (put := _decode_put(value)).first_row <= first_row:
                return RecordPut(put.time_ms, put.replaced_rows.get(first_row, []))
    return None


def find_later_put_time(store: DocumentStore, row: int) -> int:
    """Return the time of the oldest known put after that of `row`, or 0. Thread-safe."""
    start_row = max(row, store.read_value(_EXPIRED_ROW, int, 0))
    return next((_decode_put(value).time_ms for _, value in store.scan_items(_PUT, start_row.to_bytes(8))), 0)


def find_first_row(store: DocumentStore, min_time_ms: int) -> int | None:
    """Return the first row of the earliest put from `min_time_ms` on. Thread-safe."""
    for key, _ in store.scan_items(_WRITE_TIME, min_time_ms.to_bytes(8)):
        return int.from_bytes(key[8:])
    return None


def find_last_overwrite_time(store: DocumentStore, min_time_ms: int) -> int:
    """Return the time of the last put that has replaced a version, or `min_time_ms`. Thread-safe."""
    if (row := find_first_row(store, min_time_ms)) is None:
        return min_time_ms
    puts = (_decode_put(value) for _, value in store.scan_items(_PUT, row.to_bytes(8)))
    return max([min_time_ms, *(put.time_ms for put in puts if put.replaced_rows)])


def find_last_time(store: DocumentStore, min_time_ms: int) -> int:
    """Return `min_time_ms`, or the time of the last put if a leader's clock has made that later."""
    keys = (key for key, _ in store.scan_items(_WRITE_TIME, min_time_ms.to_bytes(8)))
    return max((int.from_bytes(key[:8]) for key in keys), default=min_time_ms)
