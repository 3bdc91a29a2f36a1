"""Hybrid ranking in a new consortium, whose first model has no statistics."""

import pytest

from benchmarks.corpus import get_corpus
from benchmarks.quality.simulation import open_model
from tenbridge.encoder.model_file import replace_lexical_model
from tenbridge.errors import InvalidRequestError
from tenbridge.integrations.langchain import TenbridgeRetriever
from tests.process.support import SEARCH_TIMEOUT_MS
from tests.support import LocalCluster
from tests.support.commands import run_command, run_json_command

OWN, FOREIGN = "site-00", "site-01"
FILLER = get_corpus(1).generate_texts(0, range(1_000))
TEXTS = {
    **{f"filler-{index}": text for index, text in enumerate(FILLER)},
    "name": f"{FILLER[0]} Aleksandr Shevchenko made deposits",
    "word": f"{FILLER[1]} hawala",
    "private": "hawala for Aleksandr Shevchenko",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 2, "replicas": 1, "nodes_per_site": 1}
    settings = {"encoder_buckets": 4_096, "min_coverage": 0.5}
    with LocalCluster(tmp_path_factory.mktemp("ranking"), settings, **topology) as cluster:
        documents = [{"id": name, "text": text, "private": name == "private"} for name, text in TEXTS.items()]
        assert cluster.create_client(FOREIGN, "loader").put_documents(documents).errors == []
        yield cluster


def run_search(cluster, query, site=OWN, **options):
    return cluster.create_client(site).search(query, timeout_ms=SEARCH_TIMEOUT_MS, **options)


@pytest.mark.parametrize(
    ("query", "expected_id", "expected_terms"),
    [
        ("hawala", "word", ["hawala"]),
        ("Shevchenko, Aleksandr", "name", ["Shevchenko", "Aleksandr"]),
        ("the deposit of Mr Shevchenko", "name", ["deposit", "Shevchenko"]),
        ("Alexandr Shevchenco", "name", []),
    ],
)
def test_rare_word_finds_its_shared_document(cluster, query, expected_id, expected_terms):
    response = run_search(cluster, query)
    hits = response.hits
    assert (response.ranking, hits[0].id, hits[0].matched_terms) == ("hybrid", expected_id, expected_terms)
    assert "private" not in [hit.id for hit in hits] and hits[-1].matched_terms == []


def test_scores_equal_the_reference_of_the_named_version(cluster):
    query = f"hawala {FILLER[5][:60]}"
    hybrid, dense = run_search(cluster, query), run_search(cluster, query, ranking="dense")
    encoder = open_model(cluster.create_coordinator_client().download_weights(hybrid.model_version))
    texts = [TEXTS[hit.id] for hit in hybrid.hits]
    assert [hit.score for hit in hybrid.hits] == pytest.approx(
        encoder.score_documents(query, texts), abs=0.002
    )
    dense_scores = encoder.encode_documents(texts) @ encoder.encode_queries([query])[0]
    assert [hit.dense_score for hit in hybrid.hits] == pytest.approx(dense_scores, abs=0.002)
    assert dense.ranking == "dense" and len(dense.hits) == 10
    assert all((hit.score, hit.matched_terms) == (hit.dense_score, []) for hit in dense.hits)


def test_commands_choose_the_ranking_and_show_matched_terms(cluster):
    own, foreign = (("--directory", cluster.directory, "--site", site) for site in (OWN, FOREIGN))
    search = ("search", *own, "--timeout-ms", SEARCH_TIMEOUT_MS, "hawala")
    assert run_json_command(*search, "--ranking", "dense")["ranking"] == "dense"
    run_command("policy", "matched-terms", "off", *foreign)
    assert "(withheld)" in run_command(*search).stdout
    run_command("policy", "matched-terms", "on", *foreign)
    assert "hawala" in run_command(*search).stdout


def test_retriever_passes_on_the_ranking_and_matched_terms(cluster):
    retriever = TenbridgeRetriever(
        client=cluster.create_client(), search_kwargs={"timeout_ms": SEARCH_TIMEOUT_MS}
    )
    metadata = retriever.invoke("hawala")[0].metadata
    assert (metadata["ranking"], metadata["matched_terms"]) == ("hybrid", ["hawala"])
    metadata = retriever.invoke("hawala", ranking="dense")[0].metadata
    assert (metadata["ranking"], metadata["score"]) == ("dense", metadata["dense_score"])


def test_owner_withholds_matched_terms_from_other_members_only(cluster):
    admin, expected_score = (
        cluster.create_client(FOREIGN, "admin"),
        run_search(cluster, "hawala").hits[0].score,
    )
    assert not admin.change_policy(release_matched_terms=False).release_matched_terms
    hit = run_search(cluster, "hawala").hits[0]
    assert (hit.score, hit.matched_terms) == (expected_score, None)
    assert run_search(cluster, "hawala", FOREIGN).hits[0].matched_terms == ["hawala"]
    admin.change_policy(release_matched_terms=True)


def test_policy_keeps_own_searches_dense_also_after_a_restart_without_nodes(cluster):
    admin = cluster.create_client(OWN, "admin")
    admin.change_policy(send_terms=False)
    assert run_search(cluster, "hawala").ranking == "dense"
    with pytest.raises(InvalidRequestError, match="send_terms=true"):
        run_search(cluster, "hawala", ranking="hybrid")
    assert run_search(cluster, "hawala", FOREIGN, ranking="hybrid").ranking == "hybrid"
    cluster.kill("site-00-node-0")
    cluster.restart(*cluster.list_names("gateway", OWN))
    response = run_search(cluster, "hawala", filter={"site": FOREIGN})
    assert response.ranking == "dense" and response.hits[0].score == response.hits[0].dense_score
    cluster.start()
    admin.change_policy(send_terms=True)
    assert run_search(cluster, "hawala").ranking == "hybrid"


def test_model_without_a_lexical_part_ranks_densely(cluster):
    coordinator = cluster.create_coordinator_client()
    version = coordinator.publish_model(replace_lexical_model(coordinator.download_weights(1), None))
    coordinator.wait_for_version(version, 120)
    response = run_search(cluster, "hawala", min_version=version)
    assert response.ranking == "dense" and response.hits[0].score == response.hits[0].dense_score
    with pytest.raises(InvalidRequestError, match="lexical part"):
        run_search(cluster, "hawala", min_version=version, ranking="hybrid")
