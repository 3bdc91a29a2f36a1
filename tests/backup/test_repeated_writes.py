"""A write that is repeated around a restore into a running site undoes nothing of the backup."""

import ssl

import httpx

from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import copy_disk, install_disk, reopen_closed_site
from tests.backup.test_newer_backup import NODE, create_clients, empty_nodes, read_state
from tests.support.documents import read_texts

OPTIONS = {"settings": {"encoder_buckets": 4096}, "shards": 2, "replicas": 1, "nodes_per_site": 1}


def roll_back_node(cluster, stale_disk):
    wait_for_saved_position(cluster)
    install_disk(cluster, NODE, stale_disk)
    cluster.restart(NODE)
    reopen_closed_site(cluster, "may have lost")


def send_request(cluster, method, path, secret, body=None):
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    url = cluster.state.get_site("site-00").gateway_urls[0] + path
    headers = {"Authorization": f"Bearer {secret}", "Idempotency-Key": "key"}
    return httpx.request(
        method, url, json=body, headers=headers, verify=context, trust_env=False, timeout=60
    ).status_code


def test_retry_of_a_write_that_precedes_the_backup_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(sites=1, **OPTIONS)
    (admin, loader), secret = create_clients(cluster), cluster.state.get_site("site-00").tokens["loader"]
    ids = ["deleted", "edited", "unchanged", "recreated"]

    def send_writes():
        statuses = [
            send_request(cluster, "PUT", f"/v1/documents/{each}", secret, {"text": "first"})
            for each in ids[:3]
        ]
        return [*statuses, send_request(cluster, "DELETE", "/v1/documents/recreated", secret)]

    send_writes()
    loader.delete_document("deleted")
    loader.put_documents({"id": each, "text": "second", "private": True} for each in ("edited", "recreated"))
    expected_state = read_state(loader, ids)
    admin.create_backup(tmp_path / "backup")
    empty_nodes(cluster, NODE)
    admin.restore_backup(tmp_path / "backup")
    assert send_writes() == [409, 409, 200, 409]
    assert read_state(loader, ids) == expected_state


def test_case_deletion_at_a_stale_shard_spares_the_documents_that_had_left_the_case(start_cluster, tmp_path):
    cluster = start_cluster(sites=1, **OPTIONS | {"shards": 1})
    admin, loader = create_clients(cluster)
    cases = {
        "moved": "B",
        "unmoved": "A",
        "moved-to-deleted-case": "C",
        "deleted-by-id": "B",
        "moved-back": "B",
    }
    loader.put_documents({"id": each, "text": "first", "metadata": {"case_id": "A"}} for each in cases)
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_documents(
        {"id": each, "text": "second", "metadata": {"case_id": cases[each]}} for each in cases
    )
    admin.create_backup(tmp_path / "backup")
    roll_back_node(cluster, stale_disk)
    loader.put_document("moved-back", "third", {"case_id": "A"})
    loader.delete_cases(["A", "C"])
    loader.delete_document("deleted-by-id")
    assert [admin.restore_backup(tmp_path / "backup").restored_count for _ in range(2)] == [1, 0]
    assert read_texts(loader, *cases) == ["second", None, None, None, None]


def test_restore_recovers_a_document_that_had_left_a_deleted_case(start_cluster, tmp_path):
    cluster, path = start_cluster(sites=1, **OPTIONS | {"shards": 1}), tmp_path / "backup"
    admin, loader = create_clients(cluster)
    for each in ("report", "note", "edited"):
        loader.put_document(each, "text", {"case_id": "A"})
    stale_disk = copy_disk(cluster, NODE)
    cluster.start()
    loader.put_document("report", "text", {"case_id": "B"})
    loader.put_document("edited", "text", {"case_id": "B"}, private=True)
    admin.create_backup(path)
    wait_for_saved_position(cluster)
    install_disk(cluster, NODE, stale_disk)
    cluster.restart(NODE)
    reopen_closed_site(cluster, "may have lost")
    loader.delete_cases(["A"])
    loader.put_document("edited", "new text", {"case_id": "B"})
    admin.restore_backup(path)
    assert not loader.read_documents(["note"])
    assert loader.read_documents(["report"])
    assert loader.get_document("edited").private
