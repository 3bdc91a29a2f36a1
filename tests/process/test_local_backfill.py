"""Builds in which each node's worker reads the database and writes the vectors itself."""

import os
import signal
from contextlib import contextmanager

import numpy as np
import pytest

from tenbridge.protocol.erasure import ErasureIncompleteError
from tests.process.support import (
    ScoreChecker,
    apply_patches,
    check_each_node,
    count_embedded_rows,
    create_cluster,
    create_text,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
)
from tests.process.test_builds import find_worker_ids
from tests.support import wait_until


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with (
        apply_patches("embed_locally", "hold_vector_writes"),
        create_cluster(tmp_path_factory.mktemp("cluster"), sites=1) as cluster,
    ):
        yield cluster


@pytest.fixture(scope="module")
def texts(module_cluster):
    """The site's live documents. Tests keep it current."""
    texts = create_texts("case", 600)
    put_texts(module_cluster, texts)
    return texts


@pytest.fixture
def coordinator(cluster):
    return cluster.create_coordinator_client(read_retry_timeout_s=60)


@contextmanager
def publish_with_held_vectors(cluster, coordinator):
    """Yield the new version once every worker has read its first rows, and not yet written their vectors."""
    directories = [get_data_directory(cluster, name) for name in cluster.list_names("node")]
    for directory in directories:
        (directory / "vectors-held").unlink(missing_ok=True)
        (directory / "hold-vectors").touch()
    try:
        version = publish_permutation(coordinator)
        wait_until(lambda: all((directory / "vectors-held").exists() for directory in directories))
        yield version
    finally:
        for directory in directories:
            (directory / "hold-vectors").unlink()


def test_each_node_embeds_every_row_and_keeps_it_across_a_crash(cluster, coordinator, texts):
    initial_count = count_embedded_rows(cluster.create_client())
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    assert count_embedded_rows(cluster.create_client()) - initial_count == 3 * len(texts)
    cluster.kill(*cluster.list_names("node"))
    cluster.start()
    check_each_node(cluster, texts)
    assert count_embedded_rows(cluster.create_client()) == 0


def test_erasure_waits_for_a_job_that_has_read_a_deleted_row(cluster, coordinator, texts):
    admin = cluster.create_client(role="admin")

    def count_waiting_nodes():
        with pytest.raises(ErasureIncompleteError) as failure:
            admin.erase_deleted_documents(timeout_s=0)
        return str(failure.value.fields["pending_nodes"]).count("embedding jobs")

    with publish_with_held_vectors(cluster, coordinator) as version:
        # The first rows of each shard.
        deleted_texts = {key: texts.pop(key) for key in list(texts)[:20]}
        cluster.create_client(role="loader").delete_documents(list(deleted_texts))
        edited_texts = {key: create_text(f"edited-{key}") for key in list(texts)[:20]}
        put_texts(cluster, edited_texts)
        texts |= edited_texts
        wait_until(lambda: count_waiting_nodes() == 3)
    admin.erase_deleted_documents()
    coordinator.wait_for_version(version, 120)
    encoder = ScoreChecker(cluster).get_encoder(version)
    vectors = encoder.encode_documents(list(deleted_texts.values())).astype(np.float16)
    for name in cluster.list_names("node"):
        content = b"".join(path.read_bytes() for path in get_data_directory(cluster, name).rglob("*.vectors"))
        assert not any(vector.tobytes() in content for vector in vectors)
        assert encoder.encode_documents([texts["case-99"]]).astype(np.float16).tobytes() in content
    check_each_node(cluster, texts)


def test_put_does_not_write_to_the_file_of_a_running_job(cluster, coordinator, texts):
    """A preempted worker would keep that file's lock."""
    with publish_with_held_vectors(cluster, coordinator) as version:
        new_texts = create_texts("during-job", 40)
        put_texts(cluster, new_texts)
        texts |= new_texts
        encoder = ScoreChecker(cluster).get_encoder(version)
        vectors = encoder.encode_documents(list(new_texts.values())).astype(np.float16)
        for name in cluster.list_names("node"):
            paths = get_data_directory(cluster, name).rglob("shard-0.vectors")
            assert not any(vector.tobytes() in path.read_bytes() for path in paths for vector in vectors)
    coordinator.wait_for_version(version, 120)
    check_each_node(cluster, texts)


def test_build_finishes_although_the_workers_die(cluster, coordinator, texts):
    with publish_with_held_vectors(cluster, coordinator) as version:
        for worker_id in find_worker_ids(cluster):
            os.kill(worker_id, signal.SIGKILL)
    coordinator.wait_for_version(version, 120)
    check_each_node(cluster, texts)
