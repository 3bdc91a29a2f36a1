"""Index builds on one site, throttled so that writes and crashes can happen in their middle."""

import os
import re
import signal
import time
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import pytest

from tests.process.support import (
    Gateway,
    ScoreChecker,
    check_each_node,
    count_embedded_rows,
    create_cluster,
    create_text,
    create_texts,
    publish_permutation,
    put_texts,
    repeat_in_background,
)
from tests.support import wait_until

DOCUMENT_COUNT = 600
ROWS_PER_S = 300


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    settings = {"reembed_rate_limit": ROWS_PER_S}
    # Three shards, so that each node owns one block.
    with create_cluster(tmp_path_factory.mktemp("cluster"), settings, sites=1, shards=3) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def texts(module_cluster):
    """The site's live documents. Tests keep it current."""
    texts = create_texts("case", DOCUMENT_COUNT)
    put_texts(module_cluster, texts)
    return texts


@pytest.fixture
def coordinator(cluster):
    return cluster.create_coordinator_client(read_retry_timeout_s=60)


def find_worker_ids(cluster):
    node_ids = {cluster.get_process(name).pid for name in cluster.list_names("node")}
    worker_ids = []
    for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(ProcessLookupError):
            if process_id not in node_ids and os.getpgid(process_id) in node_ids:
                worker_ids.append(process_id)
    return worker_ids


@contextmanager
def pause_workers(cluster):
    worker_ids = find_worker_ids(cluster)
    assert len(worker_ids) == 3
    for worker_id in worker_ids:
        os.kill(worker_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for worker_id in worker_ids:
            os.kill(worker_id, signal.SIGCONT)


def test_backfill_embeds_each_row_once_per_site_within_the_rate_limit(cluster, coordinator, texts):
    client = cluster.create_client()
    initial_count, start_time = count_embedded_rows(client), time.monotonic()
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    assert time.monotonic() - start_time >= len(texts) / ROWS_PER_S
    assert count_embedded_rows(client) - initial_count == len(texts)
    check_each_node(cluster, texts)


def test_retired_indexes_do_not_stay_mapped(cluster, coordinator, texts):
    for _ in range(2):
        active_model = coordinator.wait_for_version(publish_permutation(coordinator), 120)
    for name in cluster.list_names("node"):
        maps_path = Path(f"/proc/{cluster.get_process(name).pid}/maps")
        wait_until(
            lambda path=maps_path: (
                set(re.findall(r"/indexes/(\w+)/", path.read_text())) == {active_model.sha256}
            ),
            timeout_s=15,
        )


def test_rollback_embeds_only_the_rows_written_since_the_cutover(cluster, coordinator, texts):
    client = cluster.create_client()
    old_version = wait_until(lambda: client.get_status().active_version)
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    newer_texts = create_texts("newer", 30)
    put_texts(cluster, newer_texts)
    texts |= newer_texts
    cluster.create_client(role="loader").delete_document("case-0")
    del texts["case-0"]

    initial_count = count_embedded_rows(client)
    version = coordinator.roll_back_model(old_version)
    coordinator.wait_for_version(version, 120)
    assert count_embedded_rows(client) - initial_count == len(newer_texts)
    assert ScoreChecker(cluster).check_site(Gateway(cluster), texts) == version


def test_build_resumes_after_a_site_crash_and_the_active_index_survives(cluster, coordinator, texts):
    client = cluster.create_client()
    initial_count = count_embedded_rows(client)
    version = publish_permutation(coordinator)
    wait_until(lambda: count_embedded_rows(client) >= initial_count + len(texts) // 3)
    cluster.kill(*cluster.list_names("node"))
    cluster.start()
    coordinator.wait_for_version(version, 120)
    assert count_embedded_rows(client) <= len(texts) - len(texts) // 3
    assert ScoreChecker(cluster).check_site(Gateway(cluster), texts) == version


def test_edits_and_deletes_overtake_rows_that_the_backfill_has_already_read(cluster, coordinator, texts):
    client, loader = cluster.create_client(), cluster.create_client(role="loader")
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    old_version = wait_until(lambda: client.get_status().active_version)
    # Paused workers hold the first job of each block: its rows have been read, but have no vectors yet.
    with pause_workers(cluster):
        version = publish_permutation(coordinator)
        wait_until(lambda: version in client.get_status().index_versions)
        # A paused worker cannot report that its job has arrived; the throttle delays it by a quarter second.
        time.sleep(1.5)
        ids = list(texts)
        edited_texts = {key: create_text(f"edited-{key}") for key in ids[0:300:3]}
        put_texts(cluster, edited_texts)
        loader.delete_documents(ids[1:300:3])
        # As many new documents as were deleted, so that the counts match although the build is incomplete.
        added_texts = create_texts("added", 100)
        put_texts(cluster, added_texts)
        texts |= edited_texts | added_texts
        for key in ids[1:300:3]:
            del texts[key]
        status = client.get_status()
        assert (status.document_count, status.builds[-1].ready) == (len(ids), False)
        assert ScoreChecker(cluster).check_site(Gateway(cluster), texts) == old_version
    coordinator.wait_for_version(version, 120)
    check_each_node(cluster, texts)


def test_writes_during_the_build_before_activation_and_after_it_are_all_searchable(
    cluster, coordinator, texts
):
    client, loader, indexes = cluster.create_client(), cluster.create_client(role="loader"), count()
    written_ids = []

    def write_next_document():
        index = next(indexes)
        key, text = f"stream-{index % 100}", create_text(index)
        loader.put_document(key, text)
        texts[key] = text
        written_ids.append(key)

    def wait_for_writes():
        expected_count = len(written_ids) + 20
        wait_until(lambda: len(written_ids) >= expected_count)

    with repeat_in_background(write_next_document):
        version = publish_permutation(coordinator)
        wait_until(lambda: version in client.get_status().index_versions)
        cluster.kill("coordinator-0")
        wait_until(lambda: client.get_status().builds[-1].ready)
        wait_for_writes()
        cluster.restart("coordinator-0")
        coordinator.wait_for_version(version, 120)
        wait_for_writes()
    check_each_node(cluster, texts)


def test_build_finishes_although_a_node_and_the_workers_die(cluster, coordinator, texts):
    client = cluster.create_client()
    initial_count = count_embedded_rows(client)
    version = publish_permutation(coordinator)
    wait_until(lambda: count_embedded_rows(client) > initial_count)
    for worker_id in find_worker_ids(cluster):
        os.kill(worker_id, signal.SIGKILL)
    cluster.kill("site-00-node-1")
    coordinator.wait_for_version(version, 120)
    assert ScoreChecker(cluster).check_site(Gateway(cluster), texts) == version
    cluster.restart("site-00-node-1")
    check_each_node(cluster, texts)
