"""Rounds that fail after one restart, and declines that the release gate accepts."""

import numpy as np
import pytest

from benchmarks.quality.simulation import open_model
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.release_gate import decide_release
from tenbridge.training.samples import SiteSample
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.training.consortium import create_sample
from tests.training.test_release_gate import TOLERANCE, WEIGHTS


@pytest.mark.xfail(reason="probes compare consecutive versions", raises=KnownIssueError, strict=True)
def test_gradual_decline_of_identifier_search_is_rejected():
    """Each version shrinks the embeddings that no sampled text uses, so held-out scores stay equal."""
    pairs = create_sample(0, 20).pairs
    texts = [document for _, document in pairs]
    sample = SiteSample(pairs, texts * 6)
    reference = base = create_hashed_encoder(1 << 15, 64)
    is_used = reference.count_statistics(texts)[-(1 << 15) :] > 0
    scales = np.repeat(np.where(is_used, 1, 0.9), 64).astype(np.float32)

    def get_rejection_reason(base, candidate):
        report = evaluate_candidate(base, reference, candidate, sample, WEIGHTS)
        return decide_release([report], WEIGHTS, TOLERANCE).rejection_reason

    reasons = []
    for _ in range(15):
        candidate = open_model(base.serialize(base.get_parameters() * scales))
        reasons.append(get_rejection_reason(base, candidate))
        base = candidate
    assert get_rejection_reason(reference, base).startswith("identifier_mrr fell")
    with detect_known_issue():
        assert any(reasons)
