"""Legacy chunks that no link names, as after an upgrade."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from tenbridge.protocol.documents import compute_shard
from tenbridge.storage.chunk_links import link_replaced_records
from tenbridge.storage.commands import CompleteLinksCommand, RaiseFeatureLevelCommand
from tenbridge.storage.database import DatabaseDirectory, open_database
from tests.process.support import Gateway, create_cluster, get_data_directory
from tests.records.support import create_legacy_lines
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents
from tests.support import wait_until

NODES = ("site-00-node-0", "site-00-node-1")
# These rows are in shard 0, and their second chunks in shard 1.
ORPHAN_ID, DELETED_ID, HIDDEN_ID, ANNOUNCING_ID, PLAIN_ID, *_ = (
    each
    for each in (f"row-{index}" for index in range(100))
    if (compute_shard(each, 2), compute_shard(f"{each}#2", 2)) == (0, 1)
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with create_cluster(directory, sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        loader = cluster.create_client(role="loader")
        loader.put_documents([*create_legacy_lines(ORPHAN_ID, "old", 3)[1:], {"id": PLAIN_ID, "text": "old"}])
        for row_id in (DELETED_ID, HIDDEN_ID, ANNOUNCING_ID):
            loader.put_documents(create_legacy_lines(row_id, "old", 3))
        cluster.terminate(*NODES)
        for shard, name in enumerate(NODES):
            path = DatabaseDirectory(
                get_data_directory(cluster, name) / f"documents/shard-{shard}"
            ).current_path
            with closing(open_database(path)) as database:
                database.delete_range(b"X", b"Y")
                for key in (b"mrecord_rows", b"mhas_chunk_links"):
                    database.delete(key)
                database.flush()
        cluster.start()
        cluster.wait_until_healthy()
        yield cluster


def test_put_deletes_the_legacy_chunks_of_an_id_that_was_never_stored(cluster):
    loader = cluster.create_client(role="loader")
    assert len(loader.find_chunk_ids([ORPHAN_ID])) == 2
    loader.put_document(ORPHAN_ID, "new", private=True)
    assert loader.find_chunk_ids([ORPHAN_ID]) == []


def test_every_id_counts_as_linked_until_all_shards_have_sent_their_links(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"1", [("row#2", "left by an interrupted load"), ("plain", "text")])
    apply_command(state, RaiseFeatureLevelCommand(2))
    assert link_replaced_records(state.store, ["row"], is_deletion=False) == ["row"]
    apply_command(state, CompleteLinksCommand(0))
    assert link_replaced_records(state.store, ["row", "plain", "absent"], is_deletion=True) == ["row"]


def test_leader_deletes_the_legacy_chunks_that_an_interrupted_write_has_left(cluster):
    loader, gateway = cluster.create_client(role="loader"), Gateway(cluster)
    lines = [
        {"id": HIDDEN_ID, "text": "new", "private": True},
        {"id": ANNOUNCING_ID, "text": "new", "chunk_count": 2},
    ]
    cluster.kill(NODES[1])
    with ThreadPoolExecutor() as executor:
        executor.submit(gateway.send, "DELETE", f"/v1/documents/{DELETED_ID}", "loader")
        for line in lines:
            executor.submit(gateway.send, "POST", "/v1/documents", "loader", line)
        ids = [DELETED_ID, HIDDEN_ID, ANNOUNCING_ID]
        wait_until(lambda: [each.text for each in loader.read_documents(ids)] == ["new", "new"])
        cluster.kill("site-00-gateway-0", NODES[0])
    cluster.start()
    cluster.wait_until_healthy()
    wait_until(lambda: loader.find_chunk_ids(ids) == [f"{ANNOUNCING_ID}#2"])
