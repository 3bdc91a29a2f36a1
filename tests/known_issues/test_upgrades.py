"""Files of an earlier release that violate an assumption of the present one."""

import os
import shutil
import sqlite3
import time
from contextlib import closing, suppress

import pytest

from tenbridge.registry.sqlite import SqliteRegistry
from tests.backup.test_generations import NODES, copy_disk, install_disk, replace_node
from tests.erasure.test_erasure import create_canary, find_files
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.process.support import apply_patches, create_texts, get_data_directory, put_texts
from tests.registry.test_registry_damage import ENTRIES, read_as_leader
from tests.simulation.rollout_consortium import run_in_virtual_time
from tests.support import wait_until
from tests.support.documents import read_texts


@pytest.mark.xfail(reason="the downgrade left an outdated checksum", raises=KnownIssueError, strict=True)
def test_write_to_a_registry_with_a_checksum_but_no_trigger_is_no_corruption(tmp_path):
    path = tmp_path / "registry.sqlite"
    assert run_in_virtual_time(SqliteRegistry(path).compare_and_swap("models/0", None, ENTRIES))
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("DROP TRIGGER delete_checksum")
        connection.execute("REPLACE INTO entries VALUES (?, ?)", ("models/3", b"downgraded"))
    entries = run_in_virtual_time(read_as_leader(path))
    with detect_known_issue():
        assert entries == ENTRIES | {"models/3": b"downgraded"}


@pytest.mark.xfail(reason="earlier releases flushed no closure", raises=KnownIssueError, strict=False)
def test_replace_keeps_the_only_copy_if_the_closure_was_not_flushed(start_cluster):
    cluster, canary = start_cluster(settings=SETTINGS, sites=1, shards=2), create_canary()
    admin, loader = (
        cluster.create_client(role=role, read_retry_timeout_s=60) for role in ("admin", "loader")
    )
    put_texts(cluster, texts := dict.fromkeys(create_texts("report", 20), canary))
    admin.erase_deleted_documents()  # Flushes both shards.
    cluster.kill(*NODES[1:])
    former_disk = copy_disk(cluster, NODES[0])
    for name in NODES:
        for subdirectory in ("log", "documents"):
            shutil.rmtree(get_data_directory(cluster, name) / subdirectory / "shard-1")
    with apply_patches("skip_requested_flushes"):
        cluster.restart(*NODES)
    wait_until(lambda: admin.get_policy().closed_reason and admin.get_status().replicas_healthy)
    lost_ids = [each for each in texts if read_texts(loader, each) == [None]]
    # Over 16 MiB of log entries flush shard 1 only.
    for _ in range(1 + 100 // len(lost_ids)):
        put_texts(cluster, {each: os.urandom(100_000).hex() for each in lost_ids})
    time.sleep(3)
    cluster.kill(*NODES)
    install_disk(cluster, NODES[0], former_disk)
    assert has_copy(cluster, canary)
    cluster.restart(*NODES[1:])
    wait_until(lambda: sum(bool(node.replicas) for node in admin.get_status().nodes) == 2)
    with suppress(AssertionError):  # The expected refusal has exit code 1.
        replace_node(cluster, NODES[0])
    with detect_known_issue():
        assert has_copy(cluster, canary)


def has_copy(cluster, canary):
    return any("shard-1" in path.parts for path in find_files(cluster, canary))
