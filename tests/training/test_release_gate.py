import numpy as np
import pytest

from benchmarks.quality.simulation import aggregate_updates, open_model
from tenbridge.cli.demo_data import create_site_data
from tenbridge.encoder.hashed import HashedEncoder, create_hashed_encoder
from tenbridge.protocol.training import EvaluationReport, RankingTotals, ScoreTotals
from tenbridge.protocol.versions import Manifest, ModelReference
from tenbridge.rollout.state import select_newest_model
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.release_gate import RoundPlan, decide_release, find_origin, plan_round
from tenbridge.training.samples import SiteSample, split_pairs
from tests.training.consortium import create_sample

TOLERANCE = 0.1
WEIGHTS = (4.0,)


def create_totals(base_scores, candidate_scores):
    differences = np.subtract(candidate_scores, base_scores)
    return ScoreTotals(
        len(differences), sum(base_scores), sum(candidate_scores), np.square(differences).sum()
    )


def create_ranking_totals(base_scores, candidate_scores):
    return RankingTotals(
        create_totals(base_scores, candidate_scores),
        create_totals(np.log(base_scores), np.log(candidate_scores)),
    )


def create_report(held_out, probes=None):
    return EvaluationReport(True, (RankingTotals(held_out),), held_out, probes or ScoreTotals())


def create_manifest(version, **fields):
    return Manifest(model=ModelReference(version, str(version), 8), encoder={}, **fields)


def get_rejection_reason(*reports):
    return decide_release(reports, WEIGHTS, TOLERANCE).rejection_reason


@pytest.mark.parametrize("query_count", [1, 2, 5, 20, 200])
def test_noise_between_equal_models_is_not_rejected(query_count):
    generator = np.random.default_rng(query_count)
    for _ in range(300):
        totals = create_ranking_totals(*(1 / generator.integers(1, 6, (2, query_count))))
        report = EvaluationReport(True, (totals,), totals.arithmetic, totals.arithmetic)
        assert get_rejection_reason(report) is None


def test_certain_but_slight_decline_is_accepted_only_outside_the_default_ranking():
    held_out = create_totals([0.8] * 5000, [0.76] * 5000)
    probes = create_totals([1.0] * 5000, [0.85] * 5000)
    unchanged = create_totals([0.8] * 5000, [0.8] * 5000)
    assert get_rejection_reason(EvaluationReport(True, (RankingTotals(unchanged),), held_out, probes)) is None
    assert get_rejection_reason(create_report(held_out)).startswith("held_out_mrr fell from 0.800 to 0.760")


def test_decline_below_the_first_ranks_is_rejected():
    """Where most relevant documents are unlabelled, the labelled one is rarely first."""
    ranks = np.arange(200) % 30 + 5
    reports = [EvaluationReport(True, (create_ranking_totals(1 / ranks, 1 / (1.2 * ranks)),))]
    assert get_rejection_reason(*reports).startswith("geometric_held_out_mrr fell")
    assert decide_release(reports, WEIGHTS, tolerance=1).rejection_reason is None


def test_slow_decline_is_rejected_and_training_returns_to_the_best_version():
    """Each full step loses 0.005, which a comparison of consecutive versions would tolerate."""
    manifests, qualities = {1: create_manifest(1)}, {1: 0.8}
    for version in range(2, 42):
        plan = plan_round(manifests, select_newest_model(manifests))
        qualities[version] = qualities[plan.base.model.version] - 0.005 * plan.step_scale
        totals = create_totals([qualities[plan.reference.model.version]] * 5000, [qualities[version]] * 5000)
        decision = decide_release([create_report(totals)], WEIGHTS, TOLERANCE)
        assert not decision.is_best
        manifests[version] = create_manifest(
            version, rejection_reason=decision.rejection_reason, best_version=plan.reference.model.version
        )
    released = [version for version, manifest in manifests.items() if manifest.rejection_reason is None]
    assert min(qualities[version] for version in released) > 0.79
    assert len(released) > 20


@pytest.mark.parametrize(
    ("rejected_count", "base_version", "step_scale"), [(0, 2, 1), (1, 1, 0.5), (50, 1, 0.125)]
)
def test_step_is_halved_after_each_rejection(rejected_count, base_version, step_scale):
    manifests = {1: create_manifest(1), 2: create_manifest(2, best_version=1)}
    for version in range(3, 3 + rejected_count):
        manifests[version] = create_manifest(version, rejection_reason="worse", best_version=1)
    assert plan_round(manifests, manifests[2]) == RoundPlan(manifests[base_version], manifests[1], step_scale)


def test_rollback_replaces_the_best_version():
    manifests = {1: create_manifest(1), 2: create_manifest(2), 3: create_manifest(3, rollback_of=1)}
    assert plan_round(manifests, manifests[3]).reference == manifests[3]


@pytest.mark.parametrize(
    ("query_count", "other_mrr", "expected_weight"), [(200, 0.6, 2), (200, 0.51, 4), (20, 0.6, 4)]
)
def test_lexical_weight_changes_only_on_evidence(query_count, other_mrr, expected_weight):
    totals = tuple(
        create_ranking_totals([0.5] * query_count, [mrr] * query_count) for mrr in (0.5, other_mrr)
    )
    assert (
        decide_release([EvaluationReport(True, totals)], (4, 2), TOLERANCE).lexical_weight == expected_weight
    )


