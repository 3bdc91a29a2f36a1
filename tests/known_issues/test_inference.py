"""What other parties can infer from the data that they receive by design."""

from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from tenbridge import load_encoder
from tenbridge.config import Settings
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.node.builds import embedding
from tenbridge.training.coordinator_round import Phase
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.samples import SiteSample
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import SEARCH_TIMEOUT_MS
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time
from tests.training.consortium import create_sample, start_consortium
from tests.training.support import SITES, ModelRound
from tests.training.test_round_driver import run_in_event_loop

NAMES = ["okafor", "lopez", "nakamura", "schmidt"]


@pytest.mark.xfail(reason="each score is linear in the vector", raises=KnownIssueError, strict=True)
def test_scores_do_not_reveal_a_document_vector(start_cluster, tmp_path):
    cluster, text = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE), "Lopez forged payslips"
    cluster.create_client("site-01", "loader").put_document("case", text)
    (tmp_path / "model").write_bytes(cluster.create_coordinator_client().download_weights(1))
    encoder, client = load_encoder(tmp_path / "model"), cluster.create_client(read_retry_timeout_s=120)
    queries = create_sample(0, 2 * encoder.dimension).texts
    scores = [client.search(query, timeout_ms=SEARCH_TIMEOUT_MS).hits[0].dense_score for query in queries]
    estimate = np.linalg.lstsq(encoder.encode_queries(queries), scores, rcond=None)[0]
    cosine = estimate @ encoder.encode_documents([text])[0] / np.linalg.norm(estimate)
    with detect_known_issue():
        assert cosine < 0.9


@pytest.mark.xfail(reason="a phrase search confirms a guess", raises=KnownIssueError, strict=True)
def test_phrase_searches_do_not_reveal_a_passage(start_cluster):
    cluster, text = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE), "lopez paid okafor"
    cluster.create_client("site-01", "loader").put_document("case", text)
    client, passage = cluster.create_client(read_retry_timeout_s=120), "lopez"
    for word in 2 * [*NAMES, "paid", "called"]:
        if client.search(passage, terms=[f"{passage} {word}"], timeout_ms=SEARCH_TIMEOUT_MS).hits:
            passage += f" {word}"
    with detect_known_issue():
        assert passage != text


@pytest.mark.xfail(reason="evaluation sums are not masked", raises=KnownIssueError, strict=True)
def test_evaluation_report_does_not_reveal_the_document_count():
    encoder, sample = create_hashed_encoder(4096), create_sample(0, 37)
    report = evaluate_candidate(encoder, encoder, encoder, sample, (1.0,))
    with detect_known_issue():
        assert report.identifier_probes.query_count != len(sample.texts)


@pytest.mark.xfail(reason="every member holds the encoder", raises=KnownIssueError, strict=True)
def test_query_vector_does_not_reveal_a_name():
    encoder = create_hashed_encoder(4096)
    scores = encoder.encode_queries(NAMES) @ encoder.encode_queries(["lopez payslips"])[0]
    with detect_known_issue():
        assert NAMES[scores.argmax()] != "lopez"


@pytest.mark.xfail(reason="term hashes have no key", raises=KnownIssueError, strict=True)
def test_term_hashes_do_not_reveal_a_name():
    lexical = create_hashed_encoder(4096).lexical

    def compute_hashes(text):
        return set(lexical.parse_query(text).list_terms()["hash"])

    sent_hashes = compute_hashes("lopez payslips")
    with detect_known_issue():
        assert [name for name in NAMES if compute_hashes(name) <= sent_hashes] != ["lopez"]


@pytest.mark.xfail(reason="the vocabulary does not cover every name", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize(
    "site_texts",
    [["lopez payslips", "cash", "wire"], ["maria lopez", "ana lopez", "jon lopez", *["maria cash"] * 7]],
    ids=["small consortium", "words of three sites"],
)
@run_in_event_loop
async def test_published_model_does_not_reveal_a_frequent_name(tmp_path, site_texts):
    async with start_consortium(tmp_path, len(site_texts)) as consortium:
        for index, (node, text) in enumerate(zip(consortium.list_nodes(), site_texts, strict=True)):
            node.sample = SiteSample([], [text] * (1 if index else 10))
        outcome = await consortium.run_round()
        lexical = load_encoder(consortium.models.get_path(outcome.sha256)).lexical
    scores = lexical.score_texts([" ".join(NAMES)], NAMES)[0]
    with detect_known_issue():
        assert NAMES[scores.argmin()] != "lopez"


@pytest.mark.xfail(reason="sums have no noise", raises=KnownIssueError, strict=True)
def test_difference_of_two_rounds_does_not_reveal_the_counts_of_a_site():
    first_round, second_round = ModelRound(4), ModelRound(4, round_number=2)
    first_round.run_phases()
    second_round.run_phases(dropouts={Phase.TRAIN: SITES[:1]})
    difference = (
        first_round.coordinator.compute_aggregate()[1] - second_round.coordinator.compute_aggregate()[1]
    )
    with detect_known_issue():
        assert difference.tolist() != first_round.sites[SITES[0]].statistics.tolist()


@pytest.mark.xfail(reason="a build's duration is its size over its rate", raises=KnownIssueError, strict=True)
def test_duration_of_a_build_does_not_reveal_a_second_digit_of_the_document_count(monkeypatch):
    """Time is virtual."""
    rate, document_count, rounded_count = 10, 149, 100
    monkeypatch.setattr(embedding, "read_clock", read_time)
    settings = Settings(reembed_rate_limit=rate)
    embedder = embedding.RowEmbedder(MagicMock(), Mock(), Mock(), Mock(), Mock(), settings, Mock())

    async def measure_build_duration():
        start_time, remaining_count = read_time(), document_count
        while remaining_count:
            remaining_count -= await embedder._wait_for_rate_limit(remaining_count)
        return read_time() - start_time

    estimate = rate * run_in_virtual_time(measure_build_duration())
    with detect_known_issue():
        assert abs(estimate - document_count) >= document_count - rounded_count
