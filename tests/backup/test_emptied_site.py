"""What `site-00` keeps, and what it refuses, after its only node has lost its disk."""

from concurrent.futures import ThreadPoolExecutor, wait

import msgspec
import pytest

from tenbridge.errors import ConflictError, PermissionDeniedError
from tests.backup.support import wait_for_policy_copy
from tests.process.support import SEARCH_TIMEOUT_MS, create_cluster
from tests.support import wait_until
from tests.support.commands import run_command
from tests.support.documents import read_texts

NODE, GATEWAY = "site-00-node-0", "site-00-gateway-0"
RESTRICTIONS = {
    "block_sites": ["site-01"],
    "default_quota": 600,
    "release_matched_terms": False,
    "excluded_terms": ["Maria Lopez"],
}


@pytest.fixture
def cluster(tmp_path):
    topology = {"sites": 2, "shards": 2, "replicas": 1, "nodes_per_site": 1}
    with create_cluster(tmp_path / "cluster", {"min_coverage": 0.5}, **topology) as cluster:
        yield cluster


@pytest.fixture
def admin(cluster):
    return cluster.create_client(role="admin", read_retry_timeout_s=60)


def empty_site(cluster, admin, *names):
    # Every process holds the record of a new version, which is later than the site's first report.
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(version := coordinator.roll_back_model(1))
    for site in cluster.site_names:
        wait_until(lambda site=site: search_all_sites(cluster, site).model_version == version)
    cluster.wipe(*names)
    cluster.restart(*names)
    wait_until(lambda: admin.get_policy().closed_reason)
    cluster.wait_until_healthy()


def search_all_sites(cluster, site):
    return cluster.create_client(site).search("case file", timeout_ms=SEARCH_TIMEOUT_MS)


def get_settings(policy):
    return msgspec.structs.replace(policy, revision=0, closed_reason=None, closure_id=None)


def test_site_without_any_disk_is_closed_with_the_strictest_policy_until_a_restore(cluster, admin, tmp_path):
    cluster.create_client(role="loader").put_document("a", "case file")
    expected_policy = admin.change_policy(**RESTRICTIONS)
    admin.create_backup(tmp_path / "backup")
    empty_site(cluster, admin, NODE, GATEWAY)

    assert [missing.site for missing in search_all_sites(cluster, "site-01").missing_sites] == ["site-00"]
    policy = admin.get_policy()
    assert not (policy.serve_foreign or policy.send_terms or policy.release_matched_terms or policy.train)
    assert admin.restore_backup(tmp_path / "backup").restored_count == 1
    assert get_settings(admin.change_policy(reopen=True)) == get_settings(expected_policy)


def test_policy_of_a_gateway_overrides_that_of_an_older_backup(cluster, admin, tmp_path):
    admin.create_backup(tmp_path / "backup")
    expected_policy = admin.change_policy(**RESTRICTIONS)
    wait_for_policy_copy(cluster, expected_policy.revision)
    empty_site(cluster, admin, NODE)

    wait_until(lambda: get_settings(admin.get_policy()) == get_settings(expected_policy))
    admin.restore_backup(tmp_path / "backup")
    assert get_settings(admin.change_policy(reopen=True)) == get_settings(expected_policy)


def test_restore_from_nothing_keeps_later_restrictions_and_hides_deleted_documents(cluster, admin, tmp_path):
    loader, analyst = cluster.create_client(role="loader"), cluster.create_client()
    loader.put_document("deleted", "case file")
    admin.create_backup(tmp_path / "backup")
    loader.delete_document("deleted")
    expected_policy = admin.change_policy(**RESTRICTIONS)
    wait_for_policy_copy(cluster, admin.change_policy(released_fields=["country"]).revision)
    cluster.wipe(NODE)
    run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
    cluster.wait_until_healthy()

    wait_until(lambda: get_settings(admin.get_policy()) == get_settings(expected_policy))
    response = search_all_sites(cluster, "site-00")
    assert (response.hits, [notice.code for notice in response.notices]) == ([], ["data_loss"])
    with pytest.raises(PermissionDeniedError, match="policy reopen"):
        analyst.get_document("deleted")
    loader.put_document("new", "text")
    assert read_texts(loader, "new") == ["text"]


def test_writes_that_wait_for_a_restore_apply_to_the_lost_documents(cluster, admin, tmp_path):
    loader = cluster.create_client(role="loader")
    loader.put_documents({"id": each, "text": "first", "private": True} for each in ("edited", "shared"))
    for document_id, case_id in [("deleted", 81), ("excepted", "81"), ("other", "82")]:
        loader.put_document(document_id, "note", {"case_id": case_id})
    admin.create_backup(tmp_path / "backup")
    empty_site(cluster, admin, NODE)

    def send_writes():
        for text in ("second", "third"):
            loader.put_documents({"id": each, "text": text} for each in ("edited", "shared"))
        loader.put_document("shared", "fourth", private=False)
        loader.put_document("added", "note", {"case_id": 82})

    with ThreadPoolExecutor() as executor:
        deletion = executor.submit(loader.delete_cases, ["81"], except_ids=["excepted"])
        futures = [deletion, executor.submit(send_writes)]
        assert not wait(futures, timeout=2).done
        admin.restore_backup(tmp_path / "backup")
        for future in futures:
            future.result()

    documents = map(loader.get_document, ("edited", "shared"))
    assert [(each.text, each.private) for each in documents] == [("third", True), ("fourth", False)]
    assert read_texts(loader, "deleted", "excepted", "other", "added") == [None, "note", "note", "note"]


def test_backup_is_refused_from_a_loss_until_the_site_is_reopened(cluster, admin, tmp_path):
    cluster.create_client(role="loader").put_document("a", "case file")
    admin.create_backup(tmp_path / "first")
    empty_site(cluster, admin, NODE)

    with pytest.raises(ConflictError, match="policy reopen"):
        admin.create_backup(tmp_path / "second")
    assert not list(tmp_path.glob("second*"))
    admin.restore_backup(tmp_path / "first")
    admin.change_policy(reopen=True)
    assert admin.create_backup(tmp_path / "second").document_count == 1


def test_restore_from_nothing_keeps_the_restrictions_of_a_site_that_had_closed(cluster, admin, tmp_path):
    admin.create_backup(tmp_path / "backup")
    expected_policy = admin.change_policy(**RESTRICTIONS)
    wait_for_policy_copy(cluster, expected_policy.revision)
    empty_site(cluster, admin, NODE)
    wait_for_policy_copy(cluster, admin.get_policy().revision)
    cluster.kill(NODE)
    run_command("cluster", "restore", tmp_path / "backup", "--discard-data", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    wait_until(lambda: get_settings(admin.get_policy()) == get_settings(expected_policy))
