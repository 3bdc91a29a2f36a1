import numpy as np
import pytest

from benchmarks.quality.simulation import aggregate_updates, open_model
from tenbridge.cli.demo_data import create_site_data
from tenbridge.encoder.hashed import HashedEncoder, create_hashed_encoder
from tenbridge.protocol.training import EvaluationReport, ScoreTotals
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.release_gate import decide_release
from tenbridge.training.samples import SiteSample
from tests.training.consortium import create_sample

TOLERANCE = 0.1


def create_totals(base_scores, candidate_scores):
    differences = np.subtract(candidate_scores, base_scores)
    return ScoreTotals(
        len(differences), sum(base_scores), sum(candidate_scores), np.square(differences).sum()
    )


def get_rejection_reason(*reports):
    return decide_release(reports, TOLERANCE).rejection_reason


@pytest.mark.parametrize("query_count", [1, 2, 5, 20, 200])
def test_noise_between_equal_models_is_not_rejected(query_count):
    generator = np.random.default_rng(query_count)
    for _ in range(300):
        totals = create_totals(*(1 / generator.integers(1, 6, (2, query_count))))
        assert get_rejection_reason(EvaluationReport(True, totals, totals)) is None


def test_certain_but_slight_decline_is_accepted():
    held_out = create_totals([0.8] * 5000, [0.76] * 5000)
    probes = create_totals([1.0] * 5000, [0.85] * 5000)
    assert get_rejection_reason(EvaluationReport(True, held_out, probes)) is None


def test_large_decline_is_rejected_once_the_sites_together_have_enough_queries():
    report = EvaluationReport(True, held_out=create_totals([1.0] * 4, [0.5] * 4))
    assert get_rejection_reason(report) is None
    assert "held_out_mrr fell from 1.000 to 0.500 on 40 queries" in get_rejection_reason(*[report] * 10)
    assert decide_release([report] * 10, tolerance=1).rejection_reason is None


def test_unchanged_model_is_accepted():
    base = create_hashed_encoder(4096, 64)
    decision = decide_release([evaluate_candidate(base, base, create_sample(0, 400))], TOLERANCE)
    assert decision.rejection_reason is None
    assert decision.evaluation["held_out_query_count"] > 10
    assert decision.evaluation["identifier_candidate_mrr"] == decision.evaluation["identifier_base_mrr"] > 0.5


@pytest.mark.parametrize(
    ("table_value", "expected_reasons"),
    [(1.0, ["held_out_mrr fell", "identifier_mrr fell"]), (np.nan, ["non-finite"])],
    ids=["collapsed", "nan"],
)
def test_broken_model_is_rejected(table_value, expected_reasons):
    base = create_hashed_encoder(4096, 64)
    candidate = HashedEncoder(np.full((4096, 64), table_value, np.float16), np.ones(4096, np.float32), 0)
    reason = get_rejection_reason(evaluate_candidate(base, candidate, create_sample(0, 400)))
    assert all(expected in reason for expected in expected_reasons)


@pytest.mark.parametrize("site_count", [1, 4])
def test_first_round_on_a_small_vocabulary_keeps_identifier_search(site_count):
    samples = []
    for data in (create_site_data(index, 4) for index in range(site_count)):
        texts = {document.id: document.text for document in data.documents}
        pairs = [(pair.query, texts[pair.document_id]) for pair in data.training_pairs]
        samples.append(SiteSample(pairs, list(texts.values())))
    base = create_hashed_encoder(1 << 16)
    statistics = sum(base.count_statistics(sample.texts) for sample in samples)
    updates = [base.train(sample.pairs, 0) for sample in samples]
    candidate = open_model(aggregate_updates(base, updates, statistics))
    reports = [evaluate_candidate(base, candidate, sample) for sample in samples]
    evaluation = decide_release(reports, TOLERANCE).evaluation
    assert evaluation["identifier_candidate_mrr"] > 0.88 * evaluation["identifier_base_mrr"]
