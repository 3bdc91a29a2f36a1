"""A rollback opens a new index in the directory of a retired one, whose build may still be running."""

import shutil

import numpy as np
import pytest

from tenbridge.index import jobs
from tests.index.support import IndexedShards, create_vectors

QUERIES = create_vectors(50, 32, seed=2)


@pytest.fixture
def node(tmp_path):
    node = IndexedShards(tmp_path / "digest", 32)
    node.add_vectors(create_vectors(6_000, 32, seed=1))
    return node


def write_vectors(node, share):
    for shard, vectors in node.vectors.items():
        count = int(share * len(vectors))
        node.index.write_vectors(shard, np.arange(count), vectors[:count])


def replace_index(node):
    shutil.rmtree(node.directory)
    node.reopen_index()
    write_vectors(node, 0.7)


def check_restart(node):
    assert not [*node.directory.glob("*.segment"), *node.directory.glob("*.tmp")]
    node.reopen_index()
    write_vectors(node, 1)
    assert len(node.run_jobs(QUERIES)) == 1
    assert node.measure_recall(node.vectors[0][-100:].astype(np.float32), 1) >= 0.95


def test_job_that_starts_after_the_replacement_fails(node):
    job = node.index.plan_job(node.get_snapshots())
    replace_index(node)
    with pytest.raises(FileNotFoundError):
        jobs.run_index_job(job, QUERIES)
    check_restart(node)


def test_job_that_reads_the_new_vectors_leaves_no_file(node, monkeypatch):
    job, build_segment = node.index.plan_job(node.get_snapshots()), jobs._build_segment
    with monkeypatch.context() as patch:
        patch.setattr(
            jobs, "_build_segment", lambda *arguments: replace_index(node) or build_segment(*arguments)
        )
        jobs.run_index_job(job, QUERIES)
    check_restart(node)
