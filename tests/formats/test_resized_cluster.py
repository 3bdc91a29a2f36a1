"""The records, watches, events, feedback and placement that release 0.2.0 stored open whole."""

import json

import pytest

from tests.formats import content
from tests.formats.support import extract_archive, read_watch_state, start_stored_cluster
from tests.process.support import SEARCH_TIMEOUT_MS
from tests.support import LocalCluster, wait_until


@pytest.fixture(scope="module")
def stored_directory(tmp_path_factory):
    return extract_archive("resized-4.tar.xz", tmp_path_factory.mktemp("stored"))


@pytest.fixture(scope="module")
def stored_watches(stored_directory):
    return json.loads((stored_directory / content.WATCHES_FILE).read_text())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, stored_directory):
    """The spare's kit has the name of the node that the resize added."""
    directory = tmp_path_factory.mktemp("cluster")
    with LocalCluster(directory, content.SETTINGS, **content.TOPOLOGY, spares_per_site=1) as cluster:
        start_stored_cluster(cluster, stored_directory)
        yield cluster


def read_texts(cluster, site):
    response = cluster.create_client(site).search("part", 100, exact=True, timeout_ms=SEARCH_TIMEOUT_MS)
    return {hit.id: hit.text for hit in response.hits}


def list_chunks(*record_ids):
    return {
        record_id if number == 1 else f"{record_id}#chunk={number}": text
        for record_id in record_ids
        for number, text in enumerate(content.RECORDS[record_id]["chunks"], 1)
    }


def test_records_keep_their_chunks_and_flags(cluster):
    assert read_texts(cluster, content.OWNER) == list_chunks(*content.RECORDS)
    shared_ids = content.RECORDS.keys() - {"private-record"}
    assert read_texts(cluster, content.REQUESTER).keys() == list_chunks(*shared_ids).keys()


def test_placement_is_kept(cluster):
    placement = cluster.create_client(content.OWNER, "admin").get_status().placement
    assert not placement.is_moving
    assert [bool(node.shards) for node in placement.nodes] == [True] * content.RESIZED_NODE_COUNT


def test_feedback_is_kept(cluster, tmp_path):
    assert cluster.create_client(content.OWNER, "admin").create_backup(tmp_path / "backup").pair_count == 1


def test_watches_keep_their_events_and_known_matches(cluster, stored_watches):
    assert {site: read_watch_state(cluster, site) for site in cluster.site_names} == stored_watches
    loader = cluster.create_client(content.OWNER, "loader")
    for record_id in ("old-match", "new-match"):
        loader.put_document(record_id, **content.RECORDS[record_id])
    loader.put_document("last-match", content.WATCHED_TERM)
    try:
        for site, stored in stored_watches.items():
            analyst = cluster.create_client(site)
            wait_until(lambda each=analyst: "last-match" in [e.id for e in each.list_watch_events().events])
            assert read_watch_state(cluster, site)["events"][:-1] == stored["events"]
    finally:
        loader.delete_document("last-match")


def test_backup_is_restored(start_cluster, stored_directory, stored_watches, tmp_path):
    cluster = start_cluster(settings=content.SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    admin, stored = cluster.create_client(role="admin"), stored_watches[content.OWNER]
    admin.restore_backup(stored_directory / content.BACKUP_FILE)
    admin.change_policy(reopen=True)
    assert read_texts(cluster, content.OWNER) == list_chunks(*content.RECORDS.keys() - {"logged-match"})
    assert read_watch_state(cluster, content.OWNER) == stored | {"events": stored["events"][:1]}
    assert admin.create_backup(tmp_path / "backup").pair_count == 1
