"""A build's result does not depend on which replica assigns which rows, or on whether a helper answers."""

import shutil
import threading

import numpy as np
import pytest

from tenbridge.index import assignment, jobs
from tenbridge.index.assignment import ShardRows, assign_rows, run_assignment_task
from tenbridge.index.codebook import Codebook
from tenbridge.index.column import VectorColumn, VectorReader, get_vector_path
from tests.index.support import IndexedShards, create_vectors

DIMENSION, LIST_COUNT, ROW_COUNT = 48, 32, 1_000
CODEBOOK = Codebook(0.3 * create_vectors(1, DIMENSION, 1)[0], create_vectors(LIST_COUNT, DIMENSION, 2))
VECTORS = {shard: create_vectors(ROW_COUNT, DIMENSION, shard).astype(np.float16) for shard in (3, 5)}
ROWS = np.arange(7, ROW_COUNT, 2)
EXPECTED = CODEBOOK.assign_lists(np.concatenate([vectors[ROWS] for vectors in VECTORS.values()]), 2)


class GatedReader(VectorReader):
    """Holds the build's own thread until `gate` is set, and counts the rows that it reads."""

    def __init__(self, directory, shard, gate):
        super().__init__(directory, shard, DIMENSION, 0, ROW_COUNT)
        self.gate, self.row_count = gate, 0

    def read_vectors(self, rows):
        assert self.gate.wait(60)
        self.row_count += len(rows)
        return super().read_vectors(rows)


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setattr(assignment, "_SCORES_PER_PART", 10 * LIST_COUNT)
    (directory := tmp_path / "builder").mkdir()
    for shard, vectors in VECTORS.items():
        column = VectorColumn(directory, shard, DIMENSION)
        column.append_vectors(0, vectors)
        column.close()
    return directory


def count_own_rows(directory, helper, gate):
    selection = [ShardRows(shard, GatedReader(directory, shard, gate), ROWS) for shard in VECTORS]
    result = assign_rows(CODEBOOK, 2, selection, [helper])
    assert np.array_equal(result.lists, EXPECTED.lists) and np.array_equal(result.weights, EXPECTED.weights)
    return sum(each.reader.row_count for each in selection)


@pytest.mark.parametrize("dimension", [8, 64, 200])
def test_decoded_codebook_equals_the_original(dimension):
    codebook = Codebook(create_vectors(1, dimension, 1)[0], create_vectors(LIST_COUNT, dimension, 2))
    decoded = Codebook.decode(codebook.mean.tobytes(), codebook.groups.tobytes())
    assert np.array_equal(decoded.groups, codebook.groups)
    assert np.array_equal(decoded.centroids, codebook.centroids)


def test_helper_spares_the_builder_its_rows(directory):
    gate, tasks = threading.Event(), []

    def run_task(content):
        tasks.append(content)
        if len(tasks) == 4:
            gate.set()
        return run_assignment_task(directory, content)

    assert count_own_rows(directory, run_task, gate) < len(EXPECTED.lists) / 2


def test_builder_does_not_wait_for_a_silent_helper(directory):
    gate, end_event = threading.Event(), threading.Event()

    def hold_task(content):
        gate.set()
        end_event.wait()
        return b""

    try:
        assert count_own_rows(directory, hold_task, gate) == len(EXPECTED.lists)
    finally:
        end_event.set()


def test_helper_with_a_damaged_vector_contributes_nothing(directory, tmp_path):
    helper_directory, gate = shutil.copytree(directory, tmp_path / "helper"), threading.Event()
    with get_vector_path(helper_directory, 5).open("r+b") as file:
        file.seek(int(ROWS[-1]) * 2 * DIMENSION)
        file.write(b"\x01\x02\x03\x04")

    def run_task(content):
        result = run_assignment_task(helper_directory, content)
        gate.set()
        return result

    assert count_own_rows(directory, run_task, gate) == len(EXPECTED.lists)


def test_segment_does_not_depend_on_the_thread_count(tmp_path, monkeypatch):
    contents = []
    for thread_count in (1, 3):
        monkeypatch.setattr(jobs, "count_build_threads", lambda _, count=thread_count: count)
        shards = IndexedShards(tmp_path / str(thread_count), DIMENSION)
        shards.add_vectors(create_vectors(3_000, DIMENSION, 1))
        shards.delete_share(0.1)
        shards.run_jobs()
        (path,) = (tmp_path / str(thread_count)).rglob("*.segment")
        contents.append(path.read_bytes())
    assert contents[0] == contents[1]
