"""A spare takes over from a dead node without an operator."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.rolling_restart import restart_site
from tenbridge.errors import ConflictError, DeadlineExceededError
from tenbridge.protocol.erasure import ErasureIncompleteError
from tests.erasure.test_erasure import create_canary, find_files
from tests.operations.support import SETTINGS, run_load
from tests.placement.support import (
    SITE,
    check_documents,
    list_nodes,
    read_stored_shards,
    resize_site,
    wait_for_placement,
)
from tests.process.support import count_embedded_rows, create_texts, put_texts
from tests.support import wait_until
from tests.support.commands import run_command

TEXTS = create_texts("case", 400)
FIRST, SECOND, THIRD, SPARE = list_nodes(0, 1, 2, 3)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(settings=SETTINGS | {"repair_delay_s": 5}, sites=1, shards=2, spares_per_site=1)
    put_texts(cluster, TEXTS)
    return cluster


def test_dead_node_is_replaced_and_returns_as_the_next_spare(cluster):
    admin, loader, canary = (
        cluster.create_client(role="admin"),
        cluster.create_client(role="loader"),
        create_canary(),
    )
    assert cluster.get_process(SPARE).shards == read_stored_shards(cluster, SPARE) == []
    loader.put_document("canary", canary)

    with run_load(cluster, [SITE]) as load:
        cluster.kill(FIRST)
        assert wait_for_placement(admin, lambda shards: shards[SPARE])[FIRST] == ()
    status = admin.get_status()
    assert status.healthy
    assert [each.split()[0] for each in status.problems] == [FIRST]
    assert count_embedded_rows(admin) == 0

    loader.delete_document("canary")
    with pytest.raises(ErasureIncompleteError, match=f"{FIRST}: does not answer"):
        admin.erase_deleted_documents()
    cluster.restart(FIRST)
    wait_until(lambda: read_stored_shards(cluster, FIRST) == [])
    admin.erase_deleted_documents()
    assert find_files(cluster, canary) == []

    cluster.wipe(SECOND)
    wait_for_placement(admin, lambda shards: shards[FIRST])
    cluster.wipe(THIRD)
    cluster.restart(THIRD)
    cluster.wait_until_healthy()
    check_documents(cluster, [*TEXTS, *load.written_ids[SITE]])
    assert admin.get_policy().closed_reason is None


def test_erasure_waits_for_the_disk_of_a_node_that_was_removed_while_it_was_down(cluster):
    admin, loader = cluster.create_client(role="admin"), cluster.create_client(role="loader")
    loader.put_document("canary", canary := create_canary())
    wait_until(lambda: any(FIRST in path.parts for path in find_files(cluster, canary)))
    cluster.kill(FIRST)
    with pytest.raises(ConflictError, match="is a node of the site"):
        admin.confirm_wiped_node(FIRST)
    admin.resize_site({name: cluster.get_process(name).addresses[0] for name in (SECOND, THIRD, SPARE)})
    wait_for_placement(admin, lambda shards: FIRST not in shards)
    loader.delete_document("canary")
    cluster.restart(SECOND, THIRD, SPARE, f"{SITE}-gateway-0")
    with pytest.raises(ErasureIncompleteError, match=f"{FIRST}: was removed while it was down"):
        admin.erase_deleted_documents()
    cluster.wipe(FIRST)
    run_command("erase", "--wiped", FIRST, "--directory", cluster.directory)
    assert find_files(cluster, canary) == []
    admin.erase_deleted_documents()


def test_repaired_site_gets_a_new_spare_and_is_restored_from_nothing(cluster, tmp_path):
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    cluster.kill(SECOND)
    wait_for_placement(admin, lambda shards: shards[SPARE])
    admin.create_backup(tmp_path / "backup")
    resize_site(cluster, 3)
    assert cluster.list_names("node") == list_nodes(0, 2, 3, 4)
    assert not list(cluster.directory.glob(f"data/{SECOND}/documents"))
    admin.erase_deleted_documents()

    cluster.wipe(*cluster.list_names("node"))
    run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    assert wait_for_placement(admin, bool)[SPARE] == (0, 1)
    check_documents(cluster, list(TEXTS))


def test_rolling_restart_fails_if_the_spare_stays_down(cluster):
    site, access = Launcher(cluster.directory).load_layout().get_site(SITE), cluster.state.get_site(SITE)

    def stop_spare(process):
        if process.name == SPARE:
            cluster.kill(SPARE)

    site = replace(site, nodes=site.nodes[::-1])
    with pytest.raises(DeadlineExceededError, match=f"{SPARE} does not answer"):
        next(restart_site(site, access.tokens["admin"], Path(cluster.state.ca_file), stop_spare, 5))


def test_spare_erases_the_dead_rows_of_its_copy_at_once(cluster):
    """The source's scheduled pass may be due any moment, and the spare's only half a deadline later."""
    admin, loader, canary = (
        cluster.create_client(role="admin"),
        cluster.create_client(role="loader"),
        create_canary(),
    )
    loader.put_document("canary", canary)
    # It truncates the logs, so that the spare needs a snapshot.
    admin.erase_deleted_documents()
    loader.delete_document("canary")
    cluster.kill(FIRST)
    wait_for_placement(admin, lambda shards: shards[SPARE])
    wait_until(lambda: not any(SPARE in path.parts for path in find_files(cluster, canary)), timeout_s=60)
    assert any(SECOND in path.parts for path in find_files(cluster, canary))
