"""Assigns a build's rows to lists, which is most of its cost, with the help of the other replicas.

A list only decides which searches visit a row, and calibration measures the recall afterwards. So the build
needs no helper: its own threads never wait for one, and repeat whatever has not arrived.
"""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.index.codebook import Assignment, Codebook, count_build_threads
from tenbridge.index.column import VectorReader
from tenbridge.protocol.segments import AssignmentReply, AssignmentTask

# Rows times lists. A part takes tens of milliseconds.
_SCORES_PER_PART = 1 << 25
# A task carries the codebook, so it must be worth that. The maximum bounds its duration and its size.
_MIN_TASK_PARTS, _MAX_TASK_PARTS = 8, 128

# Takes and returns encoded messages. The result is empty after a failure.
Helper = Callable[[bytes], bytes]


class ShardRows(NamedTuple):
    shard: int
    reader: VectorReader
    rows: NDArray[np.int64]


def assign_rows(
    codebook: Codebook,
    lists_per_vector: int,
    selection: Sequence[ShardRows],
    helpers: Sequence[Helper] = (),
    count_rows: Callable[[int], None] = lambda row_count: None,
) -> Assignment:
    """Return the lists of the rows of `selection`, in its order. `count_rows` is told of finished ones."""
    part_rows = max(_SCORES_PER_PART // codebook.list_count, 1)
    parts = [
        each._replace(rows=each.rows[start : start + part_rows])
        for each in selection
        for start in range(0, len(each.rows), part_rows)
    ]
    queue = _PartQueue(codebook, lists_per_vector, parts, count_rows)
    for helper in helpers:
        threading.Thread(target=queue.run_helper, args=(helper, len(helpers)), daemon=True).start()
    with ThreadPoolExecutor(count_build_threads(codebook.list_count)) as pool:
        list(pool.map(queue.complete_part, range(len(parts))))
    return queue.assignment


def run_assignment_task(directory: Path, content: bytes) -> bytes:
    """A helper's side. Return no reply unless this replica has every vector intact."""
    task = msgspec.msgpack.decode(content, type=AssignmentTask)
    codebook = Codebook.decode(task.mean, task.groups)
    selection = []
    for shard, row_bytes in task.rows:
        rows = np.frombuffer(row_bytes, np.uint32).astype(np.int64)
        reader = VectorReader(directory, shard, codebook.dimension, int(rows[0]), int(rows[-1]) + 1)
        selection.append(ShardRows(shard, reader, rows))
    lists, weights = assign_rows(codebook, task.lists_per_vector, selection)
    if any(each.reader.invalid_rows for each in selection):
        return b""
    return msgspec.msgpack.encode(AssignmentReply(lists.astype(np.uint16).tobytes(), weights.tobytes()))


class _PartQueue:
    """The own threads take parts from the first on, and helpers from the last on."""

    def __init__(
        self,
        codebook: Codebook,
        lists_per_vector: int,
        parts: list[ShardRows],
        count_rows: Callable[[int], None],
    ) -> None:
        self._count_rows = count_rows
        self._codebook = codebook
        self._lists_per_vector = lists_per_vector
        self._parts = parts
        self._offsets = np.cumsum([0, *(len(part.rows) for part in parts)])
        shape = int(self._offsets[-1]), lists_per_vector
        self.assignment = Assignment(np.empty(shape, np.uint32), np.empty(shape, np.float32))
        self._lock = threading.Lock()
        # A part is written by whoever sets its flag.
        self._is_taken = [False] * len(parts)
        self._started_count, self._delegated_start = 0, len(parts)

    def complete_part(self, index: int) -> None:
        with self._lock:
            self._started_count = max(self._started_count, index + 1)
            is_taken, self._is_taken[index] = self._is_taken[index], True
        if not is_taken:
            _, reader, rows = self._parts[index]
            self._store_part(
                index, self._codebook.assign_lists(reader.read_vectors(rows), self._lists_per_vector)
            )

    def run_helper(self, helper: Helper, helper_count: int) -> None:
        while indexes := self._delegate_parts(helper_count):
            if not (content := helper(self._encode_task(indexes))):
                return
            reply = msgspec.msgpack.decode(content, type=AssignmentReply)
            lists = (
                np.frombuffer(reply.lists, np.uint16).astype(np.uint32).reshape(-1, self._lists_per_vector)
            )
            weights = np.frombuffer(reply.weights, np.float32).reshape(lists.shape)
            offsets = self._offsets[indexes.start : indexes.stop + 1] - self._offsets[indexes.start]
            if len(lists) != offsets[-1]:
                return
            with self._lock:
                for index, start, stop in zip(indexes, offsets, offsets[1:], strict=False):
                    if not self._is_taken[index]:
                        self._store_part(index, Assignment(lists[start:stop], weights[start:stop]))
                        self._is_taken[index] = True

    def _delegate_parts(self, helper_count: int) -> range:
        """A task has half of a fair share of the open parts, so that all nodes end at about the same time."""
        with self._lock:
            stop, open_count = self._delegated_start, self._delegated_start - self._started_count
            if open_count < 2 * _MIN_TASK_PARTS:
                return range(0)
            count = min(max(open_count // (2 * helper_count + 2), _MIN_TASK_PARTS), _MAX_TASK_PARTS)
            self._delegated_start -= count
            return range(stop - count, stop)

    def _encode_task(self, indexes: range) -> bytes:
        rows: dict[int, bytearray] = {}
        for part in self._parts[indexes.start : indexes.stop]:
            rows.setdefault(part.shard, bytearray()).extend(part.rows.astype(np.uint32).tobytes())
        codebook = self._codebook
        task = AssignmentTask(
            codebook.mean.tobytes(),
            codebook.groups.tobytes(),
            self._lists_per_vector,
            [(shard, bytes(content)) for shard, content in rows.items()],
        )
        return msgspec.msgpack.encode(task)

    def _store_part(self, index: int, result: Assignment) -> None:
        for output, values in zip(self.assignment, result, strict=True):
            output[self._offsets[index] : self._offsets[index + 1]] = values
        self._count_rows(len(result.lists))
