"""Split rows and a merging restore, as commit c6df0b5 logged them, keep their effects."""

import json

import pytest

from tests.formats import content
from tests.formats.support import extract_archive, start_stored_cluster


@pytest.fixture(scope="module")
def stored_directory(tmp_path_factory):
    return extract_archive("restored-3.tar.xz", tmp_path_factory.mktemp("stored"))


def check_documents(loader, stored_directory):
    states = json.loads((stored_directory / content.DOCUMENTS_FILE).read_text())
    expected = {document_id: state for document_id, state in states.items() if state}
    actual = {
        each.id: {"text": each.text, "metadata": each.metadata, "private": each.private}
        for each in loader.read_documents(list(states))
    }
    assert actual == expected
    assert loader.get_status().document_count == len(expected)


@pytest.mark.parametrize("data_name", [content.CLOSED_DATA_DIRECTORY, "data"])
def test_restored_site_is_complete_and_accepts_writes(start_cluster, stored_directory, data_name):
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY)
    start_stored_cluster(cluster, stored_directory, data_name)
    admin, loader = (cluster.create_client(role=role) for role in ("admin", "loader"))
    check_documents(loader, stored_directory)
    is_closed = bool(admin.get_policy().closed_reason)
    assert is_closed == (data_name == content.CLOSED_DATA_DIRECTORY)
    if is_closed:
        admin.change_policy(reopen=True)
    assert cluster.create_client().search("q", terms=["sharedword"]).hits
    # Enough ids to reach both shards, which have each lost their data once.
    ids = [f"new-{index}" for index in range(20)]
    loader.put_documents({"id": each, "text": "text"} for each in ids)
    assert len(loader.read_documents(ids)) == len(ids)


def test_backup_of_the_restored_site_is_restored_with_another_shard_count(start_cluster, stored_directory):
    cluster = start_cluster(settings=content.SETTINGS, **content.RESTORED_TOPOLOGY | {"shards": 3})
    cluster.create_client(role="admin").restore_backup(stored_directory / content.BACKUP_FILE)
    check_documents(cluster.create_client(role="loader"), stored_directory)
