"""Files that change under an open index never change a result."""

import numpy as np
import pytest

from tenbridge.index.column import get_vector_path
from tenbridge.index.jobs import run_index_job
from tenbridge.index.segment import get_segment_path
from tenbridge.index.version_index import InvalidVectorError
from tests.index.support import IndexedShards, create_vectors, overwrite_bytes

DIMENSION = 64


@pytest.fixture
def node(tmp_path):
    node = IndexedShards(tmp_path, DIMENSION, shards=(0,))
    node.add_vectors(create_vectors(20_000, DIMENSION, 1))
    return node


def damage_vector(node, row):
    overwrite_bytes(get_vector_path(node.directory, 0), 2 * DIMENSION * row, b"\xff" * 2)


@pytest.mark.parametrize("exact", [False, True])
def test_search_that_reads_a_damaged_vector_fails(node, exact):
    assert node.run_jobs() and node.uses_segments()
    damage_vector(node, 7)
    with pytest.raises(InvalidVectorError, match="shard=0 and row=7"):
        node.search(node.vectors[0][7:8], 10, exact)


def test_damaged_vector_is_not_given_to_a_peer(node):
    damage_vector(node, 7)
    assert node.index.read_vectors(0, np.arange(6, 9))[0].tolist() == [6, 8]


def test_build_reports_the_damaged_vectors_that_it_read(node):
    job = node.index.plan_job(node.get_snapshots())
    damage_vector(node, 7)
    assert run_index_job(job, np.zeros((0, DIMENSION), np.float32)) == {0: [7]}


def test_damage_to_the_file_of_an_open_segment_has_no_effect(node):
    assert node.run_jobs() and node.uses_segments()
    queries, path = node.vectors[0][:20], get_segment_path(node.directory, 0)
    expected_hits, size = node.search(queries, 10), path.stat().st_size
    overwrite_bytes(path, size // 2, bytes(size // 2))
    assert node.search(queries, 10) == expected_hits


def test_selection_from_an_older_snapshot_uses_the_segments_of_that_snapshot(node):
    node.run_jobs()
    snapshots, query = node.get_snapshots(), node.vectors[0][7].astype(np.float32).data
    parent = node.index.prepare_scan(snapshots, False)
    node.is_live[0][7] = False
    assert node.run_jobs(purge=True) and node.uses_segments()
    assert node.index.prepare_scan(snapshots, False, parent).search(query, (1,)) == parent.search(query, (1,))