def test_memorising_documents_does_not_raise_the_held_out_score():
    """All queries of a document share a word that occurs in no document, so nothing generalises."""
    documents = create_sample(0, 400).texts
    words = list(dict.fromkeys(" ".join(create_sample(1, 400).texts).split()))
    pairs = [
        (f"{word} {index}", document)
        for word, document in zip(words, documents, strict=False)
        for index in range(4)
    ]
    base = create_hashed_encoder(1 << 14, 64)
    candidate = open_model(base.serialize(base.get_parameters() + base.train(split_pairs(pairs)[0], 0)))
    totals = evaluate_candidate(base, base, candidate, SiteSample(pairs, documents), WEIGHTS).dense_held_out
    assert totals.query_count > 50
    assert totals.candidate_sum / totals.query_count < 0.1


def test_held_out_score_is_that_of_the_default_ranking():
    encoder, sample = create_hashed_encoder(4096, 16), create_sample(0, 400)
    report = evaluate_candidate(encoder, encoder, encoder, sample, [encoder.lexical.weight])
    expected_sum = 0
    for query, document in split_pairs(sample.pairs)[1]:
        scores = encoder.score_documents(query, sample.texts)
        expected_sum += 1 / (scores >= scores[sample.texts.index(document)]).sum()
    assert report.held_out[0].arithmetic.candidate_sum == pytest.approx(expected_sum)
    assert report.dense_held_out.candidate_sum < 0.9 * expected_sum


def test_large_decline_is_rejected_once_the_sites_together_have_enough_queries():
    report = create_report(create_totals([1.0] * 4, [0.5] * 4))
    assert get_rejection_reason(report) is None
    assert "held_out_mrr fell from 1.000 to 0.500 on 40 queries" in get_rejection_reason(*[report] * 10)
    assert decide_release([report] * 10, WEIGHTS, tolerance=1).rejection_reason is None


def test_unchanged_model_is_accepted():
    base = create_hashed_encoder(4096, 64)
    decision = decide_release(
        [evaluate_candidate(base, base, base, create_sample(0, 400), WEIGHTS)], WEIGHTS, TOLERANCE
    )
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
    reason = get_rejection_reason(evaluate_candidate(base, base, candidate, create_sample(0, 400), WEIGHTS))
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
    reports = [evaluate_candidate(base, base, candidate, sample, WEIGHTS) for sample in samples]
    evaluation = decide_release(reports, WEIGHTS, TOLERANCE).evaluation
    assert evaluation["identifier_candidate_mrr"] > 0.88 * evaluation["identifier_base_mrr"]


@pytest.mark.parametrize(("lexical_weight", "is_rejected"), [(0.0, True), (4.0, False)])
def test_gradual_decline_of_identifier_search_is_rejected_only_in_the_default_ranking(
    lexical_weight, is_rejected
):
    """Each version shrinks the embeddings that no sampled text uses, so held-out scores stay equal."""
    pairs = create_sample(0, 20).pairs
    texts = [document for _, document in pairs]
    sample = SiteSample(pairs, texts * 6)
    reference = base = create_hashed_encoder(1 << 15, 64)
    is_used = reference.count_statistics(texts)[-(1 << 15) :] > 0
    scales = np.repeat(np.where(is_used, 1, 0.9), 64).astype(np.float32)

    def evaluate_round(base, candidate):
        report = evaluate_candidate(base, reference, candidate, sample, [lexical_weight], origin=reference)
        return decide_release([report], [lexical_weight], TOLERANCE).rejection_reason

    reasons = []
    for _ in range(15):
        candidate = open_model(base.serialize(base.get_parameters() * scales))
        reasons.append(evaluate_round(base, candidate))
        base = candidate
    assert evaluate_round(reference, base).startswith("identifier_mrr fell")
    assert reasons[0] is None
    assert (
        any(reason and reason.startswith("origin_identifier_mrr fell") for reason in reasons) == is_rejected
    )


@pytest.mark.parametrize(
    ("digests", "expected_version"),
    [
        ("A", None),
        ("Abc", 1),
        ("AbC", None),
        ("AbCd", 3),
        ("AbB", 1),
        ("AbBc", 1),
        ("AbBcCBd", 1),
        ("AbCdBe", 1),
        ("AbCdBDe", 3),
        ("AbA", None),
        ("AbAc", 1),
    ],
)
def test_origin_is_the_first_version_of_the_untrained_weights(digests, expected_version):
    """Each letter is a version's digest: in lower case for a round, else for an upload or rollback."""
    manifests = {
        version: Manifest(
            model=ModelReference(version, digest.lower(), 8),
            encoder={},
            round=version if digest.islower() else None,
        )
        for version, digest in enumerate(digests, 1)
    }
    assert find_origin(manifests, manifests[len(digests)]) == manifests.get(expected_version)
