"""An erasure removes outdated training pairs and the ids in access requests, at every replica alike."""

import json
import shutil
import time

import pytest

from tenbridge.node.maintenance.erasure import CONFIRMATION_TIMEOUT_S, STATE_FILE
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.erasure import ErasureIncompleteError
from tests.erasure.test_erasure import SETTINGS, create_canary, find_files
from tests.process.support import get_data_directory
from tests.support import wait_until


def save_draft(loader):
    """Return the training query of the text "final", which the draft has overwritten."""
    query = create_canary()
    loader.put_document("report", "final")
    loader.put_training_pairs([{"query": query, "document_id": "report"}])
    loader.put_document("report", "draft")
    return query


def read_erasure_state(cluster, name):
    return json.loads((get_data_directory(cluster, name) / STATE_FILE).read_text())


def schedule_pass(cluster, name, delay_s):
    """Restart the node with a pass that has been due for `delay_s`. Return the present time."""
    cluster.terminate(name)
    state = {"scheduled_at": time.time() - 86_400 / 2 - delay_s}
    (get_data_directory(cluster, name) / STATE_FILE).write_text(json.dumps(state))
    start_time = time.time()
    cluster.restart(name)
    cluster.wait_until_healthy()
    return start_time


def has_content(cluster, name, content):
    return any(name in path.parts for path in find_files(cluster, content))


@pytest.mark.parametrize("delay_s", [0, 86_400 / 4, 86_400])
def test_scheduled_pass_erases_texts_and_outdated_pairs_at_once(start_cluster, delay_s):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    loader, name = cluster.create_client(role="loader"), cluster.list_names("node")[2]
    loader.put_document("deleted", deleted_text := create_canary())
    loader.delete_document("deleted")
    query = save_draft(loader)
    start_time = schedule_pass(cluster, name, delay_s)
    wait_until(lambda: read_erasure_state(cluster, name)["covered_at"] > start_time)
    assert not has_content(cluster, name, deleted_text)
    assert not has_content(cluster, name, query)
    loader.put_document("report", "final")
    cluster.create_client(role="admin").erase_deleted_documents()
    assert find_files(cluster, query) == []


def test_replaced_database_is_erased_without_removing_pairs_early(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    name, deleted_text = cluster.list_names("node")[2], create_canary()
    data_directory = get_data_directory(cluster, name)
    loader.put_document("deleted", deleted_text)
    admin.erase_deleted_documents()
    loader.delete_document("deleted")
    query = save_draft(loader)
    cluster.terminate(name)
    for subdirectory in ("documents", "log"):
        shutil.rmtree(data_directory / subdirectory)
    cluster.restart(name)
    cluster.wait_until_healthy()
    wait_until(lambda: not has_content(cluster, name, deleted_text))
    loader.put_document("report", "final")
    admin.erase_deleted_documents()
    assert len(find_files(cluster, query)) == 3


def test_removal_that_an_earlier_release_left_pending_is_completed(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    name, query = cluster.list_names("node")[2], save_draft(cluster.create_client(role="loader"))
    cluster.terminate(name)
    start_time = time.time()
    state = {
        "scheduled_at": start_time,
        "covered_at": start_time - 86_400,
        "pending_removal": {"started_at": start_time, "log_indexes": {"0": 1}},
    }
    (get_data_directory(cluster, name) / STATE_FILE).write_text(json.dumps(state))
    cluster.restart(name)
    wait_until(lambda: read_erasure_state(cluster, name)["covered_at"] > start_time)
    assert not has_content(cluster, name, query)


def test_shard_without_a_majority_does_not_delay_the_removal_of_another_shards_pairs(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=3, replicas=2, nodes_per_site=3)
    loader, shard = cluster.create_client(role="loader"), compute_shard("report", 3)
    stopped_name, name, _ = sorted(
        cluster.list_names("node"), key=lambda each: shard in cluster.get_process(each).shards
    )
    loader.put_document("report", "unredacted")
    loader.put_training_pairs([{"query": (redacted_query := create_canary()), "document_id": "report"}])
    loader.put_document("report", "final")
    cluster.wait_until_healthy()
    cluster.terminate(name)
    cluster.kill(stopped_name)
    start_time = time.time()
    state = {"scheduled_at": start_time - 86_400}
    (get_data_directory(cluster, name) / STATE_FILE).write_text(json.dumps(state))
    cluster.restart(name)
    wait_until(lambda: read_erasure_state(cluster, name)["scheduled_at"] > start_time)
    wait_until(lambda: str(shard) not in read_erasure_state(cluster, name)["partial_removal"]["log_indexes"])
    assert not has_content(cluster, name, redacted_query)
    query = save_draft(loader)
    loader.put_document("report", "final")
    cluster.start()
    cluster.create_client(role="admin").erase_deleted_documents()
    assert len(find_files(cluster, query)) == 2


def test_erasure_that_failed_without_a_majority_does_not_remove_pairs_later(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    query = save_draft(loader)
    cluster.kill(*cluster.list_names("node")[:2])
    with pytest.raises(ErasureIncompleteError):
        admin.erase_deleted_documents(timeout_s=0)
    time.sleep(3 * CONFIRMATION_TIMEOUT_S)
    cluster.start()
    time.sleep(CONFIRMATION_TIMEOUT_S)
    loader.put_document("report", "final")
    admin.erase_deleted_documents()
    assert len(find_files(cluster, query)) == 3


def test_erasure_removes_the_ids_of_deleted_documents_from_access_requests(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=1)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    requester, approver = cluster.create_client("site-01"), cluster.create_client(role="approver")
    ids = deleted_id, private_id, edited_id, approved_id = [create_canary() for _ in range(4)]
    loader.put_documents({"id": each, "text": "first"} for each in ids)
    request_ids = [requester.request_access("site-00", each, "reason").request_id for each in ids]
    for request_id, document_id in zip(request_ids, ids, strict=True):
        approver.approve_access_request(request_id, loader.get_document(document_id).revision, full_text=True)

    def read_ids_after_erasure():
        admin.erase_deleted_documents()
        return [requester.get_access_request(each).document_id for each in request_ids]

    loader.delete_document(deleted_id)
    loader.put_document(private_id, "first", private=True)
    loader.put_document(edited_id, "second")
    assert read_ids_after_erasure() == ["", "", edited_id, approved_id]
    loader.delete_documents([private_id, edited_id])
    assert read_ids_after_erasure() == ["", "", "", approved_id]
    assert [
        path
        for each in ids[:3]
        for path in find_files(cluster, each)
        if path.suffix not in (".audit", ".copy")
    ] == []
    assert approver.review_access_request(request_ids[0]).document is None
    assert requester.get_access_request(request_ids[3]).content.text == "first"
