"""Set operations on selections from one snapshot of each shard. A shard without a row may be absent."""

from collections.abc import Generator, Iterable, Iterator, Mapping
from dataclasses import replace
from typing import TypeVar

import numpy as np

from tenbridge.index.bitmaps import count_set_bits
from tenbridge.storage.rows import RowSnapshot

T = TypeVar("T")
# A scan yields wherever it may be suspended or stopped.
Steps = Generator[None, None, T]
Snapshots = Mapping[int, RowSnapshot]
ShardRow = tuple[int, int]


def list_live_rows(snapshots: Snapshots) -> Iterator[ShardRow]:
    return ((shard, int(row)) for shard, rows in snapshots.items() for row in rows.find_live_rows())


def count_live_rows(snapshots: Snapshots) -> int:
    return sum([rows.live_count for rows in snapshots.values()])


def has_row(snapshots: Snapshots, shard_row: ShardRow) -> bool:
    return shard_row[0] in snapshots and snapshots[shard_row[0]].is_live(shard_row[1])


def unite_rows(left: RowSnapshot | None, right: RowSnapshot | None) -> RowSnapshot | None:
    """Both are results of `select_rows`, so their bitmaps have one size."""
    if left is None or right is None:
        return left or right
    liveness = left.liveness | right.liveness
    return replace(left, live_count=count_set_bits(liveness, 0, left.row_count), liveness=liveness)


def subtract_rows(snapshots: Snapshots, removed: Snapshots) -> Snapshots:
    remainder = {}
    for shard, rows in snapshots.items():
        if shard not in removed:
            remainder[shard] = rows
            continue
        byte_count = (rows.row_count + 7) >> 3
        bits, removed_bits = rows.liveness[:byte_count], removed[shard].liveness[:byte_count]
        # NumPy would release the GIL, which costs more than this comparison of the usual case.
        if bits.tobytes() != removed_bits.tobytes():
            liveness = bits & ~removed_bits
            if live_count := count_set_bits(liveness, 0, rows.row_count):
                remainder[shard] = replace(rows, live_count=live_count, liveness=liveness)
    return remainder


def clear_rows(snapshots: Snapshots) -> dict[int, RowSnapshot]:
    return {
        shard: replace(rows, live_count=0, liveness=np.zeros_like(rows.liveness))
        for shard, rows in snapshots.items()
    }


def toggle_rows(snapshots: Snapshots, rows: Iterable[ShardRow], count_change: int) -> dict[int, RowSnapshot]:
    """Return copies in which distinct dead `rows` are live (+1), or distinct live `rows` are dead (-1)."""
    bitmaps = {shard: snapshot.liveness.copy() for shard, snapshot in snapshots.items()}
    counts = {shard: snapshot.live_count for shard, snapshot in snapshots.items()}
    for shard, row in rows:
        bitmaps[shard].data[row >> 3] ^= 1 << (row & 7)
        counts[shard] += count_change
    return {
        shard: replace(snapshot, live_count=counts[shard], liveness=bitmaps[shard])
        for shard, snapshot in snapshots.items()
    }
