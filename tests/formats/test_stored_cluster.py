"""Every release must open the clusters that earlier ones stored. Fix the code, never the archive."""

import asyncio
import shutil

import pytest

from tenbridge import load_encoder
from tenbridge.audit.reading import verify_chain
from tenbridge.coordinator.history import History
from tenbridge.errors import NotFoundError
from tenbridge.index.segment import open_segment
from tenbridge.registry.sqlite import SqliteRegistry
from tenbridge.rollout.signing import Verifier
from tenbridge.terms.segment import FILE_SUFFIX, load_segment
from tests.audit.support import verify_head
from tests.formats import content
from tests.formats.support import extract_archive, install_stored_data, start_stored_cluster
from tests.process.support import SCORE_TOLERANCE, SEARCH_TIMEOUT_MS, Gateway, count_embedded_rows
from tests.support import LocalCluster

# All but file/0 and file/2, and the private one.
LIVE_DOCUMENT_COUNT = content.DOCUMENT_COUNT - 1


@pytest.fixture(scope="module", params=[1, 2, 3, 4])
def stored_directory(tmp_path_factory, request):
    return extract_archive(f"cluster-{request.param}.tar.xz", tmp_path_factory.mktemp("stored"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, stored_directory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), content.SETTINGS, **content.TOPOLOGY) as cluster:
        start_stored_cluster(cluster, stored_directory)
        yield cluster


def run_search(cluster, site, query, k=10, **options):
    return cluster.create_client(site).search(query, k, timeout_ms=SEARCH_TIMEOUT_MS, **options)


def test_documents_are_read_from_the_databases_and_the_logs(cluster):
    loader = cluster.create_client(content.OWNER, "loader")
    assert loader.get_status().document_count == LIVE_DOCUMENT_COUNT
    for expected in content.create_documents()[3::97]:
        document = loader.get_document(expected["id"])
        assert (document.text, document.metadata) == (expected["text"], expected["metadata"])
    assert loader.get_document("file/1").text == "überarbeitet"
    assert loader.get_document("private").private
    for document_id in ("file/0", "file/2"):
        with pytest.raises(NotFoundError):
            loader.get_document(document_id)


def test_stored_vectors_agree_with_the_stored_model(cluster, stored_directory):
    encoder = load_encoder(next(stored_directory.glob("data/coordinator-0/models/*.safetensors")))
    query = "card fraud"
    response = run_search(cluster, content.OWNER, query, 1_000)
    assert (response.model_version, len(response.hits)) == (content.ACTIVE_VERSION, 1_000)
    scores = (
        encoder.encode_documents([hit.text for hit in response.hits]) @ encoder.encode_queries([query])[0]
    )
    assert [hit.dense_score for hit in response.hits] == pytest.approx(scores.tolist(), abs=SCORE_TOLERANCE)
    scores = encoder.score_documents(query, [hit.text for hit in response.hits])
    assert [hit.score for hit in response.hits] == pytest.approx(scores.tolist(), abs=SCORE_TOLERANCE)
    assert count_embedded_rows(cluster.create_client(content.OWNER)) == 0


def test_stored_postings_answer_terms_filters_and_identifiers(cluster):
    hits = run_search(cluster, content.REQUESTER, "q", terms=["loan"], filter={"amount": {"lt": 10}}).hits
    assert {hit.id: hit.metadata for hit in hits} == {"file/4": {"amount": 4}, "file/5": {"amount": 5}}
    for site, expected_ids in ((content.OWNER, ["private"]), (content.REQUESTER, [])):
        assert [hit.id for hit in run_search(cluster, site, "4417 1234 5678 9113").identifier_hits] == (
            expected_ids
        )


def test_index_files_are_opened_and_not_discarded(stored_directory):
    node_directory = stored_directory / "data" / f"{content.OWNER}-node-0"
    segments = [open_segment(path) for path in node_directory.glob("indexes/*/*.segment")]
    assert sum(sum(each.header.stored_counts.values()) for each in segments) >= LIVE_DOCUMENT_COUNT


def test_term_segments_are_built_again(cluster):
    directory = cluster.directory / "data" / f"{content.OWNER}-node-0" / "terms"
    pattern = f"*/*{FILE_SUFFIX}"
    cluster.wait_until(lambda: len(list(directory.glob(pattern))) == content.TOPOLOGY["shards"])
    assert sum(load_segment(path).stored_count for path in directory.glob(pattern)) > 2_000
    assert {path.suffix for path in directory.glob("*/*.terms?")} == {FILE_SUFFIX}


def test_policy_tokens_and_access_requests_are_kept(cluster):
    admin, analyst = cluster.create_client(content.OWNER, "admin"), cluster.create_client(content.REQUESTER)
    policy = admin.get_policy()
    assert (policy.revision, list(policy.released_fields), policy.default_quota) == (2, ["amount"], 1_000_000)
    assert [(token.name, token.state) for token in admin.list_tokens()] == [("former-analyst", "revoked")]
    pending, approved = analyst.list_access_requests().requests
    assert (pending.state, pending.justification) == ("pending", "second reason")
    assert analyst.get_access_request(approved.request_id).content.text == content.EXCERPT


def test_late_retry_is_still_recognised(cluster):
    gateway, path = Gateway(cluster), f"/v1/documents/{content.REPLAYED_ID}"
    assert gateway.send("PUT", path, "loader", {"text": "text"}, content.IDEMPOTENCY_KEY).status_code == 200
    assert gateway.send("GET", path, "loader").status_code == 404


def test_training_pairs_are_kept(cluster, tmp_path):
    summary = cluster.create_client(content.OWNER, "admin").create_backup(tmp_path / "backup")
    assert summary.pair_count == content.PAIR_COUNT


def test_audit_logs_are_continued(cluster, stored_directory):
    for name in (f"{content.OWNER}-gateway-0", f"{content.OWNER}-node-0"):
        stored = verify_chain(stored_directory / "data" / name / "audit")
        directory = cluster.directory / "data" / name / "audit"
        cluster.wait_until(
            lambda directory=directory, stored=stored: (
                verify_head(directory, stored.head).block_count > stored.block_count
            )
        )


def test_registry_holds_the_signed_versions(stored_directory):
    registry = SqliteRegistry(stored_directory / "data/coordinator-0/registry.sqlite")
    verifier = Verifier((stored_directory / content.PUBLIC_KEY_FILE).read_text())
    history = History(None, asyncio.run(registry.read_prefix("")), verifier)
    versions = [verifier.open_manifest(signed).model.version for signed in history.signed_manifests.values()]
    assert sorted(versions) == [1, content.ACTIVE_VERSION]
    assert history.checkpoint.record.active.version == content.ACTIVE_VERSION


def test_stored_backup_is_restored(start_cluster, stored_directory):
    cluster = start_cluster(settings=content.SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    response = cluster.create_client(role="admin").restore_backup(stored_directory / content.BACKUP_FILE)
    assert response.restored_count == content.DOCUMENT_COUNT
    assert cluster.create_client(role="loader").get_document("private").text == content.PRIVATE_TEXT


def test_shard_that_is_lost_during_the_upgrade_closes_the_site(start_cluster, stored_directory):
    cluster = start_cluster(settings=content.SETTINGS, **content.TOPOLOGY)
    install_stored_data(cluster, stored_directory)
    for path in list(cluster.directory.glob("data/site-00-node-*/*/shard-1")):
        shutil.rmtree(path)
    cluster.restart(*cluster.list_names("node"), *cluster.list_names("gateway"))
    cluster.wait_until_healthy()
    assert cluster.create_client(role="admin").get_policy().closed_reason == "shard 1 lost every copy"
